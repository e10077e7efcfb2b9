package io.kestrel.client.os;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * The time of day in nanoseconds, without an {@link Instant} for each reading. Linux slews its two clocks together, so
 * the offset between them changes only when the time is stepped; a step of two milliseconds or more is always noticed.
 */
final class WallClock implements EpochNanoClock {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long TOLERANCE_NS = 100_000;
    private static final int SAMPLES = 5;

    private final NanoClock monotonic;
    private final InstantSource wall;
    private volatile long offsetNs;

    WallClock(NanoClock monotonic, InstantSource wall) {
        this.monotonic = monotonic;
        this.wall = wall;
        offsetNs = measureOffsetNs();
    }

    @Override
    public long nanoTime() {
        long earliestNs = wall.millis() * MILLISECOND_NS;
        long nowNs = monotonic.nanoTime() + offsetNs;
        // Running ahead may mean only that this thread was held up, which a second reading rules out.
        boolean ahead = nowNs > earliestNs + MILLISECOND_NS + TOLERANCE_NS
                && nowNs > (wall.millis() + 1) * MILLISECOND_NS + TOLERANCE_NS;
        if (ahead || nowNs < earliestNs - TOLERANCE_NS) {
            offsetNs = measureOffsetNs();
            return monotonic.nanoTime() + offsetNs;
        }
        return nowNs;
    }

    /** A delay between the two readings makes a sample too small, so the largest is the best. */
    private long measureOffsetNs() {
        long bestNs = Long.MIN_VALUE;
        for (int i = 0; i < SAMPLES; i++) {
            Instant now = wall.instant();
            long monotonicNs = monotonic.nanoTime();
            bestNs = Math.max(bestNs, TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano() - monotonicNs);
        }
        return bestNs;
    }
}
