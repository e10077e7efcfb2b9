package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two twins of one client ID send numbers that have left the leader's memory. All times are virtual. */
class LaggingTwinsTest {
    private static final int MESSAGES = 6000;
    private static final long WANTED = 5000;

    private final Rig rig = new Rig();

    @ParameterizedTest
    @ValueSource(longs = {0, 20, 300, 600})
    void twinThatIsCatchingUpDoesNotKeepTheOtherWaiting(long roundTripMs) {
        Sender ahead = Sender.twin(rig, 1).awaitOpen().publish(MESSAGES);
        Sender busy = Sender.twin(rig, 1).awaitOpen();
        Machine host = rig.fabric.addMachine();
        Sender other = new Sender(rig, host, ahead.key, 1, true).awaitOpen();
        rig.moveAway(host, roundTripMs * MS);
        rig.drives.forEach(drive -> drive.slowReadsBy(30 * MS));
        long[] next = {1};
        busy.onAcknowledged = () -> {
            while (busy.offerAs(next[0])) {
                next[0] = next[0] % 4000 + 1;
            }
        };
        busy.onAcknowledged.run();
        rig.world.runFor(50 * MS);
        long startNs = rig.world.nowNs();

        other.publishAs(WANTED);

        assertThat(other.positions).containsEntry(WANTED, ahead.positions.get(WANTED));
        assertThat(rig.world.nowNs() - startNs).isLessThan((300 + 3 * roundTripMs) * MS);
        assertThat(ahead.positions).containsAllEntriesOf(busy.positions);
    }
}
