package io.kestrel.log;

import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * When the stream was committed, by this host's boot clock unless the owner says otherwise. Each sample says "all before this position was
 * committed by this time", so an age that is read from here may be too low. It is too high only by the delay and drift
 * with which each hop has read its source's clock, for what a new leader inherits, which counts from its append, and for
 * what has no known age, which counts as stale.
 *
 * <p>The samples are kept as in a round-robin database: in rings of 32 slots, where a slot of the first ring covers 17 ms
 * and one of each later ring four times as long. An age of up to eight minutes is thus low by at most 17 ms or about an eighth.
 *
 * <p>One thread writes, and any thread or process may read without a lock. A slot's two words only grow, and the time is
 * written first and read last, so a torn read pairs a position with a later time, which is still true.
 */
public final class CommitTimes {
    private static final int FIRST_RING_SHIFT = 24;
    private static final int RINGS = 6;
    private static final int SLOTS = 32;
    private static final long LAST_RING_SLOT_NS = 1L << (FIRST_RING_SHIFT + 2 * (RINGS - 1));
    private static final int POSITION = 0;
    private static final int TIME = 8;
    private static final int SAMPLE_BYTES = 16;
    /** The newest sample comes first, and the rings after it. */
    private static final int NEWEST = 0;

    private static final int GENERATION = (1 + RINGS * SLOTS) * SAMPLE_BYTES;

    /** Commits that are closer together than this may be given the same time. */
    public static final long RESOLUTION_NS = 1L << FIRST_RING_SHIFT;

    /** An older sample could share a slot with a new one, and pass for new. */
    public static final long MAX_AGE_NS = TimeUnit.MINUTES.toNanos(8);

    public static final int BYTES = GENERATION + Long.BYTES;

    /** A sample, which its owner uses again and again. */
    public static final class Sample {
        public long end;
        public long timeNs;
    }

    private final UnsafeBuffer samples;

    /** For one process alone. */
    public CommitTimes() {
        this(new UnsafeBuffer(new byte[BYTES]));
    }

    /** The memory starts as zeros. */
    CommitTimes(UnsafeBuffer samples) {
        this.samples = samples;
    }

    /** All before {@code end} was committed by that time. Samples may be recorded in any order. */
    public void record(long end, long timeNs) {
        if (end <= 0) {
            return;
        }
        keepEarlierLap(timeNs);
        for (int ring = 0; ring < RINGS; ring++) {
            merge(slotAt(ring, timeNs), end, timeNs);
        }
        merge(NEWEST, end, timeNs);
        if (timeNs < newestNs() - RESOLUTION_NS) {
            nextGeneration();
        }
    }

    /** For a new history, which puts other bytes at the same offsets. */
    public void clear() {
        for (int at = 0; at < GENERATION; at += SAMPLE_BYTES) {
            samples.putLong(at + POSITION, 0);
        }
        nextGeneration();
    }

    /** Changes when it is cleared or takes a sample out of order, so that whoever keeps an answer can tell that it is void. */
    public long generation() {
        long generation = samples.getLong(GENERATION);
        VarHandle.acquireFence();
        return generation;
    }

    /** How far the stream is known to be committed. On a follower or relay that trails, this is beyond what it has. */
    public long end() {
        return endAt(NEWEST);
    }

    /** A time by which all before the last {@link #end} was committed. */
    public long newestNs() {
        return samples.getLong(NEWEST + TIME);
    }

    /**
     * Finds the earliest sample that covers the position, and returns false if none does. This reads every slot, which
     * is too slow to do for every message.
     */
    public boolean find(long position, Sample into) {
        boolean found = false;
        for (int at = 0; at < GENERATION; at += SAMPLE_BYTES) {
            long end = endAt(at);
            long timeNs = samples.getLong(at + TIME);
            if (end > Math.max(0, position) && (!found || timeNs < into.timeNs)) {
                into.end = end;
                into.timeNs = timeNs;
                found = true;
            }
        }
        return found;
    }

    /** Finds how far the stream is known to have been committed by that time, and returns false if no sample is so old. It reads every slot. */
    public boolean findFurthest(long byNs, Sample into) {
        boolean found = false;
        for (int at = 0; at < GENERATION; at += SAMPLE_BYTES) {
            long end = endAt(at);
            long timeNs = samples.getLong(at + TIME);
            if (end > 0 && timeNs <= byNs && (!found || end > into.end || (end == into.end && timeNs < into.timeNs))) {
                into.end = end;
                into.timeNs = timeNs;
                found = true;
            }
        }
        return found;
    }

    private static int slotAt(int ring, long timeNs) {
        int slot = (int) (timeNs >> (FIRST_RING_SHIFT + 2 * ring)) & (SLOTS - 1);
        return (1 + ring * SLOTS + slot) * SAMPLE_BYTES;
    }

    /** The last ring's oldest sample moves on to the next slot, since what it covers would otherwise pass for new after a quiet lap. */
    private void keepEarlierLap(long timeNs) {
        int at = slotAt(RINGS - 1, timeNs);
        long oldNs = samples.getLong(at + TIME);
        if (timeNs - oldNs > MAX_AGE_NS && endAt(at) > 0) {
            merge(slotAt(RINGS - 1, timeNs + LAST_RING_SLOT_NS), endAt(at), oldNs);
        }
    }

    private void nextGeneration() {
        VarHandle.releaseFence();
        samples.putLong(GENERATION, generation() + 1);
    }

    private long endAt(int at) {
        long end = samples.getLong(at + POSITION);
        VarHandle.acquireFence();
        return end;
    }

    /** Of two true samples, the higher position with the later time is a true one too. */
    private void merge(int at, long end, long timeNs) {
        long oldEnd = samples.getLong(at + POSITION);
        samples.putLong(at + TIME, oldEnd == 0 ? timeNs : Math.max(timeNs, samples.getLong(at + TIME)));
        VarHandle.releaseFence();
        samples.putLong(at + POSITION, Math.max(end, oldEnd));
    }
}
