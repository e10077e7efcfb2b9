package io.kestrel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberChange.Verdict;
import io.kestrel.log.MemberList;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes of members under load, with every promise checked. The gateway and the reader keep the founders' cluster file. */
class MemberScenarioTest {
    private final Stage stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
    private final MemberChanges changes = new MemberChanges(stage.venue);

    @Test
    void deadLeaderIsReplacedAgainAndAgainUntilSlotsAreUsedTwice() {
        for (int round = 0; round < MemberList.SLOTS; round++) {
            Member dead = stage.leader();
            dead.losePower();
            make(MemberChange.promote(addStandby().id));
            make(MemberChange.remove(dead.id));
            stage.awaitService();
        }

        assertThat(stage.venue.lists.committed().voterIds()).hasSize(3).anyMatch(id -> id >= MemberList.SLOTS);
        stage.finish();
    }

    @Test
    void standbysMakeNoMajority() {
        List<Member> followers = stage.followers();
        addStandby();
        addStandby();
        followers.forEach(Member::kill);

        assertThat(stage.committedDuring(World.SECOND)).isZero();
        stage.finish();
    }

    @Test
    void standbyThatIsCutOffShowsItsLagAndIsNotPromoted() {
        Member standby = addStandby();
        stage.faults.isolate(standby, 2 * World.SECOND);
        stage.world.runFor(World.SECOND);

        assertThat(stage.leader().count(Counter.STANDBY_LAG_MILLISECONDS)).isBetween(950L, 1100L);
        assertThat(verdictOn(MemberChange.promote(standby.id))).isEqualTo(Verdict.NOT_LEVEL);
        stage.finish();
    }

    @Test
    void removalOfALiveVoterIsRefusedWhileADeadOneWouldRemain() {
        make(MemberChange.promote(addStandby().id));
        List<Member> followers = stage.followers();
        followers.getFirst().kill();
        stage.world.runFor(200 * World.MS);

        assertThat(verdictOn(MemberChange.remove(followers.getLast().id))).isEqualTo(Verdict.NO_MAJORITY);
        assertThat(verdictOn(MemberChange.remove(stage.leader().id))).isEqualTo(Verdict.IS_LEADER);
        make(MemberChange.remove(followers.getFirst().id));
        stage.finish();
    }

    @Test
    void removedVoterThatReturnsStopsAndCausesNoElection() {
        Member removed = stage.followers().getFirst();
        removed.kill();
        make(MemberChange.promote(addStandby().id));
        make(MemberChange.remove(removed.id));
        int elections = stage.venue.elections.count();

        removed.start();
        stage.await("it has stopped", () -> !removed.isRunning());

        assertThat(stage.venue.elections.count()).isEqualTo(elections);
        stage.finish();
    }

    @Test
    void votersUploadAgainAfterAPowerLossThatSparedTheirStandby() {
        List<Member> voters = List.copyOf(stage.venue.members);
        Member standby = addStandby();
        stage.awaitSegments(2);
        stage.await("the cold tier has it", stage.venue.chronicle::isOffloaded);
        stage.world.runFor(World.SECOND);

        voters.forEach(Member::losePower);
        voters.forEach(Member::start);
        stage.world.runFor(4 * World.SECOND);
        stage.awaitSegments(2);
        stage.finish();

        assertThat(standby.count(Counter.SEGMENTS_OFFLOADED)).isZero();
    }

    @Test
    void removedVoterIsNotNeededAfterAPowerLossAsTheCommandReturns() {
        make(MemberChange.promote(addStandby().id));
        Member removed = stage.followers().getFirst();
        changes.ask(MemberChange.remove(removed.id));
        stage.await("the removal is committed", () -> !stage.venue.members.contains(removed));
        // A command that is run again asks at once, and so returns as early as any can.
        make(MemberChange.remove(removed.id));
        removed.kill();

        stage.venue.members.forEach(Member::losePower);
        stage.venue.members.forEach(Member::start);

        stage.awaitService();
        stage.finish();
    }

    @Test
    void newMemberThatBeginsToCopyBeforeItHasHeardThatTheFoundersAreGoneCatchesUp() {
        for (Member founder : List.copyOf(stage.venue.members)) {
            founder.kill();
            make(MemberChange.promote(addStandby().id));
            make(MemberChange.remove(founder.id));
        }
        stage.awaitSegments(2 * stage.venue.cluster.settings().terms());
        // A copy skips what the store has. With uploads held up, it must start before the leader's memory does.
        stage.venue.bucket.fill();
        stage.awaitSegments(stage.venue.cluster.settings().terms() + 1);
        make(changes.addition());
        Member standby = stage.venue.members.getLast();
        stage.await("it has begun to copy", () -> standby.count(Counter.CATCH_UPS) > 0);

        // While the store is down nothing is recycled, so the copy is not overtaken and begun again.
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 20 * World.SECOND);

        stage.await("the standby is in good standing", standby::hasStanding);
        assertThat(standby.count(Counter.CATCH_UPS)).isOne();
        stage.venue.bucket.heal();
        stage.faults.heal();
        stage.finish();
    }

    @Test
    void readerThatNamesOnlyAVacatedNodeIsNotAwaitedButOneThatNamesAMemberIs() {
        make(MemberChange.promote(addStandby().id));
        Member removed = stage.followers().getFirst();
        make(MemberChange.remove(removed.id));
        removed.kill();
        stage.venue.formerMembers.remove(removed);

        Reader ofRemoved = Reader.startOn(stage.venue, removed, 0);
        Reader ofMember = Reader.startOn(stage.venue, stage.leader(), 0);

        stage.finish();
        assertThat(stage.venue.readers).contains(ofMember).doesNotContain(ofRemoved);
    }

    private Member addStandby() {
        make(changes.addition());
        Member standby = stage.venue.members.getLast();
        stage.await("the standby is in good standing", standby::hasStanding);
        return standby;
    }

    private void make(MemberChange change) {
        MemberChanges.Request request = changes.ask(change);
        stage.await(change + " is committed", () -> !request.isAlive());
    }

    private Verdict verdictOn(MemberChange change) {
        MemberChanges.Request request = changes.ask(change);
        stage.world.runFor(100 * World.MS);
        changes.stop();
        assertThat(request.client.isDone()).isFalse();
        return request.client.verdict();
    }
}
