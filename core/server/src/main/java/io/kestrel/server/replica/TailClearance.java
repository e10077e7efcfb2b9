package io.kestrel.server.replica;

/**
 * What a node may do so far with the bytes that its start loaded and could not prove. The
 * {@link io.kestrel.server.integrity.TailCheck} decides that, and any thread may ask.
 */
public final class TailClearance {
    private volatile long servableEnd;
    private volatile long confirmedEnd;
    private volatile boolean mayReplicate;
    private volatile boolean isReplicationWanted;
    private volatile long outweighedInHistory = -1;

    TailClearance(long provenEnd) {
        this.servableEnd = provenEnd;
        this.confirmedEnd = provenEnd;
    }

    public void set(long newServableEnd, long newConfirmedEnd, boolean nowMayReplicate) {
        servableEnd = newServableEnd;
        confirmedEnd = newConfirmedEnd;
        mayReplicate = nowMayReplicate;
    }

    /** For a leader: returns whether it may send its log to a follower. Asking starts the limited wait for silent peers. */
    public boolean askToReplicate() {
        isReplicationWanted = true;
        return mayReplicate;
    }

    public boolean isReplicationWanted() {
        return isReplicationWanted;
    }

    public void onOutweighed(long history) {
        outweighedInHistory = history;
    }

    /**
     * Whether the node has led in that history, and its peers' bytes have the better claim. Its own are then forged, or else the true ones beside
     * old copies that have gone on. So it must let another node lead, but may not drop them.
     */
    boolean isOutweighedIn(long history) {
        return outweighedInHistory == history && servableEnd != Long.MAX_VALUE;
    }

    /** Readers may be given what is committed before this position. */
    long servableEnd() {
        return servableEnd;
    }

    /** What is before this position may get a keyed hash, which proves it to the next start. */
    long confirmedEnd() {
        return confirmedEnd;
    }
}
