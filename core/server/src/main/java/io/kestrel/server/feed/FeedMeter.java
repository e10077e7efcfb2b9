package io.kestrel.server.feed;

import io.kestrel.log.Counter;
import java.util.concurrent.TimeUnit;

/** Measures, from one of a feed's sweeps to the next, how fast the stream grows and how much the feed sends. */
final class FeedMeter {
    /** About a quarter of what the thread can send. */
    private static final long BUSY_BYTES_PER_SWEEP = 20 << 20;

    private static final long MOVING_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Feed feed;
    private final long busyBytesPerSecond;
    private boolean isBusy;
    private long sweptNs;
    private long unsweptBytes;
    private long sweptCommit;
    private long earlierCommit;
    private long movingUntilNs = Long.MIN_VALUE;

    FeedMeter(Feed feed, long busyBytesPerSecond) {
        this.feed = feed;
        this.busyBytesPerSecond = busyBytesPerSecond;
    }

    void onSent(int bytes) {
        if (bytes > 0) {
            feed.counters.add(Counter.FEED_BYTES_SENT, bytes);
            unsweptBytes += bytes;
        }
    }

    /** Whether it sends so much that readers should get longer turns. */
    boolean isBusy() {
        return isBusy;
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
        sweptNs = nowNs;
        earlierCommit = sweptCommit;
        sweptCommit = commit;
        unsweptBytes = 0;
    }
}
