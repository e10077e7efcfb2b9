package io.kestrel.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.DiskState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RehearsalCueTest {
    private static final Settings FEW_CORES = Settings.defaults(4);
    private static final Settings SPINNING = Settings.defaults(32);
    private static final long PEAK_BYTES_PER_SECOND = 272_000_000;
    private static final int NEVER = 100;

    @Test
    void nodeWithCoresToSpareRehearsesAsSoonAsItIsLevel() {
        assertThat(secondsUntilDue(SPINNING, 2, Role.FOLLOWER, 0, 0)).isZero();
        assertThat(secondsUntilDue(SPINNING, 2, Role.FOLLOWER, 0, 1 << 30)).isEqualTo(NEVER);
    }

    @Test
    void followersWithFewCoresRehearseInTurnUnderABusyStream() {
        assertThat(List.of(0, 1, 2))
                .map(id -> secondsUntilDue(FEW_CORES, id, Role.FOLLOWER, PEAK_BYTES_PER_SECOND, 0))
                .containsExactly(3, 8, 13);
    }

    @Test
    void nodeWithFewCoresDoesNotRehearseWhileItLeadsOrTheStreamIsLight() {
        assertThat(secondsUntilDue(FEW_CORES, 0, Role.LEADER, PEAK_BYTES_PER_SECOND, 0))
                .isEqualTo(NEVER);
        assertThat(secondsUntilDue(FEW_CORES, 0, Role.FOLLOWER, PEAK_BYTES_PER_SECOND / 10, 0))
                .isEqualTo(NEVER);
    }

    private static int secondsUntilDue(Settings settings, int id, Role role, long bytesPerSecond, long behindBytes) {
        RehearsalCue cue = new RehearsalCue(settings, id);
        int seconds = 0;
        while (seconds < NEVER && !cue.isDue(state(role, (1L << 40) + seconds * bytesPerSecond, behindBytes))) {
            seconds++;
        }
        return seconds;
    }

    private static NodeState state(Role role, long commit, long behindBytes) {
        return new NodeState(
                0,
                role,
                1,
                0,
                commit,
                commit,
                0,
                behindBytes,
                0,
                false,
                DiskState.INTACT,
                0,
                0,
                0,
                List.of(),
                Map.of());
    }
}
