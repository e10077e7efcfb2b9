package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.seeds.Seeds;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HelloDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Every node's lanes are short of a core, so each datagram takes them long. They have time for the gateways' messages and
 * signs of life, but not for many probes and Hellos besides. Half of the gateways publish through a relay. All times are virtual.
 */
class SlowLanesTest {
    private static final int GATEWAYS = 80;
    private static final long MESSAGE_GAP_NS = 50 * MS;
    private static final long DATAGRAM_NS = 700 * US;
    /** A Hello derives several secrets. */
    private static final long HELLO_NS = 4 * DATAGRAM_NS;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 100 * MS));
    private final Wire wire = new Wire(
            rig.outside.start("observer").host(), rig.cluster.settings().datagramBytes());
    private final List<Flow> flows = new ArrayList<>();
    private final List<Flow.Socket> besideRelay = new ArrayList<>();
    private final Map<Long, Long> busyUntilNs = new HashMap<>();

    SlowLanesTest() {
        long relayAddress = rig.outside.address(8000);
        Program relay = rig.outside.start("relay");
        relay.run(new Forwarder(
                relay.host(),
                relay.host().networks().get(),
                () -> rig.cluster,
                rig.key(Grant.Role.FORWARD, 0),
                relayAddress));
        Cluster forwarding = rig.cluster.publishingThrough(relayAddress);
        Key key = rig.key(Grant.Role.PUBLISH, 0, GATEWAYS);
        for (int client = 0; client < GATEWAYS; client++) {
            Flow.Socket socket = new Flow.Socket(rig, client % 2 == 0 ? rig.cluster : forwarding, key);
            flows.add(socket.steady(client, 120, MESSAGE_GAP_NS));
            if (client % 2 == 1) {
                besideRelay.add(socket);
            }
            rig.world.runFor(7 * MS);
        }
        rig.world.runFor(500 * MS);
        rig.fabric.tapReads(this::charge);
        rig.world.runFor(SECOND);
        assertThat(isNormal()).as("before the fault").isTrue();
    }

    @Test
    @OnManySeeds(seeds = 4, fastOn = 4)
    void serviceIsSoonNormalAfterEveryNodeHasRestarted() {
        for (Program node : rig.programs) {
            node.kill();
        }
        rig.world.runFor(2 * SECOND);
        for (int id = 0; id < rig.programs.length; id++) {
            rig.start(id);
        }

        assertSoonNormal();
    }

    @Test
    @OnManySeeds(seeds = 4, fastOn = 4)
    void serviceIsSoonNormalAfterTheLeadersLanesHaveStalled() {
        rig.holdAtLeader("lane", SECOND);
        rig.world.runFor(SECOND);

        assertSoonNormal();
    }

    /** On about one seed in thirty, service is not yet normal a second after the lanes have become slow. */
    @Test
    @Tag("slow")
    @KnownIssue(value = "slow-995", mayPass = true)
    void bothHoldOnSixteenSeeds() {
        for (long seed = 5; seed <= 16; seed++) {
            Seeds.runOn(seed, () -> new SlowLanesTest().serviceIsSoonNormalAfterEveryNodeHasRestarted());
            Seeds.runOn(seed, () -> new SlowLanesTest().serviceIsSoonNormalAfterTheLeadersLanesHaveStalled());
        }
    }

    /** The limit is promise 5's. Service must then stay normal for a second. */
    private void assertSoonNormal() {
        long startNs = rig.world.nowNs();
        long lastOddNs = startNs;
        while (rig.world.nowNs() - lastOddNs < SECOND) {
            rig.world.runFor(100 * MS);
            lastOddNs = isNormal() ? lastOddNs : rig.world.nowNs();
            assertThat(lastOddNs - startNs).isLessThan(10 * SECOND);
        }
        assertThat(flows).allMatch(flow -> flow.failures.isEmpty());
    }

    private boolean isNormal() {
        return besideRelay.stream().allMatch(Flow.Socket::isRelayed)
                && flows.stream().allMatch(flow -> flow.lastSlowNs() < rig.world.nowNs() - 100 * MS);
    }

    private void charge(Datagram datagram) {
        for (int id = 0; id < rig.programs.length; id++) {
            for (int lane = 0; lane < rig.cluster.settings().lanes(); lane++) {
                if (datagram.to() == rig.cluster.laneAddress(id, lane)) {
                    boolean isHello = wire.open(new UnsafeBuffer(datagram.onWire()), 0, datagram.onWire().length)
                            == HelloDecoder.TEMPLATE_ID;
                    long nowNs = rig.world.nowNs();
                    long untilNs = Math.max(nowNs, busyUntilNs.getOrDefault(datagram.to(), 0L))
                            + (isHello ? HELLO_NS : DATAGRAM_NS);
                    busyUntilNs.put(datagram.to(), untilNs);
                    String name = "lane-" + lane;
                    rig.programs[id].tasks().stream()
                            .filter(task -> task.name().equals(name))
                            .forEach(task -> task.hold(untilNs - nowNs));
                }
            }
        }
    }
}
