package io.kestrel.server.link;

import java.util.concurrent.TimeUnit;

/**
 * The queue on a node's way out to its clients, as its readers' round trips show it. A reader may be slow or have a bad link
 * of its own, so only one of them is believed when it shows a queue or a loss: the one that has lately shown the fewest.
 */
public final class ReaderDelay {
    /** A reader may hold its acknowledgment back for this long. */
    private static final long ACK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long RECENT_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int SAMPLES_PER_RECORD = 16;
    /** A queue that is too short to delay datagrams drops them. Random loss stays under this share, over so many bytes. */
    private static final double FULL_LOSS = 1.0 / 10;

    private static final int LOSS_SPAN_BYTES = 256 << 10;
    private static final long LOSS_AS_QUEUE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A reader that gets only its share of the floor still answers within this. */
    private static final long LONGEST_LASTS_NS = TimeUnit.MILLISECONDS.toNanos(1000);

    /** Replication comes in bursts, so a queue that it keeps on the link is at most so many times as long as it varies. */
    private static final int STANDING_FACTOR = 4;

    /** One reader's record. */
    public static final class Path {
        private final BaseDelay roundTrips = new BaseDelay();
        /** The share of its recent turns that were delayed or lost. */
        private double trouble = 0.5;

        private long heardUntilNs = Long.MIN_VALUE;
        private long losesUntilNs = Long.MIN_VALUE;
    }

    private final Jitter jitter;
    private Path reference = new Path();
    private long leastQueueNs = -1;
    private long latestQueueNs;
    /** In a crowd the reference has no turn in most rounds, and a cut takes two. So in the round after it has shown a queue, any reader is believed. */
    private boolean isQueued;

    /** The longest queue that the reference's recent round trips leave room for. */
    private long longestNs;

    /** The longest since that one, which takes its place when it lapses. */
    private long nextLongestNs;

    private long longestUntilNs = Long.MIN_VALUE;
    private boolean hasAnswer;
    private long spanBytes;
    private long lostBytes;

    ReaderDelay(Jitter jitter) {
        this.jitter = jitter;
    }

    void onRoundTrip(Path path, long roundTripNs, long heldNs, long nowNs) {
        long queueNs = Math.max(0, path.roundTrips.queueNs(roundTripNs, nowNs) - ACK_DELAY_NS - heldNs);
        long mostNs = Math.clamp(roundTripNs - ACK_DELAY_NS - heldNs, 0, STANDING_FACTOR * queueNs);
        if (path == reference) {
            noteLongest(mostNs, nowNs);
        }
        boolean isLow = queueNs <= jitter.toleratedNs();
        record(path, !isLow, nowNs);
        if (path == reference || isLow || isQueued) {
            latestQueueNs = queueNs;
            leastQueueNs = leastQueueNs < 0 ? queueNs : Math.min(leastQueueNs, queueNs);
        }
    }

    void onUntimedAnswer() {
        hasAnswer = true;
    }

    void onLost(Path path, int bytes, long nowNs) {
        lostBytes += bytes;
        path.losesUntilNs = nowNs + RECENT_NS;
        record(path, true, nowNs);
    }

    void onUnpaced(int bytes) {
        spanBytes += bytes;
    }

    long latestQueueNs() {
        return latestQueueNs;
    }

    /** So little is sent during a trial that the reference may have no turn. */
    void believeAnyInNextRound() {
        isQueued = true;
    }

    /** The least of the round so far, or 0. */
    long queueNs() {
        return Math.max(0, leastQueueNs);
    }

    /** A queue on the node's link is no longer than any round trip through it, and makes those vary. Unlike {@link #queueNs}, this counts a queue that has always stood. */
    long mostQueueNs(long nowNs) {
        return nowNs < longestUntilNs ? longestNs : Long.MAX_VALUE;
    }

    boolean hasSample() {
        return hasAnswer || leastQueueNs >= 0 || lostBytes > LOSS_SPAN_BYTES;
    }

    /** Returns the queue that the losses stand for, if any, of the round in which that much was sent to readers. */
    long endRound(long sentBytes, NonCongestiveLoss foreign, long nowNs) {
        spanBytes += sentBytes;
        boolean isLossy =
                lostBytes > (FULL_LOSS + foreign.toleratedShare(nowNs)) * Math.max(LOSS_SPAN_BYTES, spanBytes);
        long queueNs =
                isLossy && reference.trouble > FULL_LOSS && nowNs < reference.losesUntilNs ? LOSS_AS_QUEUE_NS : 0;
        if (isLossy || spanBytes >= LOSS_SPAN_BYTES) {
            foreign.onSpan(lostBytes, Math.max(1, spanBytes));
            if (lostBytes < FULL_LOSS / 2 * spanBytes) {
                foreign.onClearSpan();
            }
            spanBytes = 0;
            lostBytes = 0;
        }
        isQueued = !isQueued && leastQueueNs > jitter.toleratedNs();
        leastQueueNs = -1;
        latestQueueNs = 0;
        hasAnswer = false;
        return queueNs;
    }

    /** One short round trip must not replace the longest, or a link that is full would pass for idle until the next long one. */
    private void noteLongest(long mostNs, long nowNs) {
        nextLongestNs = nowNs < longestUntilNs ? Math.max(nextLongestNs, mostNs) : mostNs;
        if (mostNs >= longestNs || nowNs + LONGEST_LASTS_NS / 2 >= longestUntilNs) {
            longestNs = nextLongestNs;
            longestUntilNs = nowNs + LONGEST_LASTS_NS;
            nextLongestNs = 0;
        }
    }

    private void record(Path path, boolean isTroubled, long nowNs) {
        path.trouble += ((isTroubled ? 1 : 0) - path.trouble) / SAMPLES_PER_RECORD;
        path.heardUntilNs = nowNs + RECENT_NS;
        if (path.trouble < reference.trouble || nowNs >= reference.heardUntilNs) {
            reference = path;
        }
    }
}
