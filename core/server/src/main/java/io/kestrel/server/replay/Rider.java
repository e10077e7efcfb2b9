package io.kestrel.server.replay;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A late reader, as the {@link Sweeper} knows it. Its feed's thread reports where it is, and the sweeper's thread gives it a seat. */
public final class Rider {
    /** A sweeper that is held up gives no seats, so its readers go on without it. */
    private static final long SEAT_NS = TimeUnit.SECONDS.toNanos(1);

    final AtomicBoolean isListed = new AtomicBoolean();
    volatile long reportedPosition;
    volatile long history;
    volatile long reportedNs;

    /** The sweep that it reads or waits for, or null. */
    volatile Sweep seat;

    // The sweeper's own.
    long position;
    long sinceNs;
    long barredUntilNs = Long.MIN_VALUE;

    private final Sweeper sweeper;

    Rider(Sweeper sweeper) {
        this.sweeper = sweeper;
    }

    /** The reader needs that position of that history next. Returns the number of the sweep that will bring it, or -1 if none will soon. */
    public int report(long next, long historyId, long nowNs) {
        reportedPosition = next;
        history = historyId;
        reportedNs = nowNs;
        sweeper.onReport(this);
        Sweep sweep = seat;
        return sweep == null || nowNs - sweeper.plannedNs > SEAT_NS ? -1 : sweep.number;
    }
}
