package io.kestrel.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.replica.EmptyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    @Test
    void newReaderMapsTheStreamAfterEachSweepOfTheFolder(@TempDir Path parent) {
        Path folder = parent.resolve("shared");
        Memory readers = new HostMemory(folder);
        try (SharedStream stream = new SharedStream(new HostMemory(folder), SETTINGS, FEED)) {
            for (int sweep = 1; sweep <= 2; sweep++) {
                IoUtil.delete(folder.toFile(), false);

                try (Memory.Region mapped = awaitStream(readers)) {
                    stream.terms.publish(sweep);
                    assertThat(TermBuffers.attach(mapped.buffer()).commit()).isEqualTo(sweep);
                }
                assertThat(readers.open(Cluster.streamName(FEED), true)).isNull();
            }
        }
        assertThat(folder).isEmptyDirectory();
    }

    private static Memory.Region awaitStream(Memory memory) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        Memory.Region region;
        while ((region = memory.open(Cluster.streamName(FEED), false)) == null) {
            assertThat(System.nanoTime()).as("the stream can be opened in time").isLessThan(deadlineNs);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        return region;
    }
}
