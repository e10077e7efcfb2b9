package io.kestrel.server.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A verified copy of a stride's committed part, with an <i>entry</i> for each message and event, and a bitmap of the entries that each
 * filtered reader wants. The stream is thus copied, verified and walked once for all of a feed's readers, and each pays only for its own.
 */
final class StrideIndex {
    // An entry: where its frame starts and ends, and its batch starts; and a word with how many messages precede it in
    // its batch, and two flags. A turn thus reads of a frame only what it copies, and no load waits for another.
    private static final int FRAME = 0;
    private static final int FRAME_END = 4;
    private static final int BATCH = 8;
    private static final int COUNT = 12;
    private static final int IS_MESSAGE = 1;
    private static final int IS_UNCERTAIN = 2;
    private static final int FLAG_BITS = 2;
    private static final int ENTRY_BYTES = 16;

    /** The entries first get this part of a stride's size, which does for messages of about 100 bytes. At most they need as much as the stride. */
    private static final int FIRST_ENTRIES_DIVISOR = 8;

    private static final int ENTRIES_GROWTH = 4;

    final UnsafeBuffer bytes;

    /** What {@link #bytes} is the start of. It holds at least one of the cache's pages. */
    final UnsafeBuffer block;

    /** For the cache's choice of which index to reuse. */
    long usedAt;

    /** By the same count: until when the cache takes this for the front of readers that are moving on. */
    long leadsUntil;

    private final FilteredReaders audience;
    private final StrideIndexes cache;
    private final Chain chain;
    private final IntArrayList batchOffsets = new IntArrayList();

    private long stride = -1;
    private UnsafeBuffer entries;
    private int entryCount;

    /** The cache's pages that hold the marks. For each 64 entries they have a <i>row</i>, with a word for each of {@link #readers}. */
    private final List<UnsafeBuffer> pages = new ArrayList<>();

    /** By row: its page, and where it starts there. */
    private final UnsafeBuffer[] rowPages;

    private final int[] rowStarts;

    private int readers;
    private int markedEntries;
    private long markedJoins;

    StrideIndex(StrideIndexes cache, Geometry geometry, int pageBytes) {
        this.cache = cache;
        this.audience = cache.readers;
        this.block = cache.allocate(Math.max(geometry.strideBytes(), pageBytes));
        this.bytes = new UnsafeBuffer(block, 0, geometry.strideBytes());
        this.entries = cache.allocate(geometry.strideBytes() / FIRST_ENTRIES_DIVISOR);
        this.rowStarts = new int[geometry.strideBytes() / Frame.HEADER_BYTES / Long.SIZE + 1];
        this.rowPages = new UnsafeBuffer[rowStarts.length];
        this.chain = new Chain(geometry);
    }

    /** Negative if it holds none. */
    long stride() {
        return stride;
    }

    /** The end of the last batch that has been verified. */
    long end() {
        return chain.position();
    }

    long messagesBeforeEnd() {
        return chain.messages();
    }

    void reset(long newStride) {
        stride = newStride;
        chain.startAt(newStride);
        batchOffsets.clear();
        entryCount = 0;
        dropMarks();
    }

    void dropMarks() {
        markedEntries = 0;
        cache.takeBack(pages);
    }

    /** Takes in what the caller has copied into {@link #bytes}, up to that position or the first batch that does not verify. */
    void extendTo(long copiedEnd) {
        while (chain.extend(bytes, (int) (end() - stride), copiedEnd - end()) == Chain.Link.JOINED) {
            Batch batch = chain.batch();
            int start = (int) (batch.position() - stride);
            batchOffsets.addInt(start);
            for (int count = 0; batch.nextFrame(); ) {
                int type = batch.type();
                int frame = (int) (batch.framePosition() - stride);
                int next = frame + Frame.bytes(batch.payloadBytes());
                count |= type == Frame.UNCERTAIN_TIMESTAMP ? IS_UNCERTAIN : 0;
                if (Frame.isMessage(type)) {
                    addEntry(frame, next, start, count | IS_MESSAGE);
                    count += 1 << FLAG_BITS;
                } else if (Frame.isEvent(type)) {
                    addEntry(frame, next, start, count);
                }
            }
            mark();
        }
    }

