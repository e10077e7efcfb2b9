package io.kestrel.server.disaster;

import io.kestrel.client.KestrelException;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.log.History;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Chooses the position at which a new history starts: beyond any that an earlier one can have reached. */
final class HistoryStart {
    /**
     * A new history starts at the count of nanoseconds since this date. No stream has averaged a byte a nanosecond since
     * then, so that is beyond every earlier history, even one of which no trace is left.
     */
    private static final long ORIGIN_NS =
            TimeUnit.SECONDS.toNanos(Instant.parse("2027-01-01T00:00:00Z").getEpochSecond());

    private static final long MAX_POSITION_BY_CLOCK = Long.MAX_VALUE / 4;

    /** For when the clocks are evidently wrong: about a petabyte, which is 48 days at peak. */
    private static final long BLIND_JUMP_BYTES = 1L << 50;

    private HistoryStart() {}

    /** The shift is a whole number of segments, so that a position still shows where in its file it is. */
    static History after(Replica replica, Survivors survivors, NodeContext node) {
        History old = replica.history();
        LogEnd log = replica.logEnd();
        long known = Math.max(old.id(), old.positionOf(Math.max(survivors.knownEnd(), log.position())));
        // Nothing shows how far a history went that this log is not of, and a wrong clock may point into it.
        boolean skipsAHistory = survivors.highestHistory() > old.id();
        long floor = Math.max(known, survivors.highestHistory());
        long stated = survivors
                .commits()
                .filter(replica::holds)
                .mapToLong(LogEnd::position)
                .reduce(replica.commit(), Math::max);
        // Readers that were level are past the marker that stated it. If that was cut off, a new leader's own took its
        // place.
        long commit = replica.afterLoneMarker(stated);
        long ownNs = node.host().wallClock().nanoTime();
        long medianNs = survivors.medianTimeNs();
        long least = LongStream.of(
                        Math.clamp(ownNs, medianNs, Math.max(medianNs, medianNs + MajorityClock.TOLERANCE_NS)), ownNs)
                .filter(wallNs -> wallNs > replica.chain.timeNs() - MajorityClock.TOLERANCE_NS)
                .map(wallNs -> wallNs - ORIGIN_NS)
                .filter(byClock ->
                        byClock > floor + (skipsAHistory ? BLIND_JUMP_BYTES : 0) && byClock < MAX_POSITION_BY_CLOCK)
                .findFirst()
                .orElseGet(() -> floor + node.host().random().nextLong(BLIND_JUMP_BYTES, 2 * BLIND_JUMP_BYTES));
        long shift =
                node.geometry().segmentStart(least - commit) + node.geometry().segmentBytes();
        History next = old.then(
                new History.Jump(commit, replica.messagesBefore(commit), commit + shift), log.epoch(), log.position());
        if (HardState.lossesBefore(next) > History.MAX_JUMPS) {
            throw new KestrelException("A cluster can accept no more than " + History.MAX_JUMPS
                    + " losses; make a new one" + " with `kestrel init`.");
        }
        return next;
    }
}
