package io.kestrel.server.tiering;

/**
 * Staggers the starts of a node's uploads. Uploads that start together share a slow store and end together, so room would
 * come in rare bursts, and the store would be idle in one direction while all of them write or all read back.
 */
public final class UploadPacer {
    /** Starts are a little closer than an even spread, so that pacing itself never keeps a stream idle for long. */
    private static final double SHARE_OF_EVEN_SPREAD = 0.75;

    private final int streams;
    private final long shortestGapNs;

    private int underWay;
    private long startedNs;
    /** The first upload runs alone, as nothing is known of the store. */
    private long gapNs = Long.MAX_VALUE;

    /** @param shortestGapNs how often an idle stream looks for work, below which pacing would only delay it */
    public UploadPacer(int streams, long shortestGapNs) {
        this.streams = streams;
        this.shortestGapNs = shortestGapNs;
    }

    public synchronized boolean isUploading() {
        return underWay > 0;
    }

    synchronized boolean mayStart(long nowNs) {
        return underWay == 0 || gapNs < shortestGapNs || nowNs - startedNs >= gapNs;
    }

    synchronized void onStarted(long nowNs) {
        underWay++;
        startedNs = nowNs;
    }

    synchronized void onEnded(long durationNs) {
        underWay--;
        gapNs = (long) (SHARE_OF_EVEN_SPREAD * durationNs / streams);
    }
}
