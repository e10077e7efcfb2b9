package io.kestrel.server.disk;

import io.kestrel.archive.ReadGate;
import java.util.concurrent.TimeUnit;

/**
 * How many bytes of reads may be outstanding at the disk: a delay-based congestion window, whose signal is the {@link
 * WriteLatency}. The window grows while reads wait and the log's writes stay near their baseline, and shrinks when they
 * do not. As in Swift, a window below the smallest read is kept by pausing between reads.
 */
final class ReadWindow {
    /** The tail grows faster than the mean, and the publishers' p99 should stay within twice its usual value. */
    private static final double TOLERATED_SLOWDOWN = 1.5;
    /** Once the disk limits the stream, slower writes cost throughput too, of which reads may take a tenth. */
    private static final double TOLERATED_SLOWDOWN_AT_LIMIT = 1.1;
    /** The operating system's scheduling alone varies by this much. */
    private static final long NOISE_NS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final double INCREASE = 1.25;
    private static final double INCREASE_AT_LIMIT = 1.05;
    /** The window shrinks in proportion to the excess delay, within these bounds. A sample is noisy, so a slight excess costs little. */
    private static final double MIN_DECREASE = 0.9;

    private static final double MAX_DECREASE = 0.3;
    private static final int INITIAL_READS = 3;
    private static final int MIN_PIECE_BYTES = 16 << 10;
    /** At the smallest window, reads have the disk for one part in this many. */
    private static final int MIN_DUTY = 32;

    /** A sample has this many writes, unless they are so rare that it would take too long. */
    private static final int SAMPLE_WRITES = 4;

    private static final long LONG_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long IDLE_LOG_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final int usualPieceBytes;
    final int minPieceBytes;
    final int maxBytes;

    private final WriteLatency latency;
    private double bytes;
    private long sampledNs;
    private long writes;
    private long totalNs;

    ReadWindow(WriteLatency latency, int strideBytes, long nowNs) {
        this.latency = latency;
        this.usualPieceBytes = Math.min(ReadGate.USUAL_PIECE_BYTES, strideBytes);
        this.minPieceBytes = Math.min(MIN_PIECE_BYTES, strideBytes);
        this.maxBytes = DiskScheduler.MAX_READS * strideBytes;
        this.bytes = INITIAL_READS * usualPieceBytes;
        this.sampledNs = nowNs;
    }

    double bytes() {
        return bytes;
    }

    /** @param wasFull whether a read had to wait for the window since the last call */
    void update(boolean wasFull, long nowNs) {
        long newWrites = latency.writes - writes;
        long ageNs = nowNs - sampledNs;
        long newTotalNs = latency.totalNs - totalNs;
        boolean isAtLimit = latency.limitedNs > sampledNs;
        double slowdown = isAtLimit ? TOLERATED_SLOWDOWN_AT_LIMIT : TOLERATED_SLOWDOWN;
        double toleratedNs = slowdown * latency.baselineNs + NOISE_NS;
        // Slow writes are rare writes. Once a few have used up a whole sample's time, the rest cannot change the
        // verdict.
        boolean isDecided = newWrites >= SAMPLE_WRITES || (newWrites > 0 && newTotalNs > SAMPLE_WRITES * toleratedNs);
        if (!isDecided && ageNs < (newWrites > 0 ? LONG_SAMPLE_NS : IDLE_LOG_NS)) {
            return;
        }
        double targetNs = latency.overrunNs > sampledNs ? 0 : newWrites * toleratedNs;
        if (newTotalNs > targetNs) {
            double factor = Math.clamp(targetNs / newTotalNs, MAX_DECREASE, MIN_DECREASE);
            bytes = Math.max(bytes * factor, (double) minPieceBytes / MIN_DUTY);
        } else if (wasFull || (bytes < INITIAL_READS * usualPieceBytes && !isAtLimit)) {
            bytes = Math.min(bytes * (isAtLimit ? INCREASE_AT_LIMIT : INCREASE), maxBytes);
        } else if (newWrites > 0 && bytes > INITIAL_READS * usualPieceBytes) {
            // A window that is not used says nothing of what the disk can bear.
            bytes = Math.max(bytes / INCREASE, INITIAL_READS * usualPieceBytes);
        }
        sampledNs = newWrites > 0 ? nowNs : sampledNs;
        writes += newWrites;
        totalNs += newTotalNs;
    }
}
