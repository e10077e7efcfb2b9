package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connection;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.Topic;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.WriteLimit;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key writes only the topics that it was issued for, whatever its holder does to the library or to the key. */
class WriteTopicsTest {
    private static final int BROKER = 600;
    private static final long FIRST_OWN = 600;
    private static final long LAST_OWN = 601;

    enum Route {
        UDP,
        SHARED_MEMORY,
        FORWARDING_RELAY
    }

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final Key key = rig.nodeKey.issue(grant(new WriteLimit(FIRST_OWN, LAST_OWN)));

    @ParameterizedTest
    @CsvSource({
        "UDP, 599",
        "UDP, 602",
        "SHARED_MEMORY, 599",
        "SHARED_MEMORY, 602",
        "FORWARDING_RELAY, 599",
        "FORWARDING_RELAY, 602"
    })
    void leaderTakesNoMessageOnAnothersTopicFromALibraryThatDoesNotCheck(Route route, long foreign)
            throws ReflectiveOperationException {
        List<Long> delivered = topicsInTheStream();
        Sender sender = open(route);
        Field check = Connection.class.getDeclaredField("writeLimit");
        check.setAccessible(true);
        check.set(sender.connection, WriteLimit.ANY_TOPIC);
        List.of(FIRST_OWN, LAST_OWN, Topic.NONE).forEach(topic -> offer(sender, topic));
        rig.await("its own are acknowledged", () -> sender.positions.size() == 3);

        offer(sender, foreign);
        rig.world.runFor(SECOND);

        assertThat(delivered).containsExactly(FIRST_OWN, LAST_OWN, Topic.NONE);
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.SESSIONS_EXPELLED))
                .isPositive();
    }

    @Test
    void libraryRefusesAnothersTopicAndTheNumberStaysFree() {
        Sender sender = open(Route.UDP);

        assertThatThrownBy(() -> offer(sender, 12)).hasMessageContaining("may write only topics 600-601, not topic 12");

        assertThat(sender.publish(1).positions).containsOnlyKeys(1L);
    }

    @ParameterizedTest
    @CsvSource({"0, 9223372036854775807", "12, 601", "600, 602"})
    void keyWhoseHolderHasWidenedItOpensNothing(long first, long last) {
        Key widened = new Key(key.clusterId(), grant(new WriteLimit(first, last)), key.write(), null);

        Sender sender = new Sender(rig, rig.outside, widened, BROKER, false);
        rig.world.runFor(SECOND);

        assertThat(sender.publisher.state()).isNotEqualTo(Publisher.State.OPEN);
        assertThat(sender.connection.rejection()).contains(Rejection.BAD_KEY);
    }

    private static Grant grant(WriteLimit limit) {
        return new Grant(78, Grant.Role.PUBLISH, BROKER, BROKER, ReadLimit.NONE, limit);
    }

    private static void offer(Sender sender, long topic) {
        Publisher publisher = sender.publisher;
        assertThat(publisher.offer(publisher.nextSeq(), topic, new UnsafeBuffer(new byte[1]), 0, 1))
                .isEqualTo(Publisher.Offer.ACCEPTED);
    }

    private List<Long> topicsInTheStream() {
        List<Long> topics = new ArrayList<>();
        Subscriber _ = rig.subscribe(
                rig.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> topics.add(message.topic()));
        return topics;
    }

    private Sender open(Route route) {
        Sender sender = switch (route) {
            case UDP -> new Sender(rig, rig.outside, key, BROKER, false);
            case SHARED_MEMORY -> new Sender(rig, rig.hosts.get(rig.leader()), key, BROKER, false);
            case FORWARDING_RELAY ->
                new Sender(rig, rig.cluster.publishingThrough(startRelay()), rig.outside, key, BROKER, false);
        };
        rig.world.runFor(300 * MS);
        assertThat(sender.connection.isRelayed()).isEqualTo(route == Route.FORWARDING_RELAY);
        assertThat(sender.connection.via() == Via.UDP).isEqualTo(route == Route.UDP);
        return sender.awaitOpen();
    }

    private long startRelay() {
        long address = rig.outside.address(8000);
        Program program = rig.outside.start("relay");
        Key relayKey = rig.key(Grant.Role.FORWARD, 0);
        program.run(
                new Forwarder(program.host(), program.host().networks().get(), () -> rig.cluster, relayKey, address));
        return address;
    }
}
