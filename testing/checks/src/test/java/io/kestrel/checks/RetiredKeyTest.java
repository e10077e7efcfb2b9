package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.Node;
import io.kestrel.server.relay.Relay;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relay with a renewed key has one reader of each root when the change of the nodes' key finishes. */
class RetiredKeyTest {
    private final Rig rig = new Rig();
    private final Key switched =
            rig.nodeKey.with(new Roots(Secret.random(rig.world.random()), null, rig.nodeKey.root()));
    private final Key oldKey = rig.key(Grant.Role.SUBSCRIBE, 0);
    private final Machine relayHost = rig.fabric.addMachine();
    private final long address = relayHost.address(8000);

    @Test
    void relayEndsTheSessionOfARetiredKeyThoughItsHolderKeepsItsTicket() {
        handOut(switched);
        Program program = relayHost.start("relay");
        Relay relay = new Relay(program.host(), rig.cluster, renewed(Grant.Role.RELAY), address, List.of());
        relay.workers().forEach(program::run);
        subscribe(oldKey);
        subscribe(renewed(Grant.Role.SUBSCRIBE));
        rig.world.runFor(4 * SECOND);
        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isEqualTo(2);

        handOut(switched.with(new Roots(switched.root())));
        rig.world.runFor(2 * SECOND);

        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isOne();
        assertThat(relay.isRevoked(oldKey.grant().keyId()))
                .as("what SoupBinTCP's server is told")
                .isTrue();
    }

    private Key renewed(Grant.Role role) {
        return switched.issue(new Grant(switched.newKeyId(rig.world.random()), role, 0, 0));
    }

    private void subscribe(Key key) {
        Machine edge = rig.fabric.addMachine();
        rig.hosts.forEach(node -> rig.fabric.cut(edge, node));
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(address));
        Rig.subscribe(edge.start("subscriber"), rig.cluster, key, From.START, options, _ -> {});
    }

    private void handOut(Key nodeKey) {
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            Program program = rig.hosts.get(id).start("node " + id);
            rig.programs[id] = program;
            rig.nodes[id] = new Node(
                    program.host(),
                    rig.cluster,
                    nodeKey,
                    id,
                    rig.drives.get(id).mount(program),
                    null,
                    StartMode.NORMAL);
            rig.nodes[id].workers().forEach(program::run);
        }
        rig.await("a node leads", () -> rig.leader() >= 0);
    }
}
