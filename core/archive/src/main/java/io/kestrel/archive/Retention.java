package io.kestrel.archive;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what the node stops keeping, and how much more it has room for. It belongs to the housekeeping thread.
 *
 * <p>Committed bytes go only on proof: a majority's retention has passed, an operator has ordered it, this node has just found the segment in the
 * store, or this node's own {@code expire_by_size} says so. A file that was set aside also goes once the log holds that
 * segment again. A leader's word, a peer's silence and an outage are no proof.
 */
public final class Retention {
    /** Recovery starts up to this many segments before the end. */
    private static final int SEGMENTS_ALWAYS_KEPT = 4;

    /** With a cold tier, one part in this many of the disk is kept free. The stream lives on that while the store is down. */
    private static final int RESERVE_DIVISOR = 3;

    /** Room is short below this many segments, or below half the disk if that is less. */
    private static final int WATERMARK_SEGMENTS = 32;

    /** A store that takes no segment for this long while room is short is down. A long upload must not be taken for that. */
    private static final long SILENT_STORE_NS = TimeUnit.SECONDS.toNanos(40);

    /** So is a store whose calls go on failing for this long, with no segment taken in between. */
    private static final long FAILING_STORE_NS = TimeUnit.SECONDS.toNanos(3);

    /** This node's checking or sealing is no longer counted on once it has not advanced for this long. */
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(3);

    /** Ample for a store that has a damaged stride to supply it. */
    private static final long HOPELESS_NS = TimeUnit.SECONDS.toNanos(10);

    /** A new copy may start ahead of the recycling by what that takes in this time. */
    private static final long HEAD_START_NS = TimeUnit.SECONDS.toNanos(5);

    private static final int MAX_HEAD_START_SEGMENTS = 16;

    /** Faults that strike reads at random pass each such test at most one time in four. */
    private static final int READS_TO_CONVICT = 16;

    private static final long NEVER = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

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

        /** How far, from the log's start up to {@code wanted}, a fresh copy may skip; negative while the store is being asked. */
        default long skippableEnd(long oldest, long wanted) {
            return oldest;
        }

        /** Another node holds the upload lease, and so has had no trouble with the store. */
        default boolean isPeerUploading() {
            return false;
        }

        /** Every other member answers. */
        default boolean hearsAllPeers() {
            return false;
        }

