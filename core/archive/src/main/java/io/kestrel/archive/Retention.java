package io.kestrel.archive;

import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Invariant;
import io.kestrel.log.Memory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Decides what the node stops keeping, and how much more it has room for. It belongs to the housekeeping thread.
 *
 * <p>Committed bytes go only on proof: a majority's retention has passed, its log has an operator's order, this node has just found the segment in the
 * store, or this node's own {@code expire_by_size} says so. A file that was set aside also goes once the log holds that
 * segment again. A leader's word, a peer's silence and an outage are no proof.
 */
public final class Retention {
    /** Recovery starts up to this many segments before the end. */
    static final int SEGMENTS_ALWAYS_KEPT = 4;

    /** With a cold tier, one part in this many of the disk is kept free. The stream lives on that while the store is down. */
    private static final int RESERVE_DIVISOR = 3;

    /** A new copy may start ahead of the recycling by what that takes in this time. */
    private static final long HEAD_START_NS = TimeUnit.SECONDS.toNanos(5);

    private static final int MAX_HEAD_START_SEGMENTS = 16;

    private static final long NEVER = Long.MAX_VALUE;

    /**
     * @param budgetBytes how much the segment files may fill, spares included
     * @param expireBySize whether the budget may cost data that is younger than the retention
     */
    public record Policy(long budgetBytes, boolean expireBySize, int spareSegments) {}

    /**
     * One measurement of the room, as positions in the log.
     *
     * @param end no message may start here or later. The node's own records still fit after it.
     * @param expectedEnd what {@code end} will be once this node has checked all that is in the cold tier
     * @param watermarkBytes the least room that is not short; 0 unless a cold tier has answered
     * @param isBeingFreed there is a cold tier, and it is not down, so what does not fit should wait rather than be refused
     */
    public record Room(long end, long expectedEnd, long watermarkBytes, boolean isBeingFreed) {
        public boolean isShortAt(long position) {
            return watermarkBytes > 0 && expectedEnd - position < watermarkBytes;
        }
    }

    /** What must have happened to a segment before it may go. Each answer is cheap. */
    public interface Custody {
        /** The chain covers all before this, so it can go on without those bytes. */
        long sealedEnd();

        /** This node has just found its segments before this in the store; negative if there is no cold tier. */
        long heldEnd();

        /** This node has found all before this in the store at some time. */
        long checkedEnd();

        /** Some node has found all before this in the store; negative if none is known to have looked. */
        long storedEnd();

        /** A store answers, but calls to it fail until the nodes have adopted it. */
        default boolean isAdoptingStore() {
            return false;
        }

        /** How far, from the log's start up to {@code wanted}, a fresh copy may skip; negative while the store is being asked. */
        default long skippableEnd(long oldest, long wanted) {
            return oldest;
        }

        /** Another node holds the upload lease, and so has had no trouble with the store. */
        default boolean isPeerUploading() {
            return false;
        }

        /** A majority of the voters answers. */
        default boolean hearsMajority() {
            return false;
        }

        /** By the size limits in the log, some member has let go of all before this on purpose. */
        default long smallestCopyStart() {
            return 0;
        }

        /** No other voter that answers has anything before this on its disk; negative if none answers. */
        default long peersOldest() {
            return -1;
        }
    }

    private final Segments segments;
    private final Geometry geometry;
    private final Policy policy;
    private final Custody custody;
    private final StreamReader reader;

    private final long oldestAtStart;
    private final UnsafeBuffer stride;
    private final ExpiryRule rule;
    private final SegmentAges ages;
    private final SegmentAges startAges;
    private final AsideExpiry asideExpiry;
    private final DamagedStart damagedStart;
    private final RoomGauge gauge;
    private final CopyHold copyHold = new CopyHold();
    /** When the last few segments went, oldest first. */
    private final Deque<Long> recycledNs = new ArrayDeque<>();

    private volatile long dueEnd;

    private volatile long soonDueEnd;
    private long agedEnd;
    private long unexpiredFrom = NEVER;

    public Retention(
            Segments segments,
            Policy policy,
            Custody custody,
            StreamReader reader,
            Memory memory,
            ExpiryRule rule,
            Counters counters) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.policy = policy;
        this.oldestAtStart = segments.oldest();
        this.custody = custody;
        this.reader = reader;

