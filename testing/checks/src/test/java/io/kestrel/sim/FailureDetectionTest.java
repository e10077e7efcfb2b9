package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon a dead or frozen leader is replaced, and that a live one is not. All times are virtual, and the timeout is 30 ms. */
@ParameterizedClass
@ValueSource(ints = {3, 5})
class FailureDetectionTest {
    @Parameter
    int nodes;

    @Test
    void killedLeaderIsReplacedWithinMillisecondsAndWithoutWaitingOutASplitVote() {
        Stage stage = new Stage(nodes);
        List<Long> gapsNs = new ArrayList<>();
        for (int kill = 0; kill < 40; kill++) {
            stage.world.runFor(50 * MS + stage.world.random().nextLong(5 * MS));
            Member old = stage.leader();
            gapsNs.add(timeToNextLeaderNs(stage, old::kill));
            old.start();
            stage.await("it is back", old::hasStanding);
            stage.awaitService();
        }
        assertThat(gapsNs).allMatch(gapNs -> gapNs < 10 * MS);
        stage.finish();
    }

    @Test
    void falseDeathNoticesAtEveryFollowerDoNotUnseatALeaderThatAnswers() {
        Stage stage = new Stage(nodes);
        // On a quiet stream only the answer can save the leader, as its heartbeats are further apart than it is given.
        stage.faults.pause(stage.gateway.program, 2 * SECOND);
        long elections = total(stage, Counter.ELECTIONS_STARTED);
        for (int notice = 0; notice < 100; notice++) {
            stage.world.runFor(10 * MS + stage.world.random().nextLong(5 * MS));
            stage.leader().sendDeathNotices();
        }
        stage.world.runFor(100 * MS);
        assertThat(total(stage, Counter.ELECTIONS_STARTED)).isEqualTo(elections);
        assertThat(total(stage, Counter.FALSE_DEATH_NOTICES)).isEqualTo(100L * (nodes - 1));
        stage.finish();
    }

    @Test
    void leaderThatHasRefutedADeathNoticeMayAgainBeSilentForAsLongAsBefore() {
        Stage stage = new Stage(nodes);
        long elections = total(stage, Counter.ELECTIONS_STARTED);
        stage.leader().sendDeathNotices();
        stage.world.runFor(3 * MS);
        stage.faults.pause(stage.leader().program(), 15 * MS);
        stage.world.runFor(100 * MS);
        assertThat(total(stage, Counter.DEATH_NOTICES)).isEqualTo(nodes - 1);
        assertThat(total(stage, Counter.ELECTIONS_STARTED)).isEqualTo(elections);
    }

    @Test
    void steadyLeaderThatFreezesIsReplacedInAboutHalfTheTimeout() {
        Stage stage = new Stage(nodes);
        stage.world.runFor(6 * SECOND);
        Runnable freeze = () -> stage.faults.pause(stage.leader().program(), 300 * MS);
        assertThat(timeToNextLeaderNs(stage, freeze)).isLessThan(20 * MS);
        stage.finish();
    }

    @Test
    void steadyLeaderThatHearsNothingIsReplacedWithinTheTimeout() {
        Stage stage = new Stage(nodes);
        stage.world.runFor(6 * SECOND);
        List<Machine> leader = List.of(stage.leader().machine);
        Runnable deafen = () -> stage.faults.cut(stage.faults.allBut(leader), leader, 300 * MS);
        assertThat(timeToNextLeaderNs(stage, deafen)).isLessThan(25 * MS);
        stage.finish();
    }

    @Test
    void quietLeaderWhoseLinksLoseOneDatagramInFiveIsNotTakenForDeaf() {
        Stage stage = new Stage(nodes);
        stage.faults.pause(stage.gateway.program, 20 * SECOND);
        stage.followers().forEach(it -> stage.venue.fabric.makeLossy(it.machine, stage.leader().machine, 0.2));
        long elections = total(stage, Counter.ELECTIONS_STARTED);
        stage.world.runFor(15 * SECOND);
        assertThat(total(stage, Counter.ELECTIONS_STARTED)).isEqualTo(elections);
    }

    @Test
    void leaderThatHasLatelyStalledGetsTheWholeTimeoutAgain() {
        Stage stage = new Stage(nodes);
        stage.world.runFor(6 * SECOND);
        long elections = total(stage, Counter.ELECTIONS_STARTED);
        for (long stallMs : new long[] {9, 18, 24}) {
            stage.faults.pause(stage.leader().program(), stallMs * MS);
            stage.world.runFor(SECOND);
        }
        assertThat(total(stage, Counter.ELECTIONS_STARTED)).isEqualTo(elections);
    }

    @Test
    void shortStallOfEveryNodeDoesNotUnseatASteadyLeader() {
        Stage stage = new Stage(nodes);
        stage.world.runFor(6 * SECOND);
        long elections = total(stage, Counter.ELECTIONS_STARTED);
        stage.followers().forEach(follower -> stage.faults.pause(follower.program(), 13 * MS));
        stage.faults.pause(stage.leader().program(), 18 * MS);
        stage.world.runFor(100 * MS);
        assertThat(total(stage, Counter.ELECTIONS_STARTED)).isEqualTo(elections);
    }

    private static long timeToNextLeaderNs(Stage stage, Runnable fault) {
        long won = total(stage, Counter.ELECTIONS_WON);
        long struckNs = stage.world.nowNs();
        fault.run();
        while (total(stage, Counter.ELECTIONS_WON) == won && stage.world.nowNs() - struckNs < SECOND) {
            stage.world.runFor(50 * US);
        }
        return stage.world.nowNs() - struckNs;
    }

    private static long total(Stage stage, Counter counter) {
        return stage.venue.members.stream()
                .mapToLong(member -> member.count(counter))
                .sum();
    }
}
