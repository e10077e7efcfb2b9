package io.kestrel.server.ingress;

import java.util.concurrent.TimeUnit;

/**
 * How much of the leader's log may be uncommitted: what the cluster commits within a target delay. Anything more would
 * only queue at a full link or disk, where no gateway can overtake another.
 *
 * <p>The one signal is the commit time, compared with that of a nearly empty pipeline. As in BBR, the window is a rate
 * times a delay, and the pipeline is drained now and then to measure that base time afresh. The window stays several times wider until commits have been slow for a while, so a burst, or a disk that stalls for a moment, is not held back.
 *
 * <p>A probe is one sample, and misses a disk or a host that stalls now and then. Such stalls would lower the rate, the rate the window,
 * and the window the rate again. So the target grows to cover them: see journal/stalls-are-no-queue.md.
 */
public final class CommitWindow {
    private static final long MIN_BYTES = 8 << 10;
    private static final long MIN_WIDE_BYTES = 1 << 20;
    private static final int TARGETS_PER_WIDE_WINDOW = 8;
    /** A batch spends one base time on its sync, so batches must take several for a disk to reach its bandwidth. */
    private static final int BASE_TIMES_PER_TARGET = 8;
    /** A link needs only that the next batch is on its way during a sync. */
    private static final int BASE_TIMES_PER_LINK_TARGET = 2;

    /** A stall is what a pause has beyond the target, so the target settles where stalls take one part in this many. */
    private static final int STALLS_PER_TARGET = 32;

    private static final int STALL_SMOOTHING = 64;

    /** For each probe of a full link. */
    private static final int MAX_BASE_GROWTH = 2;

    /** A leader's first commit is no probe, and may wait behind all that gateways resend. If the pipeline is longer, a probe finds that. */
    private static final long MAX_FIRST_BASE_NS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long TARGET_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(4);
    /** Commits must be slow for this long and {@link #PERSISTENT_COMMITS} times. A stall is neither. */
    private static final long PERSISTENT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int PERSISTENT_COMMITS = 4;

    /** Spells of slow commits add up as in a leaky bucket, which leaks one part in this many of the time between them. */
    private static final int LEAK_DIVISOR = 8;

    /** The bucket's size. No single burst can fill it. */
    private static final long MAX_QUEUED_NS = 2 * PERSISTENT_NS;

    private static final long UNUSED_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_ROUND_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long PROBE_GAP_NS = TimeUnit.SECONDS.toNanos(5);
    /** A probe idles the pipeline for about one base time, which this keeps to one percent. */
    private static final int BASE_TIMES_PER_PROBE = 100;

    /** During a probe, gateways below their share may still have this much uncommitted. */
    private static final int PROBE_BYTES = 4 << 10;

    private static final long NO_QUEUE_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final double RATE_DECAY_PER_ROUND = 15.0 / 16;

    private long windowBytes = MIN_WIDE_BYTES;
    private boolean isNarrow;
    private boolean isLinkFull;
    private boolean isProbing;
    private boolean isTimingProbe;

    private long probeDueNs;
    /** How long a commit takes when little else is under way. */
    private long baseNs;
    /** The mean stall of a batch while the window is narrow. */
    private long stallNs;

    private long commitNs;
    /** The batch that is being timed, and how much was uncommitted with it. Its end is 0 if there is none. */
    private long timedEnd;

    private long timedSinceNs;
    private long timedBytes;
    private long timedCommit;
    private long provenBytes;
    private int slowCommits;
    private long slowSinceNs;
    private long queuedNs;
    private long timedStallNs;
    private long lastCommitNs = Long.MIN_VALUE;
    private long fullUntilNs = Long.MIN_VALUE;
    private long roundStartNs;
    private long roundCommit = -1;
    private double bytesPerNs;

    /** The position from which a gateway that has had its share must wait. */
    public long limit(long commit) {
        return commit + (isProbing ? 1 : windowBytes);
    }

    /**
     * Beyond the {@link #limit} is a reserve for gateways that are below their share. Returns what part of it a log with that end
     * has used: a negative if the end is within the limit, and 1 or more if nothing is left.
     */
    public double reserveUsed(long end, long commit) {
        return (double) (end - limit(commit)) / (isProbing ? PROBE_BYTES : windowBytes);
    }

    /** How long a commit has lately taken, or will once the window has drained a queue. */
    long commitNs() {
        return commitNs;
    }

    /**
     * How much may be on its way to one follower. A probe empties the link as well, step by step as the log is committed. Going
     * straight to a probe's few kilobytes would make a fast cluster's window of megabytes take seconds to drain.
     */
    public long maxInFlightBytes(long uncommittedBytes) {
        return isProbing && uncommittedBytes <= windowBytes
                ? Math.max(PROBE_BYTES, isLinkFull ? uncommittedBytes / 2 : uncommittedBytes)
                : isNarrow ? windowBytes : Integer.MAX_VALUE;
    }

    /** Whether commits have been slow, and the window is what holds gateways back. */
    public boolean isNarrow() {
        return isNarrow;
    }

    /** The best rate of late. */
    double bytesPerNs() {
        return bytesPerNs;
    }

    public void onAppended(long end, long commit, long nowNs) {
        if (end >= limit(commit)) {
            fullUntilNs = nowNs + UNUSED_NS + PERSISTENT_COMMITS * commitNs;
        }
        if (timedEnd == 0) {
            timedEnd = end;
            timedSinceNs = nowNs;
            timedBytes = end - commit;
            timedCommit = commit;
            isTimingProbe = isProbing;
            timedStallNs = 0;
        }
    }