        this.stride = memory.allocate(geometry.strideBytes());
        this.rule = rule;
        this.ages = newAges(rule);
        this.startAges = newAges(rule);
        this.asideExpiry =
                new AsideExpiry(segments, reader, memory, stride, new AsideAges(segments, stride, newAges(rule), rule));
        this.damagedStart = new DamagedStart(segments, custody, reader, stride);
        this.gauge = new RoomGauge(segments, policy, custody, reader, counters);
        if (custody.checkedEnd() < 0 && !segments.expiry().hasFile()) {
            // Without a cold tier, an earlier build recorded expiry only by moving the log's start.
            segments.expiry().extendTo(segments.oldest());
        }
    }

    /** In a log that is committed that far, nothing from the position returned on is ever let go. */
    public static long expirableEnd(Geometry geometry, long commit) {
        return geometry.segmentStart(commit) - (long) SEGMENTS_ALWAYS_KEPT * geometry.segmentBytes();
    }

    /** For any thread. */
    public Room room() {
        return gauge.room();
    }

    /** What {@code expire_by_size} holds the log to: the budget, or two thirds of the disk if none is set. Otherwise there is no limit. */
    public long sizeLimitBytes() {
        return !policy.expireBySize()
                ? NEVER
                : policy.budgetBytes() == NEVER
                        ? gauge.diskBytes() - gauge.diskBytes() / RESERVE_DIVISOR
                        : policy.budgetBytes();
    }

    /** Before the first review: whether the limit that applies without a budget would let something go at once. */
    public boolean isOverImpliedLimit(long durable, long nowNs) {
        if (!policy.expireBySize() || policy.budgetBytes() != NEVER) {
            return false;
        }
        gauge.measure(durable, nowNs);
        long asideBytes = segments.aside().bytesBefore(NEVER);
        return durable - segments.oldest() + asideBytes > geometry.bytesOf(SEGMENTS_ALWAYS_KEPT)
                && gauge.filesEnd(durable) - segments.oldest() + asideBytes > sizeLimitBytes();
    }

    /** For any thread: whether no message fits after a log that ends there. */
    public boolean isFull(long durable) {
        return room().end() != RoomGauge.UNMEASURED && durable >= room().end();
    }

    /** For any thread: whether files that were {@linkplain SetAside set aside} take some of the room. */
    public boolean hasFilesAside() {
        return !segments.aside().isEmpty();
    }

    /** For any thread: where the log fills the disk or the budget, as long as nothing more expires. */
    public long copyEnd() {
        return segments.oldest() + gauge.capacityBytes();
    }

    /** For any thread: a {@link #room} read after this was measured no earlier than the time returned. */
    public long measuredNs() {
        return gauge.measuredNs();
    }

    /** For any thread: the segments before this go as soon as this node has found them in the store. */
    public long dueEnd() {
        return dueEnd;
    }

    /**
     * For any thread: at the present rate, the segments before this fall due within seconds. Something committed lies beyond it, as a
     * copy that starts there gains no standing while it is empty.
     */
    public long soonDueEnd() {
        return soonDueEnd;
    }

    /** When the second segment on this disk was begun, which is the first one's age; null if there is none. */
    public SegmentStart secondSegmentStart() {
        return ages.startOf(segments.oldest() + geometry.bytesOf(1));
    }

    /** All before this has gone and was found too old, and a majority's settings have not gone back on that. */
    public long agedEnd() {
        return agedEnd > 0 && startAges.mayExpireBefore(agedEnd) ? agedEnd : 0;
    }

    /** Where the log starts, if the record of {@link Expiry} has passed that although nothing here is due to go; or else {@link Long#MAX_VALUE}. */
    public long unexpiredFrom() {
        return unexpiredFrom;
    }

    /** For any thread: the cold tier is so far behind that publishers are held to its speed. */
    public boolean isShort() {
        return gauge.isShort();
    }

    /** Lets one file go if that is due, and returns whether it did. */
    public boolean review(long durable, long nowNs) {
        try {
            return letOneGo(durable, nowNs);
        } catch (Disk.NoRoom e) {
            // Nothing goes until that is on record.
            return false;
        }
    }

    private boolean letOneGo(long durable, long nowNs) {
        int resets = segments.resets();
        long settled = geometry.segmentStart(Math.min(durable, reader.commit()));
        long mayGoEnd = expirableEnd(geometry, settled);
        // A node that has lost the record of its start claims the whole stream, and has no room until this is put
        // right.
        long excusedEnd = custody.heldEnd() < 0 ? segments.expiry().end() : NEVER;
        segments.skipMissingBefore(Math.min(mayGoEnd, custody.peersOldest()), excusedEnd, resets);
        gauge.measure(durable, nowNs);

        long next = segments.oldest() + geometry.segmentBytes();
        long filesEnd = gauge.filesEnd(durable);
        long keptBytes = geometry.segmentStart(gauge.usableBytes())
                - geometry.segmentStart(gauge.usableBytes() / RESERVE_DIVISOR);
        // Only what the store has is due, so a lack of inodes costs no message.
        keptBytes = Math.min(keptBytes, segments.files().limitByInodes());
        dueEnd = Math.min(filesEnd - keptBytes, Math.min(mayGoEnd, custody.sealedEnd()));
        // Such damage may also be what keeps the segment from being sealed.
        boolean isBeyondRepair = segments.damaged().hasAnyIn(0, custody.peersOldest());
        boolean isSpoilt = isBeyondRepair && segments.damaged().hasAnyIn(0, next);
        boolean makesRoom = policy.expireBySize()
                ? filesEnd - segments.oldest() > sizeLimitBytes()
                : next <= Math.min(dueEnd, custody.heldEnd());
        boolean expires = next <= mayGoEnd
                && (next <= custody.sealedEnd() || isBeyondRepair)
                && (makesRoom || next <= rule.orderedEnd() || expiresByAge(next, durable, nowNs));
        boolean isStored = makesRoom && !policy.expireBySize();
        if (expires && !isStored && next > custody.checkedEnd()) {
            segments.expiry().extendTo(next);
        }
        segments.expiry().record();
        boolean isBlocked = damagedStart.blocksUploads(next, dueEnd, nowNs);
        if (expires) {
            Invariant.requireAtMost(next, settled, "only what is committed and durable expires");
            segments.expireBefore(next, resets);
            recycledNs.add(nowNs);

            agedEnd = makesRoom ? agedEnd : next;

        } else if (isSpoilt
                && next <= mayGoEnd
                && (policy.expireBySize() || next <= Math.max(segments.expiry().end(), custody.smallestCopyStart()))) {
            damagedStart.setAside(next, settled, true, resets);
        } else if (isBlocked) {
            damagedStart.setAside(next, settled, false, resets);
        }
        segments.damage().setLastCopyEnd(custody.heldEnd() < 0 ? custody.peersOldest() : -1);
        while (recycledNs.size() > MAX_HEAD_START_SEGMENTS
                || (!recycledNs.isEmpty() && nowNs - recycledNs.getFirst() > HEAD_START_NS)) {
            recycledNs.remove();
        }
        long oldest = segments.oldest();
        if (oldest == oldestAtStart && oldest > agedEnd && custody.heldEnd() < 0 && startAges.mayExpireBefore(oldest)) {
            agedEnd = oldest;
        }
        boolean isPassed = !expires && !makesRoom && segments.expiry().end() > oldest;
        unexpiredFrom = isPassed && isKnownToBeYoung(oldest + geometry.segmentBytes(), nowNs) ? oldest : NEVER;
        long lastSegment = geometry.segmentStart(Math.max(0, Math.min(durable, reader.commit()) - 1));
        soonDueEnd = Math.min(segments.oldest() + geometry.bytesOf(recycledNs.size()), lastSegment);
        long wantedBytes = filesEnd - segments.oldest();
        boolean isOverBudget = policy.expireBySize()
                && (wantedBytes + segments.aside().bytesBefore(NEVER) > sizeLimitBytes()
                        || wantedBytes > gauge.capacityBytes());
        return asideExpiry.releaseOne(isOverBudget, isFull(durable), settled, resets) || expires;
    }

    /** That no majority has found a segment too old shows little, as one may be out of reach. So this host's own clock must agree. */
    private boolean isKnownToBeYoung(long end, long nowNs) {
        SegmentStart start = reader.isCurrent(nowNs) && !segments.damaged().hasAnyIn(0, end) ? ages.startOf(end) : null;
        return start != null && !ages.mayExpireBefore(end) && !rule.looksTooOld(start.timestampNs());
    }

    private boolean expiresByAge(long end, long durable, long nowNs) {
        boolean isTooOld = ages.mayExpireBefore(end);
        boolean isHeld = copyHold.holds(end, isTooOld, nowNs)
                && hasRoomToSpare(durable)
                && !segments.damaged().hasAnyIn(0, end);
        return isTooOld && !isHeld;
    }

    /** For any thread: a member has yet to copy the log from that position, or none if it is {@link Long#MAX_VALUE}. See {@link CopyHold}. */
    public void holdForCopyFrom(long position) {
        copyHold.setNeededFrom(position);
    }

    /** Whether the node would keep the segment that ends at its log's start, were it there. */
    public boolean wouldKeepMore(long durable) {
        long wantedBytes = gauge.filesEnd(durable) - segments.oldest() + geometry.bytesOf(1);
        boolean fits = wantedBytes <= sizeLimitBytes() - sizeLimitBytes() / RESERVE_DIVISOR;
        return (fits || !policy.expireBySize()) && !startAges.mayExpireBefore(segments.oldest());
    }

    /** Whether a third of the disk would still be free with one more segment on it. */
    public boolean hasRoomToSpare(long durable) {
        return copyEnd() - durable > gauge.capacityBytes() / RESERVE_DIVISOR + geometry.bytesOf(1);
    }

    private SegmentAges newAges(ExpiryRule rule) {
        return new SegmentAges(geometry, stride, at -> reader.read(at, stride) > 0, reader::commit, rule);
    }
}
