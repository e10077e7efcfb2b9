package io.kestrel.server.tiering;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a node's next upload may start. An upload counts only while it is written, not while it is read back. As in TCP Vegas, the number under way grows while an upload takes little
 * longer than one that runs alone, and shrinks once they only queue behind each other, which would make them time out.
 *
 * <p>Starts are also staggered. Uploads that start together end together, so room would come in rare bursts, and one
 * direction would be idle while all of them write or all read back. For any thread.
 */
final class UploadWindow {
    /** Uploads that are about this short are never too many, so a fast store gets every stream however its times vary. */
    private static final long SHORT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final double GROW_BELOW = 1.5;
    private static final double SHRINK_ABOVE = 2.5;
    /** Starts are a little closer together than an even spread, so that no stream is kept idle for long. */
    private static final double SHARE_OF_EVEN_GAP = 0.75;

    /** Likewise, but nearer to even: with less, the streams of a slow link still fall into step. */
    private static final double SHARE_OF_EVEN_CYCLE = 0.9;

    private final int streams;
    private final long shortestGapNs;

    private int size = 1;
    private int underWay;
    private long aloneNs = Long.MAX_VALUE;
    private long startedNs;
    private long gapNs;
    /** A moving average of the time for which an upload takes a stream. Starts are spread over that, and not only over the writing. */
    private long cycleNs;

    /** @param shortestGapNs how often an idle stream looks for work, below which a gap would only delay it */
    UploadWindow(int streams, long shortestGapNs) {
        this.streams = streams;
        this.shortestGapNs = shortestGapNs;
    }

    synchronized boolean isUploading() {
        return underWay > 0;
    }

    synchronized boolean mayStart(long nowNs) {
        return underWay == 0 || (underWay < size && (gapNs < shortestGapNs || nowNs - startedNs >= gapNs));
    }

    /** Returns whether it runs alone. */
    synchronized boolean onStarted(long nowNs) {
        startedNs = nowNs;
        return ++underWay == 1 && size == 1;
    }

    /** @param uploaded false if it failed, or if another uploader had been at work, which also calls for a fresh start */
    synchronized void onEnded(boolean uploaded, boolean ranAlone, long durationNs) {
        underWay--;
        if (!uploaded) {
            size = 1;
            return;
        }
        aloneNs = ranAlone ? durationNs : Math.min(aloneNs, durationNs);
        double slowdown = (double) durationNs / Math.max(aloneNs, SHORT_NS);
        size = Math.clamp(size + (slowdown < GROW_BELOW ? 1 : slowdown > SHRINK_ABOVE ? -1 : 0), 1, streams);
        if (slowdown >= GROW_BELOW && durationNs > GROW_BELOW * streams * aloneNs) {
            // Queueing behind the other streams cannot explain this, so the store itself has slowed down. One upload is
            // timed alone at once. Shrinking step by step would put that off until room is short and publishers feel
            // it.
            size = 1;
        }
        gapNs = (long) Math.max(SHARE_OF_EVEN_GAP * durationNs / size, SHARE_OF_EVEN_CYCLE * cycleNs / streams);
    }

    /** A segment has been written, read back and indexed in that time, for all of which it took one of the streams. */
    synchronized void onStored(long durationNs) {
        cycleNs = cycleNs == 0 ? durationNs : (3 * cycleNs + durationNs) / 4;
    }

    /** Any call to the store has failed, the read-back included. */
    synchronized void onFailed() {
        cycleNs = 0;
        size = 1;
    }
}
