package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedMappingsTest {
    @Test
    void readersShareAMappingUntilTheLastLeavesAndLaterOnesSeeItsSuccessor(@TempDir Path folder) {
        AtomicLong nowNs = new AtomicLong();
        Memory memory = new SharedMappings(new HostMemory(folder.resolve("shm")), nowNs::get);
        memory.create("stream", 4096).close();
        Memory.Region first = memory.open("stream", false);
        Memory.Region second = memory.open("stream", false);
        assertThat(second.buffer()).isSameAs(first.buffer());

        memory.create("stream", 8192).close();
        nowNs.set(SharedMappings.FRESH_NS + 1);
        try (Memory.Region later = memory.open("stream", false)) {
            assertThat(later.buffer().capacity()).isEqualTo(8192);
        }

        first.close();
        first.close();
        assertThat(second.buffer().capacity()).isEqualTo(4096);
        second.close();
        assertThat(second.buffer().capacity()).isZero();
    }
}
