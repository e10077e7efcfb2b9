package io.kestrel.server.feed;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * A feed's least-recently-used cache of {@link StrideIndex}es. It takes no memory until a filtered reader comes.
 *
 * <p>Readers that have fallen behind and drifted apart would each index every stride, and never catch up. So a late reader waits while
 * strides are being indexed a little behind it, as an elevator's passenger does. The hindmost thus takes along all whom it reaches.
 */
final class StrideIndexes {
    /** The most that a turn covers. */
    static final int TURN_STRIDES = 3;

    private static final int MIN_CAPACITY = 8;
    private static final int MAX_CAPACITY = 64;
    private static final int CAPACITY_PER_READER = 4;

    /** A reader that is so near the stream's end never waits. The cache holds all that such readers need. */
    private static final int LIVE_STRIDES = MAX_CAPACITY / 2;

    /** A reader waits only for one that is so near, which takes about a quarter of a second to reach it. */
    private static final int REACH_STRIDES = 256;

    final FilteredReaders readers = new FilteredReaders();

    private final List<StrideIndex> indexes = new ArrayList<>();
    private final Memory memory;
    private final Geometry geometry;
    private final TermBuffers terms;
    private long history;
    private long streamId;
    /** How often readers have asked for an index. */
    private long uses;

    StrideIndexes(Memory memory, Geometry geometry, TermBuffers terms) {
        this.memory = memory;
        this.geometry = geometry;
        this.terms = terms;
    }

    /** Whether a reader at that position must wait. One that did not go on in the last round of the readers is not waited for. */
    boolean mustWait(long position) {
        uses++;
        long stride = geometry.strideStart(position);
        boolean isApproached = false;
        boolean isLate = terms.commit() - position > (long) LIVE_STRIDES * geometry.strideBytes();
        for (int i = 0; isLate && i < indexes.size(); i++) {
            StrideIndex index = indexes.get(i);
            long behind = (stride - index.stride()) / geometry.strideBytes();
            if (index.stride() == stride) {
                return false;
            }
            isApproached |= behind > 1 && behind <= REACH_STRIDES && uses <= index.leadsUntil;
        }
        return isApproached;
    }

    /** The index of that position's stride, as far as it is committed. Null if the stride has left memory, and is not all in the index. */
    StrideIndex fromMemory(long position) {
        StrideIndex index = find(geometry.strideStart(position));
        long end = Math.min(terms.commit(), geometry.strideEnd(position));
        if (end > index.end()) {
            if (!terms.copy(
                    index.end(), index.bytes, (int) (index.end() - index.stride()), (int) (end - index.end()))) {
                return null;
            }
            index.extendTo(end);
        }
        return index;
    }

    /** The index of a whole stride that has been read from the archive. */
    StrideIndex fromArchive(long stride, DirectBuffer bytes) {
        StrideIndex index = find(stride);
        int known = (int) (index.end() - stride);
        if (known < bytes.capacity()) {
            index.bytes.putBytes(known, bytes, known, bytes.capacity() - known);
            index.extendTo(stride + bytes.capacity());
        }
        return index;
    }

    private StrideIndex find(long stride) {
        if (history != terms.historyId() || streamId != terms.streamId()) {
            history = terms.historyId();
            streamId = terms.streamId();
            indexes.forEach(index -> index.reset(-1));
        }
        StrideIndex chosen = null;
        for (int i = 0; i < indexes.size(); i++) {
            StrideIndex index = indexes.get(i);
            if (index.stride() == stride) {
                index.usedAt = uses;
                return index;
            }
            index.leadsUntil = index.stride() == stride - geometry.strideBytes() ? 0 : index.leadsUntil;
            chosen = chosen == null || index.usedAt < chosen.usedAt ? index : chosen;
        }
        if (indexes.size() < Math.clamp((long) CAPACITY_PER_READER * readers.numbers(), MIN_CAPACITY, MAX_CAPACITY)) {
            chosen = new StrideIndex(memory, geometry, readers);
            indexes.add(chosen);
        }
        chosen.reset(stride);
        chosen.usedAt = uses;
        chosen.leadsUntil = uses + (TURN_STRIDES + 1L) * readers.numbers();
        return chosen;
    }
}
