package io.kestrel.server.runtime;

import io.kestrel.log.History;
import io.kestrel.log.Invariant;
import io.kestrel.transport.Request;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;

/**
 * One period of this node's leadership, as the lanes and replicators see it. Its positions stop for good when the
 * period ends, so an answer of this epoch can never be released by a later leader's progress.
 */
public final class Leadership {
    // Each on a cache line of its own: the end moves far more often than the lanes need to hear of.
    private static final int END = 16;
    private static final int COMMIT = 32;
    /** Beside the commit position, as the lanes read both. */
    private static final int CONFIRMED_NS = 33;

    public final int epoch;
    public final long streamId;
    public final History history;
    /** The cluster's version that is in force. */
    public final IntSupplier version;

    public final GatewayReports gateways = new GatewayReports();
    private final AtomicLongArray positions = new AtomicLongArray(48);
    /** The most credit for a session whose own rate has not earned it more. */
    public volatile int creditCeilingBytes = Request.FIRST_CREDIT_BYTES;

    /** A session may have more than that, if it sends so much in this time and two round trips. */
    public volatile long earnedNs;
    /** The keys' caps in bytes a second, by newest ID. The map is replaced, and never changed. */
    public volatile Map<Long, Long> caps = Map.of();
    /** How far a client ID may trail the busiest of its session and still make up for it. */
    public volatile int shareLagBytes;
    /** The most that may be on its way to one follower. */
    public volatile long maxInFlightBytes = Integer.MAX_VALUE;
    /** Whether the sequencer's last cycle left envelopes queued, or found one that had lain long in its pipe. */
    public volatile boolean isSequencerBehind;

    public Leadership(int epoch, long streamId, History history, IntSupplier version, long end) {
        this.version = version;
        this.streamId = streamId;
        this.history = history;
        this.epoch = epoch;
        positions.set(END, end);
        positions.set(COMMIT, -1);
        positions.set(CONFIRMED_NS, Long.MIN_VALUE);
    }

    public long end() {
        return positions.get(END);
    }

    /** Negative until this epoch's marker is committed. */
    public long commit() {
        return positions.get(COMMIT);
    }

    /** A majority still followed at or after this time. It is kept up only while a denial waits for that. */
    public long confirmedNs() {
        return positions.get(CONFIRMED_NS);
    }

    public void onConfirmed(long confirmedNs) {
        positions.setRelease(CONFIRMED_NS, confirmedNs);
    }

    public void onAppended(long end) {
        Invariant.requireAtLeast(end, positions.getPlain(END), "a leader never cuts its log");
        positions.setRelease(END, end);
    }

    public void onCommitted(long commit) {
        Invariant.requireAtLeast(commit, positions.getPlain(COMMIT), "a leader never takes a commit back");
        positions.setRelease(COMMIT, commit);
    }
}
