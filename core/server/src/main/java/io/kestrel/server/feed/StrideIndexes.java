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
 * <p>A crowd that has fallen behind and drifted apart would index a stride for every turn, and never catch up. So an index is kept until
 * every reader has had a look, and the others wait. The readers at one place thus move on together, and take along those whom they reach.
 */
final class StrideIndexes {
    private static final int MIN_CAPACITY = 8;
    /** Readers that have drifted apart would each index the stream for itself, so it keeps a stride for each reader, up to so many. */
    private static final int MAX_CAPACITY = 64;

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

    /** Whether that position's stride has an index, or may be given one now. Live readers never wait. */
    boolean hasRoomFor(long position) {
        StrideIndex chosen = choose(geometry.strideStart(position));
        uses++;
        return chosen == null
                || chosen.stride() == geometry.strideStart(position)
                || readers.numbers() <= MAX_CAPACITY
                || uses - chosen.usedAt > 2L * readers.numbers()
                || terms.commit() - position <= 2L * geometry.strideBytes();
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
        StrideIndex chosen = choose(stride);
        if (chosen == null) {
            chosen = new StrideIndex(memory, geometry);
            indexes.add(chosen);
        }
        if (chosen.stride() != stride) {
            chosen.reset(stride);
        }
        chosen.usedAt = uses;
        return chosen;
    }

    /** That stride's index, or else the one to reuse for it; null if the cache may grow instead. */
    private StrideIndex choose(long stride) {
        StrideIndex oldest = null;
        for (int i = 0; i < indexes.size(); i++) {
            StrideIndex index = indexes.get(i);
            if (index.stride() == stride) {
                return index;
            }
            oldest = oldest == null || index.usedAt < oldest.usedAt ? index : oldest;
        }
        return indexes.size() < Math.clamp(readers.numbers(), MIN_CAPACITY, MAX_CAPACITY) ? null : oldest;
    }
}
