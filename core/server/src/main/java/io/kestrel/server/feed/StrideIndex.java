package io.kestrel.server.feed;

import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.Ranges;
import io.kestrel.log.Topic;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A verified copy of a stride's committed part, with the topic and client ID of each message in plain arrays. A feed's filtered readers share it, so
 * the stream is copied, verified and parsed once, and each reader pays only for a scan of the arrays.
 */
final class StrideIndex {
    /** Stands in the array of topics for an event. */
    private static final long EVENT = Topic.NONE - 1;

    private static final int FIRST_CAPACITY = 256;

    final UnsafeBuffer bytes;

    /** For the cache's choice of which index to reuse. */
    long usedAt;

    private final Chain chain;
    private final IntArrayList batchOffsets = new IntArrayList();
    /** For each batch, the index of its first entry. */
    private final IntArrayList firstEntries = new IntArrayList();

    private long stride = -1;
    private long[] topics = new long[FIRST_CAPACITY];
    private int[] clients = new int[FIRST_CAPACITY];
    private int entries;

    StrideIndex(Memory memory, Geometry geometry) {
        this.bytes = memory.allocate(geometry.strideBytes());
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
        firstEntries.clear();
        entries = 0;
    }

    /** Takes in what the caller has copied into {@link #bytes}, up to that position or the first batch that does not verify. */
    void extendTo(long copiedEnd) {
        while (chain.extend(bytes, (int) (end() - stride), copiedEnd - end()) == Chain.Link.JOINED) {
            Batch batch = chain.batch();
            batchOffsets.addInt((int) (batch.position() - stride));
            firstEntries.addInt(entries);
            while (batch.nextFrame()) {
                if (batch.isMessage()) {
                    add(batch.topic(), batch.client());
                } else if (Frame.isEvent(batch.type())) {
                    add(EVENT, -1);
                }
            }
        }
    }

    /** The start of the batch that holds that position, which must be before {@link #end}. */
    long batchAt(long position) {
        return stride + batchOffsets.getInt(lastAtMost(batchOffsets, (int) (position - stride)));
    }

    /**
     * The start of the first batch that may have something for that filter, counting from the one that holds that position; or {@link #end}.
     * Only the least and greatest numbers of the filter are compared, so the caller must still test each frame.
     */
    long firstCandidate(long position, Filter filter) {
        long firstTopic = least(filter.topics());
        long lastTopic = greatest(filter.topics());
        long firstClient = least(filter.clients());
        long lastClient = greatest(filter.clients());
        int entry = firstEntries.getInt(lastAtMost(batchOffsets, (int) (position - stride)));
        for (; entry < entries; entry++) {
            long topic = topics[entry];
            long client = clients[entry];
            // Negative unless one of the two is in its range. Four comparisons instead would be mispredicted half of
            // the time.
            long isOutside =
                    ((topic - firstTopic) | (lastTopic - topic)) & ((client - firstClient) | (lastClient - client));
            if (isOutside >= 0 || topic == EVENT) {
                return stride + batchOffsets.getInt(lastAtMost(firstEntries, entry));
            }
        }
        return end();
    }

    private static long least(Ranges ranges) {
        return ranges.count() == 0 ? 0 : ranges.first(0);
    }

    private static long greatest(Ranges ranges) {
        return ranges.count() == 0 ? -1 : ranges.last(ranges.count() - 1);
    }

    /** Binary search for the last element that does not exceed the value. */
    private static int lastAtMost(IntArrayList sorted, int value) {
        int low = 0;
        for (int high = sorted.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (sorted.getInt(middle) <= value) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private void add(long topic, int client) {
        if (entries == topics.length) {
            topics = Arrays.copyOf(topics, 2 * entries);
            clients = Arrays.copyOf(clients, 2 * entries);
        }
        topics[entries] = topic;
        clients[entries++] = client;
    }
}
