package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Marker;
import io.kestrel.log.Section;
import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** What the log itself says of the {@link LogClock}: the last reading, and the last gap. */
public final class LoggedTime implements LogState {
    private static final int LAST = 0;
    private static final int TIMELINE = 8;
    private static final int GAP_READING = 16;
    private static final int GAP_POSITION = 24;
    private static final int BYTES = 32;

    /** The marker that ended a gap. */
    private record Gap(long timeline, long readingNs, long position) {}

    private final Deque<Gap> uncommittedGaps = new ArrayDeque<>();
    private Gap committedGap;
    private long lastNs;
    /** The timestamp less the reading, of the last marker if this node has read that from the log; otherwise {@link LogClock#UNKNOWN}. */
    private long stampOffsetNs;

    private long lastMarkerPosition;

    LoggedTime() {
        clear();
    }

    /** 0 until a leader has started the clock. */
    public long timeline() {
        return lastGap().timeline;
    }

    /** A reading that the clock has reached. No marker or fence in the log has a higher one. */
    public long lastNs() {
        return lastNs;
    }

    /** A lower reading than this precedes a gap, so what has that reading may be older than the clock says. */
    public long gapNs() {
        return lastGap().readingNs;
    }

    /** All before this position precedes a gap. */
    public long gapPosition() {
        return lastGap().position;
    }

    /** What the timestamps would have reached at that reading, had they gone on from the last marker's; or {@link LogClock#UNKNOWN}. */
    public long stampAtNs(long readingNs) {
        return stampOffsetNs == LogClock.UNKNOWN ? LogClock.UNKNOWN : readingNs + stampOffsetNs;
    }

    /** A record other than a marker has that reading. */
    public void onReading(long readingNs) {
        lastNs = Math.max(lastNs, readingNs);
    }

    void onMarker(long position, long timeline, long readingNs, boolean followsGap) {
        onReading(readingNs);
        stampOffsetNs = LogClock.UNKNOWN;
        lastMarkerPosition = position;
        if (followsGap) {
            // Nothing earlier in the log has a higher reading. One that was cut off may, and would cost a needless gap.
            lastNs = readingNs;
            uncommittedGaps.add(new Gap(timeline, readingNs, position));
        }
    }

    @Override
    public Section section() {
        return Section.CLOCK;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.MARKER) {
            onMarker(
                    record.framePosition(),
                    Marker.timeline(record),
                    Marker.readingNs(record),
                    Marker.followsGap(record));
            if (Marker.timeline(record) != 0) {
                stampOffsetNs = record.timeNs() - Marker.readingNs(record);
            }
        } else if (record.type() == Frame.FENCE && record.payloadBytes() > Holder.FENCE_READING) {
            onReading(record.buffer().getLong(record.payloadOffset() + Holder.FENCE_READING));
        }
    }

    /** A reading that is cut off was reached all the same, so {@link #lastNs} goes back only when the timeline may. */
    @Override
    public void truncate(long position) {
        if (lastMarkerPosition >= position) {
            stampOffsetNs = LogClock.UNKNOWN;
        }
        while (!uncommittedGaps.isEmpty() && uncommittedGaps.getLast().position >= position) {
            lastNs = uncommittedGaps.removeLast().readingNs - 1;
        }
    }

    @Override
    public void onCommit(long commit) {
        while (!uncommittedGaps.isEmpty() && uncommittedGaps.getFirst().position < commit) {
            committedGap = uncommittedGaps.remove();
        }
    }

    @Override
    public void clear() {
        uncommittedGaps.clear();
        committedGap = new Gap(0, 0, 0);
        lastNs = 0;
        stampOffsetNs = LogClock.UNKNOWN;
    }

    @Override
    public int sectionBytes() {
        return BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset + LAST, lastNs);
        buffer.putLong(offset + TIMELINE, timeline());
        buffer.putLong(offset + GAP_READING, gapNs());
        buffer.putLong(offset + GAP_POSITION, gapPosition());
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        lastNs = buffer.getLong(offset + LAST);
        committedGap = new Gap(
                buffer.getLong(offset + TIMELINE),
                buffer.getLong(offset + GAP_READING),
                buffer.getLong(offset + GAP_POSITION));
    }

    private Gap lastGap() {
        return uncommittedGaps.isEmpty() ? committedGap : uncommittedGaps.getLast();
    }
}
