package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose clock gains on its followers' is as good as any other. All times are virtual. */
class DriftingClockTest {
    private Rig rig;
    private Sender sender;

    @ParameterizedTest
    @ValueSource(ints = {30, 1000})
    void idleClusterWritesNothingThoughItsLeadersClockHasGained(int electionTimeoutMs) {
        start(electionTimeoutMs);
        letTheLeadersClockGain();

        requireRestAfterAMessage();
    }

    @Test
    void idleClusterWritesNothingThoughEveryConfirmationIsLate() {
        start(1000);
        rig.moveAway(rig.hosts.get(rig.leader()), 500 * MS);

        requireRestAfterAMessage();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 1000})
    void readersOfEveryNodeGetAMessageAtOnceThoughTheLeadersClockHasGained(int electionTimeoutMs) {
        start(electionTimeoutMs);
        List<Notices> readers = IntStream.range(0, Rig.NODES)
                .mapToObj(id -> new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(id)))
                .toList();
        letTheLeadersClockGain();

        for (int sent = 1; sent <= 60; sent++) {
            // An odd gap, so that the messages meet every part of the time between two heartbeats.
            rig.world.runFor(146 * MS);
            sender.offer();
            rig.world.runFor(5 * MS);

            for (Notices reader : readers) {
                assertThat(reader.seen).hasSize(sent).containsOnly("message");
            }
        }
    }

    private void start(int electionTimeoutMs) {
        rig = new Rig(Rig.realisticSettings(Map.of(), electionTimeoutMs * MS));
        sender = new Sender(rig, rig.outside, 1).awaitOpen();
        rig.world.runFor(SECOND);
    }

    private void letTheLeadersClockGain() {
        IntStream.range(0, Rig.NODES)
                .filter(id -> id != rig.leader())
                .forEach(id -> rig.hosts.get(id).slowBootClock(0.05));
        rig.world.runFor(6 * SECOND);
    }

    private void requireRestAfterAMessage() {
        sender.publish(1);
        rig.world.runFor(4 * SECOND);
        long end = rig.nodes[rig.leader()].logEnd();

        rig.world.runFor(4 * SECOND);

        assertThat(rig.nodes[rig.leader()].logEnd()).isEqualTo(end);
    }
}
