package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what the node stops keeping, and how much more it has room for. It belongs to the housekeeping thread. */
public final class Retention {
    /** Recovery starts up to this many segments before the end. */
    private static final int SEGMENTS_ALWAYS_KEPT = 4;

    private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

    /**
     * @param budgetBytes how much the segment files may fill, spares included
     * @param expireBySize whether the budget may cost data that is younger than {@code ageNs}
     */
    public record Policy(long ageNs, long budgetBytes, boolean expireBySize, int spareSegments) {}

    private final Segments segments;
    private final Geometry geometry;
    private final Policy policy;
    private final StreamReader reader;
    private final EpochNanoClock wallClock;
    private final Counters counters;
    private final UnsafeBuffer stride;

    private volatile long roomEnd = Long.MAX_VALUE;
    private long datedSegment = -1;
    private long datedTimeNs;
    private boolean warned;

    public Retention(
            Segments segments,
            Policy policy,
            StreamReader reader,
            Memory memory,
            EpochNanoClock wallClock,
            Counters counters) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.policy = policy;
        this.reader = reader;
        this.wallClock = wallClock;
        this.counters = counters;
        this.stride = memory.allocate(geometry.strideBytes());
    }

    /** For any thread: messages are refused beyond this position. The node's own records still fit after it. */
    public long roomEnd() {
        return roomEnd;
    }

    /** Expires one segment if that is due, and returns whether it did. */
    public boolean review(long durable) {
        int resets = segments.resets();
        long next = segments.oldest() + geometry.segmentBytes();
        long settled = geometry.segmentStart(Math.min(durable, reader.commit()));
        long wanted = geometry.segmentStart(durable) + bytes(1 + policy.spareSegments()) - segments.oldest();
        boolean expires = next + bytes(SEGMENTS_ALWAYS_KEPT) <= settled
                && ((policy.expireBySize() && wanted > policy.budgetBytes()) || startedLongAgo(next));
        if (expires) {
            segments.expireBefore(next, resets);
        }
        measureRoom(durable);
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

    private void measureRoom(long durable) {
        long reachable = segments.fileBytes() + Math.max(0, segments.disk().freeBytes() - bytes(1));
        long usable = policy.expireBySize() ? reachable : Math.min(reachable, policy.budgetBytes());
        roomEnd = segments.oldest() + geometry.segmentStart(usable) - geometry.segmentBytes() / 2;
        long roomBytes = Math.max(0, roomEnd - durable);
        counters.set(Counter.ARCHIVE_ROOM_BYTES, roomBytes);
        boolean low = roomBytes < usable / 10;
        if (low && !warned) {
            LOG.warn("The archive has room for only {} more bytes; publishes will then be refused", roomBytes);
        }
        warned = low;
    }

    private long bytes(int segmentCount) {
        return (long) segmentCount * geometry.segmentBytes();
    }
}
