package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.server.replica.HardStateFile;
import io.kestrel.sim.world.Drive;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ballot file has two slots. When the newer one is damaged, the node falls back on the older. */
class DamagedBallotTest {
    private final Stage stage = new Stage(3);

    /** The last write of a recovery changes nothing but the mark that the disk was lost. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void markOfAnEarlierLossDoesNotComeBackForGood(int slot) {
        Member first = stage.followers().getFirst();
        Member second = stage.followers().getLast();
        stage.damage.wipe(first, true);
        first.start();
        stage.await("it has rejoined", () -> !first.holder.isFaulty());
        stage.damage.stop(first, false, "has a damaged ballot");
        first.drive.folder().flipBit(HardStateFile.FILE, slot * Drive.SECTOR_BYTES, 0);
        first.start();
        stage.await("it has healed again", () -> !first.holder.isFaulty());
        stage.world.runFor(100 * MS);

        stage.damage.wipe(second, true);
        stage.venue.members.forEach(Member::losePower);
        stage.finish();
    }
}
