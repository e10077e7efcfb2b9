package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies the {@link ExpiryRule} to the log's segments. It remembers the last few that it has read, and belongs to one thread. */
public final class SegmentAges {
    /** Enough for the probes of a few binary searches, each of which costs two requests in the cold tier. */
    private static final int MAX_KNOWN = 32;

    private final int segmentBytes;
    private final UnsafeBuffer stride;
    private final LongPredicate read;
    private final LongSupplier commit;
    private final ExpiryRule rule;
    private final Batch batch = new Batch();

    /** The least recently used comes first. */
    private final SequencedMap<Long, SegmentStart> known = new LinkedHashMap<>();

    private long knownHistory;

    /** @param read fills {@code stride} from that position, and returns whether it could */
    public SegmentAges(
            Geometry geometry, UnsafeBuffer stride, LongPredicate read, LongSupplier commit, ExpiryRule rule) {
        this.segmentBytes = geometry.segmentBytes();
        this.stride = stride;
        this.read = read;
        this.commit = commit;
        this.rule = rule;
    }

    /** Whether all that lies before that segment may expire. */
    public boolean mayExpireBefore(long segment) {
        if (segment <= rule.orderedEnd()) {
            return true;
        }
        SegmentStart start = startOf(segment);
        return start != null && rule.isTooOld(start);
    }

    /** If that segment is unreadable or has no reading, the next one that has stands in. Returns null if there is none. */
    public SegmentStart startOf(long segment) {
        long history = rule.history();
        if (history != knownHistory) {
            known.clear();
            knownHistory = history;
        }
        SegmentStart start = known.remove(segment);
        if (start == null || rule.isOfOtherStream(start)) {
            start = search(segment);
        }
        if (start != null) {
            known.putLast(segment, start);
        }
        if (known.size() > MAX_KNOWN) {
            known.pollFirstEntry();
        }
        return start;
    }

    /** An exponential search, as a long run of segments may be missing from the cold tier. */
    private SegmentStart search(long segment) {
        long last = Math.floorDiv(commit.getAsLong() - 1 - segment, segmentBytes);
        long failed = -1;
        long probe = 0;
        SegmentStart found = null;
        while (failed < last && (found = readStart(segment + probe * segmentBytes)) == null) {
            failed = probe;
            probe = Math.min(last, 2 * probe + 1);
        }
        while (found != null && probe - failed > 1) {
            long middle = (failed + probe) / 2;
            SegmentStart earlier = readStart(segment + middle * segmentBytes);
            if (earlier == null) {
                failed = middle;
            } else {
                probe = middle;
                found = earlier;
            }
        }
        return found;
    }

    private SegmentStart readStart(long segment) {
        return read.test(segment) ? SegmentStart.of(batch.wrap(stride, 0)) : null;
    }
}
