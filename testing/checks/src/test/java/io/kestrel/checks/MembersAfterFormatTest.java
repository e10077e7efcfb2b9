package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.members.MemberDirectory;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembersAfterFormatTest {
    private final Rig rig = new Rig();

    @Test
    void relayAndGatewayForgetTheMembersOfAStreamThatHasBeenFormattedAway() {
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        Program program = rig.outside.start("relay");
        Relay relay = new Relay(
                program.host(),
                rig.cluster,
                rig.key(Grant.Role.RELAY, 0),
                rig.outside.address(8000),
                List.of(),
                new Relay.Options(1, -1));
        relay.workers().forEach(program::run);
        Machine added = rig.fabric.addMachine();
        Program standby = added.start("standby");
        var _ = rig.addStandby(added, standby);
        rig.world.runFor(SECOND);
        assertThat(relay.cluster().ids()).hasSize(4).isEqualTo(membersKnownTo(gateway));

        standby.kill();
        rig.hosts.forEach(Machine::losePower);
        rig.drives.forEach(drive -> drive.replace(new Folder(rig.world)));
        rig.found();
        rig.world.runFor(2 * SECOND);

        assertThat(relay.cluster().ids()).containsExactly(0, 1, 2).isEqualTo(membersKnownTo(gateway));
    }

    private List<Integer> membersKnownTo(Sender gateway) {
        return MemberDirectory.ofProgram(gateway.program.host(), rig.cluster)
                .cluster()
                .ids();
    }
}
