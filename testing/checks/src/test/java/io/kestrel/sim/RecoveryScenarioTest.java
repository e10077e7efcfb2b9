package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.TailCopy;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that come back with less than they had. All times are virtual. */
class RecoveryScenarioTest {
    private final Stage stage = new Stage(3);
    private final Member leader = stage.leader();
    private final Member first = stage.followers().getFirst();
    private final Member second = stage.followers().getLast();

    @Test
    void wipedNodeWaitsWhileTheOnlyOtherHolderIsAway() {
        forgetWhileTheOtherHolderIsAway(Damage::wipe, true);
    }

    @Test
    void wipedNodeWaitsEvenIfItsWitnessSurvives() {
        forgetWhileTheOtherHolderIsAway(Damage::wipe, false);
    }

    @Test
    void restoredNodeWaitsWhileTheOnlyOtherHolderIsAway() {
        forgetWhileTheOtherHolderIsAway(Damage::restore, true);
    }

    @Test
    void restoredNodeIsFoundOutByItsWitness() {
        forgetWhileTheOtherHolderIsAway(Damage::restore, false);
    }

    @Test
    void wipedNodeKilledAgainInMidRecoveryStillWaits() {
        stage.awaitSegments(8);
        stage.damage.wipe(first, true);
        stage.faults.echo(first, SECOND);
        first.start();
        stage.await(
                "it has part of the stream",
                () -> first.state() != null && first.state().durable() > 0);
        assertThat(first.hasStanding()).isFalse();

        first.kill();
        leader.kill();
        first.start();

        assertThat(stage.committedDuring(SECOND)).isZero();
        assertThat(first.state().role()).isEqualTo(NodeState.Role.RECOVERING);
        stage.finish();
    }

    @Test
    void serviceResumesWhenOneOfTwoKilledNodesRestartsOnItsOwnDisk() {
        leader.kill();
        first.kill();
        assertThat(stage.committedDuring(300 * MS)).isZero();

        first.start();

        stage.awaitService();
        assertThat(first.count(Counter.WITNESSED_STARTS)).isEqualTo(1);
        stage.finish();
    }

    @Test
    void afterATotalPowerLossServiceWaitsForEveryNode() {
        stage.venue.members.forEach(Member::losePower);
        first.start();
        second.start();
        assertThat(stage.committedDuring(SECOND)).isZero();

        leader.start();

        stage.awaitService();
        stage.finish();
    }

    @Test
    void flippedBitInAnOldSegmentIsNeverServedAndIsRepaired() {
        stage.awaitSegments(8);
        stage.damage.flipBit(first, 5000);

        List<Long> onlyThere = List.of(stage.venue.cluster.feedAddress(first.id));
        Reader.start(stage.venue, second.machine, From.START, new Subscriber.Options(Via.UDP, onlyThere));

        stage.finish();
        assertThat(first.count(Counter.REPAIRED_STRIDES)).isPositive();
    }

    @Test
    void missingSegmentIsFetchedFromPeers() {
        stage.awaitSegments(8);
        stage.damage.cutSegment(first, 2L * stage.venue.plan.settings().segmentBytes(), true, false);
        assertThat(first.firstLacking(stage.venue.chronicle.end() / 2)).isNotNegative();

        stage.finish();

        assertThat(first.firstLacking(stage.venue.chronicle.end() / 2)).isNegative();
    }

    @Test
    void damagedTailIsNotMistakenForATornWrite() {
        second.kill();
        stage.awaitService();
        long acknowledged = stage.venue.chronicle.entries().getLast().position();
        first.kill();
        leader.kill();

        stage.damage.flipBit(first, acknowledged);
        first.drive.folder().lose(TailCopy.FILE);
        first.start();
        second.start();

        assertThat(stage.committedDuring(SECOND)).isZero();
        stage.finish();
    }

    /** The first leader ends with epochs 1 and 3, and its rival's epoch 2 ends in the middle of one of those batches. */
    @Test
    void logsWithAlternatingUncommittedEpochsAreCutBackToWhereTheyPart() {
        Member rival = electAndSilence(leader);
        stage.faults.heal();
        assertThat(electAndSilence(rival)).isSameAs(leader);

        stage.faults.heal();
        stage.faults.isolate(leader, SECOND);
        stage.gateway.program.resume();
        stage.awaitService();
        assertThat(stage.leader()).isSameAs(rival);

        stage.finish();
        assertThat(leader.count(Counter.TRUNCATIONS)).isEqualTo(2);
    }

    @Test
    void followerCatchesUpPastDamageOfWhichOnlyARecoveringNodeHasAWholeCopy() {
        second.kill();
        long missed = stage.venue.chronicle.end() + stage.venue.plan.settings().segmentBytes();
        stage.awaitSegments(8);
        first.losePower();
        stage.damage.flipBit(leader, missed);

        first.start();
        second.start();

        stage.finish();
    }

    /** Cuts one node off from its peers, and then the winner that follows, before it has replicated anything. */
    private Member electAndSilence(Member absent) {
        List<Machine> nodes =
                stage.venue.members.stream().map(member -> member.machine).toList();
        List<Member> winners = new ArrayList<>();
        stage.faults.partition(List.of(absent.machine), nodes, SECOND);
        stage.venue.aim((moment, member) -> {
            if (moment == Moment.ELECTED) {
                winners.add(member);
                stage.gateway.program.pause();
                stage.faults.partition(List.of(member.machine), nodes, SECOND);
            }
        });
        stage.await("another node has won", () -> !winners.isEmpty());
        stage.venue.aim(null);
        stage.world.runFor(300 * MS);
        return winners.getFirst();
    }

    private interface Forgetting {
        void apply(Damage damage, Member member, boolean reboot);
    }

    private void forgetWhileTheOtherHolderIsAway(Forgetting forgetting, boolean reboot) {
        stage.damage.backUp(first);
        second.kill();
        stage.awaitService();
        leader.kill();

        forgetting.apply(stage.damage, first, reboot);
        stage.faults.echo(first, SECOND);
        first.start();
        second.start();

        assertThat(stage.committedDuring(SECOND)).isZero();
        assertThat(stage.venue.leader()).isEmpty();
        assertThat(first.state().role()).isEqualTo(NodeState.Role.RECOVERING);
        leader.start();
        stage.awaitService();
        stage.finish();
    }
}
