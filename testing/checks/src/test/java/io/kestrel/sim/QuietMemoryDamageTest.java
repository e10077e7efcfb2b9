package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.log.From;
import org.junit.jupiter.api.Test;

/** A bit flips in committed bytes that a node has sealed already, and no new messages come to push it out of memory. */
class QuietMemoryDamageTest {
    private final Stage stage = new Stage(3);

    @Test
    void nodeFindsTheBitByItselfSoThatItsReaderIsNotStuck() {
        stage.awaitSegments(1);
        stage.gateway.stop(true);
        stage.world.runFor(100 * MS);
        Member faulty = stage.followers().getFirst();
        faulty.memory().flipBit(1000);
        Reader reader = stage.read(faulty, From.START);

        stage.await("the node stops", () -> !faulty.isRunning());
        faulty.start();
        stage.await("its reader is at the end", reader::isFinished);
        stage.finish();
    }
}
