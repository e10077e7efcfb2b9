package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Failure;
import io.kestrel.log.From;
import io.kestrel.log.MemberList;
import io.kestrel.sim.check.Clocks;
import io.kestrel.sim.check.Elections;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.check.Publishing;
import io.kestrel.sim.check.Reading;
import io.kestrel.sim.check.Timeliness;
import io.kestrel.sim.check.VoterLists;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The checks themselves must be able to fail. */
class CheckerTest {
    private final Stage stage = new Stage(3);
    private final Venue venue = stage.venue;

    @Test
    void aClaimBeyondWhatIsSyncedIsAViolation() {
        assertThatThrownBy(() -> venue.chronicle.claim(venue.chronicle.end() + 100_000, "somebody"))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("no majority has synced");
    }

    @Test
    void losingSequencedBytesFromAMajorityIsAViolation() {
        venue.members.forEach(Member::kill);
        // An acknowledgment that is still on its way would trip another check first.
        stage.world.runFor(10 * MS);
        venue.members.subList(0, 2).forEach(member -> member.drive.folder().lose(Holder.segmentName(0)));

        assertThatThrownBy(() -> stage.world.runFor(10 * MS)).hasMessageContaining("no longer on a majority");
    }

    @Test
    void aWipedNodeIsNotCreditedWithWhatItsOldDiskHeld() {
        Member wiped = stage.followers().getFirst();
        stage.world.runFor(10 * MS);
        long end = Math.min(wiped.state().commit(), wiped.state().durable());
        assertThat(venue.chronicle.reaches(wiped.holder, end)).isTrue();
        stage.damage.wipe(wiped, false);
        wiped.start();

        assertThat(venue.chronicle.reaches(wiped.holder, end)).isFalse();
        assertThatThrownBy(() -> venue.chronicle.requireOn(wiped.holder, 0, end, wiped))
                .hasMessageContaining("has other bytes there");
        assertThatThrownBy(wiped.standing::onClaimed).hasMessageContaining("left recovery without the stream");
    }

    @Test
    void aTimeThatOnlyAMinoritysClocksHaveReachedIsAViolation() {
        List<Machine> hosts = Tools.hosts(venue.members);
        Clocks clocks =
                new Clocks(venue.world, Map.of(0, hosts.get(0), 1, hosts.get(1), 2, hosts.get(2)), new VoterLists(3));
        hosts.getFirst().jumpWallClock(60 * SECOND);
        long aheadNs = hosts.getFirst().furthestWallTimeNs();

        assertThatThrownBy(() -> clocks.requireReached(aheadNs, 0)).hasMessageContaining("no majority's clocks");
        hosts.getLast().jumpWallClock(60 * SECOND);
        clocks.requireReached(aheadNs, 0);
    }

    @Test
    void changeOfVotersThatWasOnlyAskedForMakesNoMajority() {
        VoterLists lists = new VoterLists(4);
        MemberList three = lists.committed().without(3);
        lists.onAskedFor(three);
        Elections elections = new Elections(lists);
        elections.onVote(1, true, 1, 0);
        elections.onVote(1, true, 2, 0);

        assertThatThrownBy(() -> elections.onLeading(0, 1)).hasMessageContaining("without enough votes");
        lists.onHeld(three.nextVersionIn(0));
        assertThat(elections.onLeading(0, 2)).isTrue();
    }

    @Test
    void aForgottenVoteMayBeCastAgainstItsLeaderOnlyWithoutStanding() {
        Elections elections = new Elections(new VoterLists(3));
        elections.onVote(0, true, 7, 1);
        elections.onLeading(1, 7);
        elections.forgetVotesOf(0);

        elections.onVote(0, false, 7, 2);
        assertThatThrownBy(() -> elections.onVote(0, true, 7, 2)).hasMessageContaining("votes again in good standing");
    }

    @Test
    void anAcknowledgmentOfOtherBytesOrAnotherPositionIsAViolation() {
        Entry entry = venue.chronicle.entries().getFirst();
        Publishing check = venue.history.open(entry.client(), false);
        check.onOffered(entry.seq(), new byte[] {1});
        check.onOffered(entry.seq(), entry.payload());

        assertThatThrownBy(() -> check.onSequenced(entry.seq(), entry.position(), true))
                .hasMessageContaining("other bytes");
        assertThatThrownBy(() -> check.onSequenced(entry.seq(), entry.end(), true))
                .hasMessageContaining("was told position");
    }

    @Test
    void refusingAMessageThatIsInTheStreamIsAViolation() {
        Entry entry = venue.chronicle.entries().getFirst();
        Publishing check = venue.history.open(entry.client(), false);
        check.onOffered(entry.seq(), entry.payload());

        assertThatThrownBy(() -> check.onFailed(entry.seq(), Failure.FULL)).hasMessageContaining("it was refused");
    }

    @Test
    void aFalseAlarmIsAViolation() {
        Timeliness check =
                new Timeliness(venue.commits, venue.fabric.machines().getLast(), World.SECOND, From.LIVE, _ -> {});

        assertThatThrownBy(() ->
                        check.onFellBehind(venue.chronicle.entries().getLast().position()))
                .hasMessageContaining("was told that it fell behind");
    }

    @Test
    void afterARestartAnAlarmMayCountFromTheAppendButNotByAWallClock() {
        long position = venue.chronicle.entries().getLast().position();
        venue.members.forEach(Member::kill);
        venue.fabric.machines().forEach(host -> host.jumpWallClock(SECOND));
        venue.members.forEach(Member::start);
        stage.awaitService();
        stage.gateway.finish();
        venue.fabric.machines().forEach(host -> host.jumpWallClock(-SECOND));
        stage.world.runFor(SECOND);
        venue.leader().orElseThrow().kill();
        stage.world.runFor(SECOND / 2);

        new Timeliness(venue.commits, venue.fabric.machines().getLast(), 3 * SECOND / 2, From.LIVE, _ -> {})
                .onFellBehind(position);
        assertThatThrownBy(() -> new Timeliness(
                                venue.commits, venue.fabric.machines().getLast(), 2 * SECOND, From.LIVE, _ -> {})
                        .onFellBehind(position))
                .hasMessageContaining("was told that it fell behind");
    }

    @Test
    void aGapInASubscriptionIsAViolation() {
        Reading check = new Reading(stage.world, venue.chronicle, From.START, "reader");

        assertThatThrownBy(
                        () -> check.onPosition(venue.chronicle.entries().get(1).position()))
                .hasMessageContaining("has skipped");
    }
}
