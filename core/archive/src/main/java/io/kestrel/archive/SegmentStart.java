package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Section;
import io.kestrel.log.StreamId;

/**
 * When a segment was begun, according to its checkpoint. All that lies before the segment is at least that old.
 *
 * @param readingNs of the log's clock; 0 in format 1, as the clock started from 0 after all such segments
 * @param timestampNs of the wall clock, which proves nothing
 */
public record SegmentStart(long streamId, int epoch, long readingNs, long timestampNs, boolean isFormat1) {
    /** From a segment's first batch. Returns null if the leader had no reading just then. */
    static SegmentStart of(Batch first) {
        Checkpoint checkpoint = Checkpoint.of(first);
        if (checkpoint != null && checkpoint.version() == Checkpoint.FIRST_VERSION) {
            return new SegmentStart(StreamId.OF_FORMAT_1, first.epoch(), 0, first.timeNs(), true);
        }
        if (checkpoint == null || first.seq() < 0) {
            return null;
        }
        int body = Section.STREAM_ID.find(first);
        long streamId = body < 0 ? StreamId.UNKNOWN : first.buffer().getLong(body);
        return new SegmentStart(streamId, first.epoch(), first.seq(), first.timeNs(), false);
    }
}
