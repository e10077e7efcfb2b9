package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sleep counts toward a message's age, also if that is on its way meanwhile. All times are virtual. */
class SleepingReaderTest {
    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 1000 * MS));
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    /** The delays vary whether an answer with the source's time is on its way too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75, 100, 125, 150, 175, 200, 225})
    void messageThatWasSentBeforeASleepIsStaleAfterIt(int delayMs) {
        Machine host = rig.fabric.addMachine();
        rig.moveAway(host, 160 * MS);
        Notices reader = new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));
        rig.world.runFor(delayMs * MS);
        sender.offer();
        rig.world.runFor(20 * MS);

        rig.fabric.machines().forEach(machine -> machine.sleep(3600 * SECOND));

        assertThat(reader.awaitMessage()).containsExactly("behind", "message");
    }

    /** The reader asks again after each sleep, before the answer to a question from before the first has come. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10, 15})
    void messageThatWasSentBeforeTwoSleepsIsStaleAfterThem(int delayMs) {
        Machine host = rig.fabric.addMachine();
        rig.moveAway(host, 160 * MS);
        Notices reader = new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));
        rig.world.runFor(delayMs * MS);
        sender.offer();
        rig.world.runFor(5 * MS);

        rig.fabric.machines().forEach(machine -> machine.sleep(3600 * SECOND));
        rig.world.runFor(25 * MS);
        rig.fabric.machines().forEach(machine -> machine.sleep(100 * MS));

        assertThat(reader.awaitMessage()).containsExactly("behind", "message");
    }
}
