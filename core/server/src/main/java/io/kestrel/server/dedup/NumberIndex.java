package io.kestrel.server.dedup;

import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * A sparse index from a client's number to the stride that holds its message. For each segment it has a table of every client's
 * last number before it, from the checkpoint. For each stride it has a table of the last numbers in that stride.
 *
 * <p>It is a cache of committed bytes, so no truncation touches it, and any table can be made again by reading one stride. The
 * tables lie in a ring outside the heap, where each new one takes the place of the oldest. It belongs to one thread.
 */
final class NumberIndex {
    /** In the place of an author: the stride has no record that says whose copies follow. */
    static final int UNSAID = -1;

    private static final long ABSENT = -1;
    private static final int MIN_RING_BYTES = 1 << 20;
    /** Bounds the number of tables, and with it the size of the directory, which is on the heap. */
    private static final int MIN_TABLE_BYTES = 1 << 10;

    // A table starts with its key and the number of its lines, which are sorted by client.
    private static final int COUNT = 8;
    private static final int HEADER_BYTES = 16;
    private static final int AUTHOR = 4;
    private static final int LAST_SEQ = 8;
    private static final int LINE_BYTES = 16;

    private final Geometry geometry;
    private final Memory memory;
    /** Where each table is in the ring. */
    private final Long2LongHashMap directory = new Long2LongHashMap(ABSENT);

    private final Batch batch = new Batch();

    /** Made with the first table. */
    private Ring ring;

    private long head;
    private long tail;

    // The table that is being made, in the order in which its clients were met.
    private final Int2IntHashMap lineOfClient = new Int2IntHashMap(-1);
    private int[] clients = new int[16];
    private int[] authors = new int[16];
    private long[] lastSeqs = new long[16];

    NumberIndex(Geometry geometry, Memory memory) {
        this.geometry = geometry;
        this.memory = memory;
    }

    /** The generation of the twin whose copies follow the batch's current frame, 0 if they are no twin's, or {@link #UNSAID}. */
    static int authorAfter(Batch record) {
        return record.type() == Frame.TWIN ? (int) record.seq() : record.type() == Frame.FENCE ? 0 : UNSAID;
    }

    /** Takes the verified, committed bytes at the start of a stride. Only a whole stride gets a table of its own. */
    void add(long stride, DirectBuffer buffer, int bytes) {
        if (stride == geometry.segmentStart(stride)
                && !hasSegment(stride)
                && batch.wrap(buffer, 0).nextFrame()) {
            ReplicatedState.forEachLastSeq(batch, this::noteLastSeq);
            append(keyOfSegment(stride));
        }
        if (bytes == geometry.strideBytes() && !hasStride(stride)) {
            for (int offset = 0; offset < bytes; offset += batch.length()) {
                for (batch.wrap(buffer, offset); batch.nextFrame(); ) {
                    if (batch.isMessage()) {
                        noteLastSeq(batch.client(), batch.seq());
                    } else if (authorAfter(batch) != UNSAID) {
                        int line = lineOf(batch.client());
                        authors[line] = authorAfter(batch);
                    }
                }
            }
            append(stride);
        }
    }

    boolean hasSegment(long segment) {
        return directory.containsKey(keyOfSegment(segment));
    }

    boolean hasStride(long stride) {
        return directory.containsKey(stride);
    }

    /** The client's last number before a segment that the index has. */
    long lastSeqBefore(long segment, int client) {
        return lastSeqIn(keyOfSegment(segment), client);
    }

    /** The client's last number in a stride that the index has, or 0 if it has no message there. */
    long lastSeqIn(long stride, int client) {
        long line = find(stride, client);
        return line == ABSENT ? 0 : ring.getLong(line + LAST_SEQ);
    }

    /** As {@link #authorAfter(Batch)}, at the end of a stride that the index has. */
    int authorAfter(long stride, int client) {
        long line = find(stride, client);
        return line == ABSENT ? UNSAID : ring.getInt(line + AUTHOR);
    }

    /**
     * Collects each client's author at the start of that stride. Each segment names its authors afresh, so this needs the tables of the
     * strides since the segment's start. Returns false if one of them is absent.
     */
    boolean collectAuthors(long stride, Int2IntHashMap into) {
        for (long earlier = geometry.segmentStart(stride); earlier < stride; earlier += geometry.strideBytes()) {
            long table = directory.get(earlier);
            if (table == ABSENT) {
                return false;
            }
            for (int i = 0, count = ring.getInt(table + COUNT); i < count; i++) {
                int author = ring.getInt(line(table, i) + AUTHOR);
                if (author != UNSAID) {
                    into.put(ring.getInt(line(table, i)), author);
                }
            }
        }
        return true;
    }

    void clear() {
        directory.clear();
        head = tail;
    }

    /** No stride starts at an odd position. */
    private static long keyOfSegment(long segment) {
        return segment + 1;
    }

    private static long line(long table, int index) {
        return table + HEADER_BYTES + (long) index * LINE_BYTES;
    }

    private static int tableBytes(int count) {
        return Math.max(MIN_TABLE_BYTES, HEADER_BYTES + count * LINE_BYTES);
    }

    private long find(long key, int client) {
        long table = directory.get(key);
        for (int low = 0, high = ring.getInt(table + COUNT) - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int found = ring.getInt(line(table, middle));
            if (found == client) {
                return line(table, middle);
            } else if (found < client) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ABSENT;
    }

    private void noteLastSeq(int client, long seq) {
        int line = lineOf(client);
        lastSeqs[line] = seq;
    }

    private int lineOf(int client) {
        int line = lineOfClient.get(client);
        if (line < 0) {
            line = lineOfClient.size();
            if (line == clients.length) {
                clients = Arrays.copyOf(clients, 2 * line);
                authors = Arrays.copyOf(authors, 2 * line);
                lastSeqs = Arrays.copyOf(lastSeqs, 2 * line);
            }
            lineOfClient.put(client, line);
            clients[line] = client;
            authors[line] = UNSAID;
            lastSeqs[line] = 0;
        }
        return line;
    }

    /** A line is no longer than the shortest frame, so a table is hardly longer than a stride, and always fits. */
    private void append(long key) {
        if (ring == null) {
            ring = new Ring(memory.allocate(Math.max(MIN_RING_BYTES, geometry.segmentBytes() / 2)));
        }
        int count = lineOfClient.size();
        for (; tail + tableBytes(count) - head > ring.capacity(); head += tableBytes(ring.getInt(head + COUNT))) {
            directory.remove(ring.getLong(head));
        }
        ring.putLong(tail, key);
        ring.putInt(tail + COUNT, count);
        Arrays.sort(clients, 0, count);
        for (int i = 0; i < count; i++) {
            int met = lineOfClient.get(clients[i]);
            ring.putInt(line(tail, i), clients[i]);
            ring.putInt(line(tail, i) + AUTHOR, authors[met]);
            ring.putLong(line(tail, i) + LAST_SEQ, lastSeqs[met]);
        }
        directory.put(key, tail);
        tail += tableBytes(count);
        lineOfClient.clear();
    }
}
