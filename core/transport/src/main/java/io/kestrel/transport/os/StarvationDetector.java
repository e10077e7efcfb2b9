package io.kestrel.transport.os;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops a process's spinning while one of its threads is starved: it has had no idle moment for a long time, and has spent much
 * of that time waiting for a core. The kernel moves such a thread only to a core that looks idle, which one with a spinning
 * thread does not. A host that is merely full is no reason to sleep: see journal/spinning-on-a-full-host.md.
 *
 * <p>Each thread has its own detector.
 */
final class StarvationDetector implements AutoCloseable {
    static final long LOOK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Longer than the gap between looks, so that spinning stays off for as long as a thread stays starved. */
    static final long NO_SPINNING_NS = LOOK_GAP_NS * 3 / 2;
    /** A thread is starved if it waits for more than one part in this many. */
    private static final int STARVED_SHARE = 4;

    private static final long UNKNOWN = -1;

    /**
     * What the detectors of one process share.
     *
     * @param schedstat the file whose second number is how long the thread that opened it has waited for a core
     */
    record Shared(Path schedstat, AtomicLong noSpinningUntilNs) {
        static final Shared OF_PROCESS = new Shared(Path.of("/proc/thread-self/schedstat"));

        Shared(Path schedstat) {
            this(schedstat, new AtomicLong(Long.MIN_VALUE));
        }
    }

    private final Shared shared;
    private final byte[] line = new byte[64];
    /** Null until the first look, which most threads never need. */
    private RandomAccessFile schedstat;

    private boolean isUnreadable;
    private long lookedNs;
    private long waitedNs = UNKNOWN;

    StarvationDetector(Shared shared, long nowNs) {
        this.shared = shared;
        this.lookedNs = nowNs;
    }

    boolean allowsSpinning(long nowNs) {
        return nowNs >= shared.noSpinningUntilNs.get();
    }

    void onIdle(long nowNs) {
        lookedNs = nowNs;
        waitedNs = UNKNOWN;
    }

    void onBusy(long nowNs) {
        if (nowNs - lookedNs >= LOOK_GAP_NS && !isUnreadable) {
            long totalNs = readWaitedNs();
            if (waitedNs != UNKNOWN && totalNs - waitedNs > (nowNs - lookedNs) / STARVED_SHARE) {
                shared.noSpinningUntilNs.set(nowNs + NO_SPINNING_NS);
            }
            waitedNs = totalNs;
            lookedNs = nowNs;
        }
    }

    @Override
    public void close() throws IOException {
        if (schedstat != null) {
            schedstat.close();
        }
    }

    /** Parses by hand, because a thread on the messages' path may not allocate. */
    private long readWaitedNs() {
        try {
            if (schedstat == null) {
                schedstat = new RandomAccessFile(shared.schedstat.toFile(), "r");
            }
            schedstat.seek(0);
            int length = schedstat.read(line);
            long totalNs = 0;
            for (int at = 0, field = 0; at < length; at++) {
                if (line[at] == ' ') {
                    field++;
                } else if (field == 1) {
                    totalNs = 10 * totalNs + line[at] - '0';
                }
            }
            return totalNs;
        } catch (IOException _) {
            isUnreadable = true;
            return UNKNOWN;
        }
    }
}
