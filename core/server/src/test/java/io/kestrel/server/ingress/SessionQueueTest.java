package io.kestrel.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.Ring;
import io.kestrel.log.os.HostMemory;
import io.kestrel.transport.Request;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionQueueTest {
    private static final int IDS = 4000;

    @TempDir
    private Path folder;

    private final Ring envelope = new Ring(new UnsafeBuffer(new byte[128]));

    @Test
    void queueingTheEnvelopesOfThousandsOfClientIdsTakesNoHeap() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long leastBytes = Long.MAX_VALUE;
        // The JVM allocates a little as it links and compiles, but what a session keeps would show in every round.
        for (int round = 0; round < 5; round++) {
            SessionQueue session = newSession();
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int client = 0; client < IDS; client++) {
                session.add(envelopeOf(client), 0);
                session.charge(
                        Envelope.costBytes(session.ring(), session.head()),
                        Envelope.shareBytes(session.ring(), session.head()),
                        0);
                session.dropOldest();
            }
            leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - before);
        }

        assertThat(leastBytes).isLessThan(IDS);
    }

    @Test
    void envelopesKeepTheirOrderWhenABurstBecomesOverload() {
        SessionQueue session = newSession();
        BurstQueue burstQueue = new BurstQueue();
        FairQueue fairQueue = new FairQueue(id -> id);
        List<Integer> served = new ArrayList<>();
        for (int client = 0; client < 3; client++) {
            burstQueue.add(session, envelopeOf(client), 0, 0);
        }
        served.add(serve(burstQueue));

        burstQueue.moveTo(fairQueue, 0);
        fairQueue.add(session, envelopeOf(3), 0, 0);
        while (!fairQueue.isEmpty()) {
            served.add(serve(fairQueue));
        }

        assertThat(served).containsExactly(0, 1, 2, 3);
        assertThat(burstQueue.isEmpty()).isTrue();
    }

    private SessionQueue newSession() {
        return new SessionQueue(0, new HostMemory(folder), 4096);
    }

    private Ring envelopeOf(int client) {
        Envelope.putContents(envelope, 0, Request.bytes(1), 1, 0);
        Request.putHeader(envelope, Envelope.HEADER_BYTES, Request.MESSAGE, client, 1, 77, 1);
        return envelope;
    }

    /** Returns the client ID in the envelope that was served. */
    private static int serve(EnvelopeQueue queue) {
        SessionQueue session = queue.next(-1);
        int client = Request.client(session.ring(), session.head() + Envelope.HEADER_BYTES);
        queue.onServed(0);
        return client;
    }
}
