package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A voter that is far behind drops its log and copies it afresh, and stays in good standing. The list of members goes with the log, so
 * the voter must not help a majority of an earlier list to elect a leader.
 */
class DroppedLogTest {
    private static final long LONG = 1000 * SECOND;

    private final Stage stage = new Stage(smallDisksAndNoColdTier());
    private final MemberChanges changes = new MemberChanges(stage.venue);
    private final List<Member> twoFounders = stage.followers();

    @Test
    void voterThatHasDroppedItsLogDoesNotElectARemovedNode() {
        Member removed = twoFounders.getFirst();
        removed.kill();
        addVoter();
        make(MemberChange.remove(removed.id));

        killOnceTheyHaveDroppedTheirLogs(List.of(twoFounders.getLast()));

        requireNoLeaderAmongTheTwoFounders();
    }

    @Test
    void twoOfFiveThatHaveDroppedTheirLogsAreNoMajorityOfTheFounders() {
        addVoter();
        addVoter();

        killOnceTheyHaveDroppedTheirLogs(twoFounders);

        requireNoLeaderAmongTheTwoFounders();
    }

    @Test
    void backupFromBeforeTheLogWasDroppedDoesNotPassForTheCurrentDisk() {
        Member removed = twoFounders.getFirst();
        Member restored = twoFounders.getLast();
        removed.kill();
        make(changes.addition());
        Member standby = stage.venue.members.getLast();
        stage.await("the standby is in good standing", standby::hasStanding);
        stage.damage.backUp(restored);
        make(MemberChange.promote(standby.id));
        make(MemberChange.remove(removed.id));

        killOnceTheyHaveDroppedTheirLogs(List.of(restored));
        stage.damage.restore(restored, false);

        requireNoLeaderAmongTheTwoFounders();
    }

    /** A cold tier would stop the false leader, though only after its election. */
    private static Plan smallDisksAndNoColdTier() {
        Plan plain = Plan.plain(3);
        Settings settings = plain.settings().toBuilder()
                .diskBudgetBytes(16L * plain.settings().segmentBytes())
                .expireBySize(true)
                .build();
        return new Plan(3, 0, Plan.Retention.EXPIRE_BY_SIZE, settings, 50 * US, 100 * US, 0);
    }

    private void addVoter() {
        make(changes.addition());
        make(MemberChange.promote(stage.venue.members.getLast().id));
    }

    private void make(MemberChange change) {
        MemberChanges.Request request = changes.ask(change);
        stage.await(change + " is committed", () -> !request.isAlive());
    }

    private void killOnceTheyHaveDroppedTheirLogs(List<Member> voters) {
        voters.forEach(Member::kill);
        stage.awaitSegments(40);
        for (Member voter : voters) {
            // These blocks only widen the window in which the log is empty.
            for (Member peer : stage.venue.members) {
                stage.faults.block(List.of(voter.machine), stage.venue.cluster.feedAddress(peer.id), LONG);
            }
            stage.faults.block(stage.venue.cluster.replicatorAddress(stage.leader().id, voter.id), LONG);
            voter.start();
            stage.await("it drops its log", () -> voter.count(Counter.RESETS) > 0);
            stage.world.runFor(20 * MS);
            voter.kill();
        }
        stage.faults.heal();
    }

    private void requireNoLeaderAmongTheTwoFounders() {
        List<Member> others = stage.venue.members.stream()
                .filter(member -> !twoFounders.contains(member))
                .toList();
        stage.faults.partition(Tools.hosts(twoFounders), Tools.hosts(others), LONG);
        int elections = stage.venue.elections.count();

        twoFounders.forEach(Member::start);
        stage.world.runFor(SECOND);

        assertThat(stage.venue.elections.count()).isEqualTo(elections);
        stage.finish();
    }
}
