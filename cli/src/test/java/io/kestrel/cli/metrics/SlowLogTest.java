package io.kestrel.cli.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.trace.CommitWaits;
import io.kestrel.log.trace.Route;
import io.kestrel.log.trace.Sample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLogTest {
    private static final long MS = 1_000_000;

    private final CommitWaits waits = new CommitWaits();
    private final List<String> lines = new ArrayList<>();
    private final SlowLog log = new SlowLog(0, waits, lines::add);

    @Test
    void slowCommitNamesTheNodesThatWereAwaitedBeforeItAndNotThoseAfterIt() {
        waits.onHeartbeat(75 * MS, 75 * MS, 0, 0b100);
        waits.onHeartbeat(80 * MS, 80 * MS, 100, 0b111);
        log.accept(sample(Route.REQUEST, 0, 1, 81, 82, 83));
        assertThat(lines)
                .containsExactly(
                        "Slow commit: 83 ms, of which 80 ms in the stage 'commit', waiting for node 2 to receive and sync it");
    }

    @Test
    void leaderThatWasHeldUpNamesItselfAndNotItsFollowers() {
        waits.onHeartbeat(5 * MS, 80 * MS, 0, 0b110);
        log.accept(sample(Route.REQUEST, 0, 1, 81, 82, 83));
        assertThat(lines).singleElement().asString().contains("the core thread of node 0");
    }

    @Test
    void quickWritesLeaveNoLineAndSlowOnesLeaveOneInTenSeconds() {
        log.accept(sample(Route.DISK, 0, 1, 2, 49));
        assertThat(lines).isEmpty();
        for (long ms = 0; ms < 25_000; ms += 100) {
            log.accept(sample(Route.DISK, ms, ms, ms, ms + 60));
        }
        assertThat(lines).hasSize(3).allMatch(line -> line.contains("'sync', waiting for the disk of node 0"));
    }

    private static Sample sample(Route route, long... timesMs) {
        Sample sample = new Sample(route);
        sample.end = 100;
        Arrays.setAll(sample.timesNs, i -> timesMs[i] * MS);
        return sample;
    }
}
