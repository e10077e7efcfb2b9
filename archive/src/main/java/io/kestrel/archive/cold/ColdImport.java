package io.kestrel.archive.cold;

import io.kestrel.archive.Imprint;
import io.kestrel.archive.Segments;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds where the cold tier ends, and copies its last segments to a disk that is behind it, before the node runs. */
public final class ColdImport {
    /** Recovery starts a segment or two before the end. */
    private static final int SEGMENTS_COPIED_AFRESH = 4;

    private final Segments segments;
    private final Geometry geometry;
    private final Memory memory;
    private final ColdReader cold;
    /** The disk has all before this. */
    private final long committed;

    private final long furthestEnd;
    private final long start;
    private final long end;

    /** Waits for the store. The disk's log is committed up to {@code commit}. */
    public ColdImport(Store store, Segments segments, Memory memory, long commit) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.memory = memory;
        this.cold = new ColdReader(store, geometry, memory);
        this.committed = geometry.segmentStart(commit);
        this.furthestEnd = findFurthestEnd();
        // Uploads finish out of order, so there may be holes, but only within a window of the furthest.
        long windowStart = furthestEnd - bytes(ColdTier.WINDOW_SEGMENTS + SEGMENTS_COPIED_AFRESH);
        long first = Math.max(Math.max(committed, windowStart), Math.min(cold.first(), furthestEnd));
        long reached = first;
        while (reached < furthestEnd && cold.stored(reached) != null) {
            reached += bytes(1);
        }
        this.start = first == committed ? first : Math.max(first, reached - bytes(SEGMENTS_COPIED_AFRESH));
        this.end = reached > first ? reached : 0;
    }

    /** Where the last segment that can be reached without a gap ends; 0 if there is none beyond the disk's commit. */
    public long end() {
        return end;
    }

    /** Where the last segment ends, whatever is missing before it. */
    public long furthestEnd() {
        return furthestEnd;
    }

    /** Whether the disk's last committed segment is in the store with other bytes. */
    public boolean hasParted() {
        long last = committed - bytes(1);
        Index theirs = last < 0 ? null : cold.index(last);
        Imprint ours = segments.catalog(memory).get(last);
        return theirs != null && ours != null && !ours.equals(theirs.imprint());
    }

    /** Extends the disk's log to {@link #end}. A log that is far behind is dropped, as the store has all of it. */
    public void copy() {
        if (start != committed) {
            segments.reset(start);
        }
        UnsafeBuffer stride = memory.allocate(geometry.strideBytes());
        for (long segment = start; segment < end; segment += bytes(1)) {
            Index index = cold.index(segment);
            for (long at = segment; at < segment + bytes(1); at += stride.capacity()) {
                if (index == null || !cold.read(at, stride)) {
                    String message = "position " + at + " is damaged in the cold tier; put back or remove "
                            + Index.name(segment) + ", and try again";
                    throw new UncheckedIOException(message, new IOException(message));
                }
                segments.overwrite(at, stride);
            }
            segments.catalog(memory).put(index.imprint());
        }
    }

    /** A galloping search, begun again from whatever lies beyond a hole. */
    private long findFurthestEnd() {
        long found = 0;
        for (Index next; (next = cold.nextFrom(Math.max(found, committed))) != null; ) {
            long last = next.imprint().segment();
            for (long step = bytes(1); cold.index(last + step) != null; step *= 2) {
                last += step;
            }
            found = last + bytes(1);
        }
        return found;
    }

    private long bytes(int segmentCount) {
        return (long) segmentCount * geometry.segmentBytes();
    }
}
