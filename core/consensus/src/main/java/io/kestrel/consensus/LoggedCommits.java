package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Frame;
import io.kestrel.log.Marker;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;

/**
 * What the log says of when its parts were appended and committed, in readings of the {@link LogClock}. Markers date the commits.
 * Markers and {@link Frame#TIME} records together date the appends: no message is appended more than {@link #READING_GAP_NS} after the
 * reading before it in its segment.
 *
 * <p>Checkpoints hold none of this, so nothing is known of the log before {@link #start}.
 */
public final class LoggedCommits {
    static final long READING_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final CommitTimes commits = new CommitTimes();
    private final LoggedGaps gaps = new LoggedGaps();

    /** The same gaps, each placed at the end of what the markers before it had dated. */
    private final LoggedGaps gapsAmongCommits = new LoggedGaps();

    // For each reading that may bound an append after datedEnd: where it begins to apply, its value, and datedEnd as of
    // then.
    private final LongArrayList positions = new LongArrayList();
    private final LongArrayList readingsNs = new LongArrayList();
    private final LongArrayList datedEnds = new LongArrayList();

    private long start;
    private long datedEnd;
    private long lastCommitNs = Long.MIN_VALUE;
    private int epoch;
    /** The end of the first marker that has been seen of that epoch. */
    private long firstMarkerEnd;

    /** The position from which this process has read the log. */
    public long start() {
        return start;
    }

    /** The markers say when all before this position was committed. It is a batch's end. */
    public long datedEnd() {
        return datedEnd;
    }

    /** As {@link #maxUncountedSinceAppendNs}, but since the marker that dated its commit. */
    public long maxUncountedSinceCommitNs(long position) {
        return gapsAmongCommits.maxUncountedNs(position);
    }

    /** The most time that gaps hide since the batch at that position was appended, or {@link Marker#UNBOUNDED}. */
    public long maxUncountedSinceAppendNs(long position) {
        return gaps.maxUncountedNs(position);
    }

    /** A reading before which nothing beyond {@link #datedEnd} was committed, or {@link Long#MIN_VALUE}. */
    public long lastCommitNs() {
        return lastCommitNs;
    }

    /** Finds a reading by which that position was committed, and how far that holds without crossing a gap. */
    public boolean findCommit(long position, CommitTimes.Sample into) {
        if (position >= datedEnd || !commits.find(position, into)) {
            return false;
        }
        // A marker that was cut off may reach further, but its reading does not count a gap that came after it.
        into.end = Math.min(Math.min(into.end, datedEnd), gapsAmongCommits.next(position));
        return true;
    }

    /** Finds a reading by which the batch at that position was appended, and how far that holds. A log of file format 1 gives 0. */
    public void findAppend(long position, CommitTimes.Sample into) {
        into.end = Long.MAX_VALUE;
        into.timeNs = 0;
        for (int i = 0; i < positions.size(); i++) {
            if (positions.getLong(i) > position) {
                into.end = positions.getLong(i);
                return;
            }
            into.timeNs = readingsNs.getLong(i) + READING_GAP_NS;
        }
    }

    /** For the leader, as it opens a batch there: whether that must begin with this reading, which is then taken to be in the log. */
    public boolean claimReading(long batchPosition, boolean startsSegment, long readingNs) {
        boolean isDue =
                startsSegment || readingsNs.isEmpty() || Math.abs(readingNs - last(readingsNs)) >= READING_GAP_NS;
        if (isDue) {
            onReading(batchPosition, readingNs);
        }
        return isDue;
    }

    /** Takes in the batch's current frame. */
    void apply(Batch record) {
        if (record.type() == Frame.MARKER) {
            onMarker(
                    record.epoch(),
                    record.end(),
                    Marker.readingNs(record),
                    Math.min(Marker.datedEnd(record), record.position()),
                    Marker.commitAgeNs(record),
                    Marker.maxGapNs(record));
        } else if (record.type() == Frame.TIME) {
            onReading(record.position(), record.seq());
        }
    }

    void onMarker(int markerEpoch, long batchEnd, long readingNs, long newDatedEnd, long commitAgeNs, long maxGapNs) {
        if (maxGapNs != 0) {
            gaps.add(batchEnd, maxGapNs);
            gapsAmongCommits.add(datedEnd, maxGapNs);
        }
        firstMarkerEnd = markerEpoch == epoch ? firstMarkerEnd : batchEnd;
        epoch = markerEpoch;
        if (newDatedEnd > datedEnd) {
            datedEnd = newDatedEnd;
            commits.record(datedEnd, readingNs - commitAgeNs);
            // Until its own first commit, a leader does not know how far its predecessor had got.
            lastCommitNs = datedEnd >= firstMarkerEnd ? readingNs - commitAgeNs : lastCommitNs;
        }
        onReading(batchEnd, readingNs);
        while (positions.size() > 1 && positions.getLong(1) < datedEnd) {
            remove(0);
        }
    }

    /** The batch's current frame is part of a tail that is being cut off. A commit time that is cut off stays true, but must be logged again. */
    void undo(Batch record) {
        if (record.type() == Frame.MARKER && Marker.followsGap(record)) {
            gaps.removeLast();
            gapsAmongCommits.removeLast();
        }
        if (record.type() == Frame.MARKER || record.type() == Frame.TIME) {
            remove(positions.size() - 1);
            long keptEnd = datedEnds.isEmpty() ? 0 : last(datedEnds);
            lastCommitNs = keptEnd < datedEnd ? Long.MIN_VALUE : lastCommitNs;
            datedEnd = keptEnd;
        }
    }

    void clear(long newStart) {
        commits.clear();
        gaps.clear();
        gapsAmongCommits.clear();
        positions.clear();
        readingsNs.clear();
        datedEnds.clear();
        start = newStart;
        lastCommitNs = Long.MIN_VALUE;
        epoch = 0;
        datedEnd = 0;
    }

    private void onReading(long position, long readingNs) {
        positions.addLong(position);
        readingsNs.addLong(readingNs);
        datedEnds.addLong(datedEnd);
    }

    private void remove(int index) {
        positions.removeAt(index);
        readingsNs.removeAt(index);
        datedEnds.removeAt(index);
    }

    private static long last(LongArrayList list) {
        return list.getLong(list.size() - 1);
    }
}
