package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.os.PolledWriteFault;
import io.kestrel.log.Geometry;
import io.kestrel.log.os.Descriptors;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log's writer on real files, when the kernel writes only a part of a polled write. Whatever the writer throws stops its node. */
class FailedPolledWriteTest {
    private static final Geometry GEOMETRY = Geometry.of(1 << 20);
    private static final int EIO = 5;

    private final PolledWriteFault fault = new PolledWriteFault();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {EIO, Descriptors.ENOSPC, Descriptors.EDQUOT})
    void failedSyncOfAPolledWriteStopsTheWriterAndMakesNothingDurable(int errno) {
        long synced;
        try (Archive archive = new Archive(folder, 42, GEOMETRY, fault::mount)) {
            appendALongWrite(archive);
            archive.sync();
            synced = archive.end();
            appendALongWrite(archive);
            fault.strikeNextWrite(errno);

            assertThatThrownBy(archive::sync).isExactlyInstanceOf(UncheckedIOException.class);
            assertThat(archive.writer.durable()).isEqualTo(synced);
        }
        assertThat(recoveredEnd()).isGreaterThanOrEqualTo(synced);
    }

    @Test
    void shortPolledWriteIsCompletedBeforeItCounts() {
        long end;
        try (Archive archive = new Archive(folder, 42, GEOMETRY, fault::mount)) {
            appendALongWrite(archive);
            end = archive.end();
            fault.strikeNextWrite(0);

            archive.sync();

            assertThat(fault.isPending()).isFalse();
            assertThat(archive.writer.durable()).isEqualTo(end);
        }
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    private static void appendALongWrite(Archive archive) {
        for (int batch = 0; batch < 10; batch++) {
            archive.append();
        }
    }

    private long recoveredEnd() {
        try (Archive recovered = new Archive(folder, 42, GEOMETRY)) {
            return recovered.end();
        }
    }
}
