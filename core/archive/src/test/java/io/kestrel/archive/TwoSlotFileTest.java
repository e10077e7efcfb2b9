package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.archive.os.FolderDisk;
import io.kestrel.log.os.HostMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TwoSlotFileTest {
    private static final int BLOCK = 4096;
    private static final long CLUSTER = 7;
    private static final RecordType<long[]> TYPE = type("slots", 2);

    @TempDir
    Path folder;

    @Test
    void latestVersionIsReadByEachNextProcess() {
        assertThat(read()).isNull();
        for (long version = 1; version <= 4; version++) {
            write(version);
            assertThat(read()).containsExactly(version, -version);
        }
    }

    @Test
    void tornWriteLeavesTheVersionBeforeAndTheNextWriteSparesThatOne() throws IOException {
        write(1);
        write(2);
        write(3);
        Archive.flipBit(folder.resolve("slots"), BLOCK + 16);
        assertThat(read()).containsExactly(2, -2);

        write(4);
        assertThat(read()).containsExactly(4, -4);
        Archive.flipBit(folder.resolve("slots"), BLOCK + 16);
        assertThat(read()).containsExactly(2, -2);
    }

    @Test
    void fileWithNoIntactSlotHoldsNothingAndCanBeWrittenAfresh() throws IOException {
        write(1);
        Archive.flipBit(folder.resolve("slots"), 8);
        Archive.flipBit(folder.resolve("slots"), BLOCK + 24);
        assertThat(read()).isNull();

        write(5);

        assertThat(read()).containsExactly(5, -5);
    }

    @Test
    void onlyACopyThatKeptItsDatePredatesItsBirth() throws IOException {
        write(1);
        Path file = folder.resolve("slots");
        Path copy = Files.copy(file, folder.resolve("copy"));
        FileTime written = FileTime.fromMillis(Files.getLastModifiedTime(file).toMillis() - 1000);
        Files.setLastModifiedTime(copy, written);
        assumeFalse(Files.getAttribute(copy, "creationTime").equals(written), "needs birth times");

        try (FolderDisk disk = new FolderDisk(folder);
                Disk.File original = disk.open("slots");
                Disk.File restored = disk.open("copy")) {
            assertThat(original.predatesItsBirth()).isFalse();
            assertThat(restored.predatesItsBirth()).isTrue();
        }
    }

    @Test
    void fileOfAnotherKindIsNotBelieved() throws IOException {
        with(CLUSTER, 0, type("scrubbed", 2), slots -> slots.write(new long[] {1, -1}));

        Files.copy(folder.resolve("scrubbed"), folder.resolve("slots"));

        assertThat(read()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"8,0", "7,1"})
    void fileOfAnotherClusterOrNodeIsNotBelieved(long cluster, int node) {
        with(cluster, node, TYPE, slots -> slots.write(new long[] {1, -1}));

        assertThat(read()).isNull();
        with(CLUSTER, 0, TYPE, slots -> assertThat(slots.writer()).contains(new SmallFiles.Owner(cluster, node)));
    }

    @Test
    void fieldThatAFileLacksIsZeroAndOneThatTheReaderLacksIsIgnored() {
        write(1);

        with(CLUSTER, 0, type("slots", 3), slots -> assertThat(slots.read()).containsExactly(1, -1, 0));
        with(CLUSTER, 0, type("slots", 1), slots -> assertThat(slots.read()).containsExactly(1));
    }

    @Test
    void fileOfALaterVersionIsRefusedByNameAndNotTakenForDamage() {
        RecordType<long[]> later = new RecordType<>("slots", TYPE.version() + 1, TYPE.reader(), TYPE.writer());
        with(CLUSTER, 0, later, slots -> slots.write(new long[] {1, -1}));

        assertThatThrownBy(this::read).hasMessageContaining("slots").hasMessageContaining("version 3");
    }

    /** Such a ballot is seven values after the magic and serial numbers. Its third is the segment size, which is at most 1 GiB. */
    @Test
    void headerIsABallotOfFormatOneWithASegmentSizeThatNoClusterHas() throws IOException {
        write(1);

        UnsafeBuffer block = new UnsafeBuffer(Files.readAllBytes(folder.resolve("slots")));

        assertThat(block.getLong(0)).isEqualTo(0x4B45_5354_534C_0001L);
        assertThat(new Checksum().matches(block, 0, 9 * Long.BYTES)).isTrue();
        assertThat(block.getLong(4 * Long.BYTES)).isEqualTo(1L << 62);
    }

    private static RecordType<long[]> type(String name, int fields) {
        return new RecordType<>(
                name,
                in -> LongStream.generate(in::nextLong).limit(fields).toArray(),
                (values, out) -> Arrays.stream(values).forEach(out::putLong));
    }

    private long[] read() {
        AtomicReference<long[]> values = new AtomicReference<>();
        with(CLUSTER, 0, TYPE, slots -> values.set(slots.read()));
        return values.get();
    }

    private void write(long version) {
        with(CLUSTER, 0, TYPE, slots -> {
            slots.read();
            slots.write(new long[] {version, -version});
        });
    }

    private void with(long cluster, int node, RecordType<long[]> type, Consumer<TwoSlotFile<long[]>> use) {
        try (FolderDisk disk = new FolderDisk(folder)) {
            use.accept(new SmallFiles(disk, new HostMemory(folder), cluster, node).open(type));
        }
    }
}
