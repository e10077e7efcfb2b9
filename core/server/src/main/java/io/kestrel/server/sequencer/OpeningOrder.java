package io.kestrel.server.sequencer;

import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.LoggedTime;

/**
 * Decides by the log's clock whether a publisher that asks for a client ID, the challenger, began to open before its holder did.
 * That clock may miss time but adds none, so a challenger that looks newer is newer. In the cases that {@link LogClock} excepts it may
 * be slightly older, but then both were opening at once, and only one gets the ID.
 * One that looks older is so only if the clock has missed nothing since the holder began.
 */
final class OpeningOrder {
    enum Challenger {
        NEWER,
        OLDER,
        UNORDERED
    }

    private final LoggedTime time;

    /** Readings up to this one may be an earlier leader's, and a change of leader loses about one network delay. */
    private final long inheritedNs;

    OpeningOrder(LoggedTime time) {
        this.time = time;
        this.inheritedNs = time.lastNs();
    }

    /** @param challengerNs the latest reading at which the challenger can have begun */
    Challenger ofOpening(ClientRecord holder, long challengerNs) {
        long holderNs = holder.beganNs();
        if (challengerNs >= holderNs) {
            return Challenger.NEWER;
        }
        long mayHaveMissedNs = holderNs > inheritedNs ? 0 : LogClock.TOLERANCE_NS;
        return holderNs >= time.gapNs() && holderNs - challengerNs > mayHaveMissedNs
                ? Challenger.OLDER
                : Challenger.UNORDERED;
    }
}
