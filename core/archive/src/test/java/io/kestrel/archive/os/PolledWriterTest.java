package io.kestrel.archive.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.archive.Disk;
import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.HostMemory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Urgent writes through the real kernel, with its answers changed on their way back. */
class PolledWriterTest {
    private static final int BYTES = 4 * FolderDisk.BLOCK_BYTES;
    private static final int RWF_DSYNC = 2;
    private static final int EIO = 5;

    private enum Obstacle {
        NO_CORE_TO_SPARE,
        SETUP_IS_FORBIDDEN,
        REQUEST_IS_REFUSED,
        FLAGS_ARE_IGNORED,
        WRITE_IS_SHORT
    }

    private final List<Integer> acceptedFlags = new ArrayList<>();

    @TempDir
    Path folder;

    private Obstacle obstacle;
    private int errno;
    private boolean isSlow;
    private PolledWriter writer;
    private DirectFile file;
    private UnsafeBuffer bytes;

    @AfterEach
    void close() {
        if (file != null) {
            file.close();
            writer.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void urgentWriteAsksTheKernelToSyncItAndNeedsNoOtherSync(boolean outlastsThePolling) {
        open();
        isSlow = outlastsThePolling;

        writeAndReadBack();

        assertThat(acceptedFlags).containsExactly(RWF_DSYNC);
        assertThat(nextSyncCallsTheKernel()).isFalse();
    }

    @Test
    void urgentWriteDoesNotStandForTheSyncOfAnEarlierWrite() {
        open();
        file.write(BYTES, bytes, 0, BYTES);

        writeAndReadBack();

        assertThat(nextSyncCallsTheKernel()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void urgentWriteThatCannotSyncItselfIsMadeAndSyncedTheOrdinaryWay(Obstacle inTheWay) {
        obstacle = inTheWay;
        open();

        writeAndReadBack();

        assertThat(nextSyncCallsTheKernel()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {EIO, Descriptors.ENOSPC, Descriptors.EDQUOT})
    void failureThatMayBeTheSyncsIsNotTakenForAFullDisk(int failure) {
        open();
        errno = failure;

        assertThatThrownBy(() -> file.writeUrgently(0, bytes, 0, BYTES))
                .isExactlyInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot write and sync");
    }

    @Test
    void urgentWriteThatFindsNoRoomMayBeMadeAgain() {
        open();
        Path full = Path.of("/dev/full");

        try (DirectFile device = new DirectFile(full, Descriptors.open(full, Descriptors.O_RDWR), writer)) {
            assertThatThrownBy(() -> device.writeUrgently(0, bytes, 0, BYTES)).isInstanceOf(Disk.NoRoom.class);
        }
    }

    private void open() {
        Path path = folder.resolve("log");
        writer = new PolledWriter(this::call, () -> obstacle != Obstacle.NO_CORE_TO_SPARE);
        file = new DirectFile(path, Descriptors.open(path, Descriptors.O_RDWR | Descriptors.O_CREAT), writer);
        bytes = new HostMemory(folder).allocate(BYTES);
        bytes.setMemory(0, BYTES, (byte) 7);
        file.sync();
    }

    private void writeAndReadBack() {
        file.writeUrgently(0, bytes, 0, BYTES);
        UnsafeBuffer found = new HostMemory(folder).allocate(BYTES);
        file.read(0, found, 0, BYTES);
        assertThat(found.compareTo(bytes)).isZero();
    }

    /** The kernel refuses to sync a closed file. */
    private boolean nextSyncCallsTheKernel() {
        file.close();
        try {
            file.sync();
            return false;
        } catch (UncheckedIOException _) {
            return true;
        }
    }

    private int call(long number, long a, long b, long c, long d, long e) {
        if (number == PolledWriter.IO_SUBMIT) {
            return obstacle == Obstacle.REQUEST_IS_REFUSED ? -1 : submit(a, c);
        }
        if (number == PolledWriter.IO_SETUP && obstacle == Obstacle.SETUP_IS_FORBIDDEN) {
            return -1;
        }
        if (number == PolledWriter.IO_GETEVENTS && isSlow && b == 0) {
            return 0;
        }
        int result = PolledWriter.Kernel.REAL.call(number, a, b, c, d, e);
        assumeTrue(number != PolledWriter.IO_SETUP || result == 0, "needs native AIO");
        if (number == PolledWriter.IO_GETEVENTS && (errno != 0 || obstacle == Obstacle.WRITE_IS_SHORT)) {
            new UnsafeBuffer(d, 32).putLong(16, errno != 0 ? -errno : FolderDisk.BLOCK_BYTES);
        }
        return result;
    }

    private int submit(long context, long requests) {
        UnsafeBuffer request = new UnsafeBuffer(new UnsafeBuffer(requests, Long.BYTES).getLong(0), 64);
        if (obstacle == Obstacle.FLAGS_ARE_IGNORED) {
            request.putInt(12, 0);
        }
        int accepted = PolledWriter.Kernel.REAL.call(PolledWriter.IO_SUBMIT, context, 1, requests, 0, 0);
        if (accepted == 1) {
            acceptedFlags.add(request.getInt(12));
        }
        return accepted;
    }
}
