package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The full target's topology: 5 inner relays feed the relays of 100 hosts, from whose shared memory 5,000 subscribers read. */
@Tag("slow")
@Order(0)
class WholeVenueTest extends RelayFixture {
    private static final int INNER_RELAYS = 5;
    private static final int HOSTS = 100;
    private static final int SUBSCRIBERS_PER_HOST = 50;

    private final List<Machine> innerHosts = addMachines(INNER_RELAYS);
    private final List<Machine> hosts = addMachines(HOSTS);
    private final List<Relay> relays = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();

    WholeVenueTest() {
        super(0, 128 << 10);
    }

    @Test
    void everySubscriberGetsTheStreamAndOnlyInnerRelaysReadFromTheNodesWhileTheLeaderAndRelaysDie() {
        List<Program> inner =
                innerHosts.stream().map(host -> startRelay(host, List.of())).toList();
        awaitRelays();
        List<Program> outer = hosts.stream().map(this::startHostRelay).toList();
        awaitRelays();
        startSubscribers();
        long sentByNodes = countedByNodes(Counter.FEED_BYTES_SENT);
        long start = relays.getFirst().commit();
        publishFor(200 * World.MS);
        assertAllHaveTheStream(readers);
        assertThat(countedByNodes(Counter.FEED_BYTES_SENT) - sentByNodes)
                .isLessThan((INNER_RELAYS + 1) * (relays.getFirst().commit() - start));
        Set<Long> suppliedByNodes = watchWhomTheNodesSupply();

        outer.getLast().kill();
        publishFor(700 * World.MS);
        inner.getFirst().kill();
        publishFor(700 * World.MS);
        rig.programs[rig.leader()].kill();
        publishFor(700 * World.MS);
        startHostRelay(hosts.getLast());
        publishFor(700 * World.MS);

        assertAllHaveTheStream(readers);
        assertThat(readers).allMatch(reader -> reader.subscriber.via() == Via.SHM);
        assertThat(suppliedByNodes).hasSize(INNER_RELAYS);
    }

    private List<Machine> addMachines(int count) {
        return Stream.generate(rig.fabric::addMachine).limit(count).toList();
    }

    /** As docs/deployment.md advises, it names two inner relays. */
    private Program startHostRelay(Machine host) {
        int index = hosts.indexOf(host);
        return startRelay(
                host,
                Stream.of(index, index + 1)
                        .map(i -> addressOn(innerHosts.get(i % INNER_RELAYS)))
                        .toList());
    }

    private Program startRelay(Machine host, List<Long> upstreams) {
        Program program = host.start("relay");
        relays.add(new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), addressOn(host), upstreams));
        relays.getLast().workers().forEach(program::run);
        return program;
    }

    private void awaitRelays() {
        rig.await("the relays are current", () -> relays.stream().allMatch(Relay::isCurrent));
    }

    private void startSubscribers() {
        Cluster cluster = rig.cluster.withRelays(
                hosts.stream().map(RelayFixture::addressOn).toList());
        for (Machine host : hosts) {
            for (int i = 0; i < SUBSCRIBERS_PER_HOST; i++) {
                readers.add(new Reader(host, cluster, Subscriber.Options.DEFAULTS));
            }
        }
        rig.await("all have found the stream", () -> readers.stream().allMatch(it -> it.subscriber.isLocated()));
        rig.world.runFor(600 * World.MS);
    }

    private void publishFor(long durationNs) {
        for (long doneNs = 0; doneNs < durationNs; doneNs += 5 * World.MS) {
            publishOne();
            rig.world.runFor(5 * World.MS);
        }
    }
}
