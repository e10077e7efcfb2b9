package io.kestrel.consensus;

import io.kestrel.log.Geometry;

/**
 * Where the latest messages of all clients are, in one ring of entries that is filled in the log's order. Noting a message thus
 * misses no cache, however many clients there are (journal/the-ceiling.md). Only a retry reads it.
 *
 * <p>Each client's entries form a skip list of two levels. An entry links to its client's previous one, and to the last <em>mark</em>
 * before it, which is the entry of a number that {@link #MARK_GAP} divides. Entries are numbered from 1, and no number is used twice.
 */
final class RecentPositions {
    /** In the place of an entry that was never made, or has been overwritten. */
    static final long NONE = 0;

    static final int MARK_GAP = 32;

    /** The default term buffers hold about so many messages of 120 bytes. */
    private static final int MAX_ENTRIES = 1 << 21;

    private static final int MIN_ENTRIES = 1 << 16;
    private static final int CHUNK_SHIFT = 12;
    private static final int CHUNK_ENTRIES = 1 << CHUNK_SHIFT;

    // An entry's first word is the position. Its second has the distances of both links, and this flag.
    private static final long HAS_AUTHOR = Long.MIN_VALUE;

    private final int capacity;
    /** Chunks are made as the ring first fills, and those of authors only for twins. */
    private final long[][] chunks;

    private final int[][] authors;
    private long newest;

    RecentPositions(Geometry geometry) {
        this.capacity = Math.clamp(geometry.segmentBytes() / 4, MIN_ENTRIES, MAX_ENTRIES);
        this.chunks = new long[capacity / CHUNK_ENTRIES][];
        this.authors = new int[chunks.length][];
    }

    /** Returns the new entry. The author is the generation of the twin whose copy the message is, or 0. */
    long add(long position, long previous, long mark, int author) {
        long entry = ++newest;
        long[] chunk = chunks[chunkOf(entry)];
        if (chunk == null) {
            chunk = chunks[chunkOf(entry)] = new long[2 * CHUNK_ENTRIES];
        }
        long links = Math.min(entry - mark, capacity) << Integer.SIZE | Math.min(entry - previous, capacity);
        chunk[2 * slotOf(entry)] = position;
        chunk[2 * slotOf(entry) + 1] = author == 0 ? links : links | noteAuthor(entry, author);
        return entry;
    }

    /** Follows the links from the entry of {@code fromSeq} back to that of {@code seq}. It may return {@link #NONE}. */
    long find(long from, long fromSeq, long seq) {
        long entry = from;
        for (long at = fromSeq; at > seq && holds(entry); ) {
            long markSeq = (at - 1) & -MARK_GAP;
            long links = word(entry, 1) & ~HAS_AUTHOR;
            entry -= markSeq >= seq ? links >>> Integer.SIZE : (int) links;
            at = markSeq >= seq ? markSeq : at - 1;
        }
        return holds(entry) ? entry : NONE;
    }

    long position(long entry) {
        return word(entry, 0);
    }

    int author(long entry) {
        return (word(entry, 1) & HAS_AUTHOR) == 0 ? 0 : authors[chunkOf(entry)][slotOf(entry)];
    }

    private long noteAuthor(long entry, int author) {
        if (authors[chunkOf(entry)] == null) {
            authors[chunkOf(entry)] = new int[CHUNK_ENTRIES];
        }
        authors[chunkOf(entry)][slotOf(entry)] = author;
        return HAS_AUTHOR;
    }

    /** Another thread than the writer may not see a new chunk yet. */
    private boolean holds(long entry) {
        return entry > Math.max(NONE, newest - capacity) && chunks[chunkOf(entry)] != null;
    }

    private long word(long entry, int index) {
        return chunks[chunkOf(entry)][2 * slotOf(entry) + index];
    }

    private int chunkOf(long entry) {
        return ((int) entry & capacity - 1) >>> CHUNK_SHIFT;
    }

    private static int slotOf(long entry) {
        return (int) entry & CHUNK_ENTRIES - 1;
    }
}
