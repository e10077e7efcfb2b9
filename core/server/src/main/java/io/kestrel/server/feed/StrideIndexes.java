package io.kestrel.server.feed;

import io.kestrel.client.Settings;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A feed's least-recently-used cache of {@link StrideIndex}es. It takes no memory until a filtered reader comes.
 *
 * <p>Its bound is in bytes, as an index is the larger the shorter the messages and the more readers there are. Only a collection would
 * free its memory, so that is passed on instead. The marks are kept in pages, which are cut from the buffers of indexes that are out of
 * use. A crowd's cache thus has fewer indexes, and gets them back once the crowd has gone.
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

    /** No further index is made once all have so much, unless the marks of a single stride need that. */
    static final int MAX_BYTES = 80 << 20;

    private static final int PAGES_PER_INDEX = 16;

    /** A reader waits only for one that is so near, which takes about a quarter of a second to reach it. */
    private static final int REACH_STRIDES = 256;

    final FilteredReaders readers;

    private final List<StrideIndex> indexes = new ArrayList<>();

    /** Those whose buffers have been cut into pages. */
    private final List<StrideIndex> cutUp = new ArrayList<>();

    /** Those that are neither in the cache nor cut up. */
    private final ArrayDeque<StrideIndex> spares = new ArrayDeque<>();

    private final ArrayDeque<UnsafeBuffer> freePages = new ArrayDeque<>();
    private final int pageBytes;
    private final Memory memory;
    private final Geometry geometry;
    private final TermBuffers terms;
    private long history;
    private long streamId;
    /** How often readers have asked for an index. */
    private long uses;

    private long allocatedBytes;

    /** Whether the bound has cost the cache an index. */
    private boolean isShort;

    /** @param feeds how many the process has */
    StrideIndexes(Memory memory, Settings settings, TermBuffers terms, int feeds) {
        this.readers = new FilteredReaders(feeds);
        this.memory = memory;
        this.geometry = settings.geometry();
        this.pageBytes =
                Math.max(geometry.strideBytes() / PAGES_PER_INDEX, FeedGroup.mostSessions(settings) * Long.BYTES);
        this.terms = terms;
    }

    /** Whether a reader at that position must wait. One that did not go on in the last round of the readers is not waited for. */
    boolean mustWait(long position) {
        uses++;
        long stride = geometry.strideStart(position);
        boolean isApproached = false;
        // A reader that is so near the stream's end never waits. The cache holds all that such readers need.
        int liveStrides = Math.max(TURN_STRIDES, (isShort ? indexes.size() : MAX_CAPACITY) / 2);
        boolean isLate = terms.commit() - position > (long) liveStrides * geometry.strideBytes();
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

    /** All of the indexes' memory comes from here. */
    UnsafeBuffer allocate(int bytes) {
        allocatedBytes += bytes;
        return memory.allocate(bytes);
    }

    /** A page for that index's marks, which holds at least a row. */
    UnsafeBuffer lendPage(StrideIndex borrower) {
        if (freePages.isEmpty()) {
            StrideIndex donor = hasSpare() || indexes.size() == 1 ? takeSpare() : dropOldestBeside(borrower);
            cutUp.add(donor);
            for (int at = 0; at + pageBytes <= donor.block.capacity(); at += pageBytes) {
                freePages.push(new UnsafeBuffer(donor.block, at, pageBytes));
            }
        }
        return freePages.pop();
    }

    /** Empties the list. */
    void takeBack(List<UnsafeBuffer> pages) {
        while (!pages.isEmpty()) {
            freePages.push(pages.removeLast());
        }
    }

    private boolean hasSpare() {
        return !spares.isEmpty() || allocatedBytes < MAX_BYTES;
    }

    private StrideIndex takeSpare() {
        return spares.isEmpty() ? new StrideIndex(this, geometry, pageBytes) : spares.pop();
    }

    private StrideIndex dropOldestBeside(StrideIndex kept) {
        StrideIndex oldest = null;
        for (int i = 0; i < indexes.size(); i++) {
            StrideIndex index = indexes.get(i);
            oldest = index != kept && (oldest == null || index.usedAt < oldest.usedAt) ? index : oldest;
        }
        oldest.reset(-1);
        indexes.remove(oldest);
        isShort = true;
        return oldest;
    }

    /** Once three quarters of the pages are free, all marks are dropped. They are made again as needed, in fewer pages. */
    private void reclaimIfPagesAreSlack() {
        if (cutUp.size() > MIN_CAPACITY
                && 4L * freePages.size() * pageBytes > 3L * cutUp.size() * geometry.strideBytes()) {
            indexes.forEach(StrideIndex::dropMarks);
            freePages.clear();
            spares.addAll(cutUp);
            cutUp.clear();
            isShort = false;
        }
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
        int capacity = Math.clamp((long) CAPACITY_PER_READER * readers.numbers(), MIN_CAPACITY, MAX_CAPACITY);
        reclaimIfPagesAreSlack();
        if (indexes.size() < capacity && hasSpare()) {
            chosen = takeSpare();
            indexes.add(chosen);
        } else {
            isShort |= indexes.size() < capacity;
        }
        chosen.reset(stride);
        chosen.usedAt = uses;
        chosen.leadsUntil = uses + (TURN_STRIDES + 1L) * readers.numbers();
        return chosen;
    }
}
