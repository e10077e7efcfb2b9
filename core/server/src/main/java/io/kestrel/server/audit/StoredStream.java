package io.kestrel.server.audit;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A run of the stream in a backup or a cold store, for a tool that reads it with no node running. It belongs to one thread.
 *
 * @param name for a sentence, such as "the backup"
 * @param start the first segment
 * @param end the offset at which it ends
 */
public record StoredStream(
        String name, Geometry geometry, ColdReader segments, StoredTail tail, History history, long start, long end) {
    /** Fills the buffer with that stride, and with zeros beyond the end, and returns its length. Throws a {@link Finding} if it is missing or damaged. */
    public int read(long stride, UnsafeBuffer into) {
        int bytes = copy().read(stride, into);
        if (bytes == 0) {
            throw lack(stride);
        }
        return bytes;
    }

    /** The seal in a full segment's index. Throws a {@link Finding} if that is missing or damaged. */
    public SegmentDigest seal(long segment) {
        Index index = segments.index(segment);
        if (index == null) {
            throw lack(segment);
        }
        return index.imprint();
    }

    /**
     * Checks every byte from that position's segment on.
     *
     * @param kept may be null
     * @throws Finding if anything is wrong
     */
    public Audit.Result verify(Memory memory, long from, Head kept, Audit.Progress progress) {
        return new Audit(geometry, memory, List.of(copy()), kept).run(Math.max(from, start), history, start, progress);
    }

    /**
     * Throws a {@link Finding} unless the seals lead from that head to the last segment. It reads the bytes of at most two segments.
     *
     * @return the head of the last full segment; null if there is none
     */
    public Head confirm(Memory memory, Head head) {
        return verify(memory, end - 1, head, Audit.Progress.NONE).head();
    }

    /** The full segments in that range whose index or object is missing. */
    public List<Long> missingSegments(long from, long to) {
        return geometry.segments(from, Math.min(to, geometry.segmentStart(end)))
                .filter(at -> segments.stored(at) == null)
                .boxed()
                .toList();
    }

    /** The part before that segment. */
    public StoredStream upTo(long segment) {
        return new StoredStream(name, geometry, segments, tail, history, start, segment);
    }

    private Finding lack(long position) {
        return new Finding(position, name + " cannot supply it: it is damaged or missing");
    }

    private Copy copy() {
        return new ColdCopy(name, segments, geometry.segmentBytes(), start, geometry.segmentStart(end))
                .withTail(tail, end);
    }
}
