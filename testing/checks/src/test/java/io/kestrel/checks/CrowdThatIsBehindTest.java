package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many readers of one feed are behind at once. They are on the node's own host, so no link schedules them. */
class CrowdThatIsBehindTest {
    private final Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, 256, 256 << 10, 1 << 30).toBuilder()
            .terms(64)
            .build());
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
    private final int node = rig.follower();
    private final Machine host = rig.hosts.get(node);
    private final Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node)));

    @Test
    void relayIsSentAWholeWindowBeforeTheCrowdAroundItHasItsTurns() {
        Program program = host.start("relay");
        Relay relay = new Relay(
                program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), options.feeds());
        relay.workers().forEach(program::run);
        List<Datagram> sent = new ArrayList<>();
        rig.tap(datagram -> {
            if (datagram.from() == rig.cluster.feedAddress(node) && datagram.bytes().length > 1000) {
                sent.add(datagram);
            }
        });
        rig.world.runFor(SECOND);
        sender.publish(10);
        rig.world.runFor(SECOND);
        long toRelay = sent.getLast().to();
        IntStream.range(0, 40).forEach(_ -> rig.subscribe(host.start("subscriber"), From.LIVE, options, _ -> {}));
        rig.world.runFor(SECOND);
        sent.clear();
        Arrays.stream(rig.programs)
                .flatMap(each -> each.tasks().stream())
                .filter(task -> task.name().startsWith("feed"))
                .forEach(task -> task.hold(60 * MS));
        sender.publish(500);
        long end = rig.nodes[rig.leader()].state().commit();
        assertThat(sent).isEmpty();

        rig.await("the relay is level", () -> relay.commit() >= end);

        // A turn in the round is 45 datagrams.
        assertThat(sent.subList(0, 80)).allMatch(datagram -> datagram.to() == toRelay);
    }

    @Test
    void filteredReadersAtMorePlacesThanTheFeedHasIndexesAllGetTheirMessages() {
        Sender rare = new Sender(rig, rig.outside, 2).awaitOpen();
        int places = 100;
        for (int place = 0; place < places; place++) {
            rare.publish(1);
            sender.publish(70);
        }
        List<List<Long>> read = new ArrayList<>();
        for (long position : rare.positions.values()) {
            List<Long> own = new ArrayList<>();
            read.add(own);
            rig.subscribe(
                    host.start("subscriber"),
                    From.position(position),
                    options.with(Filter.client(2)),
                    message -> own.add(message.position()));
        }

        rig.await(
                "all have the last",
                () -> read.stream().allMatch(own -> own.contains(rare.positions.get((long) places))));

        List<Long> all = List.copyOf(rare.positions.values());
        IntStream.range(0, places).forEach(place -> assertThat(read.get(place)).isEqualTo(all.subList(place, places)));
    }
}
