package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what the node stops keeping, and how much more it has room for. It belongs to the housekeeping thread. */
public final class Retention {
    /** Recovery starts up to this many segments before the end. */
    private static final int SEGMENTS_ALWAYS_KEPT = 4;

    /** Room is short below this many segments, or below half the disk if that is less. */
    private static final int WATERMARK_SEGMENTS = 32;

    /** A store that takes no segment for this long while room is short is down. A long upload must not be taken for that. */
    private static final long SILENT_STORE_NS = TimeUnit.SECONDS.toNanos(40);

    /** So is a store whose calls go on failing for this long, with no segment taken in between. */
    private static final long FAILING_STORE_NS = TimeUnit.SECONDS.toNanos(3);

    /** This node's checking or sealing is no longer counted on once it has not advanced for this long. */
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long NEVER = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

    /**
     * @param budgetBytes how much the segment files may fill, spares included
     * @param expireBySize whether the budget may cost data that is younger than {@code ageNs}
     */
    public record Policy(long ageNs, long budgetBytes, boolean expireBySize, int spareSegments) {}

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

        /** The cold tier is known to hold all before this; negative if there is no cold tier. */
        long heldEnd();

        /** What {@link #heldEnd} would be if the store went out. */
        long checkedEnd();

        /** Some node has found all before this in the store; negative if none is known to have looked. */
        long storedEnd();

