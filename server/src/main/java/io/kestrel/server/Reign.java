package io.kestrel.server;

import io.kestrel.log.History;
import io.kestrel.transport.Request;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * One period of this node's leadership, as the lanes and replicators see it. Its positions stop for good when the
 * period ends, so an answer of this epoch can never be released by a later leader's progress.
 */
final class Reign {
    // Each on a cache line of its own: the end moves far more often than the lanes need to hear of.
    private static final int END = 16;
    private static final int COMMIT = 32;
    /** Beside the commit position, as the lanes read both. */
    private static final int CONFIRMED_NS = 33;

    final int epoch;
    final long streamId;
    final History history;
    private final AtomicLongArray positions = new AtomicLongArray(48);
    /** The most credit that any session should have. */
    volatile int creditCeilingBytes = Request.FIRST_CREDIT_BYTES;
    /** The most that may be on its way to one follower. */
    volatile long maxInFlightBytes = Integer.MAX_VALUE;
    /** Whether envelopes have lately waited for nothing but the sequencer's own time. */
    volatile boolean isSequencerBehind;

    Reign(int epoch, long streamId, History history, long end) {
        this.streamId = streamId;
        this.history = history;
        this.epoch = epoch;
        positions.set(END, end);
        positions.set(COMMIT, -1);
        positions.set(CONFIRMED_NS, Long.MIN_VALUE);
    }

    long end() {
        return positions.get(END);
    }

    /** Negative until this epoch's marker is committed. */
    long commit() {
        return positions.get(COMMIT);
    }

    /** A majority still followed at or after this time. It is kept up only while a denial waits for that. */
    long confirmedNs() {
        return positions.get(CONFIRMED_NS);
    }

    void onConfirmed(long confirmedNs) {
        positions.setRelease(CONFIRMED_NS, confirmedNs);
    }

    void onAppended(long end) {
        positions.setRelease(END, end);
    }

    void onCommitted(long commit) {
        positions.setRelease(COMMIT, commit);
    }
}
