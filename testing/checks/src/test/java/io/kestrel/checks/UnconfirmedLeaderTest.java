package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.sim.world.Machine;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ages of messages whose leader no majority has confirmed lately, because it is deposed or far away. All times are virtual. */
class UnconfirmedLeaderTest {
    /** The deposed leader's own write ends only after its pause, so it commits what its successor had committed seconds before. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void neitherADeposedLeaderOfFiveNorItsLastFollowerPassesOffAnOldMessageAsNew(int source) {
        Rig rig = new Rig(settings(30 * MS, 200 * MS), 5);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        int leader = rig.leader();
        List<Machine> hosts = IntStream.range(0, 5)
                .mapToObj(i -> rig.hosts.get((leader + i) % 5))
                .toList();
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress((leader + source) % 5));
        List<Machine> minority = hosts.subList(0, 2);
        forEachLink(minority, hosts.subList(3, 5), rig.fabric::cut);
        rig.holdAtLeader("disk-writer", 815 * MS);
        sender.offer();
        rig.world.runFor(5 * MS);
        assertThat(sender.positions).isEmpty();
        forEachLink(minority, hosts.subList(2, 3), rig.fabric::cut);
        minority.forEach(Machine::pause);
        rig.world.runFor(200 * MS);
        assertThat(sender.positions).hasSize(1);
        rig.world.runFor(600 * MS);

        minority.forEach(host -> host.wake(true));
        rig.world.runFor(500 * MS);
        forEachLink(minority, hosts.subList(2, 5), rig.fabric::mend);

        assertThat(reader.awaitMessage()).startsWith("behind");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60, 100, 150, 300})
    void readersOfEveryNodeGetADistantLeadersMessagesPromptlyAndWithoutANotice(int roundTripMs) {
        Rig rig = new Rig(settings(2 * SECOND, SECOND));
        Machine leader = rig.hosts.get(rig.leader());
        Sender sender = new Sender(rig, leader, 1).awaitOpen();
        List<Notices> readers = IntStream.range(0, Rig.NODES)
                .mapToObj(id -> new Notices(rig, rig.hosts.get(id), rig.cluster.feedAddress(id)))
                .toList();
        rig.moveAway(leader, roundTripMs * MS);
        rig.fabric.mend(leader, leader);
        rig.fabric.mend(leader, leader);
        rig.world.runFor(3 * SECOND);

        for (int i = 0; i < 20; i++) {
            readers.forEach(reader -> reader.seen.clear());
            sender.publish(1);
            rig.world.runFor((2 * roundTripMs + 200) * MS);

            assertThat(readers).allSatisfy(reader -> assertThat(reader.seen).containsExactly("message"));
        }
    }

    private static void forEachLink(List<Machine> side, List<Machine> otherSide, BiConsumer<Machine, Machine> action) {
        for (Machine host : side) {
            otherSide.forEach(other -> action.accept(host, other));
            otherSide.forEach(other -> action.accept(other, host));
        }
    }

    private static Settings settings(long electionTimeoutNs, long behindAfterNs) {
        return Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
                .electionTimeoutNs(electionTimeoutNs)
                .behindAfterNs(behindAfterNs)
                .build();
    }
}
