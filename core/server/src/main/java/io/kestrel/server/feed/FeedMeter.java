package io.kestrel.server.feed;

import io.kestrel.log.Counter;
import java.util.concurrent.TimeUnit;

/** Measures, from one of a feed's sweeps to the next, how fast the stream grows how much the feed sends, and how much of its time that takes. */
final class FeedMeter {
    /** About a quarter of what the thread can send. */
    private static final long BUSY_BYTES_PER_SWEEP = 20 << 20;

    private static final long MOVING_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** As long as the lanes' longest. At the peak, turns come sooner, as each covers only a few strides. */
    private static final long MAX_PACE_NS = TimeUnit.MILLISECONDS.toNanos(16);

    private static final double HIGH_LOAD = 1.0 / 3;
    private static final double LOW_LOAD = 1.0 / 5;
    private static final double PACE_STEP = 1.5;

    private final Feed feed;
    private final long busyBytesPerSecond;
    private boolean isBusy;
    private boolean wasSending;
    private long cycleNs;
    private long sendingNs;
    private double load;
    private long sweptNs;
    private long unsweptBytes;
    private long sweptCommit;
    private long earlierCommit;
    private long movingUntilNs = Long.MIN_VALUE;

    FeedMeter(Feed feed, long busyBytesPerSecond) {
        this.feed = feed;
        this.busyBytesPerSecond = busyBytesPerSecond;
    }

    /** A cycle that began at that time has sent so much. One that has sent anything is followed at once by the next. */
    void onCycle(long beganNs, int bytes) {
        sendingNs += wasSending ? beganNs - cycleNs : 0;
        cycleNs = beganNs;
        wasSending = bytes > 0;
        if (bytes > 0) {
            feed.counters.add(Counter.FEED_BYTES_SENT, bytes);
            unsweptBytes += bytes;
        }
    }

    /** Whether it sends so much that readers should get longer turns. */
    boolean isBusy() {
        return isBusy;
    }

    /**
     * How long a filtered reader's bytes should be gathered, given the pace so far. Its turns are short, and most of their cost is fixed, here
     * and at the reader. So the pace rises with the load, as the lanes' does, and falls back when the thread has time to spare.
     */
    long paceAfter(long paceNs) {
        double step = load > HIGH_LOAD ? PACE_STEP : load < LOW_LOAD ? 1 / PACE_STEP : 1;
        return Math.min(MAX_PACE_NS, (long) (paceNs * step));
    }

    /** Whether the stream has grown lately. */
    boolean isMoving(long nowNs) {
        return nowNs < movingUntilNs;
    }

    /** A reader trails if it needs what is before this: bytes that have left memory, or are over a sweep old. */
    long recentFrom() {
        return Math.max(earlierCommit, feed.terms.floor());
    }

    void sweep(long nowNs) {
        long commit = feed.terms.commit();
        movingUntilNs = commit > sweptCommit ? nowNs + MOVING_NS : movingUntilNs;
        if (feed.link != null) {
            feed.link.onStreamRate(sweptCommit == 0 ? 0 : (double) (commit - sweptCommit) / (nowNs - sweptNs + 1));
        }
        isBusy = (long) (unsweptBytes * 1e9 / Math.max(Feed.SWEEP_NS, nowNs - sweptNs)) > busyBytesPerSecond;
        feed.feedGroup.setBusy(feed.socket.address(), unsweptBytes > BUSY_BYTES_PER_SWEEP);
        load = (double) sendingNs / Math.max(Feed.SWEEP_NS, nowNs - sweptNs);
        sendingNs = 0;
        sweptNs = nowNs;
        earlierCommit = sweptCommit;
        sweptCommit = commit;
        unsweptBytes = 0;
    }
}
