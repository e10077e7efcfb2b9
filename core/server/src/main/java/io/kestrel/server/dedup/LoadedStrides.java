package io.kestrel.server.dedup;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The strides that look-ups have lately read, replaced by the clock algorithm. One read thus answers every client's retries in that
 * stride, with no further search. It is the {@link LookupWorker}'s, except where a method says otherwise.
 */
final class LoadedStrides {
    /** From {@link #find}. */
    static final int NOWHERE = -1;

    static final int SLOTS = 64;

    private final Geometry geometry;
    private final Memory memory;
    private final NumberIndex index;
    /** Each is made when it is first needed, as most nodes never look anything up. */
    private final AtomicReferenceArray<LoadedStride> slots = new AtomicReferenceArray<>(SLOTS);

    private final Long2ObjectHashMap<LoadedStride> byStart = new Long2ObjectHashMap<>();
    private final Int2IntHashMap authors = new Int2IntHashMap(NumberIndex.UNSAID);
    /** How often {@link #forget} has been called. A read that began before the last time counts for nothing. */
    private final AtomicInteger generation = new AtomicInteger();

    private int hand;

    LoadedStrides(Geometry geometry, Memory memory, NumberIndex index) {
        this.geometry = geometry;
        this.memory = memory;
        this.index = index;
    }

    /** For any thread. */
    void forget() {
        generation.incrementAndGet();
    }

    /** For any thread: copies that message from one of so many slots, from the given one on, and returns which. */
    int find(int client, long seq, int firstSlot, int count, FirstCopy into) {
        for (int i = 0; i < count; i++) {
            int slot = (firstSlot + i) % SLOTS;
            LoadedStride stride = slots.get(slot);
            if (stride != null && stride.copyShared(generation.get(), client, seq, into)) {
                return slot;
            }
        }
        return NOWHERE;
    }

    /** Null unless all of that stride that is before {@code end} is here. The index then has it too. */
    LoadedStride get(long start, long end) {
        LoadedStride stride = byStart.get(start);
        if (stride == null
                || stride.generation != generation.get()
                || stride.bytes < Math.min(geometry.strideBytes(), end - start)) {
            return null;
        }
        index.add(start, stride.buffer, stride.bytes);
        return stride;
    }

    /**
     * Makes a stride's messages ready to be copied. Other clients' retries may use it only if the index knows all their authors.
     *
     * @param author that client's at the stride's start, which its search has seen
     */
    void open(LoadedStride stride, int client, int author) {
        stride.wasUsed = true;
        if (!stride.isShared()) {
            authors.clear();
            boolean knowsAll = index.collectAuthors(stride.start, authors);
            if (!knowsAll) {
                authors.put(client, author);
            }
            stride.hashMessages(authors);
            if (knowsAll) {
                stride.share();
            }
        }
    }

    /** Empties a slot to read that stride into. The caller must leave some slots that are not being loaded. */
    LoadedStride claim(long start) {
        LoadedStride stride;
        do {
            stride = nextSlot();
        } while (stride.isLoading || takeSecondChance(stride));
        byStart.remove(stride.start, stride);
        stride.empty();
        stride.start = start;
        stride.isLoading = true;
        stride.generation = generation.get();
        return stride;
    }

    /** @param bytes negative if the read has failed */
    void onLoaded(LoadedStride stride, int bytes) {
        stride.isLoading = false;
        if (bytes > 0) {
            stride.bytes = bytes;
            LoadedStride shorter = byStart.put(stride.start, stride);
            if (shorter != null) {
                shorter.empty();
            }
        }
    }

    private LoadedStride nextSlot() {
        hand = (hand + 1) % SLOTS;
        if (slots.get(hand) == null) {
            slots.set(hand, new LoadedStride(geometry, memory));
        }
        return slots.get(hand);
    }

    private static boolean takeSecondChance(LoadedStride stride) {
        boolean wasUsed = stride.wasUsed;
        stride.wasUsed = false;
        return wasUsed;
    }
}