        /** Another node holds the upload lease, and so has had no trouble with the store. */
        default boolean isPeerUploading() {
            return false;
        }
    }

    private final Segments segments;
    private final Geometry geometry;
    private final Policy policy;
    private final Custody custody;
    private final StreamReader reader;
    private final EpochNanoClock wallClock;
    private final Counters counters;
    private final UnsafeBuffer stride;
    private final Forecast forecast = new Forecast();
    private final StallTimer checking = new StallTimer();
    private final StallTimer sealing = new StallTimer();

    private volatile Room room = new Room(-1, -1, 0, false);
    /** How much of the log a follower may have on its disk for now. */
    private volatile long copyBytes = NEVER;

    private volatile boolean isShort;
    private volatile long measuredNs;
    private volatile long fullFrom;
    private long datedSegment = -1;
    private long datedTimeNs;
    private long furthestStored;
    private long storeWasUpNs;
    private long failures;
    private long firstFailureNs = NEVER;
    private long lastFailureNs;
    private long usableBytes;

    public Retention(
            Segments segments,
            Policy policy,
            Custody custody,
            StreamReader reader,
            Memory memory,
            EpochNanoClock wallClock,
            Counters counters) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.policy = policy;
        this.custody = custody;
        this.reader = reader;
        this.wallClock = wallClock;
        this.counters = counters;
        this.stride = memory.allocate(geometry.strideBytes());
        if (custody.checkedEnd() < 0 && !segments.expiry().hasFile()) {
            // Without a cold tier, an earlier build recorded expiry only by moving the log's start.
            segments.expiry().extendTo(segments.oldest());
        }
    }

    /** For any thread. */
    public Room room() {
        return room;
    }

    /**
     * For any thread: how far a follower may copy the log for now. It waits at the end of its disk only for its own checks
     * of the cold tier, as after a restart, and only while they advance. Otherwise its majority might wait for good.
     *
     * @param isBehind it copies faster than segments are recycled, so what is only about to be recycled is no room
     */
    public long copyEnd(boolean isBehind) {
        long bytes = copyBytes;
        return bytes == NEVER ? NEVER : isBehind ? segments.oldest() + bytes : room.end() + geometry.segmentBytes() / 2;
    }

    /** For any thread: a {@link #room} read after this was measured no earlier than the time returned. */
    public long measuredNs() {
        return measuredNs;
    }

    /** For any thread: where the log would have to start to fill the disk. With room to spare, that is before it does. */
    public long fullFrom() {
        return fullFrom;
    }

    /** For any thread: the cold tier is so far behind that publishers are held to its speed. */
    public boolean isShort() {
        return isShort;
    }

    /** Expires one segment if that is due, and returns whether it did. */
    public boolean review(long durable, long nowNs) {
        int resets = segments.resets();
        measureRoom(durable, nowNs);
        long next = segments.oldest() + geometry.segmentBytes();
        long settled = geometry.segmentStart(Math.min(durable, reader.commit()));
        long filesEnd = geometry.segmentStart(durable) + bytes(1 + policy.spareSegments());
        long wanted = filesEnd - segments.oldest();
        fullFrom = filesEnd - geometry.segmentStart(usableBytes);
        boolean makesRoom = policy.expireBySize()
                ? wanted > policy.budgetBytes()
                : next <= custody.heldEnd() && wanted > usableBytes;
        boolean expires = next + bytes(SEGMENTS_ALWAYS_KEPT) <= settled
                && next <= custody.sealedEnd()
                && (makesRoom || startedLongAgo(next));
        if (expires && next > custody.checkedEnd()) {
            segments.expiry().extendTo(next);
        }
        segments.expiry().record();
        if (expires) {
            segments.expireBefore(next, resets);
        }
        return expires;
    }

    /** A segment's messages are all as old as the start of the next. */
    private boolean startedLongAgo(long segment) {
        if (segment != datedSegment) {
            if (reader.read(segment, stride) < 0) {
                return false;
            }
            datedSegment = segment;
            datedTimeNs = new Batch().wrap(stride, 0).timeNs();
        }
        return wallClock.nanoTime() - datedTimeNs > policy.ageNs();
    }

    private void measureRoom(long durable, long nowNs) {
        long reachable = segments.fileBytes() + Math.max(0, segments.disk().freeBytes() - bytes(1));
        usableBytes = policy.expireBySize() ? reachable : Math.min(reachable, policy.budgetBytes());
        // What the cold tier holds is as good as gone, so a late review refuses nothing.
        long needed = Math.max(segments.oldest(), custody.heldEnd());
        long end = needed + geometry.segmentStart(usableBytes) - geometry.segmentBytes() / 2;
        long storedEnd = custody.storedEnd();
        long expectedEnd = end + Math.max(0, storedEnd - needed);
        long watermarkBytes = storedEnd < 0 ? 0 : Math.min(bytes(WATERMARK_SEGMENTS), usableBytes / 2);
        boolean hasColdTier = custody.heldEnd() >= 0;
        boolean isAwaited = (isShort || durable >= end) && end <= room.end();
        room = new Room(end, expectedEnd, watermarkBytes, hasColdTier && isStoreUp(storedEnd, isAwaited, nowNs));
        isShort = room.isShortAt(durable);
        measuredNs = nowNs;
        boolean isChecking = hasColdTier && checking.stalledNs(custody.checkedEnd(), nowNs) < STALL_NS;
        boolean checksWouldHelp = storedEnd < 0 || expectedEnd > Math.max(end, durable);
        copyBytes = isChecking && checksWouldHelp ? geometry.segmentStart(usableBytes) : NEVER;
        foretell(needed, isChecking, durable, nowNs);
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
    private void foretell(long needed, boolean isChecking, long durable, long nowNs) {
        long end = isChecking ? room.expectedEnd() : room.end() + Math.max(0, custody.checkedEnd() - needed);
        long roomBytes = Math.max(0, end - durable);
        boolean knowsColdTier = custody.storedEnd() >= 0 || !room.isBeingFreed();
        if (isSealingABacklog(durable, nowNs) || !reader.isCurrent(nowNs)) {
            forecast.restart();
        } else if (knowsColdTier && forecast.update(roomBytes, usableBytes, nowNs)) {
            LOG.warn(
                    "The archive has room for {} more bytes, so publishes must stop {} if this node leads; {}",
                    roomBytes,
                    roomBytes == 0 ? "now" : forecast.describe(),
                    custody.heldEnd() < 0 ? "add space, or set cold_store" : "check the cold tier, which is behind");
        }
        counters.set(Counter.ARCHIVE_ROOM_BYTES, roomBytes);
        counters.set(Counter.ARCHIVE_ROOM_SECONDS, TimeUnit.NANOSECONDS.toSeconds(forecast.timeLeftNs()));
    }

    /** A node that has just caught up can recycle nothing until it has hashed its copy, which needs no operator. */
    private boolean isSealingABacklog(long durable, long nowNs) {
        long sealedEnd = custody.sealedEnd();
        return sealing.stalledNs(sealedEnd, nowNs) < STALL_NS && durable - sealedEnd > bytes(SEGMENTS_ALWAYS_KEPT);
    }

    private long bytes(int segmentCount) {
        return (long) segmentCount * geometry.segmentBytes();
    }
}
