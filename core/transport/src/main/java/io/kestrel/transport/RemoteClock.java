package io.kestrel.transport;

/**
 * Turns a reading of a source's monotonic clock into one of this host's, as in Cristian's algorithm. The source read
 * its clock after a question was sent and before the answer was read, which bounds the offset on both sides.
 *
 * <p>The estimate is the best lower bound so far, so an answer that waited in a queue does not spoil it, and nothing
 * looks older than it is. It is lowered only when an upper bound proves it wrong, as after drift or a reboot.
 */
public final class RemoteClock {
    /** An estimate that is out by more than this was made for another clock, and is dropped. */
    private static final long MAX_DRIFT_NS = 10_000_000;

    /** The source's clock less this host's. */
    private long offsetNs = Long.MIN_VALUE;

    public void onAnswer(long askedNs, long remoteNs, long nowNs) {
        long leastNs = remoteNs - nowNs;
        long mostNs = remoteNs - askedNs;
        boolean hasJumped = offsetNs > mostNs + MAX_DRIFT_NS;
        offsetNs = hasJumped ? leastNs : Math.max(leastNs, Math.min(offsetNs, mostNs));
    }

    /** Only after an answer. */
    public long toLocalNs(long remoteNs) {
        return remoteNs - offsetNs;
    }
}
