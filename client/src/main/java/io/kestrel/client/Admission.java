package io.kestrel.client;

import io.kestrel.transport.Depth;

/**
 * Keeps a {@link Dispatcher}'s outbox short enough to be answered well within the timeout. Otherwise, on a slow cluster,
 * one gateway could fill it, and every message behind would time out.
 */
final class Admission {
    private static final int SPANS_PER_TIMEOUT = 8;

    /** A cluster can slow down at any moment, and whatever has been sent by then must drain before anyone is served. */
    private static final int SHARED_BYTES = 256 << 10;

    private static final int BUSY_BYTES = 4 << 10;

    private final Outbox outbox;
    private final long timeoutNs;
    private final Depth depth;

    private Dispatch lastSender;
    private long sharedUntilNs = Long.MIN_VALUE;
    private long nowNs;
    private long spanNs;
    private long roundTripNs;
    private long sentNs;
    private long headWhenSent;

    Admission(Outbox outbox, long timeoutNs, long nowNs) {
        this.outbox = outbox;
        this.timeoutNs = timeoutNs;
        this.depth = new Depth(nowNs);
        this.roundTripNs = timeoutNs;
        this.sentNs = nowNs;
    }

    void update(long atNs) {
        nowNs = atNs;
        spanNs = Math.min(timeoutNs / 2, timeoutNs / SPANS_PER_TIMEOUT + 2 * roundTripNs);
        depth.update(outbox.head(), outbox.tail(), spanNs, nowNs);
    }

    /** Distance is no queue, and a shorter outbox would not cure it. */
    void onAnswered(Parcel parcel) {
        roundTripNs = Math.min(roundTripNs, nowNs - parcel.calledNs);
    }

    void onSent(Dispatch sender) {
        if (lastSender != null && lastSender.client != sender.client) {
            sharedUntilNs = nowNs + timeoutNs;
        }
        lastSender = sender;
        sentNs = nowNs;
        headWhenSent = outbox.head();
    }

    long roomBytes() {
        long roomBytes = depth.roomBytes(outbox.tail());
        boolean isShared = nowNs < sharedUntilNs;
        return isShared ? Math.min(roomBytes, SHARED_BYTES - (outbox.tail() - outbox.head())) : roomBytes;
    }

    /** A long outbox that is draining does not keep everything out, or a cluster that is only slow would see refusals. */
    boolean isOpen() {
        return roomBytes() > 0 || (nowNs - sentNs >= timeoutNs / 2 && outbox.head() > headWhenSent);
    }

    /** Whether the cluster takes so little, and has so much before it, that a moment's wait for a caller costs nothing. */
    boolean isSlow() {
        return depth.roomBytes(outbox.head()) < SHARED_BYTES && outbox.tail() - outbox.head() > BUSY_BYTES;
    }

    boolean hasSentSince(Parcel parcel) {
        return sentNs > parcel.calledNs;
    }

    /** Whether it has waited for so long that its answer would probably be late. */
    boolean isTooLate(Parcel parcel) {
        long waitedNs = nowNs - parcel.calledNs;
        double neededNs = 2 * spanNs * depth.spansUntil(outbox.tail() + parcel.weightBytes);
        return waitedNs > timeoutNs / SPANS_PER_TIMEOUT && waitedNs + neededNs > timeoutNs;
    }
}
