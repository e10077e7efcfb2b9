package io.kestrel.server.retention;

import io.kestrel.archive.Segments;
import io.kestrel.server.retention.ArchiveStatus.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What one node holds when a loss is to be accepted, with the files that it has set aside. Each position is
 * {@link Holdings#NO_BOUND} if it holds nothing.
 *
 * @param first the oldest range that has no gap
 * @param joinedFrom from here it holds all up to its log's end
 */
public record HeldRanges(Span first, long joinedFrom) {
    public static final HeldRanges NONE = withoutGaps(Holdings.NO_BOUND);

    /** With a cold tier, whatever is held is uploaded and can be read. A gap is then a hole, which fails only the replays that reach it. */
    public static HeldRanges withoutGaps(long from) {
        return new HeldRanges(new Span(from, Holdings.NO_BOUND), from);
    }

    /** Without a cold tier, a file that was set aside can be read only once it has been joined to the log. */
    public static HeldRanges of(Segments segments, long logEnd) {
        List<Span> ranges = new ArrayList<>(List.of(NONE.first));
        if (logEnd > segments.oldest()) {
            ranges.add(new Span(segments.oldest(), logEnd));
        }
        segments.aside().runs().forEach((from, end) -> ranges.add(new Span(from, end)));
        ranges.sort(Comparator.comparingLong(Span::from));
        Holdings all = new Holdings();
        long firstEnd = ranges.getFirst().end();
        for (Span range : ranges) {
            all.add(range.from(), range.end());
            firstEnd = range.from() <= firstEnd ? Math.max(firstEnd, range.end()) : firstEnd;
        }
        return new HeldRanges(new Span(ranges.getFirst().from(), firstEnd), all.start(logEnd));
    }
}
