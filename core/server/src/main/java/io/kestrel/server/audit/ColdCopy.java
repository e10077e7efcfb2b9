package io.kestrel.server.audit;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdSource;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** One store of the cold tier, read directly. */
final class ColdCopy implements Copy {
    private final String name;
    private final ColdReader reader;
    private final ColdReader anyStore;
    private final ColdSource ahead;
    private StoredTail tail;
    private long tailEnd;
    private final long firstAtStart;
    private final long start;
    private final long end;
    private final long expiredEnd;
    private final LongSupplier latestExpiredEnd;
    private final int segmentBytes;
    private final Predicate<Index> hasExpired;

    /**
     * @param anyStore reads the whole list. What one store keeps, every other owes, unless it has expired
     * @param ahead supplies the same store to the walk through the stream, and may read ahead
     * @param onDisks where the nodes' own segments start
     * @param end how far the nodes believe that it reaches
     * @param expiredEnd how far any node has recorded that the stream expired
     * @param hasExpired whether a segment may be deleted by now
     */
    ColdCopy(
            String name,
            ColdReader reader,
            ColdReader anyStore,
            ColdSource ahead,
            int segmentBytes,
            long onDisks,
            long end,
            LongSupplier expiredEnd,
            Predicate<Index> hasExpired) {
        this.name = name;
        this.hasExpired = hasExpired;
        this.latestExpiredEnd = expiredEnd;
        this.reader = reader;
        this.anyStore = anyStore;
        this.ahead = ahead;
        this.firstAtStart = Math.min(onDisks, anyStore.first());
        // After the listing, as an object is deleted only once its expiry is on record.
        this.expiredEnd = expiredEnd.getAsLong();
        // What the store lacks beyond the record of expiry is missing, even at its start.
        this.start = Math.min(firstAtStart, this.expiredEnd);
        this.end = end;
        this.segmentBytes = segmentBytes;
    }

    /** A run of segments in which nothing expires. */
    ColdCopy(String name, ColdReader reader, int segmentBytes, long start, long end) {
        this.name = name;
        this.reader = reader;
        this.anyStore = reader;
        this.ahead = reader;
        this.segmentBytes = segmentBytes;
        this.start = start;
        this.end = end;
        this.firstAtStart = start;
        this.expiredEnd = 0;
        this.latestExpiredEnd = () -> 0;
        this.hasExpired = _ -> false;
    }

    /** Has it hold the stream up to that end too, if that is in the segment after its last whole one. */
    ColdCopy withTail(StoredTail pieces, long piecesEnd) {
        tail = pieces;
        tailEnd = piecesEnd < end + segmentBytes ? piecesEnd : 0;
        return this;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public long start() {
        return start;
    }

    @Override
    public long end() {
        return Math.max(end, tailEnd);
    }

    @Override
    public SegmentDigest imprint(long segment) {
        Index index = segment >= start && segment < end ? ahead.index(segment) : null;
        return index == null ? null : index.imprint();
    }

    @Override
    public int read(long stride, UnsafeBuffer into) {
        if (stride >= end) {
            return tail.read(stride, tailEnd, into, reader) ? (int) Math.min(into.capacity(), tailEnd - stride) : 0;
        }
        return ahead.read(stride, into) ? into.capacity() : 0;
    }

    /** Expiry is on record first. Then it deletes a segment's object, and its index a moment later. */
    @Override
    public boolean hasLetGo(long segment) {
        Index index = anyStore.index(segment);
        if (index != null && hasExpired.test(index)) {
            return true;
        }
        long first = anyStore.first();
        return first > segment
                && first > firstAtStart
                && first != Long.MAX_VALUE
                && segment < latestExpiredEnd.getAsLong();
    }

    /** One node's word, which a wrong clock or setting can buy, may explain a gap but must not pass it. */
    @Override
    public String whyAbsent(long segment) {
        long gapEnd = segment;
        while (gapEnd < Math.min(expiredEnd, end) && reader.index(gapEnd) == null) {
            long listed = reader.nextListed(gapEnd + segmentBytes);
            gapEnd = Math.min(Math.min(expiredEnd, end), listed < 0 ? Long.MAX_VALUE : listed);
        }
        return gapEnd == segment
                ? Copy.super.whyAbsent(segment)
                : "a node has recorded that it expired, perhaps before its upload, but that cannot be told from a loss;"
                        + " `--from " + gapEnd + "` checks what follows the gap";
    }
}
