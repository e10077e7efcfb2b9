package io.kestrel.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A log that is kept as full as it may be, in front of a made-up disk whose sync takes a millisecond. */
class CommitWindowTest {
    private static final long MS = 1_000_000;
    private static final long STEP_NS = MS / 10;
    private static final int SYNC_STEPS = 10;
    private static final int CAPACITY = 1 << 20;
    private static final int SLOW = 500;
    private static final int QUICK = CAPACITY;
    private static final long SLOW_BYTES_PER_MS = SLOW * MS / STEP_NS;

    private final CommitWindow window = new CommitWindow();
    private final Queue<Long> syncing = new ArrayDeque<>();
    private long end;
    private long written;
    private long commit;
    private long nowNs;

    @Test
    void slowLogHoldsWhatCommitsInAFewSyncsAndIsNotLeftIdle() {
        run(4000, SLOW);
        long before = commit;
        run(1000, SLOW);

        assertThat(window.isNarrow()).isTrue();
        assertThat(end - commit).isBetween(2 * SLOW_BYTES_PER_MS, 24 * SLOW_BYTES_PER_MS);
        assertThat(commit - before).isGreaterThan(1000 * SLOW_BYTES_PER_MS * 9 / 10);
    }

    @Test
    void firstCommitThatWaitedBehindAQueueHidesNoOverload() {
        run(300, 0);
        run(4000, SLOW / 2);

        assertThat(window.isNarrow()).isTrue();
        assertThat(end - commit).isLessThan(12 * SLOW_BYTES_PER_MS);
    }

    @Test
    void logThatStandsStillKeepsItsWindow() {
        run(100, QUICK);
        run(1000, 0);
        run(2, QUICK);

        assertThat(window.isNarrow()).isFalse();
        assertThat(window.limit(commit) - commit).isGreaterThanOrEqualTo(CAPACITY);
    }

    @Test
    void oneBurstDoesNotFillASlowLogAgain() {
        run(4000, SLOW);
        for (long burstEnd = commit + CAPACITY / 2; commit < burstEnd; ) {
            run(1, QUICK);
        }

        for (int ms = 0; ms < 1000; ms++) {
            run(1, SLOW);
            assertThat(end - commit).isLessThan(CAPACITY / 4);
        }
    }

    @Test
    void logThatIsQuickAgainSoonHasAllItsWindow() {
        run(4000, SLOW);
        run(100, QUICK);

        assertThat(window.limit(commit) - commit).isGreaterThanOrEqualTo(CAPACITY);
    }

    @Test
    void probeOfAFastLogLetsItsBacklogBeReplicatedAtFullSpeed() {
        int probingMs = 0;
        for (int ms = 0; ms < 12_000; ms++) {
            run(1, 4_000);
            if (window.limit(commit) == commit + 1 && end - commit <= CAPACITY / 4) {
                probingMs++;
                assertThat(window.maxInFlightBytes(end - commit)).isGreaterThanOrEqualTo(end - commit);
            }
        }

        assertThat(probingMs).isPositive();
    }

    private void run(int ms, int bytesPerStep) {
        for (long endNs = nowNs + ms * MS; nowNs < endNs; nowNs += STEP_NS) {
            written = Math.min(end, written + bytesPerStep);
            syncing.add(written);
            long synced = syncing.size() > SYNC_STEPS ? syncing.remove() : commit;
            if (synced > commit) {
                commit = synced;
                window.onCommitted(commit, false, nowNs);
            }
            long limit = end == 0 ? SLOW : commit == 0 ? end : Math.min(window.limit(commit), commit + CAPACITY);
            if (limit > end) {
                end = Math.max(limit, end + SLOW);
                window.onAppended(end, commit, nowNs);
            }
        }
    }
}
