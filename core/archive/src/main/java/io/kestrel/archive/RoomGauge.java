package io.kestrel.archive;

import io.kestrel.archive.Retention.Custody;
import io.kestrel.archive.Retention.Policy;
import io.kestrel.archive.Retention.Room;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures for {@link Retention} how much more of the log fits on the disk, and warns the operator before that room runs out. */
final class RoomGauge {
    /** Room is short below this many segments, or below half the disk if that is less. */
    private static final int WATERMARK_SEGMENTS = 32;

    /** A store that takes no segment for this long while room is short is down. A long upload must not be taken for that. */
    private static final long SILENT_STORE_NS = TimeUnit.SECONDS.toNanos(40);

    /** So is a store whose calls go on failing for this long, with no segment taken in between. */
    private static final long FAILING_STORE_NS = TimeUnit.SECONDS.toNanos(3);

    /** This node's checking or sealing is no longer counted on once it has not advanced for this long. */
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(3);

    static final long UNMEASURED = -1;

    private static final long NEVER = Long.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(RoomGauge.class);

    private final Segments segments;
    private final Geometry geometry;
    private final StreamReader reader;
    private final Policy policy;
    private final Custody custody;
    private final Counters counters;
    private final Forecast forecast = new Forecast();
    private final StallTimer checking = new StallTimer();
    private final StallTimer sealing = new StallTimer();

    private volatile Room room = new Room(UNMEASURED, UNMEASURED, 0, false);
    /** How much of the log fits on the disk and in the budget, in whole segments. */
    private volatile long capacityBytes;

    private volatile boolean isShort;
    private volatile long measuredNs;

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

    RoomGauge(Segments segments, Policy policy, Custody custody, StreamReader reader, Counters counters) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.reader = reader;
        this.policy = policy;
        this.custody = custody;
        this.counters = counters;
        boolean isFarAboveBudget =
                segments.files().totalBytes() - geometry.bytesOf(1 + policy.spareSegments()) > policy.budgetBytes();
        this.graceBytes =
                isFarAboveBudget && custody.heldEnd() >= 0 ? segments.files().totalBytes() : 0;
    }

    Room room() {
        return room;
    }

    long capacityBytes() {
        return capacityBytes;
    }

    boolean isShort() {
        return isShort;
    }

    long measuredNs() {
        return measuredNs;
    }

    long usableBytes() {
        return usableBytes;
    }

    long diskBytes() {
        return diskBytes;
    }

    /** The end of the last spare. */
    long filesEnd(long durable) {
        return geometry.segmentStart(durable) + geometry.bytesOf(1 + policy.spareSegments());
    }

    void measure(long durable, long nowNs) {
        // What is set aside from the log's start on makes way as it is copied again. What lies before the start does
        // not.
        long asideBytes = segments.aside().bytesBefore(segments.oldest());
        long replacedBytes = segments.aside().bytesBefore(NEVER) - asideBytes;
        // One segment's worth stays free for the small files. If they have eaten into that, the log must shrink.
        long reachable = Math.max(
                0,
                segments.files().totalBytes() + replacedBytes + segments.disk().freeBytes() - geometry.bytesOf(1));
        usableBytes = policy.expireBySize() ? reachable : Math.clamp(policy.budgetBytes() - asideBytes, 0, reachable);
        diskBytes = geometry.segmentStart(reachable + asideBytes);
        graceBytes = Math.min(graceBytes, filesEnd(durable) - segments.oldest());
        capacityBytes = geometry.segmentStart(Math.max(usableBytes, Math.min(graceBytes, reachable) - asideBytes));
        // What has just been found in the store is as good as gone, so a late review refuses nothing.
        long needed = Math.max(segments.oldest(), custody.heldEnd());
        long limitBytes = segments.files().limitByInodes();
        long end = needed + Math.min(capacityBytes, limitBytes) - geometry.segmentBytes() / 2;
        long storedEnd = custody.storedEnd();
        long expectedEnd = end + Math.max(0, storedEnd - needed);
        long watermarkBytes = storedEnd < 0
                ? 0
                : Math.min(geometry.bytesOf(WATERMARK_SEGMENTS), Math.min(usableBytes, limitBytes) / 2);
        boolean hasColdTier = custody.heldEnd() >= 0;
        boolean isAwaited = (isShort || durable >= end) && end <= room.end();
        room = new Room(end, expectedEnd, watermarkBytes, hasColdTier && isStoreUp(storedEnd, isAwaited, nowNs));
        isShort = room.isShortAt(durable);
        measuredNs = nowNs;
        updateForecast(hasColdTier && checking.stalledNs(custody.checkedEnd(), nowNs) < STALL_NS, durable, nowNs);
    }

    /** A failure detector for the cold store. Any node's upload is a sign of life, and one failure alone is no outage. */
    private boolean isStoreUp(long storedEnd, boolean isAwaited, long nowNs) {
        if (storedEnd > furthestStored || !isAwaited) {
            storeWasUpNs = nowNs;
        }
        if (storedEnd > furthestStored || custody.isAdoptingStore()) {
            furthestStored = Math.max(furthestStored, storedEnd);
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
    private void updateForecast(boolean isChecking, long durable, long nowNs) {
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
        return sealing.stalledNs(sealedEnd, nowNs) < STALL_NS
                && durable - sealedEnd > geometry.bytesOf(Retention.SEGMENTS_ALWAYS_KEPT);
    }
}
