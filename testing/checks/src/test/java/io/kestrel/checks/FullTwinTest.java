package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import org.junit.jupiter.api.Test;

class FullTwinTest {
    private final Rig rig = new Rig();
    private final Sender twin = Sender.twin(rig, 1).awaitOpen();

    @Test
    void twinThatTakesItsNextNumberOnAFullClusterIsToldThatThereIsNoRoom() {
        rig.drives.forEach(drive -> drive.fill(16 * Rig.SEGMENT_BYTES));
        while (twin.publish(1).failures.size() < 5) {
            rig.world.runFor(10 * MS);
        }

        assertThat(twin.failures).containsOnly(Failure.UNSETTLED);
    }
}
