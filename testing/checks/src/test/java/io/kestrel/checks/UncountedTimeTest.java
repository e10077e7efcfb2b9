package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time that a host slept through, or that a restart made a node forget, never makes a stale message pass for new. All times are virtual. */
class UncountedTimeTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final int leader = rig.leader();
    private final int follower = rig.follower();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subscriberWhoseHostSleptIsToldOfAStaleMessageButNotOfANewOne(boolean sharesTheNodesHost) {
        Machine host = sharesTheNodesHost ? rig.hosts.get(follower) : rig.fabric.addMachine();
        requireOneNoticeAfterSleepOf(host, new Notices(rig, host, rig.cluster.feedAddress(follower)));
    }

    @Test
    void subscriberOfANodeWhoseHostSleptIsToldOfAStaleMessageButNotOfANewOne() {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(follower));
        requireOneNoticeAfterSleepOf(rig.hosts.get(follower), reader);
    }

    @Test
    void offerFromAHostThatOnceSleptMakesNoNewMessageLookOld() {
        Machine source = rig.hosts.get(follower);
        source.pause();
        rig.world.runFor(3 * SECOND);
        source.wakeFromSleep();
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(follower));

        // The message is lost on its way, so the reader first learns of it from an offer.
        rig.fabric.cut(source, reader.program.machine());
        sender.publish(1);
        rig.world.runFor(50 * MS);
        rig.fabric.mend(source, reader.program.machine());

        assertThat(reader.awaitMessage()).containsExactly("message");
    }

    @Test
    void subscriberOfARelayWhoseHostSleptIsToldOfAStaleMessageButNotOfANewOne() {
        Machine host = startRelay().machine();
        requireOneNoticeAfterSleepOf(host, new Notices(rig, rig.fabric.addMachine(), host.address(7600)));
    }

    @Test
    void messageFromBeforeATotalPowerLossIsStaleThoughEveryWallClockStoodStill() {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(follower));
        rig.fabric.cut(rig.hosts.get(follower), reader.program.machine());
        sender.publish(1);
        rig.world.runFor(50 * MS);
        rig.hosts.forEach(Machine::losePower);
        rig.world.runFor(3 * SECOND);
        rig.hosts.forEach(host -> host.jumpWallClock(-3 * SECOND));
        rig.fabric.mend(rig.hosts.get(follower), reader.program.machine());

        IntStream.range(0, Rig.NODES).forEach(rig::start);

        assertThat(reader.awaitMessage()).startsWith("behind");
    }

    @Test
    void restartedFollowerKnowsTheAgesOfItsLogBeforeItHearsALeader() {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(follower));
        rig.fabric.cut(rig.hosts.get(follower), reader.program.machine());
        sender.publish(1);
        rig.world.runFor(3 * SECOND);
        rig.programs[follower].kill();
        rig.fabric.cut(rig.hosts.get(leader), rig.hosts.get(follower));
        rig.fabric.mend(rig.hosts.get(follower), reader.program.machine());

        rig.start(follower);

        assertThat(reader.awaitMessage()).startsWith("behind");
    }

    @Test
    void relayThatCopiesFromTheArchivesOfRestartedNodesPassesNothingOffAsNew() {
        Machine host = startRelay().machine();
        Notices reader = new Notices(rig, rig.fabric.addMachine(), host.address(7600));
        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        sender.publish(1);
        rig.world.runFor(3 * SECOND);
        sender.publish(Rig.SEGMENT_BYTES * 9 / 4 / Sender.PAYLOAD_BYTES);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].kill());

        IntStream.range(0, Rig.NODES).forEach(rig::start);
        rig.hosts.forEach(node -> rig.fabric.mend(node, host));

        assertThat(reader.awaitMessage()).startsWith("behind");
    }

    @Test
    void deposedLeaderThatWakesDoesNotPassOffItsLastMessageAsNewToATiedSubscriber() {
        Machine host = rig.hosts.get(leader);
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(leader));
        IntStream.range(0, Rig.NODES)
                .filter(id -> id != leader)
                .forEach(id -> rig.drives.get(id).delayWritesBy(5 * MS));
        sender.offer();
        rig.world.runFor(2 * MS);
        host.pause();
        rig.world.runFor(20 * MS);
        rig.hosts.forEach(other -> rig.fabric.cut(other, host));
        rig.world.runFor(3 * SECOND);
        assertThat(sender.positions).hasSize(1);

        host.wake(true);
        rig.world.runFor(500 * MS);
        rig.hosts.forEach(other -> rig.fabric.mend(other, host));

        assertThat(reader.awaitMessage()).startsWith("behind");
    }

    private void requireOneNoticeAfterSleepOf(Machine host, Notices reader) {
        host.pause();
        sender.publish(1);
        rig.world.runFor(3 * SECOND);
        host.wakeFromSleep();
        reader.awaitMessage();
        rig.world.runFor(SECOND);
        sender.publish(1);
        rig.world.runFor(SECOND);

        assertThat(reader.seen).containsExactly("behind", "message", "message");
    }

    private Program startRelay() {
        Program program = rig.fabric.addMachine().start("relay");
        long address = program.machine().address(7600);
        Relay relay = new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), address, List.of());
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return program;
    }
}
