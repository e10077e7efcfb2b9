package io.kestrel.client.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.CommitTimes;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class StalenessTrackerTest {
    private static final long MS = 1_000_000;
    private static final long LIMIT_NS = 1000 * MS;

    private final CommitTimes times = new CommitTimes();
    private final StalenessTracker staleness = new StalenessTracker(this::readClock, this::tick, LIMIT_NS);
    private long nowNs = 5000 * MS;
    private int clockReads;

    StalenessTrackerTest() {
        times.record(Long.MAX_VALUE, nowNs);
        staleness.readFrom(times);
    }

    @Test
    void whatTheLastSourceKnewToBeOldIsNotRecentForANewOne() {
        long secondNs = 1_000_000_000;
        StalenessTracker moving = new StalenessTracker(() -> 10 * secondNs, () -> 0, secondNs);
        CommitTimes left = new CommitTimes();
        left.record(1000, 3 * secondNs);
        moving.readFrom(left);
        moving.leaveSource(500);
        CommitTimes firstOffer = new CommitTimes();
        firstOffer.record(2000, 10 * secondNs);

        moving.readFrom(firstOffer);

        assertThat(moving.isLevel(500, 10 * secondNs, 0)).isFalse();
        assertThat(moving.isStale(500)).isTrue();
        assertThat(moving.downstream().isStale(500)).isTrue();
    }

    @Test
    void aFastReaderReadsTheClockOnceInATickAndAllocatesNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        handleFast(1000);
        clockReads = 0;
        long beforeBytes = threads.getCurrentThreadAllocatedBytes();

        int stale = handleFast(1_600_000);

        assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(100_000);
        assertThat(stale).isZero();
        assertThat(clockReads).isEqualTo(40);
    }

    @Test
    void aFastReaderThatStallsWithinAPollIsToldBeforeItsNextMessage() {
        handleFast(1000);

        nowNs += 2 * LIMIT_NS;

        assertThat(handleFast(1)).isPositive();
    }

    /** A node that was cut off publishes old messages as new, and the next source knows better. */
    @Test
    void aMessageIsStaleAtOnceIfAnotherSourceSaysThatItIsOlderThanTheOneBefore() {
        assertThat(staleness.isStale(100)).isFalse();

        times.record(1000, nowNs - 2 * LIMIT_NS);
        staleness.onPoll();

        assertThat(staleness.isStale(200)).isTrue();
    }

    @Test
    void aMessageIsStaleAtOnceIfItComesFromOtherMemoryWhereItIsOld() {
        assertThat(staleness.isStale(100)).isFalse();
        CommitTimes other = new CommitTimes();
        other.record(1000, nowNs - 2 * LIMIT_NS);

        staleness.readFrom(other);
        staleness.onPoll();

        assertThat(staleness.isStale(200)).isTrue();
    }

    @Test
    void aFastReaderThatStallsBetweenPollsIsToldAtOnce() {
        handleFast(1000);

        nowNs += 2 * LIMIT_NS;
        staleness.onPoll();

        assertThat(staleness.isStale(0)).isTrue();
    }

    @Test
    void proofOfTheEndCountsForHalfTheLimitAfterItCanHaveArrivedAndNeverBeyondTheLimit() {
        CommitTimes quiet = new CommitTimes();
        quiet.record(1000, 0);
        staleness.readFrom(quiet);

        assertThat(staleness.isLevel(1000, nowNs - 499 * MS, 0)).isTrue();
        assertThat(staleness.isLevel(1000, nowNs - 500 * MS, 0)).isFalse();
        assertThat(staleness.isLevel(1000, nowNs - 799 * MS, 300 * MS)).isTrue();
        assertThat(staleness.isLevel(1000, nowNs - 800 * MS, 300 * MS)).isFalse();
        assertThat(staleness.isLevel(1000, nowNs - LIMIT_NS, LIMIT_NS)).isFalse();
        assertThat(staleness.isLevel(999, nowNs, 0)).isFalse();
    }

    private int handleFast(int messages) {
        int stale = 0;
        for (int i = 0; i < messages; i++) {
            nowNs += 100;
            stale += staleness.isStale(i) ? 1 : 0;
        }
        return stale;
    }

    private long tick() {
        return nowNs / (4 * MS);
    }

    private long readClock() {
        clockReads++;
        return nowNs;
    }
}
