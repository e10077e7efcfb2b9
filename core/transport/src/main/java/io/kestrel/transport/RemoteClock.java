package io.kestrel.transport;

/**
 * Turns a reading of a source's monotonic clock into one of this host's, as in Cristian's algorithm. The source read
 * its clock after a question was sent and before the answer was read, which bounds the offset on both sides.
 *
 * <p>The estimate is the best lower bound so far, so an answer that waited in a queue does not spoil it, and nothing
 * looks older than it is. It is lowered only when an upper bound proves it wrong, as after drift or a reboot.
 *
 * <p>A reader that only ever reads its answers after a pause has no good lower bound, and everything would look fresh to it. Its estimate
 * is held close to the best upper bound instead.
 */
public final class RemoteClock {
    /** An estimate that is out by more than this was made for another clock, and is dropped. */
    private static final long MAX_DRIFT_NS = 10_000_000;

    /** How long a question is taken to need at most to reach the source and be answered, if nothing shows how long it took. */
    private static final long ASSUMED_DELAY_NS = 100_000_000;

    /** An upper bound rises by one part in this many of its age, which is more than clocks drift apart. */
    private static final int AGEING = 1000;

    /** These three are the source's clock less this host's. */
    private long floorNs = Long.MIN_VALUE;

    private long ceilingNs = Long.MIN_VALUE;
    private long offsetNs;
    private long answeredNs;

    /** For an answer that was read as soon as it came. */
    public void onAnswer(long askedNs, long remoteNs, long nowNs) {
        onAnswer(askedNs, remoteNs, nowNs, 0);
    }

    /** @param unreadNs for how long the answer may have lain unread */
    public void onAnswer(long askedNs, long remoteNs, long nowNs, long unreadNs) {
        long leastNs = remoteNs - nowNs;
        long mostNs = remoteNs - askedNs;
        boolean hasJumped = floorNs > mostNs + MAX_DRIFT_NS;
        floorNs = hasJumped ? leastNs : Math.max(leastNs, Math.min(floorNs, mostNs));
        ceilingNs = ceilingNs < floorNs ? mostNs : Math.min(mostNs, ceilingNs + (nowNs - answeredNs) / AGEING);
        answeredNs = nowNs;
        offsetNs = unreadNs > ASSUMED_DELAY_NS ? Math.max(floorNs, ceilingNs - ASSUMED_DELAY_NS) : floorNs;
    }

    /** Only after an answer. */
    public long toLocalNs(long remoteNs) {
        return remoteNs - offsetNs;
    }
}
