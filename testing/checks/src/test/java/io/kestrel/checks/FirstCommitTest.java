package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.ingress.CommitWindow;
import org.junit.jupiter.api.Test;

/** A new leader's log is kept as full as it may be, in front of a made-up link that commits 1.4 MB a second. */
class FirstCommitTest {
    private static final int BYTES_PER_MS = 1_400;
    private static final int MAX_UNCOMMITTED_BYTES = 2 << 20;

    @Test
    void leaderWhoseFirstCommitWasQuickDrainsItsQueue() {
        assertThat(queueMsAfterFirstCommitOf(MS)).isLessThan(200);
    }

    @Test
    void leaderWhoseFirstCommitWasSlowDrainsItsQueue() {
        assertThat(queueMsAfterFirstCommitOf(676 * MS)).isLessThan(200);
    }

    private static long queueMsAfterFirstCommitOf(long firstNs) {
        CommitWindow window = new CommitWindow();
        long end = BYTES_PER_MS;
        long commit = 0;
        window.onAppended(end, commit, 0);
        for (long nowNs = firstNs; nowNs < 30 * SECOND; nowNs += MS) {
            commit = Math.min(end, commit + BYTES_PER_MS);
            window.onCommitted(commit, true, nowNs);
            long limit = Math.min(window.limit(commit), commit + MAX_UNCOMMITTED_BYTES);
            if (end < limit) {
                end = limit;
                window.onAppended(end, commit, nowNs);
            }
        }
        return (end - commit) / BYTES_PER_MS;
    }
}
