package io.kestrel.transport;

/**
 * Bounds a queue in time: once something has waited in it for a whole span, it may hold only what leaves it in one.
 * Those who want more then wait outside, where they can take turns. A queue that stands still is not judged until it
 * moves again, and it regains its depth gradually, as one burst says little of what will follow.
 */
public final class Depth {
    private static final long MIN_BYTES = 8 << 10;
    private static final long UNBOUNDED = 1L << 30;
    /** A queue that turns over this often within a span need not wait for its end to grow. */
    private static final int QUICK_TURNOVERS = 8;

    private long limitBytes = UNBOUNDED;
    private long head;
    private long roundStartNs;
    private long roundHead;
    private long roundTail;
    private boolean isLate;

    public Depth(long nowNs) {
        this.roundStartNs = nowNs;
    }

    /** The queue's two ends count the bytes that have ever left it and entered it. */
    public void update(long newHead, long tail, long spanNs, long nowNs) {
        head = newHead;
        long movedBytes = head - roundHead;
        long elapsedNs = nowNs - roundStartNs;
        if (elapsedNs <= spanNs) {
            limitBytes = Math.max(limitBytes, movedBytes / QUICK_TURNOVERS);
            return;
        }
        isLate |= head < roundTail;
        if (isLate && movedBytes == 0) {
            return;
        }
        long spanBytes = (long) (movedBytes * ((double) spanNs / elapsedNs));
        limitBytes = isLate
                ? Math.clamp(spanBytes, MIN_BYTES, limitBytes)
                : Math.clamp(spanBytes, limitBytes, 2 * limitBytes);
        isLate = false;
        roundStartNs = nowNs;
        roundHead = head;
        roundTail = tail;
    }

    /** While this is positive, one more entry of any size may be added. */
    public long roomBytes(long tail) {
        return limitBytes - (tail - head);
    }

    /** About how many spans it will take until everything before that has left. */
    public double spansUntil(long tail) {
        return (double) (tail - head) / limitBytes;
    }
}
