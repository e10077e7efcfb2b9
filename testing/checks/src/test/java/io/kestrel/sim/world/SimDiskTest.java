package io.kestrel.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SimDiskTest {
    private static final int SECTOR = 512;
    private static final int ROUNDS = 200;

    private final World world = new World(1, null);
    private final Program program = new Fabric(world, 1).addMachine().start("test");

    @Test
    void powerLossKeepsWhatWasSyncedAndAnySubsetOfTheOtherSectors() {
        Set<String> outcomes = new HashSet<>();
        for (int i = 0; i < ROUNDS; i++) {
            Drive drive = new Drive(world, 1, 0);
            Disk disk = drive.mount(program);
            Disk.File file = disk.create("a", 3 * SECTOR);
            disk.syncFolder();
            file.write(0, filled(1), 0, 3 * SECTOR);
            file.sync();
            file.write(SECTOR, filled(2), 0, 2 * SECTOR);

            drive.folder().losePower();

            byte[] bytes = drive.folder().syncedBytes("a");
            outcomes.add("" + bytes[0] + bytes[SECTOR] + bytes[2 * SECTOR]);
        }
        assertThat(outcomes).containsExactlyInAnyOrder("111", "112", "121", "122");
    }

    @Test
    void powerLossKeepsAnySubsetOfUnsyncedFolderChanges() {
        Set<List<String>> outcomes = new HashSet<>();
        for (int i = 0; i < ROUNDS; i++) {
            Drive drive = new Drive(world, 1, 0);
            Disk disk = drive.mount(program);
            disk.create("a", SECTOR).close();
            disk.syncFolder();
            disk.rename("a", "b");
            disk.create("c", SECTOR).close();

            drive.folder().losePower();

            outcomes.add(disk.list());
        }
        assertThat(outcomes)
                .containsExactlyInAnyOrder(List.of("a"), List.of("b"), List.of("a", "c"), List.of("b", "c"));
    }

    @Test
    void copyBeforeDamageGetsAWriteUnderWayOnceThatIsSyncedButNeitherTheDamageNorLaterWrites() {
        Drive drive = new Drive(world, 1, 0);
        Disk.File file = writeWithoutSync(drive);

        Folder copy = drive.folder().copyBeforeDamage();
        drive.folder().flipBit("a", 0, 7);
        drive.folder().flipBit("a", SECTOR, 7);
        file.write(2 * SECTOR, filled(3), 0, SECTOR);
        assertThat(sectors(copy)).containsExactly(1, 1, 1);
        file.sync();

        assertThat(sectors(copy)).containsExactly(1, 2, 1);
        assertThat(sectors(drive.folder())).containsExactly(0x81, 0x82, 3);
    }

    @Test
    void copyBeforeDamageNeverGetsAWriteThatAPowerLossCutShort() {
        Drive drive = new Drive(world, 1, 0);
        Disk.File file = writeWithoutSync(drive);

        Folder copy = drive.folder().copyBeforeDamage();
        drive.folder().losePower();
        file.sync();

        assertThat(sectors(copy)).containsExactly(1, 1, 1);
    }

    @Test
    void callsThatNestInOneAnotherDoNotKeepARunFromEnding() {
        Machine machine = program.machine();
        for (int i = 0; i < 6; i++) {
            Program busy = machine.start("busy");
            busy.run(new Lister(
                    new Drive(world, 1, 1).mount(busy), busy.host().networks().get()));
        }

        world.runFor(10 * World.MS);

        assertThat(world.count(Mark.RAN_DURING_DISK_CALL)).isGreaterThan(100);
        assertThat(world.nowNs()).isLessThan(100 * World.MS);
    }

    private record Lister(Disk disk, Network network) implements Worker {
        @Override
        public String name() {
            return "lister";
        }

        @Override
        public int doWork() {
            for (int i = 0; i < 8; i++) {
                disk.list();
            }
            return 1;
        }

        @Override
        public long patienceNs() {
            return 0;
        }
    }

    /** Three synced sectors of ones, and twos on their way to the second. */
    private Disk.File writeWithoutSync(Drive drive) {
        Disk disk = drive.mount(program);
        Disk.File file = disk.create("a", 3 * SECTOR);
        disk.syncFolder();
        file.write(0, filled(1), 0, 3 * SECTOR);
        file.sync();
        file.write(SECTOR, filled(2), 0, SECTOR);
        return file;
    }

    private static List<Integer> sectors(Folder folder) {
        byte[] bytes = folder.syncedBytes("a");
        return Stream.of(0, SECTOR, 2 * SECTOR)
                .map(at -> Byte.toUnsignedInt(bytes[at]))
                .toList();
    }

    private static UnsafeBuffer filled(int value) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[3 * SECTOR]);
        buffer.setMemory(0, buffer.capacity(), (byte) value);
        return buffer;
    }
}
