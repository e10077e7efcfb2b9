package io.kestrel.server;

import io.kestrel.log.CommitTimes;
import io.kestrel.transport.Wire;
import java.util.concurrent.TimeUnit;

/**
 * The end of a heartbeat to a follower that trails: how long ago the parts that it lacks were committed. The follower would
 * otherwise date them from when it got them, and its subscribers would take old messages for new. A follower that is new to its
 * leader is told the ages of what it has as well.
 */
final class CommitAges {
    /** A follower that trails by less is told nothing. */
    private static final long LEAST_AGE_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long GREATEST_AGE_NS = TimeUnit.MINUTES.toNanos(8);
    private static final int SAMPLE_BYTES = 2 * Long.BYTES;

    private final CommitTimes times;
    private final CommitTimes.Sample sample = new CommitTimes.Sample();

    CommitAges(CommitTimes times) {
        this.times = times;
    }

    /**
     * Each sample is at least a quarter older than the last, so there are never more than 42.
     *
     * @param echoNs the time of the last heartbeat that the follower has answered; it may not have heard of later commits, even of bytes that it has
     */
    void write(Wire wire, long followersEnd, long echoNs, long nowNs) {
        long ageNs = LEAST_AGE_NS;
        while (ageNs <= GREATEST_AGE_NS
                && wire.room() >= SAMPLE_BYTES + Wire.TRAILER_BYTES
                && times.findFurthest(nowNs - ageNs, sample)
                && (sample.end > followersEnd || sample.timeNs > echoNs)) {
            int at = wire.extend(SAMPLE_BYTES);
            ageNs = nowNs - sample.timeNs;
            wire.out().putLong(at, sample.end);
            wire.out().putLong(at + Long.BYTES, ageNs);
            ageNs += ageNs / 4;
        }
    }

    /** The heartbeat had been sent by {@code sentNs}, on this host's clock. */
    void read(Wire wire, long sentNs) {
        for (; wire.restBytes() >= SAMPLE_BYTES; wire.skip(SAMPLE_BYTES)) {
            int at = wire.restOffset();
            times.record(wire.in().getLong(at), sentNs - wire.in().getLong(at + Long.BYTES));
        }
    }
}
