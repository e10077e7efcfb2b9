package io.kestrel.server.replication;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a follower needs its {@link SecondReceiver}, which costs a core and a hand-off. It does once the consensus thread
 * has taken in a whole window without ever catching up with its socket. The rate meanwhile is what that thread can do alone, so it
 * goes on alone when the stream has less than half of that, as it has if the leader cannot reach the second receiver. The thread
 * may only have been cold or without a core, so it also tries again alone every few seconds.
 */
final class InflowLoad {
    /** So much takes a thread some tens of microseconds. One that keeps up often finds less. */
    private static final int BACKLOG_BYTES = 32 << 10;

    /** Fewer may be only a burst, or the backlog of a moment without a core. */
    private static final int BACKLOGGED_CYCLES = 4;

    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long TRY_ALONE_AFTER_NS = TimeUnit.SECONDS.toNanos(5);

    private final int windowBytes;
    private final int backlogBytes;

    private boolean needsHelp;
    private double aloneBytesPerNs;
    private long changedNs;
    private long sampleStartNs;
    private long sampleBytes;
    private int sampleCycles;

    InflowLoad(int windowBytes) {
        this.windowBytes = windowBytes;
        this.backlogBytes = Math.min(BACKLOG_BYTES, windowBytes / 8);
    }

    boolean needsHelp() {
        return needsHelp;
    }

    /** Takes how many bytes have arrived since the last cycle. Returns whether {@link #needsHelp} has changed. */
    boolean onCycle(long bytes, long nowNs) {
        if (!needsHelp && bytes < backlogBytes) {
            startSample(nowNs);
            return false;
        }
        sampleBytes += bytes;
        boolean isBacklogged = ++sampleCycles >= BACKLOGGED_CYCLES && sampleBytes >= windowBytes;
        if (needsHelp ? nowNs - sampleStartNs < SAMPLE_NS : !isBacklogged) {
            return false;
        }
        double bytesPerNs = (double) sampleBytes / Math.max(1, nowNs - sampleStartNs);
        startSample(nowNs);
        if (needsHelp && bytesPerNs >= aloneBytesPerNs / 2 && nowNs - changedNs < TRY_ALONE_AFTER_NS) {
            return false;
        }
        aloneBytesPerNs = bytesPerNs;
        changedNs = nowNs;
        needsHelp = !needsHelp;
        return true;
    }

    private void startSample(long nowNs) {
        sampleStartNs = nowNs;
        sampleBytes = 0;
        sampleCycles = 0;
    }
}
