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

    final int epoch;
    final History history;
    private final AtomicLongArray positions = new AtomicLongArray(48);
    /** The most credit that any session should have. */
    volatile int creditCeilingBytes = Request.FIRST_CREDIT_BYTES;
    /** The most that may be on its way to one follower. */
    volatile long maxInFlightBytes = Integer.MAX_VALUE;

    Reign(int epoch, History history, long end) {
        this.history = history;
        this.epoch = epoch;
        positions.set(END, end);
        positions.set(COMMIT, -1);
    }

    long end() {
        return positions.get(END);
    }

    /** Negative until this epoch's marker is committed. */
    long commit() {
        return positions.get(COMMIT);
    }

    void onAppended(long end) {
        positions.setRelease(END, end);
    }

    void onCommitted(long commit) {
        positions.setRelease(COMMIT, commit);
    }
}
