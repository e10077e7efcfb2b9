package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.os.HostMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedStreamTest {
    private static final long FEED = 7001;
    private static final Settings SETTINGS = EmptyNode.settings();

    /** A hole reads as zeros, which shows that the page has gone. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledReaderKeepsNoneOfAStoppedWritersRing(boolean wasKilled) throws IOException {
        Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-test-");
        Memory memory = new HostMemory(folder);
        try (SharedStream old = new SharedStream(memory, SETTINGS, FEED);
                Memory.Region mapped = memory.open(Cluster.streamName(FEED), false)) {
            old.terms.ring().putLong(8, 42);
            old.terms.publish(16);
            TermBuffers reader = TermBuffers.attach(mapped.buffer());

            (wasKilled ? new SharedStream(memory, SETTINGS, FEED) : old).close();

            assertThat(reader.ring().getLong(8)).isZero();
            assertThat(reader.hasLapped(8)).isFalse();
            assertThat(reader.copy(8, new UnsafeBuffer(new byte[8]), 0, 8)).isFalse();
        } finally {
            IoUtil.delete(folder.toFile(), false);
        }
    }
}
