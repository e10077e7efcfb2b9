package io.kestrel.server.disk;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The window that a voter's catch-up gets whatever that does to the log's writes. With {@code catch_up_priority} it grows
 * until the copy runs at twice the rate of the stream. Without, it grows only while nothing is being committed, as a
 * majority may then be waiting for that voter.
 */
final class CatchUpReservation {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUpReservation.class);
    /** Twice, and a margin for the copy's own pauses. */
    private static final double LEAD = 2.25;

    private static final double INCREASE = 1.5;
    private static final double DECREASE = 0.85;
    /** What is left of a rate's sample after each further one. */
    private static final double MEMORY = 0.75;

    private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A stream whose writes are merely slow has not stalled. */
    private static final int STALL_WRITES = 4;

    /** Most copies are hurried for a moment as they start, which is counted but is no news to an operator. */
    private static final long REPORT_AFTER_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long REPORT_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    private final ReadWindow window;
    private final WriteLatency latency;
    private final boolean hasPriority;
    private final Counters counters;

    private double bytes;
    private double copiedBytes;
    private double committedBytes;
    private long commit;
    private long committedNs;
    private long unhinderedNs;
    private long countDueNs = Long.MIN_VALUE;
    private long reportDueNs = Long.MIN_VALUE;

    CatchUpReservation(ReadWindow window, WriteLatency latency, boolean hasPriority, Counters counters) {
        this.window = window;
        this.latency = latency;
        this.hasPriority = hasPriority;
        this.counters = counters;
    }

    double bytes() {
        return bytes;
    }

    /** @param waited whether the catch-up has had reads waiting ever since the last call, and so is limited by this disk */
    void update(boolean waited, long newCopiedBytes, long newCommit, long nowNs) {
        copiedBytes = waited ? MEMORY * copiedBytes + newCopiedBytes : 0;
        committedBytes = waited ? MEMORY * committedBytes + (newCommit - commit) : 0;
        committedNs = newCommit != commit ? nowNs : committedNs;
        unhinderedNs = waited ? unhinderedNs : nowNs;
        commit = newCommit;
        boolean isStalled = nowNs - committedNs >= Math.max(MIN_STALL_NS, STALL_WRITES * latency.meanNs);
        boolean isShort = hasPriority && copiedBytes < LEAD * committedBytes;
        if (waited && (isStalled || isShort)) {
            bytes = Math.min(
                    INCREASE * Math.max(bytes, Math.max(window.bytes(), window.minPieceBytes)), window.maxBytes);
        } else {
            bytes *= DECREASE;
        }
        if (isShort && nowNs >= countDueNs) {
            countDueNs = nowNs + REPORT_GAP_NS;
            counters.increment(Counter.CATCH_UPS_HURRIED);
        }
        if (isShort && nowNs - unhinderedNs >= REPORT_AFTER_NS && nowNs >= reportDueNs) {
            reportDueNs = nowNs + REPORT_GAP_NS;
            LOG.info(
                    "This disk is too busy for a peer to catch up, so its copy goes first; publishing may slow until then");
        }
    }
}
