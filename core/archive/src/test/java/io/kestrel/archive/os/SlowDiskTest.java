package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskTest {
    private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    @Test
    void syncNeverReturnsBeforeItsDelayAndStillReachesTheDisk(@TempDir Path folder) {
        try (FolderDisk real = new FolderDisk(folder)) {
            Disk.File file = new SlowDisk(real, () -> DELAY_NS, 0).create("segment", FolderDisk.BLOCK_BYTES);
            long startNs = System.nanoTime();

            file.sync();

            assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(DELAY_NS);
            file.close();
            assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
        }
    }
}
