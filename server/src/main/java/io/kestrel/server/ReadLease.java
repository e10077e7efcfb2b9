package io.kestrel.server;

/**
 * Until when a follower or a relay may call itself current. A leader's lease runs from when a majority last confirmed it,
 * and is passed on with the commit position of that moment. It holds here once that position has been reached. Nobody
 * on the way renews it, so it ages in every queue. A relay adds only the time between two offers.
 */
final class ReadLease {
    private long latestCommit;
    private long latestUntilNs = Long.MIN_VALUE;
    /** An earlier offer, which is kept until it is reached. On a busy stream the latest never is. */
    private long awaitedCommit;

    private long awaitedUntilNs = Long.MIN_VALUE;

    /** Whoever has the stream up to that position is current until that time, by this host's clock. */
    void offer(long commit, long untilNs) {
        latestCommit = commit;
        latestUntilNs = untilNs;
    }

    /** Returns until when a copy that reaches that position is current, or {@link Long#MIN_VALUE} if there is no news. */
    long reach(long position, long nowNs) {
        long untilNs =
                position >= latestCommit ? latestUntilNs : position >= awaitedCommit ? awaitedUntilNs : Long.MIN_VALUE;
        if (position >= awaitedCommit || awaitedUntilNs <= nowNs) {
            awaitedCommit = latestCommit;
            awaitedUntilNs = latestUntilNs;
        }
        return untilNs > nowNs ? untilNs : Long.MIN_VALUE;
    }
}
