package io.kestrel.log.os;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * A lack of descriptors or of kernel memory. It says nothing about any file, and it passes, so a running server waits for it to
 * end, as it waits for a slow disk. No caller then needs to undo half a step. The setting is one for the process, as its descriptors are.
 */
public final class Shortage {
    private static final int ENOMEM = 12;
    private static final int ENFILE = 23;
    private static final int EMFILE = 24;
    private static final int ENOBUFS = 105;
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long WARNING_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    private static final ScopedValue<Boolean> IS_DISPENSABLE = ScopedValue.newInstance();

    /** Null while a shortage fails the call, as in a client, a command, or a server that is starting. */
    private static volatile Consumer<String> warnings;

    private static long warnedNs = System.nanoTime() - WARNING_GAP_NS;

    private Shortage() {}

    /** For a server that has started. */
    public static void waitFromNowOn(Consumer<String> warn) {
        warnings = warn;
    }

    /** Runs work that a server can do without. A shortage fails that work at once, as the work may itself hold what is lacking. */
    public static void runWithoutWaiting(Runnable work) {
        ScopedValue.where(IS_DISPENSABLE, true).run(work);
    }

    /** As {@link Descriptors#open}, by way of {@link #outlast}. */
    public static int open(Path path, int flags) {
        return outlast(() -> Descriptors.open(path, flags));
    }

    /** Makes a call that returns a result or its errno negated. In a running server, it is repeated while there is a shortage. */
    public static int outlast(IntSupplier call) {
        int result = call.getAsInt();
        while (waitsAfter(-result)) {
            result = call.getAsInt();
        }
        return result;
    }

    /** As the other {@link #waitsAfter}, for the JDK's calls, which tell only the C library's words for their errno. */
    public static boolean waitsAfter(String reason) {
        for (int errno : new int[] {ENOMEM, ENFILE, EMFILE}) {
            if (LibcFunction.describe(errno).equals(reason)) {
                return waitsAfter(errno);
            }
        }
        return false;
    }

    /** Returns true, after a pause, if the call that has failed with that errno is to be made again. */
    static boolean waitsAfter(int errno) {
        boolean isShortage = errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS;
        boolean waits = isShortage && warnings != null && !IS_DISPENSABLE.isBound();
        if (waits) {
            warn(errno);
            LockSupport.parkNanos(RETRY_NS);
        }
        return waits;
    }

    private static synchronized void warn(int errno) {
        if (System.nanoTime() - warnedNs >= WARNING_GAP_NS) {
            warnedNs = System.nanoTime();
            warnings.accept("Waiting for a file descriptor or memory (" + LibcFunction.describe(errno)
                    + "); raise this process's limit, as with `prlimit --nofile`, or free some on the host");
        }
    }
}
