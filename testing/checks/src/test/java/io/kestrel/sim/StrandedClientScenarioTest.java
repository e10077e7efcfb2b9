package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client must not wait for ever on a source that answers, but cannot help. */
class StrandedClientScenarioTest {
    @Test
    void subscriberOfARelayIsToldThatItsPositionHasExpired() {
        Plan plan = Plan.expiring(3, 16 << 10, 200 * MS);
        Stage stage = new Stage(
                new Plan(3, 1, plan.retention(), plan.settings(), plan.networkLatencyNs(), plan.diskLatencyNs(), 0));
        long position = stage.venue.chronicle.entries().getFirst().position();
        stage.awaitSegments(20);
        stage.await(
                "the position has expired on every node",
                () -> stage.venue.members.stream()
                        .allMatch(member -> member.state().oldest() > position));

        Reader.start(
                stage.venue, stage.venue.clientHosts.getLast(), From.position(position), Subscriber.Options.DEFAULTS);

        stage.await("the subscriber is told", () -> stage.world.count(Mark.SUBSCRIBER_TOLD_EXPIRED) > 0);
    }

    @Test
    void subscriberLeavesAFollowerThatHearsTheLeaderButCannotAskForWhatItMissed() {
        Stage stage = new Stage(3);
        Member mute = stage.followers().getFirst();
        List<Long> feeds = stage.followers().stream()
                .map(follower -> stage.venue.cluster.feedAddress(follower.id))
                .toList();
        Reader reader = Reader.start(
                stage.venue, stage.venue.clientHosts.getFirst(), From.LIVE, new Subscriber.Options(Via.UDP, feeds));
        stage.world.runFor(500 * MS);
        List<Machine> nodes = Tools.hosts(stage.venue.members);

        stage.faults.cut(List.of(mute.machine), nodes, 1000 * SECOND);
        stage.faults.cut(nodes, List.of(mute.machine), 10 * MS);

        stage.awaitSegments(1);
        long end = stage.venue.chronicle.end();
        stage.await("the subscriber gets past the gap", () -> reader.position() >= end);
    }
}
