package io.kestrel.archive.os;

import io.kestrel.log.os.LibcFunction;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one synced write at a time through Linux's native AIO, and polls for its end. A thread that sleeps in {@code pwrite}
 * and again in {@code fdatasync} lets its core halt twice, and waking that core can take as long as the write.
 *
 * <p>io_uring had the same median and a longer tail, and containers often forbid it
 * (journal/polled-writes.md). Only one thread may use an instance.
 */
final class PolledWriter implements AutoCloseable {
    /** A system call by its number, which returns -1 and sets errno if it fails. Tests put faults in between. */
    interface Kernel {
        Kernel REAL = (number, a, b, c, d, e) -> SYSCALL.call(number, a, b, c, d, e);

        int call(long number, long a, long b, long c, long d, long e);
    }

    static final int IO_SETUP = LibcFunction.AARCH64 ? 0 : 206;
    static final int IO_SUBMIT = LibcFunction.AARCH64 ? 2 : 209;
    static final int IO_GETEVENTS = LibcFunction.AARCH64 ? 4 : 208;

    private static final Logger LOG = LoggerFactory.getLogger(PolledWriter.class);
    private static final LibcFunction SYSCALL = LibcFunction.named("syscall");
    private static final int IO_DESTROY = LibcFunction.AARCH64 ? 1 : 207;
    private static final short IOCB_CMD_PWRITE = 1;
    private static final int RWF_DSYNC = 2;
    private static final int NO_SUCH_FLAG = 1 << 30;
    private static final int EINTR = 4;

    /** Beside a write that takes longer than this, the time to wake the thread is not worth a core. */
    private static final long MAX_POLL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    // The places in one buffer of a struct iocb, a struct io_event, a struct timespec of zero, and two words.
    private static final int FLAGS = 12;
    private static final int OPCODE = 16;
    private static final int DESCRIPTOR = 20;
    private static final int ADDRESS = 24;
    private static final int LENGTH = 32;
    private static final int OFFSET = 40;
    private static final int EVENT = 64;
    private static final int RESULT = EVENT + 16;
    private static final int NO_TIME = 96;
    private static final int REQUEST_LIST = 112;
    private static final int NEW_CONTEXT = 120;
    private static final int STRUCTS_BYTES = 128;

    private final UnsafeBuffer structs = new UnsafeBuffer(ByteBuffer.allocateDirect(STRUCTS_BYTES));
    private final long base = structs.addressOffset();
    private final BooleanSupplier hasCoreToSpare;
    private final Kernel kernel;
    /** 0 if the kernel has refused one, or after {@link #close}. */
    private long context;

    private boolean areFlagsTested;
    private boolean isUsable;

    PolledWriter(Kernel kernel, BooleanSupplier hasCoreToSpare) {
        this.kernel = kernel;
        this.hasCoreToSpare = hasCoreToSpare;
        structs.putShort(OPCODE, IOCB_CMD_PWRITE);
        structs.putLong(REQUEST_LIST, base);
        isUsable = kernel.call(IO_SETUP, 1, base + NEW_CONTEXT, 0, 0, 0) == 0;
        if (!isUsable) {
            int errno = LibcFunction.lastErrno();
            LOG.info(
                    "The log's writes will be a little slower, as this node {}",
                    LibcFunction.failure("use native AIO", errno).getMessage());
        }
        context = structs.getLong(NEW_CONTEXT);
    }

    /**
     * Returns how many bytes were written and synced, or the negated errno of either step. It returns 0 if polling is not
     * possible, or not worth it now. The kernel no longer uses the memory once this returns.
     */
    int write(int descriptor, long address, int length, long offset) {
        if (!isUsable || !hasCoreToSpare.getAsBoolean()) {
            return 0;
        }
        structs.putInt(DESCRIPTOR, descriptor);
        structs.putLong(ADDRESS, address);
        structs.putLong(LENGTH, length);
        structs.putLong(OFFSET, offset);
        if (!areFlagsTested) {
            areFlagsTested = true;
            // An emulated kernel that accepts any flag may also ignore the one that syncs.
            if (run(NO_SUCH_FLAG)) {
                isUsable = false;
                return (int) Math.min(0, structs.getLong(RESULT));
            }
        }
        return run(RWF_DSYNC) ? (int) structs.getLong(RESULT) : 0;
    }

    @Override
    public void close() {
        if (context != 0) {
            kernel.call(IO_DESTROY, context, 0, 0, 0, 0);
            isUsable = false;
            context = 0;
        }
    }

    /** Returns false if the kernel did not accept the request, and otherwise true once it is done. */
    private boolean run(int flags) {
        structs.putInt(FLAGS, flags);
        if (kernel.call(IO_SUBMIT, context, 1, base + REQUEST_LIST, 0, 0) != 1) {
            return false;
        }
        if (!poll()) {
            sleepUntilDone();
        }
        return true;
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private boolean poll() {
        long deadlineNs = System.nanoTime() + MAX_POLL_NS;
        while (kernel.call(IO_GETEVENTS, context, 0, 1, base + EVENT, base + NO_TIME) != 1) {
            if (System.nanoTime() - deadlineNs >= 0) {
                return false;
            }
            // The kernel's own thread that finishes a write may need this core.
            Thread.yield();
        }
        return true;
    }

    /** The first call allocates nothing. Only if that fails is the exact errno needed. */
    private void sleepUntilDone() {
        int events = kernel.call(IO_GETEVENTS, context, 1, 1, base + EVENT, 0);
        while (events != 1) {
            events = SYSCALL.attempt(IO_GETEVENTS, context, 1, 1, base + EVENT, 0);
            if (events != -EINTR) {
                LibcFunction.require(events, "wait for a write");
            }
        }
    }
}
