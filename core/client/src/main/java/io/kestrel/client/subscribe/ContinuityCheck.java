package io.kestrel.client.subscribe;

import io.kestrel.client.KestrelException;
import io.kestrel.log.StreamId;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the cluster's stream does not go on from what a subscriber has read, as when it runs on old copies. Those
 * have the stream's ID, so only their bytes give them away. The same goes for a new founding, if the earlier stream had lost its ID. Each such sign also has passing causes, so a sign must last.
 */
public final class ContinuityCheck {
    /** Time to try every source, and for nodes on old copies to find themselves behind their cold tier. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);

    /** A reader that is seldom polled has tried few sources, however long it has taken. */
    private static final int MIN_TRIES = 10;

    private static final long NEVER = Long.MAX_VALUE;

    private long position = -1;
    private long aheadSinceNs;
    private long unjoinedSinceNs;
    private long strangersSinceNs;
    private int tries;

    /** The subscriber is beyond its source. Returns whether a majority has confirmed that source's end long after that was first seen. */
    public boolean endsBefore(long at, long confirmedNs, long nowNs) {
        moveTo(at);
        aheadSinceNs = Math.min(aheadSinceNs, nowNs);
        return confirmedNs <= nowNs && confirmedNs > aheadSinceNs + PATIENCE_NS;
    }

    /** A source's next batch does not join what the subscriber has read. Returns whether none has for long. */
    public boolean neverJoins(long at, long nowNs) {
        moveTo(at);
        unjoinedSinceNs = Math.min(unjoinedSinceNs, nowNs);
        tries = Math.min(MIN_TRIES, tries + 1);
        return tries == MIN_TRIES && nowNs - unjoinedSinceNs > PATIENCE_NS;
    }

    /** Returns whether, for long, the only sources with a leader have been of another history. */
    public boolean hearsOnlyStrangers(long at, boolean doesNow, long nowNs) {
        moveTo(at);
        strangersSinceNs = doesNow ? Math.min(strangersSinceNs, nowNs) : NEVER;
        return doesNow && nowNs - strangersSinceNs > PATIENCE_NS;
    }

    public static KestrelException failure(long position) {
        return new KestrelException("The stream that the cluster serves does not go on from this subscriber's position "
                + position
                + ": the cluster has been formatted again, or runs on old copies or on hosts that were given up."
                + " Check `kestrel status`; if that is as intended, rebuild from the new stream's start.");
    }

    public static KestrelException otherStream(long own, long served) {
        return new KestrelException(
                "The stream that the cluster serves does not go on from this subscriber's position: the cluster"
                        + " has been formatted again, and serves stream " + StreamId.toString(served) + " in place of "
                        + StreamId.toString(own)
                        + ". If that is as intended, rebuild from the new stream's start.");
    }

    private void moveTo(long at) {
        if (at != position) {
            position = at;
            aheadSinceNs = NEVER;
            unjoinedSinceNs = NEVER;
            strangersSinceNs = NEVER;
            tries = 0;
        }
    }
}
