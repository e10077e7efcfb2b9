package io.kestrel.server.ingress;

import io.kestrel.log.Ring;

/** An order among the sessions that have envelopes waiting. A session is in one such queue at most. */
sealed interface EnvelopeQueue permits BurstQueue, FairQueue {
    /** Whether nothing waits that could be served now. */
    boolean isEmpty();

    /** Copies the envelope into its session's queue. */
    void add(SessionQueue session, Ring from, long envelope, long nowNs);

    /**
     * The session whose oldest envelope is next, or null if none may go now.
     *
     * @param reserveUsed from {@link CommitWindow#reserveUsed}
     */
    SessionQueue next(double reserveUsed);

    /** The envelope that {@link #next} pointed to has been sequenced. */
    void onServed(long nowNs);

    /** Drops what that session has waiting here, because its slot has passed to another key. */
    void evict(SessionQueue session);

    /** The epoch is over. */
    void close();
}
