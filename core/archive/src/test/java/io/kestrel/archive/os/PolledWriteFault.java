package io.kestrel.archive.os;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.agrona.concurrent.UnsafeBuffer;

/** Stands between a real folder's polled writes and the kernel, and lets only the first block of one write reach the disk. */
public final class PolledWriteFault {
    // The size of a struct iocb and of a struct io_event, and the place of one field in each.
    private static final int REQUEST_BYTES = 64;
    private static final int LENGTH = 32;
    private static final int EVENT_BYTES = 32;
    private static final int RESULT = 16;

    private boolean isPending;
    private int errno;

    public FolderDisk mount(FolderDisk disk) {
        return disk.pollingWith(new PolledWriter(this::call, () -> true));
    }

    /** The next polled write fails with that errno. With 0 it is only short. */
    public void strikeNextWrite(int failure) {
        isPending = true;
        errno = failure;
    }

    public boolean isPending() {
        return isPending;
    }

    private int call(long number, long a, long b, long c, long d, long e) {
        if (isPending && number == PolledWriter.IO_SUBMIT) {
            new UnsafeBuffer(new UnsafeBuffer(c, Long.BYTES).getLong(0), REQUEST_BYTES)
                    .putLong(LENGTH, FolderDisk.BLOCK_BYTES);
        }
        int result = PolledWriter.Kernel.REAL.call(number, a, b, c, d, e);
        assumeTrue(number != PolledWriter.IO_SETUP || result == 0, "needs native AIO");
        if (isPending && number == PolledWriter.IO_GETEVENTS && result == 1) {
            isPending = false;
            if (errno != 0) {
                new UnsafeBuffer(d, EVENT_BYTES).putLong(RESULT, -errno);
            }
        }
        return result;
    }
}
