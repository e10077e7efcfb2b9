package io.kestrel.client.subscribe;

import io.kestrel.log.CommitTimes;
import org.agrona.concurrent.NanoClock;

/**
 * How much is waiting for a reader and for how long, and whether that makes it behind or level. It is behind when its
 * next message has waited for {@code behind_after}, and level again only within half of that, so it does not flap.
 * Ages go by this host's boot clock, which counts sleep and cannot be set. Positions are the log's own
 * offsets, which are the clients' positions until a loss has been accepted.
 */
public final class StalenessTracker {
    private static final int LOOKUPS_PER_LIMIT = 8;

    private final NanoClock bootClock;
    private final NanoClock tick;
    private final long limitNs;
    private final CommitTimes.Sample sample = new CommitTimes.Sample();
    /** What an earlier source knew, for as long as there is no other. */
    private final CommitTimes remembered;

    private CommitTimes times;
    private long lookupDueNs = Long.MIN_VALUE;
    private CommitTimes lookedUpIn;
    private long lookedUpGeneration;

    private long checkedTick = Long.MIN_VALUE;
    private boolean maySamplesHaveChanged;

    /** @param tick as {@link io.kestrel.transport.Host#ticks} */
    public StalenessTracker(NanoClock bootClock, NanoClock tick, long limitNs) {
        this(bootClock, tick, limitNs, new CommitTimes());
    }

    private StalenessTracker(NanoClock bootClock, NanoClock tick, long limitNs, CommitTimes remembered) {
        this.bootClock = bootClock;
        this.tick = tick;
        this.limitNs = limitNs;
        this.remembered = remembered;
        this.times = remembered;
    }

    /** For a reader further down, which takes the same messages later. It knows what this one remembers. */
    public StalenessTracker downstream() {
        return new StalenessTracker(bootClock, tick, limitNs, remembered);
    }

    /** The reader takes its bytes from the owner of these times. */
    public void readFrom(CommitTimes source) {
        maySamplesHaveChanged |= times != source;
        times = source;
    }

    /** The source may have learned that its messages are older than it said. */
    public void onPoll() {
        maySamplesHaveChanged = true;
    }

    /** The reader is about to close its source, whose memory must not be touched after that. */
    public void leaveSource(long position) {
        if (times.find(position, sample)) {
            remembered.record(sample.end, sample.timeNs);
        }
        remembered.record(times.end(), times.newestNs());
        times = remembered;
    }

    /** What was known of another history's offsets means nothing in this one. */
    public void onNewHistory() {
        remembered.clear();
    }

    /** The times of the present source. */
    public CommitTimes times() {
        return times;
    }

    public long bytes(long position) {
        return Math.max(0, Math.max(times.end(), remembered.end()) - position);
    }

    /** For how long the bytes at that position have been committed, or 0 if they are not known to be. */
    public long ageNs(long position) {
        return ageNs(position, bootClock.nanoTime());
    }

    /**
     * As {@link #ageNs}, for bytes that a replay has yet to receive. Their dates come with them, and until then a source has only said that
     * they were committed by now. So they count as being as old as the last that were read, or as stale if none were.
     *
     * @param lastRead negative if nothing has been read from the present source
     */
    public long ageOfAwaitedNs(long position, long lastRead) {
        if (bytes(position) == 0) {
            return 0;
        }
        long ageNs = ageNs(position);
        if (lastRead >= 0) {
            return Math.max(ageNs, ageNs(lastRead));
        }
        return remembered.find(position, sample) ? ageNs : CommitTimes.MAX_AGE_NS;
    }

    /**
     * For each message of a live reader, in order: whether it has waited too long. Reading the boot clock costs about as much as
     * handing a message over, so it is read only after the kernel's tick has changed.
     */
    public boolean isStale(long position) {
        long presentTick = tick.nanoTime();
        return (presentTick != checkedTick || maySamplesHaveChanged) && isStaleAtTick(position, presentTick);
    }

    private boolean isStaleAtTick(long position, long presentTick) {
        boolean hasOtherSamples =
                maySamplesHaveChanged && (times != lookedUpIn || times.generation() != lookedUpGeneration);
        maySamplesHaveChanged = false;
        if (presentTick == checkedTick && !hasOtherSamples) {
            return false;
        }
        boolean isStale = isStaleAt(position, bootClock.nanoTime());
        checkedTick = isStale ? Long.MIN_VALUE : presentTick;
        return isStale;
    }

    private boolean isStaleAt(long position, long nowNs) {
        if (nowNs < lookupDueNs && times == lookedUpIn && times.generation() == lookedUpGeneration) {
            return false;
        }
        lookedUpIn = times;
        lookedUpGeneration = times.generation();
        // By the same samples, later messages are no older than this one, so none can be stale before this one would
        // be.
        long leftNs = limitNs - ageNs(position, nowNs);
        lookupDueNs = nowNs + Math.min(leftNs, limitNs / LOOKUPS_PER_LIMIT);
        return leftNs < 0;
    }

    /**
     * Whether a reader that has got that far is level: what it read last was recent, or it holds a recent proof that
     * there is nothing more. A proof is recent for half of the limit after it can first have arrived, and never beyond
     * the limit.
     *
     * @param endProvenNs when the source knew of nothing more, by this host's boot clock
     * @param roundTripNs the least age at which a proof can arrive
     */
    public boolean isLevel(long position, long endProvenNs, long roundTripNs) {
        long oldestProofNs = bootClock.nanoTime() - Math.min(limitNs, limitNs / 2 + roundTripNs);
        return (position >= times.end() && endProvenNs > oldestProofNs) || isRecent(position - 1);
    }

    /** Whether a reader that has been away for so long may need a new answer from its source to be level. */
    public boolean isPause(long gapNs) {
        return gapNs > limitNs / 2;
    }

    /** Whether a message has waited so little that the reader which takes it is level. */
    public boolean isRecent(long position) {
        // A new source may at first know only that all was committed by now.
        return times.find(position, sample) && ageNs(position) < limitNs / 2;
    }

    private long ageNs(long position, long nowNs) {
        return Math.max(ageNs(times, position, nowNs), ageNs(remembered, position, nowNs));
    }

    private long ageNs(CommitTimes known, long position, long nowNs) {
        return known.find(position, sample) ? Math.max(0, nowNs - sample.timeNs) : 0;
    }
}
