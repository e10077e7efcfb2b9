package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relay has been cut off, and gets a stride from the archive whose first message is old and whose last is new. */
class TrailingRelayTest {
    @Test
    void readerOfATrailingRelayIsToldBeforeTheOldMessage() {
        Plan plain = Plan.plain(3, 16 << 10);
        Stage stage = new Stage(new Plan(
                3, 1, plain.retention(), plain.settings(), plain.networkLatencyNs(), plain.diskLatencyNs(), 0));
        stage.venue.readers.forEach(reader -> reader.program.kill());
        Subscriber.Options viaRelay = new Subscriber.Options(Via.UDP, List.copyOf(stage.venue.cluster.relays()));
        // Or it would go round its relay.
        new Faults(stage.venue)
                .cut(Tools.hosts(stage.venue.members), List.of(stage.venue.clientHosts.getLast()), 1000 * SECOND);
        Reader reader = Reader.start(stage.venue, stage.venue.clientHosts.getLast(), From.LIVE, viaRelay);
        stage.gateway.stop(true);
        stage.world.runFor(200 * MS);
        stage.faults.cut(Tools.hosts(stage.venue.members), List.of(stage.venue.relays[0].machine()), 1000 * SECOND);
        Tools.Pub old = new Tools.Pub(stage.venue, 61, "old", 1, 0);
        stage.await("one message is acknowledged", old::isDone);
        stage.world.runFor(2 * SECOND);

        Tools.Pub burst = new Tools.Pub(stage.venue, 60, "burst", 800, 100);
        stage.await("the burst has pushed them out of memory", burst::isDone);
        stage.faults.heal();
        // A follower remembers what it had sent and would repair just that, so the relay must turn to the leader.
        List<Machine> relayHost = List.of(stage.venue.relays[0].machine());
        stage.faults.partition(Tools.hosts(stage.followers()), relayHost, 1000 * SECOND);
        // Slowly, or the relay would lap its reader, which would be told for that reason.
        stage.faults.throttle(stage.leader().machine, relayHost.getFirst(), 200_000, 20_000, 1000 * SECOND);
        stage.await("the reader is at the end", reader::isFinished);

        assertThat(stage.world.count(Mark.SUBSCRIBER_FELL_BEHIND)).isPositive();
    }
}
