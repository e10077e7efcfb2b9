package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.relay.Relay;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The leader, which also feeds a relay, is 10 ms further from every other host. Its link loses nothing and is never full. All times are virtual. */
@Tag("slow")
class LongerPathTest {
    private static final int MESSAGE_BYTES = 120;
    private static final long MESSAGE_GAP_NS = 20 * US;
    private static final long BYTES_PER_SECOND = MESSAGE_BYTES * SECOND / MESSAGE_GAP_NS;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 500 * MS));
    private final Machine relayHost = rig.fabric.addMachine();

    @Test
    void publishersKeepTheirRateOnAPathThatIsLongFromTheStart() {
        lengthenTheLeadersPath();

        requireAQuarterOfTheRate(startLoad());
    }

    @Test
    @KnownIssue("slow-1090")
    @OnManySeeds(seeds = 3, fastOn = 3, expectsSlow = true)
    void publishersKeepTheirRateThoughThePathGetsLonger() {
        Flow flow = startLoad();

        lengthenTheLeadersPath();

        requireAQuarterOfTheRate(flow);
    }

    private Flow startLoad() {
        Program program = relayHost.start("relay");
        List<Long> sources = List.of(rig.cluster.feedAddress(rig.leader()));
        new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), relayHost.address(8000), sources)
                .workers()
                .forEach(program::run);
        Flow flow = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, MESSAGE_BYTES, MESSAGE_GAP_NS);
        rig.world.runFor(7 * SECOND);
        return flow;
    }

    private void lengthenTheLeadersPath() {
        Machine leader = rig.hosts.get(rig.leader());
        rig.fabric.machines().stream()
                .filter(other -> other != leader)
                .forEach(other -> rig.fabric.lengthen(leader, other, 20 * MS));
    }

    private void requireAQuarterOfTheRate(Flow flow) {
        for (int i = 0; i < 3; i++) {
            long before = flow.bytes();
            rig.world.runFor(2 * SECOND);
            long bytesPerSecond = (flow.bytes() - before) / 2;
            speed(() -> assertThat(bytesPerSecond).isGreaterThan(BYTES_PER_SECOND / 4));
        }
    }
}
