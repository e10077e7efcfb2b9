package io.kestrel.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.os.HostMemory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTagsTest {
    private static final int IDS = 4000;

    @Test
    void sessionThatNamesThousandsOfClientIdsTakesNoHeapForThem(@TempDir Path folder) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long leastBytes = Long.MAX_VALUE;
        // The JVM allocates a little as it links and compiles, but what a session keeps would show in every round.
        for (int round = 0; round < 5; round++) {
            ClientTags tags = new ClientTags(new HostMemory(folder));
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int client = 0; client < IDS; client++) {
                tags.charge(client, 32, 1 << 16);
            }
            leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - before);
        }

        assertThat(leastBytes).isLessThan(IDS);
    }
}
