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

    private static final int SEGMENTS_RATIONED = 16;
    private static final int RESERVE_SHARE_OF_RATIONED = 8;
    private static final long WAIT_FOR_ROOM_NS = TimeUnit.SECONDS.toNanos(20);

    /** Longer than the wait for room: giving up on a store that is only slow spends the room at once, and stops the stream. */
    private static final long RATION_WITHOUT_UPLOADS_NS = TimeUnit.SECONDS.toNanos(40);

    /** Checking or sealing that has not advanced for this long is no longer counted on in the forecast. */
    private static final long HEADWAY_PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

    /**
     * @param budgetBytes how much the segment files may fill, spares included
     * @param expireBySize whether the budget may cost data that is younger than {@code ageNs}
     */
    public record Policy(long ageNs, long budgetBytes, boolean expireBySize, int spareSegments) {}

    /** What must have happened to a segment before it may go. Each answer is cheap. */
    public interface Custody {
        /** The chain covers all before this, so it can go on without those bytes. */
        long sealedEnd();

        /** The cold tier is known to hold all before this; negative if there is no cold tier. */
        long heldEnd();

        /** What {@link #heldEnd} would be if the store went out. */
        long checkedEnd();

        /** As {@link #checkedEnd}, but not yet checked by this node: good enough for a forecast while the checks go on. */
        long storedEnd();

        /** The furthest {@link #storedEnd} of any node, which tells a slow store from this node's trouble with it. */
        long storedEndAnywhere();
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
    private final Headway checking = new Headway(-1);
    private final Headway sealing = new Headway(0);

    private final Patience waiting = new Patience(WAIT_FOR_ROOM_NS);
    private final Patience rationing = new Patience(RATION_WITHOUT_UPLOADS_NS);
    private final Ration ration;

    private volatile long roomEnd = Long.MAX_VALUE;
    private volatile long rationEnd = Ration.NONE;
    private volatile long reserveBytes;
    private volatile boolean isShort;
    private volatile long measuredNs;
    private volatile long fullFrom;
    private long datedSegment = -1;
    private long datedTimeNs;
    private volatile boolean makingRoom;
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
        this.ration = new Ration(geometry.strideBytes());
    }

    /** For any thread: messages are refused beyond this position. The node's own records still fit after it. */
    public long roomEnd() {
        return roomEnd;
    }

    /** For any thread: a {@link #roomEnd} read after this was measured no earlier than the time returned. */
    public long measuredNs() {
        return measuredNs;
    }

    /** For any thread: where the log would have to start to fill the disk. With room to spare, that is before it does. */
    public long fullFrom() {
        return fullFrom;
    }

    /** For any thread: the cold tier has freed room lately, so what does not fit should wait rather than be refused. */
    public boolean isMakingRoom() {
        return makingRoom;
    }

    /** For any thread: while room is being made, messages wait from this position on. */
    public long rationEnd() {
        return rationEnd;
    }

    /** For any thread: the last of the room, which the ration lets only trickle out. */
    public long reserveBytes() {
        return reserveBytes;
    }

    /** For any thread: the cold tier is so far behind that publishers may soon wait for its next segment. */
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
        if (expires && custody.checkedEnd() >= 0 && next > custody.checkedEnd()) {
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
        long failures = counters.get(Counter.COLD_FAILURES);
        makingRoom =
                custody.heldEnd() >= 0 && waiting.lasts(durable < end || end != roomEnd, storedEnd, failures, nowNs);
        measureRation(durable, end, failures, nowNs);
        roomEnd = end;
        measuredNs = nowNs;
        foretell(needed, storedEnd, durable, nowNs);
    }

    /** A store that seems to have stopped gets no more time this way: the rest of the room goes, and then publishers wait. */
    private void measureRation(long durable, long end, long failures, long nowNs) {
        long storedEnd = custody.storedEndAnywhere();
        long spareBytes = usableBytes - (durable - Math.max(segments.oldest(), storedEnd));
        long rationedBytes = Math.min(bytes(SEGMENTS_RATIONED), usableBytes / 2);
        isShort = storedEnd >= 0 && spareBytes < rationedBytes;
        boolean isWorthIt = rationing.lasts(!isShort, storedEnd, failures, nowNs);
        reserveBytes = isShort ? rationedBytes / RESERVE_SHARE_OF_RATIONED : 0;
        rationEnd = ration.update(isShort && isWorthIt, storedEnd, durable, end, reserveBytes, nowNs);
    }

    /** Tells the operator how long the room will last, counting what the cold tier would free. */
    private void foretell(long needed, long storedEnd, long durable, long nowNs) {
        long checkedEnd = storedEnd < 0 ? -1 : custody.checkedEnd();
        long spareEnd = checking.stalledNs(checkedEnd, nowNs) < HEADWAY_PATIENCE_NS ? storedEnd : checkedEnd;
        long roomBytes = Math.max(0, roomEnd + Math.max(0, spareEnd - needed) - durable);
        boolean knowsColdTier = custody.heldEnd() < 0 || storedEnd >= 0 || !makingRoom;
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
        return sealing.stalledNs(sealedEnd, nowNs) < HEADWAY_PATIENCE_NS
                && durable - sealedEnd > bytes(SEGMENTS_ALWAYS_KEPT);
    }

    private long bytes(int segmentCount) {
        return (long) segmentCount * geometry.segmentBytes();
    }
}
