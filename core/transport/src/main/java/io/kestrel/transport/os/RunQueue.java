package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells whether the threads that want to run fill the host. A thread that spins cannot see that for itself: it may have
 * a core alone while two that have work share another, and the kernel moves neither, as no core looks idle.
 */
final class RunQueue {
    static final long LOOK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(2);
    /** So many in a row, since threads that wake together make a queue for a moment on any host. */
    static final int LOOKS = 5;
    /** The queue goes when the spinning does, so only spinning again shows whether there is room for it. */
    static final long RESPITE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int SC_NPROCESSORS_ONLN = 84;
    private static final int RUNNABLE_FIELD = 3;

    /** The file counts the whole host's threads, even in a container, so these are the whole host's cores. */
    static final RunQueue OF_HOST =
            new RunQueue(Path.of("/proc/loadavg"), LibcFunction.named("sysconf").call(SC_NPROCESSORS_ONLN));

    /** Seven eighths of the cores, since on a host that full a thread that spins slows its hardware sibling. */
    private final int roomForThreads;

    private final byte[] line = new byte[64];
    private final AtomicLong lookDueNs = new AtomicLong(Long.MIN_VALUE);
    /** Null if it cannot be read, and then the host is never found crowded. */
    private RandomAccessFile loadavg;

    private int crowdedLooks;
    private volatile long crowdedUntilNs = Long.MIN_VALUE;

    RunQueue(Path loadavg, int cores) {
        this.roomForThreads = cores - cores / 8;
        try {
            this.loadavg = new RandomAccessFile(loadavg.toFile(), "r");
        } catch (IOException _) {
            this.loadavg = null;
        }
    }

    /** For any thread that has nothing to do: now and then a call takes a few microseconds. */
    boolean isCrowded(long nowNs) {
        long dueNs = lookDueNs.get();
        if (nowNs >= dueNs && loadavg != null && lookDueNs.compareAndSet(dueNs, Long.MAX_VALUE)) {
            crowdedLooks = runnable() > roomForThreads ? Math.min(LOOKS, crowdedLooks + 1) : 0;
            if (crowdedLooks == LOOKS) {
                crowdedUntilNs = nowNs + RESPITE_NS;
            }
            lookDueNs.set(nowNs + LOOK_GAP_NS);
        }
        return nowNs < crowdedUntilNs;
    }

    /** The 35 in {@code 0.52 0.58 0.59 35/1024 4711}. */
    private int runnable() {
        try {
            loadavg.seek(0);
            int length = loadavg.read(line);
            int threads = 0;
            for (int at = 0, field = 0; at < length && line[at] != '/'; at++) {
                if (line[at] == ' ') {
                    field++;
                } else if (field == RUNNABLE_FIELD) {
                    threads = 10 * threads + line[at] - '0';
                }
            }
            return threads;
        } catch (IOException _) {
            return 0;
        }
    }
}
