package io.kestrel.archive;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The {@link StrideMac} of each stride of one segment, with the history and the stream that the segment belongs to. Immutable. */
final class SegmentHashes {
    private static final int SIGNATURE = 0;
    private static final int HISTORY = 8;
    private static final int STREAM = 16;
    private static final int HASHES = 24;

    final long history;
    final long streamId;

    private final long[] hashes;

    SegmentHashes(long history, long streamId, long[] hashes) {
        this.history = history;
        this.streamId = streamId;
        this.hashes = hashes.clone();
    }

    static int bytes(int strides) {
        return HASHES + strides * Long.BYTES;
    }

    /** Null unless the buffer holds a record that this key has signed for the segment with that end. */
    static SegmentHashes read(DirectBuffer buffer, long end, int strides, StrideMac mac) {
        long[] hashes = new long[strides];
        Arrays.setAll(hashes, index -> buffer.getLong(HASHES + index * Long.BYTES));
        SegmentHashes found = new SegmentHashes(buffer.getLong(HISTORY), buffer.getLong(STREAM), hashes);
        return buffer.getLong(SIGNATURE) == found.signature(end, mac) ? found : null;
    }

    void write(MutableDirectBuffer buffer, long end, StrideMac mac) {
        buffer.putLong(SIGNATURE, signature(end, mac));
        buffer.putLong(HISTORY, history);
        buffer.putLong(STREAM, streamId);
        for (int index = 0; index < hashes.length; index++) {
            buffer.putLong(HASHES + index * Long.BYTES, hashes[index]);
        }
    }

    long of(int index) {
        return hashes[index];
    }

    boolean isSameAs(SegmentHashes other) {
        return other != null
                && history == other.history
                && streamId == other.streamId
                && Arrays.equals(hashes, other.hashes);
    }

    private long signature(long end, StrideMac mac) {
        return mac.ofList(hashes, hashes.length, end, history, streamId);
    }
}
