package io.kestrel.server.dedup;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.lang.invoke.VarHandle;
import org.agrona.BitUtil;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A buffer for one verified stride, with a hash table of its messages. The {@link LookupWorker} fills it, and the consensus thread
 * copies from it under a seqlock, so neither waits for the other.
 */
final class LoadedStride {
    private static final long NOT_SHARED = -1;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    // A place in the table has a frame's offset, which is never 0, and its author.
    private static final int AUTHOR = 4;
    private static final int PLACE_BYTES = 8;

    final UnsafeBuffer buffer;

    // These are the worker's own.
    long start = -1;
    /** How much of the stride it has; 0 while it is empty or being loaded. */
    int bytes;

    boolean isLoading;
    int generation;

    /** The reference bit of the clock algorithm. */
    volatile boolean wasUsed;

    private final UnsafeBuffer table;
    private int places = 1;
    private int timesShared;

    /** The seqlock: the generation in the high half, and in the low a number that no other contents have had. */
    private volatile long stamp = NOT_SHARED;

    LoadedStride(Geometry geometry, Memory memory) {
        this.buffer = memory.allocate(geometry.strideBytes());
        // No message is as short as a header, so this table is never more than two thirds full.
        this.table = memory.allocate(geometry.strideBytes() / Frame.HEADER_BYTES * PLACE_BYTES);
    }

    boolean isShared() {
        return stamp != NOT_SHARED;
    }

    /** Before the buffer is written to. */
    void empty() {
        stamp = NOT_SHARED;
        VarHandle.storeStoreFence();
        bytes = 0;
    }

    /** Makes the table, unless it is shared. {@code authors} has each twin's generation at the stride's start, and is changed. */
    void hashMessages(Int2IntHashMap authors) {
        Batch batch = new Batch();
        int count = 0;
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            for (batch.wrap(buffer, offset); batch.skipToMessage(); ) {
                count++;
            }
        }
        places = Math.min(BitUtil.findNextPositivePowerOfTwo(2 * count + 1), table.capacity() / PLACE_BYTES);
        table.setMemory(0, places * PLACE_BYTES, (byte) 0);
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            for (batch.wrap(buffer, offset); batch.nextFrame(); ) {
                if (batch.isMessage()) {
                    int place = placeOf(batch.client(), batch.seq());
                    table.putInt(place, batch.payloadOffset() - Frame.HEADER_BYTES);
                    table.putInt(place + AUTHOR, Math.max(0, authors.get(batch.client())));
                } else if (NumberIndex.authorAfter(batch) != NumberIndex.UNSAID) {
                    authors.put(batch.client(), NumberIndex.authorAfter(batch));
                }
            }
        }
    }

    /** The client's last number here, or 0. It is for the newest stride, which the index does not have yet. */
    long lastSeqOf(int client) {
        long last = 0;
        Batch batch = new Batch();
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            for (batch.wrap(buffer, offset); batch.skipToMessage(); ) {
                last = batch.client() == client ? batch.seq() : last;
            }
        }
        return last;
    }

    /** After {@link #hashMessages}: lets {@link #copyShared} find them. */
    void share() {
        stamp = (long) generation << Integer.SIZE | (++timesShared & Integer.MAX_VALUE);
    }

    /** For any thread. Returns false, perhaps leaving rubbish in {@code into}, unless it shares that message in that generation. */
    boolean copyShared(int presentGeneration, int client, long seq, FirstCopy into) {
        long before = stamp;
        if (before >> Integer.SIZE != presentGeneration || !copy(client, seq, into)) {
            return false;
        }
        VarHandle.loadLoadFence();
        if (!wasUsed) {
            wasUsed = true;
        }
        return stamp == before;
    }

    /** After {@link #hashMessages}. It stays within its buffers whatever another thread writes to them. */
    boolean copy(int client, long seq, FirstCopy into) {
        int place = placeOf(client, seq);
        int offset = offsetAt(place);
        if (offset == 0 || !holds(offset, client, seq)) {
            return false;
        }
        int frameBytes = Math.min(Frame.bytes(Frame.payloadBytes(buffer, offset)), buffer.capacity() - offset);
        into.copyFrame(buffer, offset, frameBytes);
        into.position = start + offset;
        into.author = table.getInt(place + AUTHOR);
        return true;
    }

    /** Linear probing. The table has no keys, as each is in its frame. */
    private int placeOf(int client, long seq) {
        int mask = places - 1;
        int index = (int) ((client * GOLDEN_RATIO + seq) * GOLDEN_RATIO >>> Integer.SIZE) & mask;
        for (int probes = 0; probes < mask; probes++, index = (index + 1) & mask) {
            int offset = offsetAt(index * PLACE_BYTES);
            if (offset == 0 || holds(offset, client, seq)) {
                break;
            }
        }
        return index * PLACE_BYTES;
    }

    private int offsetAt(int place) {
        return Math.clamp(table.getInt(place), 0, buffer.capacity() - Frame.HEADER_BYTES);
    }

    private boolean holds(int offset, int client, long seq) {
        return Frame.seq(buffer, offset) == seq && Frame.client(buffer, offset) == client;
    }
}