        /** No peer that answers has anything before this on its disk; negative if none answers. */
        default long peersOldest() {
            return -1;
        }
    }

    private final Segments segments;
    private final Geometry geometry;
    private final Policy policy;
    private final Custody custody;
    private final StreamReader reader;

    private final Counters counters;
    private final long oldestAtStart;
    private final UnsafeBuffer stride;
    private final SegmentAges ages;
    private final SegmentAges startAges;
    private final AsideAges asideAges;
    private final Forecast forecast = new Forecast();
    /** When the last few segments went, oldest first. */
    private final Deque<Long> recycledNs = new ArrayDeque<>();

    private final AsideCheck asideCheck;
    private final StallTimer checking = new StallTimer();
    private final StallTimer sealing = new StallTimer();
    private final StallTimer blocking = new StallTimer();

    private volatile Room room = new Room(-1, -1, 0, false);
    /** How much of the log fits on the disk and in the budget, in whole segments. */
    private volatile long capacityBytes;

    private volatile boolean isShort;
    private volatile long measuredNs;
    private volatile long dueEnd;

    private volatile long soonDueEnd;
    private long agedEnd;

    private long furthestStored;
    private long storeWasUpNs;
    private long failures;
    private long firstFailureNs = NEVER;
    private long lastFailureNs;
    private long usableBytes;
    /** What the log and the files that were set aside may fill between them. */
    private long diskBytes;
    /**
     * A node with a cold tier whose budget has been lowered may go on using this much, which shrinks as it recycles.
     * Otherwise it would take nothing until it had looked for all its surplus in the store, which can take minutes.
     */
    private long graceBytes;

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

        this.counters = counters;
        this.stride = memory.allocate(geometry.strideBytes());
        this.asideCheck = new AsideCheck(
                segments.aside(), (at, into) -> reader.read(at, into) == into.capacity(), geometry, memory, stride);
        this.ages = newAges(rule);
        this.startAges = newAges(rule);
        this.asideAges = new AsideAges(segments, stride, newAges(rule), rule);
        boolean isFarAboveBudget = segments.fileBytes() - bytes(1 + policy.spareSegments()) > policy.budgetBytes();
        this.graceBytes = isFarAboveBudget && custody.heldEnd() >= 0 ? segments.fileBytes() : 0;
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
        return room;
    }

    /** What {@code expire_by_size} holds the log to: the budget, or two thirds of the disk if none is set. Otherwise there is no limit. */
    public long sizeLimitBytes() {
        return !policy.expireBySize()
                ? NEVER
                : policy.budgetBytes() == NEVER ? diskBytes - diskBytes / RESERVE_DIVISOR : policy.budgetBytes();
    }

    /** Before the first review: whether the limit that applies without a budget would let something go at once. */
    public boolean isOverImpliedLimit(long durable, long nowNs) {
        if (!policy.expireBySize() || policy.budgetBytes() != NEVER) {
            return false;
        }
        measureRoom(durable, nowNs);
        long asideBytes = segments.aside().bytesBefore(NEVER);
        return durable - segments.oldest() + asideBytes > bytes(SEGMENTS_ALWAYS_KEPT)
                && filesEnd(durable) - segments.oldest() + asideBytes > sizeLimitBytes();
    }

    /** For any thread: whether files that were {@linkplain SetAside set aside} take some of the room. */
    public boolean hasFilesAside() {
        return !segments.aside().isEmpty();
    }

    /** For any thread: where the log fills the disk or the budget, as long as nothing more expires. */
    public long copyEnd() {
        return segments.oldest() + capacityBytes;
    }

    /** For any thread: a {@link #room} read after this was measured no earlier than the time returned. */
    public long measuredNs() {
        return measuredNs;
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
        return ages.startOf(segments.oldest() + bytes(1));
    }

    /** All before this has gone and was found too old, and a majority's settings have not gone back on that. */
    public long agedEnd() {
        return agedEnd > 0 && startAges.mayExpireBefore(agedEnd) ? agedEnd : 0;
    }

    /** For any thread: the cold tier is so far behind that publishers are held to its speed. */
    public boolean isShort() {
        return isShort;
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
        measureRoom(durable, nowNs);

        long next = segments.oldest() + geometry.segmentBytes();
        long filesEnd = filesEnd(durable);
        long keptBytes = geometry.segmentStart(usableBytes) - geometry.segmentStart(usableBytes / RESERVE_DIVISOR);
        // Only what the store has is due, so a lack of inodes costs no message.
        keptBytes = Math.min(keptBytes, segments.limitByInodes());
        dueEnd = Math.min(filesEnd - keptBytes, Math.min(mayGoEnd, custody.sealedEnd()));
        // Such damage may also be what keeps the segment from being sealed.
        boolean isBeyondRepair = segments.damaged().hasAnyIn(0, custody.peersOldest());
        boolean isSpoilt = isBeyondRepair && segments.damaged().hasAnyIn(0, next);
        boolean makesRoom = policy.expireBySize()
                ? filesEnd - segments.oldest() > sizeLimitBytes()
                : next <= Math.min(dueEnd, custody.heldEnd());
        boolean expires = next <= mayGoEnd
                && (next <= custody.sealedEnd() || isBeyondRepair)
                && (makesRoom || ages.mayExpireBefore(next));
        boolean isStored = makesRoom && !policy.expireBySize();
        if (expires && !isStored && next > custody.checkedEnd()) {
            segments.expiry().extendTo(next);
        }
        segments.expiry().record();
        boolean isBlocked = isBlockedByDamage(next, nowNs);
        if (expires) {
            segments.expireBefore(next, resets);
            recycledNs.add(nowNs);
            agedEnd = makesRoom ? agedEnd : next;

        } else if (isSpoilt
                && next <= mayGoEnd
                && (policy.expireBySize() || next <= segments.expiry().end())) {
            setSpoiltStartAside(next, settled, true, resets);
        } else if (isBlocked) {
            setSpoiltStartAside(next, settled, false, resets);
        }
        segments.setLastCopyEnd(custody.heldEnd() < 0 ? custody.peersOldest() : -1);
        while (recycledNs.size() > MAX_HEAD_START_SEGMENTS
                || (!recycledNs.isEmpty() && nowNs - recycledNs.getFirst() > HEAD_START_NS)) {
            recycledNs.remove();
        }
        long oldest = segments.oldest();
        if (oldest == oldestAtStart && oldest > agedEnd && custody.heldEnd() < 0 && startAges.mayExpireBefore(oldest)) {
            agedEnd = oldest;
        }
        long lastSegment = geometry.segmentStart(Math.max(0, Math.min(durable, reader.commit()) - 1));
        soonDueEnd = Math.min(segments.oldest() + bytes(recycledNs.size()), lastSegment);
        long wantedBytes = filesEnd - segments.oldest();
        boolean isOverBudget = policy.expireBySize()
                && (wantedBytes + segments.aside().bytesBefore(NEVER) > sizeLimitBytes()
                        || wantedBytes > capacityBytes);
        return releaseSetAside(isOverBudget, settled, resets) || expires;
    }

    /**
     * Whether the first segment is due for the cold tier, and can never be uploaded, as it has long had damage that nobody can mend.
     * A silent peer may have just the stride that is needed, and a file that has been set aside is not mended.
     */
    private boolean isBlockedByDamage(long next, long nowNs) {
        Long damaged = custody.heldEnd() < 0 ? null : segments.damaged().ceiling(segments.oldest());
        boolean isHopeless = damaged != null
                && custody.hearsAllPeers()
                && (segments.isMissing(damaged) || damaged < custody.peersOldest());
        long hopelessNs = blocking.stalledNs(isHopeless ? damaged : -1, nowNs);
        return isHopeless && hopelessNs >= HOPELESS_NS && damaged < next && next <= dueEnd;
    }

    /**
     * This node's first segment is damaged, and no peer has a sound copy. As long as the node claimed that segment, the stream would start
     * where nobody can read it, or nothing later could go to the cold tier. The peers' word is no proof, so the file is kept.
     */
    private void setSpoiltStartAside(long next, long settled, boolean hasExpired, int resets) {
        long segment = next - geometry.segmentBytes();
        Long damaged = segments.damaged().ceiling(segment);
        if (damaged == null || damaged >= next) {
            return;
        }
        if (isRotten(damaged, settled - stride.capacity(), hasExpired)) {
            LOG.warn("Setting the segment at position {} aside: it is damaged, and no peer has a sound copy", segment);
            if (hasExpired) {
                segments.expiry().extendTo(next);
                segments.expiry().record();
            }
            segments.setFirstAside(segment, resets);
        } else if (isSoundOnDisk(damaged) && reader.read(damaged, stride) > 0) {
            segments.damaged().remove(damaged);
        }
    }

    /**
     * A read may fail or come back garbled though the file is sound. Such a fault does not keep to one stride, time after time.
     * An error convicts nothing, as it may hide strides that a peer needs. A file that is cut short is set aside, but does not expire for it.
     */
    private boolean isRotten(long suspect, long control, boolean wouldExpire) {
        for (int i = 0; i < READS_TO_CONVICT; i++) {
            boolean mayBeSound = read(suspect)
                    ? reader.verifies(suspect, stride, stride.capacity())
                    : wouldExpire || !segments.endsWithin(suspect, stride);
            if (mayBeSound || !isSoundOnDisk(control)) {
                return false;
            }
        }
        return true;
    }

    private boolean read(long position) {
        try {
            return segments.read(position, stride, stride.capacity());
        } catch (Disk.CannotOpen _) {
            return false;
        }
    }

    private boolean isSoundOnDisk(long position) {
        return read(position) && reader.verifies(position, stride, stride.capacity());
    }

    /** Whether the node would keep the segment that ends at its log's start, were it there. */
    public boolean wouldKeepMore(long durable) {
        long wantedBytes = filesEnd(durable) - segments.oldest() + bytes(1);
        boolean fits = wantedBytes <= sizeLimitBytes() - sizeLimitBytes() / RESERVE_DIVISOR;
        return (fits || !policy.expireBySize()) && !startAges.mayExpireBefore(segments.oldest());
    }

    /** Whether a third of the disk would still be free with one more segment on it. */
    public boolean hasRoomToSpare(long durable) {
        return copyEnd() - durable > capacityBytes / RESERVE_DIVISOR + bytes(1);
    }

    /** Reads a whole segment of the log, which also has any damage in it repaired. */
    private boolean isSound(long segment) {
        boolean isSound = true;
        for (long at = segment; at < segment + geometry.segmentBytes(); at += stride.capacity()) {
            isSound &= reader.read(at, stride) == stride.capacity();
        }
        return isSound;
    }

    private SegmentAges newAges(ExpiryRule rule) {
        return new SegmentAges(geometry, stride, at -> reader.read(at, stride) > 0, reader::commit, rule);
    }

    /** Age and size take the oldest file first, and the newest files are spares. The janitor has the proof by the store. */
    private boolean releaseSetAside(boolean isOverBudget, long settled, int resets) {
        SetAside aside = segments.aside();
        if (aside.isEmpty()) {
            asideAges.forget();
            return false;
        }
        for (String name : new String[] {aside.firstFrom(0), aside.firstFrom(segments.oldest()), aside.last()}) {
            if (name != null
                    && (isOverBudget
                            || asideAges.isOldOrEmpty(name, segments.oldest())
                            || isInLogAgain(name, settled, resets))) {
                aside.release(name);
                asideAges.forget();
                return true;
            }
        }
        return false;
    }

    private boolean isInLogAgain(String name, long settled, int resets) {
        long segment = SetAside.segmentOf(name);
        return segment >= segments.oldest()
                && segment < settled
                && !segments.damaged().hasAnyIn(segment, segment + bytes(1))
                && asideCheck.mayGoByItself(name)
                && isSound(segment)
                && segments.resets() == resets;
    }

    private void measureRoom(long durable, long nowNs) {
        // What is set aside from the log's start on makes way as it is copied again. What lies before the start does
        // not.
        long asideBytes = segments.aside().bytesBefore(segments.oldest());
        long replacedBytes = segments.aside().bytesBefore(NEVER) - asideBytes;
        // One segment's worth stays free for the small files. If they have eaten into that, the log must shrink.
        long reachable = Math.max(
                0, segments.fileBytes() + replacedBytes + segments.disk().freeBytes() - bytes(1));
        usableBytes = policy.expireBySize() ? reachable : Math.clamp(policy.budgetBytes() - asideBytes, 0, reachable);
        diskBytes = geometry.segmentStart(reachable + asideBytes);
        graceBytes = Math.min(graceBytes, filesEnd(durable) - segments.oldest());
        capacityBytes = geometry.segmentStart(Math.max(usableBytes, Math.min(graceBytes, reachable) - asideBytes));
        // What has just been found in the store is as good as gone, so a late review refuses nothing.
        long needed = Math.max(segments.oldest(), custody.heldEnd());
        long limitBytes = segments.limitByInodes();
        long end = needed + Math.min(capacityBytes, limitBytes) - geometry.segmentBytes() / 2;
        long storedEnd = custody.storedEnd();
        long expectedEnd = end + Math.max(0, storedEnd - needed);
        long watermarkBytes =
                storedEnd < 0 ? 0 : Math.min(bytes(WATERMARK_SEGMENTS), Math.min(usableBytes, limitBytes) / 2);
        boolean hasColdTier = custody.heldEnd() >= 0;
        boolean isAwaited = (isShort || durable >= end) && end <= room.end();
        room = new Room(end, expectedEnd, watermarkBytes, hasColdTier && isStoreUp(storedEnd, isAwaited, nowNs));
        isShort = room.isShortAt(durable);
        measuredNs = nowNs;
        foretell(hasColdTier && checking.stalledNs(custody.checkedEnd(), nowNs) < STALL_NS, durable, nowNs);
    }

    /** A failure detector for the cold store. Any node's upload is a sign of life, and one failure alone is no outage. */
    private boolean isStoreUp(long storedEnd, boolean isAwaited, long nowNs) {
        if (storedEnd > furthestStored || !isAwaited) {
            storeWasUpNs = nowNs;
        }
        if (storedEnd > furthestStored) {
            furthestStored = storedEnd;
            firstFailureNs = NEVER;
        } else if (counters.get(Counter.COLD_FAILURES) > failures) {
            firstFailureNs = Math.min(firstFailureNs, nowNs);
            lastFailureNs = nowNs;
        }
        failures = counters.get(Counter.COLD_FAILURES);
        boolean isFailing = firstFailureNs != NEVER && lastFailureNs - firstFailureNs >= FAILING_STORE_NS;
        return (!isFailing || custody.isPeerUploading()) && nowNs - storeWasUpNs < SILENT_STORE_NS;
    }

    /** Tells the operator how long the room will last, counting what the cold tier would free. */
    private void foretell(boolean isChecking, long durable, long nowNs) {
        long end = isChecking ? room.expectedEnd() : room.end();
        long roomBytes = Math.max(0, end - durable);
        boolean knowsColdTier = custody.storedEnd() >= 0 || !room.isBeingFreed();
        if (isSealingABacklog(durable, nowNs) || !reader.isCurrent(nowNs)) {
            forecast.restart();
        } else if (knowsColdTier && forecast.update(roomBytes, usableBytes, nowNs)) {
            LOG.warn(
                    "The archive has room for {} more bytes, so publishes must stop {} if this node leads; {}",
                    roomBytes,
                    roomBytes == 0 ? "now" : forecast.describe(),
                    custody.heldEnd() < 0
                            ? "add space, or set cold_store, or see what `kestrel expire --before TIME` would free"
                            : "check the cold tier, which is behind");
        }
        counters.set(Counter.ARCHIVE_ROOM_BYTES, roomBytes);
        counters.set(Counter.ARCHIVE_ROOM_SECONDS, TimeUnit.NANOSECONDS.toSeconds(forecast.timeLeftNs()));
    }

    /** A node that has just caught up can recycle nothing until it has hashed its copy, which needs no operator. */
    private boolean isSealingABacklog(long durable, long nowNs) {
        long sealedEnd = custody.sealedEnd();
        return sealing.stalledNs(sealedEnd, nowNs) < STALL_NS && durable - sealedEnd > bytes(SEGMENTS_ALWAYS_KEPT);
    }

    /** The end of the last spare. */
    private long filesEnd(long durable) {
        return geometry.segmentStart(durable) + bytes(1 + policy.spareSegments());
    }

    private long bytes(int segmentCount) {
        return (long) segmentCount * geometry.segmentBytes();
    }
}
