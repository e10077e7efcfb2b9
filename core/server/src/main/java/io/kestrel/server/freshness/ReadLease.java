package io.kestrel.server.freshness;

import io.kestrel.log.TermBuffers;

/**
 * What a follower or a relay may say about the end of the stream. A leader's lease runs from when a majority last confirmed it,
 * and is passed on with the commit position of that moment. It holds here once that position has been reached. Nobody
 * on the way renews it, so it ages in every queue. A relay adds only the time between two offers.
 *
 * <p>The lease only says which source is worth reading. Where the stream ends rests on the confirmation itself, which is
 * passed on with it, as Raft's read index is.
 */
public final class ReadLease {
    private static final class Offer {
        long commit;
        long untilNs = Long.MIN_VALUE;
        long confirmedNs = Long.MIN_VALUE;

        void set(long newCommit, long newUntilNs, long newConfirmedNs) {
            commit = newCommit;
            untilNs = newUntilNs;
            confirmedNs = newConfirmedNs;
        }
    }

    private final Offer latest = new Offer();
    /** An earlier offer, which is kept until it is reached. On a busy stream the latest never is. */
    private final Offer awaited = new Offer();

    /**
     * Whoever has the stream up to that position is current until {@code untilNs}, and has all that was committed before
     * {@code confirmedNs}. Both are by this host's clock.
     */
    public void offer(long commit, long untilNs, long confirmedNs) {
        latest.set(commit, untilNs, confirmedNs);
    }

    /** Tells the readers of those buffers what holds, now that they reach as far as they do. */
    public void passOn(TermBuffers terms, long nowNs) {
        long position = terms.commit();
        Offer reached = position >= latest.commit ? latest : awaited;
        if (position >= reached.commit && reached.untilNs > nowNs) {
            terms.markConfirmed(reached.confirmedNs);
            terms.markCurrentUntil(reached.untilNs);
        }
        if (position >= awaited.commit || awaited.untilNs <= nowNs) {
            awaited.set(latest.commit, latest.untilNs, latest.confirmedNs);
        }
    }
}