    private void addEntry(int frame, int frameEnd, int batch, int count) {
        int at = entryCount++ * ENTRY_BYTES;
        if (at + ENTRY_BYTES > entries.capacity()) {
            UnsafeBuffer larger = cache.allocate(Math.min(bytes.capacity(), ENTRIES_GROWTH * entries.capacity()));
            larger.putBytes(0, entries, 0, at);
            entries = larger;
        }
        entries.putInt(at + FRAME, frame);
        entries.putInt(at + FRAME_END, frameEnd);
        entries.putInt(at + BATCH, batch);
        entries.putInt(at + COUNT, count);
    }

    /** Marks all entries again, if that reader has joined since they were marked. */
    void markFor(int reader) {
        markedEntries = markedJoins < audience.joinOf(reader) ? 0 : markedEntries;
        mark();
    }

    private void mark() {
        if (markedEntries == 0) {
            markedJoins = audience.joins();
            readers = audience.numbers();
            cache.takeBack(pages);
        }
        for (; markedEntries < entryCount; markedEntries++) {
            if (markedEntries % Long.SIZE == 0) {
                addRow(markedEntries / Long.SIZE);
            }
            UnsafeBuffer marks = rowPages[markedEntries / Long.SIZE];
            int row = rowStarts[markedEntries / Long.SIZE];
            for (int i = audience.match(bytes, frameOffset(markedEntries)) - 1; i >= 0; i--) {
                int at = row + audience.matched(i) * Long.BYTES;
                if (audience.matched(i) < readers) {
                    marks.putLong(at, marks.getLong(at) | 1L << markedEntries);
                }
            }
        }
    }

    private void addRow(int row) {
        int rowBytes = readers * Long.BYTES;
        int start = row == 0 ? 0 : rowStarts[row - 1] + rowBytes;
        if (row == 0 || start + rowBytes > pages.getLast().capacity()) {
            pages.add(cache.lendPage(this));
            start = 0;
        }
        rowPages[row] = pages.getLast();
        rowStarts[row] = start;
        rowPages[row].setMemory(start, rowBytes, (byte) 0);
    }

    /** The first entry from that one on that the reader wants; negative if there is none. */
    int nextWanted(int reader, int from) {
        for (int entry = from; entry < markedEntries; entry = (entry | Long.SIZE - 1) + 1) {
            int row = entry / Long.SIZE;
            long word = rowPages[row].getLong(rowStarts[row] + reader * Long.BYTES) >>> entry;
            if (word != 0) {
                return entry + Long.numberOfTrailingZeros(word);
            }
        }
        return -1;
    }

    /** The start of the batch that holds that position, which must be before {@link #end}. */
    long batchAt(long position) {
        int batch = 0;
        for (int left = batchOffsets.size(); left > 1; left -= left / 2) {
            batch += stride + batchOffsets.getInt(batch + left / 2) <= position ? left / 2 : 0;
        }
        return stride + batchOffsets.getInt(batch);
    }

    /** The first entry whose frame starts at or after that position, or else the number of entries. */
    int entryFrom(long position) {
        int entry = -1;
        for (int left = entryCount + 1; left > 1; left -= left / 2) {
            entry += stride + frameOffset(entry + left / 2) < position ? left / 2 : 0;
        }
        return entry + 1;
    }

    int frameOffset(int entry) {
        return entries.getInt(entry * ENTRY_BYTES + FRAME);
    }

    int frameEnd(int entry) {
        return entries.getInt(entry * ENTRY_BYTES + FRAME_END);
    }

    boolean isMessage(int entry) {
        return (entries.getInt(entry * ENTRY_BYTES + COUNT) & IS_MESSAGE) != 0;
    }

    int batchOffset(int entry) {
        return entries.getInt(entry * ENTRY_BYTES + BATCH);
    }

    /** Within its batch. */
    int messagesBefore(int entry) {
        return entries.getInt(entry * ENTRY_BYTES + COUNT) >>> FLAG_BITS;
    }

    boolean isTimeUncertain(int entry) {
        return (entries.getInt(entry * ENTRY_BYTES + COUNT) & IS_UNCERTAIN) != 0;
    }
}
