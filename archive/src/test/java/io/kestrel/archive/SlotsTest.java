package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.os.FolderDisk;
import io.kestrel.log.os.HostMemory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotsTest {
    private static final int BLOCK = 4096;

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

    private long[] read() {
        try (FolderDisk disk = new FolderDisk(folder)) {
            return new Slots(disk, new HostMemory(folder), "slots", 2).read();
        }
    }

    private void write(long version) {
        try (FolderDisk disk = new FolderDisk(folder)) {
            Slots slots = new Slots(disk, new HostMemory(folder), "slots", 2);
            slots.read();
            slots.write(version, -version);
        }
    }
}
