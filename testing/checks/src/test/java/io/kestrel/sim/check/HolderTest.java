package io.kestrel.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Fabric;
import io.kestrel.sim.world.World;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A batch of three sectors, the first of which a faulty drive has lost. */
class HolderTest {
    private static final int SECTOR = Drive.SECTOR_BYTES;

    private final World world = new World(1, null);
    private final Drive drive = new Drive(world, 1, 0);
    private final Holder holder = new Holder(drive);
    private final StoredBatch batch = new StoredBatch(0, "log", 0, new byte[3 * SECTOR]);
    private final Disk.File file;

    HolderTest() {
        Arrays.fill(batch.bytes(), (byte) 7);
        Disk disk = drive.mount(new Fabric(world, 1).addMachine().start("test"));
        file = disk.create("log", 3 * SECTOR);
        disk.syncFolder();
        write(0, 1);
        holder.willBeDamaged();
        drive.folder().overwrite("log", 0, new byte[SECTOR]);
        file.sync();
    }

    @Test
    void nodeIsExcusedForABatchOfTwoWritesOnlyOnceItHasSyncedTheSecond() {
        assertThat(holder.holdsOrWasRobbedOf(batch)).isFalse();
        write(1, 2);
        assertThat(holder.holdsOrWasRobbedOf(batch)).isFalse();
        file.sync();
        assertThat(holder.holdsOrWasRobbedOf(batch)).isTrue();
    }

    @Test
    void nodeIsNotExcusedForASectorThatItNeverWrote() {
        write(2, 1);
        file.sync();

        assertThat(holder.holdsOrWasRobbedOf(batch)).isFalse();
    }

    @Test
    void processIsNotCreditedWithAPartThatWasLostBeforeItStarted() {
        holder.onRestart();
        write(1, 2);
        file.sync();

        assertThat(holder.holdsInThisLife(batch)).isFalse();
    }

    @Test
    void partsThatTwoProcessesWroteMakeNoBatch() {
        holder.onRestart();
        write(1, 2);
        file.sync();

        assertThat(holder.holdsOrWasRobbedOf(batch)).isFalse();
        holder.willBeDamaged();
        assertThat(holder.holdsOrWasRobbedOf(batch)).isFalse();
    }

    @Test
    void nodeWhoseProcessSyncedBothPartsStaysExcusedAfterARestart() {
        write(1, 2);
        file.sync();
        holder.onRestart();

        assertThat(holder.holdsOrWasRobbedOf(batch)).isTrue();
    }

    private void write(int firstSector, int sectors) {
        file.write((long) firstSector * SECTOR, new UnsafeBuffer(batch.bytes()), 0, sectors * SECTOR);
    }
}
