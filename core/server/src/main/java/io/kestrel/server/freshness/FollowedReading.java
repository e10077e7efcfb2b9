package io.kestrel.server.freshness;

import io.kestrel.consensus.LogClock;

/**
 * The latest reading of the log's clock at which a majority is known to have followed the present leader. {@link LogClock#confirmedNs} is
 * such a reading, but it trails for good once the leader's clock has gained on the others'. The reading in a heartbeat that a majority has
 * answered does not. This belongs to the consensus thread.
 */
public final class FollowedReading {
    private static final long NONE = Long.MAX_VALUE;

    private final LogClock clock;

    /** One heartbeat is kept until it has been answered, because on a long link the latest never has. */
    private long awaitedSentNs = NONE;

    private long awaitedReadingNs;
    private long answeredReadingNs = LogClock.UNKNOWN;
    /** A gap may set the clock back, so readings from before it are dropped. */
    private long gapNs;

    FollowedReading(LogClock clock) {
        this.clock = clock;
    }

    /** @param sentNs by the leader's monotonic clock */
    public void onHeartbeat(long sentNs, long readingNs) {
        if (gapNs != clock.gapNs()) {
            forget();
        }
        if (awaitedSentNs == NONE) {
            awaitedSentNs = sentNs;
            awaitedReadingNs = readingNs;
        }
    }

    /** A majority has answered a heartbeat that the leader sent at that time or later. */
    public void onAnswered(long sentNs) {
        if (sentNs >= awaitedSentNs) {
            answeredReadingNs = awaitedReadingNs;
            awaitedSentNs = NONE;
        }
    }

    public boolean awaitsAnswer() {
        return awaitedSentNs != NONE;
    }

    long readingNs() {
        return Math.max(clock.confirmedNs(), gapNs == clock.gapNs() ? answeredReadingNs : LogClock.UNKNOWN);
    }

    void forget() {
        gapNs = clock.gapNs();
        awaitedSentNs = NONE;
        answeredReadingNs = LogClock.UNKNOWN;
    }
}
