package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.kestrel.archive.Disk;
import io.kestrel.log.os.HostMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderDiskTest {
    private static final int BLOCK = FolderDisk.BLOCK_BYTES;

    @TempDir
    Path folder;

    private UnsafeBuffer blocks(int count) {
        return new HostMemory(folder).allocate(count * BLOCK);
    }

    @ParameterizedTest
    @CsvSource({"28, true", "122, true", "5, false", "30, false"})
    void onlyAFullDiskOrQuotaIsALackOfRoom(int errno, boolean isLack) {
        assertThat(FolderDisk.refusal("write", errno) instanceof Disk.NoRoom).isEqualTo(isLack);
    }

    /** Every write to that device fails with ENOSPC. */
    @Test
    void writeThatFindsNoSpaceSaysSo() throws IOException {
        Files.createSymbolicLink(folder.resolve("full"), Path.of("/dev/full"));
        try (FolderDisk disk = new FolderDisk(folder);
                Disk.File file = disk.open("full")) {
            assertThatThrownBy(() -> file.write(0, blocks(1), 0, BLOCK)).isInstanceOf(Disk.NoRoom.class);
            assertThatThrownBy(file::sync)
                    .isInstanceOf(UncheckedIOException.class)
                    .isNotInstanceOf(Disk.NoRoom.class);
        }
    }

    /** The fields of a struct statvfs, for 500 free blocks. */
    @ParameterizedTest
    @CsvSource({"1000, 900, 500", "1000, 8, 500", "1000, 7, 0", "1000, 0, 0", "0, 0, 500"})
    void newFileNeedsInodesToSpareAsWellAsBytes(long inodes, long freeInodes, long freeBlocks) {
        long[] statvfs = {BLOCK, BLOCK, 1000, 500, 500, inodes, freeInodes, freeInodes};

        assertThat(FolderDisk.canCreate(statvfs, 500L * BLOCK)).isEqualTo(freeBlocks == 500);
        assertThat(FolderDisk.canCreate(statvfs, freeBlocks * BLOCK + 1)).isFalse();
    }

    @Test
    void whatIsWrittenIsReadBackAfterReopeningAndTheRestIsZeros() {
        UnsafeBuffer buffer = blocks(4);
        try (FolderDisk disk = new FolderDisk(folder.resolve("a/b"));
                Disk.File file = disk.create("draft", 3 * BLOCK)) {
            disk.rename("draft", "segment");
            buffer.setMemory(0, 4 * BLOCK, (byte) 7);
            file.write(BLOCK, buffer, 2 * BLOCK, BLOCK);
            file.sync();
            disk.syncFolder();
        }
        try (FolderDisk disk = new FolderDisk(folder.resolve("a/b"));
                Disk.File file = disk.open("segment")) {
            assertThat(disk.list()).containsExactly("segment");
            assertThat(disk.freeBytes()).isPositive();
            assertThat(file.read(0, buffer, 0, 4 * BLOCK)).isEqualTo(3 * BLOCK);
            assertThat(IntStream.range(0, 3).map(i -> buffer.getByte(i * BLOCK)))
                    .containsExactly(0, 7, 0);
        }
    }

    @Test
    void createReplacesAndDeleteForgivesAMissingFile() throws IOException {
        Files.writeString(folder.resolve("segment"), "old bytes");
        UnsafeBuffer buffer = blocks(2);
        try (FolderDisk disk = new FolderDisk(folder)) {
            try (Disk.File old = disk.open("segment");
                    Disk.File fresh = disk.create("segment", BLOCK)) {
                assertThat(old.read(0, buffer, 0, 2 * BLOCK)).isEqualTo(9);
                assertThat(fresh.read(0, buffer, 0, BLOCK)).isEqualTo(BLOCK);
                assertThat(buffer.getLong(0)).isZero();
            }
            disk.delete("segment");
            disk.delete("segment");
            assertThat(disk.open("segment")).isNull();
        }
    }

    @Test
    void aFolderHasOneUserAtATime() {
        try (FolderDisk _ = new FolderDisk(folder)) {
            assertThatThrownBy(() -> new FolderDisk(folder)).hasMessageContaining("is in use");
        }
        new FolderDisk(folder).close();
    }

    @Test
    void failuresAreReportedAndLeaveNothingBehind() {
        try (FolderDisk disk = new FolderDisk(folder)) {
            assertThatThrownBy(() -> disk.create("impossible", -1)).isInstanceOf(UncheckedIOException.class);
            assertThat(disk.list()).isEmpty();
            Disk.File file = disk.create("segment", BLOCK);
            assertThatThrownBy(() -> file.write(512, blocks(1), 0, BLOCK)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> file.read(0, blocks(1), 0, 2 * BLOCK))
                    .isInstanceOf(IndexOutOfBoundsException.class);
            file.close();
            assertThatThrownBy(file::sync)
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("cannot sync");
        }
    }

    @Test
    void writingSyncingAndReadingAllocateNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        UnsafeBuffer buffer = blocks(1);
        try (FolderDisk disk = new FolderDisk(folder);
                Disk.File file = disk.create("segment", BLOCK)) {
            // The JVM allocates a few times as it links and compiles; a cost per call would show in every round.
            long leastBytes = Long.MAX_VALUE;
            for (int round = 0; round < 10 && leastBytes > 0; round++) {
                long before = threads.getCurrentThreadAllocatedBytes();
                for (int i = 0; i < 50; i++) {
                    file.write(0, buffer, 0, BLOCK);
                    file.sync();
                    boolean _ = file.hasItsName();
                    file.read(0, buffer, 0, BLOCK);
                }
                leastBytes = threads.getCurrentThreadAllocatedBytes() - before;
            }
            assertThat(leastBytes).isZero();
        }
    }
}