    /** Returns how long the batch took that was being timed, or a negative if this commit has not reached it. */
    public long onCommitted(long commit, boolean linkIsFull, long nowNs) {
        isLinkFull = linkIsFull;
        if (timedEnd == 0) {
            return -1;
        }
        measureRate(commit, nowNs);
        long sampleNs = nowNs - timedSinceNs;
        boolean isComplete = commit >= timedEnd;
        if (baseNs > 0 && 2 * sampleNs > 3 * targetNs()) {
            slowSinceNs = slowCommits++ == 0 ? nowNs : slowSinceNs;
        } else if (isComplete) {
            slowCommits = 0;
        }
        addUpQueuedTime(isComplete && slowCommits > 0 ? sampleNs : 0, nowNs);
        if (isComplete) {
            timedEnd = 0;
            // As in TCP's slow start, bytes that were committed in good time show that twice as many may be tried.
            provenBytes = sampleNs < targetNs() ? 2 * (commit - timedCommit) : provenBytes / 2;
            stallNs += ((isNarrow && !isProbing ? timedStallNs : 0) - stallNs) / STALL_SMOOTHING;
            commitNs += (sampleNs - commitNs) / 4;
            measureBase(sampleNs, nowNs);
            commitNs = Math.clamp(commitNs, baseNs, targetNs());
        }
        boolean isSlow = (slowCommits >= PERSISTENT_COMMITS && nowNs - slowSinceNs >= PERSISTENT_NS)
                || queuedNs >= MAX_QUEUED_NS;
        isProbing |= isSlow || (isNarrow && nowNs >= probeDueNs);
        isNarrow = isProbing || (isNarrow && nowNs < fullUntilNs);
        long targetBytes = (long) (bytesPerNs * targetNs());
        windowBytes = isNarrow
                ? Math.max(MIN_BYTES, targetBytes)
                : Math.max(MIN_WIDE_BYTES + provenBytes, TARGETS_PER_WIDE_WINDOW * targetBytes);
        return isComplete ? sampleNs : -1;
    }

    /**
     * Lets a gateway that overloads the cluster in pulses be held back like a steady one: see journal/pulsing-runaways.md. Behind a queue,
     * commits are late but keep coming. If they pause, a disk or a host is stalling, which a narrow window would only make worse.
     */
    private void addUpQueuedTime(long slowSampleNs, long nowNs) {
        timedStallNs += Math.max(0, nowNs - Math.max(lastCommitNs, timedSinceNs) - targetNs());
        long leakedNs = queuedNs == 0 ? 0 : Math.min(queuedNs, (nowNs - lastCommitNs) / LEAK_DIVISOR);
        queuedNs = isNarrow || timedStallNs > 0 ? 0 : queuedNs - leakedNs + slowSampleNs;
        lastCommitNs = nowNs;
    }

    private long targetNs() {
        long ofDiskNs = BASE_TIMES_PER_TARGET * baseNs + STALLS_PER_TARGET * stallNs;
        return (isLinkFull ? BASE_TIMES_PER_LINK_TARGET * baseNs : ofDiskNs) + TARGET_MARGIN_NS;
    }

    private void measureRate(long commit, long nowNs) {
        if (roundCommit >= 0) {
            if (nowNs - roundStartNs < Math.max(MIN_ROUND_NS, 2 * commitNs)) {
                return;
            }
            double roundBytesPerNs = (double) (commit - roundCommit) / (nowNs - roundStartNs);
            // One burst, such as follows the repair of a loss, says little of what a slow cluster will take next.
            double most = isNarrow && bytesPerNs > 0 ? 2 * bytesPerNs : Double.MAX_VALUE;
            bytesPerNs = Math.clamp(roundBytesPerNs, bytesPerNs * RATE_DECAY_PER_ROUND, most);
        }
        roundCommit = commit;
        roundStartNs = nowNs;
    }

    /**
     * Whether too little was ahead of the timed batch to delay it much. Such samples keep the base time at their mean. On a busy host
     * that is far above their least, and a window sized by the least would hold the rate down without shortening any queue.
     */
    private boolean hadNoQueue() {
        return (!isNarrow && timedBytes <= PROBE_BYTES) || (!isLinkFull && timedBytes <= bytesPerNs * NO_QUEUE_NS);
    }

    private void measureBase(long sampleNs, long nowNs) {
        if (baseNs == 0 || isTimingProbe) {
            // On a slow link, most of even one batch's time is its own bytes'. That part is no reason for a wider
            // window. A disk's rate depends on the size of its writes, so there a narrower window would lower the rate,
            // and with it the next base time.
            double transferNs = bytesPerNs == 0 || !isLinkFull ? 0 : timedBytes / bytesPerNs;
            long probedNs = Math.max(1, Math.max(sampleNs / 4, sampleNs - (long) transferNs));
            // A probe does not always empty a full link, and what is left of the queue must not pass for its length.
            long mostNs = baseNs == 0 ? MAX_FIRST_BASE_NS : isLinkFull ? MAX_BASE_GROWTH * baseNs : Long.MAX_VALUE;
            baseNs = Math.min(probedNs, mostNs);
            isProbing = false;
            slowCommits = 0;
            probeDueNs = nowNs + Math.max(PROBE_GAP_NS, BASE_TIMES_PER_PROBE * baseNs);
        } else if (sampleNs < baseNs || hadNoQueue()) {
            baseNs += (sampleNs - baseNs) / 8;
        }
    }
}
