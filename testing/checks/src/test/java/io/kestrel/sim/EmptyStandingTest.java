package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.log.Counter;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A wiped node has forgotten its vote. If it rejoins and later drops its log, no marker is left to stop it from voting
 * a second time in that epoch, so its ballot must.
 */
class EmptyStandingTest {
    private static final long LONG = 1000 * SECOND;

    @Test
    void rejoinedNodeThatDropsItsLogDoesNotVoteAgainInTheSameEpoch() {
        Stage stage = new Stage(Plan.cold(5, Plan.Retention.GO_COLD));
        stage.gateway.program.pause();
        stage.world.runFor(50 * MS);
        Member d = stage.leader();
        Member e = stage.venue.members.get((d.id + 1) % 5);
        Member b = stage.venue.members.get((d.id + 4) % 5);
        List<Member> rest =
                stage.venue.members.stream().filter(m -> m != e && m != b).toList();

        // e stands, gets only b's vote, and freezes. The other three elect one of theirs in the same epoch.
        boolean[] split = {false};
        long elections = e.count(Counter.ELECTIONS_STARTED);
        stage.venue.aim((moment, member) -> {
            if (moment == Moment.CANVASSED
                    && member == e
                    && e.count(Counter.ELECTIONS_STARTED) > elections
                    && !split[0]) {
                split[0] = true;
                stage.faults.partition(Tools.hosts(List.of(e, b)), Tools.hosts(rest), LONG);
            }
        });
        // Notices of the death would arrive in a random order. Without them the followers stand in turn, and e is
        // first.
        stage.faults.isolate(d, MS);
        d.kill();
        stage.await("e stands", () -> split[0]);
        stage.venue.aim(null);
        stage.world.runFor(4 * MS);
        e.program().pause();
        d.start();
        stage.await("another leads", () -> stage.venue.leader().isPresent());
        stage.faults.heal();
        stage.faults.isolate(e, LONG);
        stage.gateway.program.resume();
        stage.awaitService();

        // One of its voters is wiped, rejoins, and is later overtaken by recycling.
        Member x = rest.stream().filter(m -> m != stage.leader()).findFirst().orElseThrow();
        stage.damage.wipe(x, true);
        x.start();
        stage.await("it has rejoined", () -> x.hasStanding() && !x.holder.isFaulty());
        x.kill();
        stage.awaitSegments(40);
        stage.venue.members.forEach(
                m -> stage.faults.block(List.of(x.machine), stage.venue.cluster.feedAddress(m.id), LONG));
        stage.faults.block(
                stage.venue.cluster.replicatorAddress(stage.leader().id, x.id), LONG); // only widens the window
        long resets = x.count(Counter.RESETS);
        x.start();
        stage.await("it drops its log", () -> x.count(Counter.RESETS) > resets);
        stage.world.runFor(20 * MS);
        x.kill();

        stage.faults.heal();
        List<Member> others =
                stage.venue.members.stream().filter(m -> m != e && m != x).toList();
        stage.faults.partition(Tools.hosts(List.of(e, x)), Tools.hosts(others), LONG);
        x.start();
        e.program().resume();
        stage.world.runFor(SECOND);
        stage.finish();
    }
}
