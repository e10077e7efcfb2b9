package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Rejection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Clients with a key each have taken every place. Whatever can end that shortage still gets in, and nobody who is being served makes way. */
class KeptPlacesTest {
    private static final int PLACES = 8;

    private final Rig rig = new Rig(Long.MAX_VALUE, PLACES);

    @Test
    void operatorRevokesAKeyAndMovesTheLeadWhileGatewaysHaveEveryPlace() {
        List<Sender> gateways = IntStream.range(0, PLACES)
                .mapToObj(client -> new Sender(rig, rig.outside, client).awaitOpen())
                .toList();
        rig.world.runFor(SECOND);
        Sender surplus = new Sender(rig, rig.outside, rig.key(Grant.Role.ADMIN, 100), 100, false);
        rig.world.runFor(SECOND);
        assertThat(surplus.connection.rejection()).contains(Rejection.FULL);

        rig.handLeadTo(rig.follower());

        assertThat(gateways).allMatch(gateway -> gateway.publish(1).failures.isEmpty());
        assertThat(rig.nodes).allMatch(node -> node.counters().get(Counter.SESSIONS_CLOSED) == 0);

        rig.revoke(gateways.getFirst().key);

        assertThat(surplus.awaitOpen().publish(1).failures).isEmpty();
        assertThat(gateways.subList(1, PLACES))
                .allMatch(gateway -> gateway.publish(1).failures.isEmpty());
    }

    @Test
    void relayGetsInWhileReadersHaveEveryPlace() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        List<AtomicInteger> readers = rig.cluster.memberFeeds().stream()
                .flatMap(feed -> Stream.generate(() -> read(List.of(feed))).limit(PLACES))
                .toList();
        rig.await("all have read", () -> readers.stream().allMatch(it -> it.get() == 1));

        Program program = rig.outside.start("relay");
        Relay relay = new Relay(
                program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), rig.outside.address(8000), List.of());
        relay.workers().forEach(program::run);

        rig.await("the relay is current", relay::isCurrent);
        sender.publish(1);
        rig.await("all have read on", () -> readers.stream().allMatch(it -> it.get() == 2));
    }

    /** A reader that wants a relay, and has none, keeps in touch with every node. */
    @Test
    void spareSessionsGiveWayToReadersThatHaveNoSource() {
        new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        Cluster withDeadRelay = rig.cluster.withRelays(List.of(rig.outside.address(8000)));
        AtomicInteger served = new AtomicInteger();

        for (int reader = 0; reader < Rig.NODES * PLACES; reader++) {
            Rig.subscribe(
                    rig.outside.start("subscriber"),
                    withDeadRelay,
                    rig.key(Grant.Role.SUBSCRIBE, 0),
                    From.START,
                    new Subscriber.Options(Via.UDP, List.of()),
                    _ -> served.incrementAndGet());
        }

        rig.await("as many are served as there are places", () -> served.get() == Rig.NODES * PLACES);
    }

    private AtomicInteger read(List<Long> feeds) {
        AtomicInteger messages = new AtomicInteger();
        Subscriber.Options options = new Subscriber.Options(Via.UDP, feeds, true);
        rig.subscribe(rig.outside.start("subscriber"), From.START, options, _ -> messages.incrementAndGet());
        return messages;
    }
}
