package io.kestrel.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.Ring;
import io.kestrel.log.os.HostMemory;
import io.kestrel.transport.Request;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionQueueTest {
    private static final int IDS = 4000;

    private final Ring envelope = new Ring(new UnsafeBuffer(new byte[128]));

    @Test
    void sessionThatNamesThousandsOfClientIdsTakesNoHeapForThem(@TempDir Path folder) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long leastBytes = Long.MAX_VALUE;
        // The JVM allocates a little as it links and compiles, but what a session keeps would show in every round.
        for (int round = 0; round < 5; round++) {
            SessionQueue session = new SessionQueue(0, new HostMemory(folder), 4096);
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int client = 0; client < IDS; client++) {
                serve(session, client);
            }
            leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - before);
        }

        assertThat(leastBytes).isLessThan(IDS);
    }

    private void serve(SessionQueue session, int client) {
        Envelope.putContents(envelope, 0, Request.bytes(1), 1, 0);
        Request.putHeader(envelope, Envelope.HEADER_BYTES, Request.MESSAGE, client, 1, 77, 1);
        session.add(envelope, 0);
        session.charge(session.ring(), session.head(), 1 << 16, 0);
        session.dropOldest();
    }
}
