package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.ReportDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Someone with no key records what the nodes say to each other, and sends it again. */
class PeerReplayTest {
    private final Rig rig = new Rig();
    private final List<Datagram> recording = new ArrayList<>();

    PeerReplayTest() {
        rig.tap(recording::add);
    }

    @Test
    void replayedReportsDoNotHoldTimestampsBack() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        List<Long> agesNs = new ArrayList<>();
        Program reader = rig.outside.start("subscriber");
        rig.subscribe(
                reader,
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> agesNs.add(reader.host().wallClock().nanoTime() - message.timeNs()));
        rig.world.runFor(100 * MS);
        List<Datagram> reports = recorded(ReportDecoder.TEMPLATE_ID, rig.leader());
        List<Datagram> lastFew = reports.subList(reports.size() - 4, reports.size());

        for (int i = 0; i < 2500; i++) {
            lastFew.forEach(report -> rig.fabric.deliver(report, 0));
            rig.world.runFor(MS);
            if (i % 100 == 0) {
                sender.offer();
            }
        }

        assertThat(agesNs).hasSize(25).allMatch(ageNs -> ageNs < 100 * MS);
    }

    @Test
    void deadLeadersHeartbeatsDoNotKeepARestartedFollowerFromElecting() {
        int leader = rig.leader();
        int follower = rig.follower();
        rig.world.runFor(SECOND);
        List<Datagram> heartbeats = recorded(HeartbeatDecoder.TEMPLATE_ID, follower);
        rig.programs[leader].kill();
        rig.programs[follower].kill();
        rig.start(follower);

        replay(heartbeats, 10 * MS);

        assertThat(rig.world.runUntil(() -> rig.leader() >= 0, 500 * MS)).isTrue();
    }

    /** These never arrived, so they are no duplicates. */
    @Test
    void heartbeatsThatWereLostExpire() {
        int leader = rig.leader();
        int follower = rig.follower();
        Machine deaf = rig.hosts.get(follower);
        rig.fabric.cut(rig.hosts.get(leader), deaf);
        recording.clear();
        rig.world.runFor(SECOND);
        List<Datagram> heartbeats = recorded(HeartbeatDecoder.TEMPLATE_ID, follower);
        rig.world.runFor(4 * SECOND);
        rig.programs[leader].kill();

        replay(heartbeats, 10 * MS);

        assertThat(rig.world.runUntil(() -> rig.leader() >= 0, 500 * MS)).isTrue();
    }

    @Test
    void nothingFromBeforeAFormatMovesTheNewCluster() {
        for (int round = 0; round < 4; round++) {
            new Sender(rig, rig.outside, 1).awaitOpen().publish(10).program.kill();
            int leader = rig.leader();
            rig.programs[leader].kill();
            rig.await("another leads", () -> rig.leader() >= 0);
            rig.start(leader);
        }
        List<Datagram> rehearsal = List.copyOf(recording);
        rig.hosts.forEach(Machine::losePower);
        rig.drives.forEach(drive -> drive.replace(new Folder(rig.world)));
        rig.found();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(100 * MS);
        List<String> before = states();

        replay(rehearsal, MS / 10);
        rig.world.runFor(rehearsal.size() * MS / 10 + 100 * MS);

        assertThat(states()).isEqualTo(before);
        assertThat(sender.publish(1).failures).isEmpty();
    }

    @Test
    void oldGreetingsDoNotCutNodesOffFromEachOther() {
        rig.world.runFor(SECOND);
        List<Datagram> old = List.copyOf(recording);
        int follower = rig.follower();
        rig.programs[follower].kill();
        rig.start(follower);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        int epoch = rig.nodes[rig.leader()].state().epoch();

        for (int second = 0; second < 5; second++) {
            replay(old, SECOND / old.size());
            rig.world.runFor(SECOND);
            sender.publish(1);
        }
        // A marker follows the last message by 20 ms, so the nodes may differ again just then.
        long last = sender.positions.get(5L);
        rig.world.runUntil(
                () -> rig.nodes[follower].state().commit() > last
                        && states().stream().distinct().count() == 1,
                20 * MS);

        assertThat(rig.nodes[follower].state().commit()).isGreaterThan(last);
        assertThat(rig.nodes[follower].state().epoch()).isEqualTo(epoch);
        assertThat(states()).containsOnly(states().getFirst());
    }

    private List<String> states() {
        return IntStream.range(0, Rig.NODES)
                .mapToObj(id -> rig.nodes[id].state())
                .map(state -> state.epoch() + " " + state.leader() + " " + state.commit() + " " + state.behindBytes())
                .toList();
    }

    private List<Datagram> recorded(int type, int receiver) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        return recording.stream()
                .filter(datagram -> datagram.to() == rig.cluster.peerAddress(receiver)
                        && header.wrap(new UnsafeBuffer(datagram.bytes()), 0).templateId() == type)
                .toList();
    }

    private void replay(List<Datagram> datagrams, long gapNs) {
        assertThat(datagrams).hasSizeGreaterThan(100);
        for (int i = 0; i < datagrams.size(); i++) {
            rig.fabric.deliver(datagrams.get(i), i * gapNs);
        }
    }
}
