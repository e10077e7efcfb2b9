package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One bit flips in the leader's term buffer, in a batch that it has yet to send. */
class GarbledLeaderTest {
    @ParameterizedTest
    @CsvSource({"3,1", "3,3", "5,1", "5,3"})
    void flippedBitInTheLeadersMemoryStopsNoOtherNode(int nodes, int restartSeconds) {
        Stage stage = new Stage(nodes);
        Member leader = stage.leader();
        int[] crashes = new int[nodes];
        stage.followers().forEach(f -> Tools.task(leader, "replicator-" + f.id).hold(12 * MS));
        stage.world.runFor(2 * MS);
        long sent = stage.followers().stream()
                .mapToLong(f -> f.state().durable())
                .max()
                .orElseThrow();
        stage.world.runFor(8 * MS);
        long end = leader.state().durable();
        assertThat(end).isGreaterThan(sent);
        UnsafeBuffer stream = leader.program().regions().stream()
                .max(Comparator.comparingInt(UnsafeBuffer::capacity))
                .orElseThrow();
        int at = 4096 + (int) ((end - 1) % (stream.capacity() - 4096));
        stream.putByte(at, (byte) (stream.getByte(at) ^ 1));

        long before = 0;
        long[] downSinceNs = new long[nodes];
        // For 60 s, or until service is back. A node that stops is started again, as by systemd.
        for (int tick = 0; tick < 6000; tick++) {
            for (Member member : stage.venue.members) {
                if (member.isRunning()) {
                    downSinceNs[member.id] = stage.world.nowNs();
                } else if (stage.world.nowNs() - downSinceNs[member.id] >= restartSeconds * SECOND) {
                    member.start();
                    downSinceNs[member.id] = stage.world.nowNs();
                }
                member.program().mayDieOf(failure -> {
                    crashes[member.id]++;
                    return true;
                });
            }
            stage.world.runFor(10 * MS);
            before = tick == 10 ? stage.venue.chronicle.end() : before;
            if (tick > 10 && stage.venue.chronicle.end() > before) {
                break;
            }
        }
        long committed = stage.venue.chronicle.end() - before;
        assertThat(committed).as("bytes committed in 60 s").isPositive();
        for (Member member : stage.venue.members) {
            if (member != leader) {
                assertThat(crashes[member.id])
                        .as("stops of the healthy %s", member)
                        .isZero();
            }
        }
    }
}
