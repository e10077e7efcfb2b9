package io.kestrel.bench;

import io.kestrel.transport.Network;
import java.nio.ByteBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/** Takes results from the {@link ResultReader} to the {@link Loader} that sent their orders, so that they are timed where acknowledgments are. */
final class ResultInbox {
    private static final int RING_BYTES = 8 << 20;
    private static final int RESULTS_PER_POLL = 1024;
    private static final int DUE_TIME = 1;

    final Latencies latencies;

    private final RingBuffer ring = new OneToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(RING_BYTES + RingBufferDescriptor.TRAILER_LENGTH)));
    private final UnsafeBuffer word = new UnsafeBuffer(new byte[Long.BYTES]);
    private final MessageHandler recorder = (_, buffer, offset, _) -> record(buffer.getLong(offset));
    private final RunClock clock;
    private final Network loader;

    /** The clock is read once for all that one poll brings. */
    private long nowNs;

    private boolean isTimeKnown;

    ResultInbox(Rig rig, Network loader) {
        this.latencies = new Latencies(rig.plan());
        this.clock = rig.clock();
        this.loader = loader;
    }

    /** For the reader's thread. Returns false if the inbox is full. */
    boolean offer(long dueNs) {
        word.putLong(0, dueNs);
        return ring.write(DUE_TIME, word, 0, Long.BYTES);
    }

    void wakeLoader() {
        loader.wake();
    }

    /** For the loader's thread. */
    int poll() {
        isTimeKnown = false;
        return ring.read(recorder, RESULTS_PER_POLL);
    }

    private void record(long dueNs) {
        if (!isTimeKnown) {
            isTimeKnown = true;
            nowNs = clock.nowNs();
        }
        latencies.record(dueNs, nowNs);
    }
}
