package io.kestrel.archive.cold;

import io.kestrel.archive.SegmentStart;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one node knows of the cold tier, shared by its threads. Nothing here touches the store or waits for it. */
public final class ColdTier {
    /** Uploads finish out of order, but none starts this many segments past the first that is missing. */
    public static final int WINDOW_SEGMENTS = 16;

    private static final Logger LOG = LoggerFactory.getLogger(ColdTier.class);
    private static final long COMPLAINT_GAP_NS = TimeUnit.MINUTES.toNanos(1);

    private final int segmentBytes;
    private final Counters counters;
    private final NanoClock clock;
    private final LongHashSet taken = new LongHashSet();
    private final LongHashSet stored = new LongHashSet();

    private volatile long start;
    private volatile long stillOwedFrom = -1;
    private volatile SegmentStart secondSegmentStart;
    private volatile boolean startIsInDoubt = true;
    private volatile long missed = -1;
    private volatile long storedEnd = -1;
    private volatile Survey survey = new Survey(0, 0);
    private volatile long checkedEnd;
    private volatile long recheckedEnd;
    private volatile int checkedResets;
    private volatile long complaintDueNs = Long.MIN_VALUE;

    public ColdTier(Geometry geometry, Counters counters, NanoClock clock) {
        this.segmentBytes = geometry.segmentBytes();
        this.counters = counters;
        this.clock = clock;
    }

    /** Everything before this has expired. It is 0 until the store has answered, so that nothing is given up early. */
    public long start() {
        return start;
    }

    public void setStart(long position) {
        start = position;
        counters.set(Counter.COLD_START, position);
    }

    /**
     * The oldest segment that some store has, and that neither its age nor an order lets go, if a node has recorded its expiry all the
     * same. It is {@link Long#MAX_VALUE} if there is none, and negative until the stores have been listed.
     */
    public long stillOwedFrom() {
        return stillOwedFrom;
    }

    public void setStillOwedFrom(long segment) {
        stillOwedFrom = segment;
    }

    /** When the store's second segment was begun, which is the first one's age; null if that is not known. */
    public SegmentStart secondSegmentStart() {
        return secondSegmentStart;
    }

    public void setSecondSegmentStart(SegmentStart second) {
        secondSegmentStart = second;
    }

    /** Since that claim, this node has listed every store from its start to that end, and found nothing to copy. */
    public record Survey(long claim, long end) {}

    /** The latest; its claim is 0 if there has been none. */
    public Survey survey() {
        return survey;
    }

    public void onSurveyed(long claim, long end) {
        if (claim != survey.claim || end != survey.end) {
            survey = new Survey(claim, end);
        }
    }

    /** Something that should be in the store was not, perhaps because another node has expired it. */
    public void doubtStart() {
        startIsInDoubt = true;
    }

    /** A reader did not find that stride in the store, which also puts the start in doubt. */
    public void onMissed(long stride) {
        missed = stride;
        doubtStart();
    }

    /** A stride that a reader has missed since the last call, or -1. Any that this drops is asked for again. */
    public long takeMissed() {
        long was = missed;
        missed = -1;
        return was;
    }

    /** Clears the doubt. */
    public boolean takeDoubt() {
        boolean was = startIsInDoubt;
        startIsInDoubt = false;
        return was;
    }

    /** The first segment that may still need uploading; negative until that has been looked for. */
    public long storedEnd() {
        return storedEnd;
    }

    /**
     * This node may recycle its segments before this, as it has looked at the store's copy once more when each fell due.
     * The checks count only for the log that they were made of: see {@link io.kestrel.archive.Segments#resets}.
     */
    public long heldEnd(int resets) {
        return resets == checkedResets ? recheckedEnd : 0;
    }

    /** This node has itself found the store's copy of its segments before this. */
    public long checkedEnd(int resets) {
        return resets == checkedResets ? checkedEnd : 0;
    }

    public void onChecked(long once, long twice, int resets) {
        // In this order, or a segment could be seen as held but unchecked, and so be recorded as expired when it goes.
        checkedEnd = once;
        recheckedEnd = twice;
        checkedResets = resets;
    }

    /** Goes forward past what needs no upload, or back to something that is missing after all. */
    public synchronized void setStoredEnd(long position) {
        stored.clear();
        publish(position);
    }

    /**
     * Hands one thread a segment before {@code limit} that is open and wanted, or -1. The oldest goes first, as room waits
     * for it. Next come those from {@code inMemory} on, or uploads that had once fallen behind would go on reading all of
     * the stream from the disk.
     */
    public synchronized long take(long inMemory, long limit, LongPredicate wanted) {
        long end = storedEnd < 0 ? -1 : Math.min(limit, storedEnd + (long) WINDOW_SEGMENTS * segmentBytes);
        long segment = takeFirst(storedEnd, Math.min(end, storedEnd + segmentBytes), wanted);
        segment = segment < 0 ? takeFirst(Math.max(storedEnd, inMemory), end, wanted) : segment;
        return segment < 0 ? takeFirst(storedEnd, end, wanted) : segment;
    }

    public synchronized void giveBack(long segment, boolean isStored) {
        taken.remove(segment);
        if (isStored && segment >= storedEnd) {
            stored.add(segment);
        }
        long end = storedEnd;
        while (stored.remove(end)) {
            end += segmentBytes;
        }
        publish(end);
    }

    /** An outage fails many calls, so most are only counted. */
    public void onFailure(String message) {
        counters.increment(Counter.COLD_FAILURES);
        long nowNs = clock.nanoTime();
        if (nowNs >= complaintDueNs) {
            complaintDueNs = nowNs + COMPLAINT_GAP_NS;
            LOG.warn("Trouble with the cold tier, which will be tried again: {}", message);
        }
    }

    private long takeFirst(long from, long end, LongPredicate wanted) {
        for (long segment = from; segment < end; segment += segmentBytes) {
            if (!taken.contains(segment) && !stored.contains(segment) && wanted.test(segment)) {
                taken.add(segment);
                return segment;
            }
        }
        return -1;
    }

    private void publish(long position) {
        storedEnd = position;
        counters.set(Counter.COLD_END, position);
    }
}
