package io.kestrel.server.replay;

import io.kestrel.log.TermBuffers;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A late reader, as the {@link Sweeper} knows it. Its feed's thread reports where it is, and the sweeper's thread gives it a seat. */
public final class Rider {
    /** A sweeper that is held up gives no seats, so its readers go on without it. */
    private static final long SEAT_NS = TimeUnit.SECONDS.toNanos(1);

    /** Whether it is a relay, for which a whole host may be waiting. */
    final boolean isRelay;

    final AtomicBoolean isListed = new AtomicBoolean();
    volatile long reportedPosition;
    volatile long history;
    volatile long reportedNs;

    /** When it last asked for a seat, as only a reader on this host does. */
    private volatile long askedNs = Long.MIN_VALUE;

    /** The sweep that it reads or waits for, or null. */
    volatile Sweep seat;

    /** A sweep that has yet to reach it goes first. */
    volatile boolean givesWay;

    /** It is sent its bytes by a feed that has no time to spare, so its pace is not its own. */
    volatile boolean waitsForFeed;

    // The sweeper's own.
    long position;
    long sinceNs;
    long firstPosition;
    long firstCommit;
    long barredUntilNs = Long.MIN_VALUE;
    long barredAt = -1;

    /** Its last sweep had to wait for its riders, so nobody should wait for a sweep that starts with this one. */
    boolean isSlow;

    private final Sweeper sweeper;

    Rider(Sweeper sweeper, boolean isRelay) {
        this.isRelay = isRelay;
        this.sweeper = sweeper;
    }

    /** The reader needs that position of that history next. Returns the number of the sweep that will bring it, or -1 if none will soon. */
    public int askForSeat(long next, long historyId, long nowNs) {
        askedNs = nowNs;
        report(next, historyId, nowNs);
        Sweep sweep = seatAt(nowNs);
        return sweep == null ? -1 : sweep.number;
    }

    /** For a reader that its feed sends to, and that needs that stride next. Returns the ring that has it, or is about to; otherwise null. */
    TermBuffers ringFor(long stride, long historyId, long nowNs) {
        if (!isLocal(nowNs)) {
            report(stride, historyId, nowNs);
        }
        Sweep sweep = seatAt(nowNs);
        return sweep != null && sweep.covers(stride) ? sweep.ring() : null;
    }

    boolean isLocal(long nowNs) {
        return askedNs > nowNs - SEAT_NS;
    }

    private void report(long next, long historyId, long nowNs) {
        reportedPosition = next;
        history = historyId;
        reportedNs = nowNs;
        sweeper.onReport(this);
    }

    private Sweep seatAt(long nowNs) {
        return nowNs - sweeper.plannedNs > SEAT_NS ? null : seat;
    }
}
