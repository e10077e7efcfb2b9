package io.kestrel.log;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds the readers whose {@link Filter}s pass a message, at a cost that follows their number and not that of all readers. It is an
 * inverted index from topics and client IDs to readers, which its one thread numbers from 0 up. Events are the owner's business.
 *
 * <p>A filter that spans too many numbers to list is <i>broad</i>, and is asked about each message instead.
 */
public final class FilterTable {
    /** Bounds the table's memory. Filters that come when it is full count as broad. */
    private static final int MAX_ENTRIES = 1 << 18;

    private final Lists byTopic = new Lists();
    private final Lists byClient = new Lists();
    private final IntArrayList broad = new IntArrayList();
    /** By reader; null for a number that is not in use. */
    private Filter[] filters = {};

    private int[] merged = {};
    private int[] matches = {};

    public void add(int reader, Filter filter) {
        if (reader >= filters.length) {
            filters = Arrays.copyOf(filters, 2 * reader + 1);
            merged = new int[filters.length];
        }
        Invariant.requireEqual(filters[reader] == null ? 0 : 1, 0, "a reader is in a table of filters only once");
        filters[reader] = filter;
        double span = span(filter.topics()) + span(filter.clients());
        if (filter.passesAllMessages()
                || span > Math.min(2 * Filter.MAX_RANGES, MAX_ENTRIES - byTopic.entries - byClient.entries)) {
            broad.addInt(reader);
        } else {
            forEach(filter.topics(), topic -> byTopic.add(topic, reader));
            forEach(filter.clients(), client -> byClient.add(client, reader));
        }
    }

    /** The reader must have been added. */
    public void remove(int reader) {
        if (!broad.removeInt(reader)) {
            forEach(filters[reader].topics(), topic -> byTopic.remove(topic, reader));
            forEach(filters[reader].clients(), client -> byClient.remove(client, reader));
        }
        filters[reader] = null;
    }

    /**
     * Returns how many readers want that message, and keeps them for {@link #matched} until the next call, whoever is added or
     * removed meanwhile. Each is there once, in no particular order.
     *
     * @param topic may be {@link Topic#NONE}
     */
    public int match(int client, long topic) {
        int[] ofTopic = byTopic.get(topic);
        int count = ofTopic.length;
        if (byClient.entries == 0 && broad.isEmpty()) {
            matches = ofTopic;
            return count;
        }
        matches = merged;
        System.arraycopy(ofTopic, 0, matches, 0, count);
        for (int reader : byClient.get(client)) {
            if (!filters[reader].topics().contains(topic)) {
                matches[count++] = reader;
            }
        }
        for (int i = 0; i < broad.size(); i++) {
            if (filters[broad.getInt(i)].passes(client, topic)) {
                matches[count++] = broad.getInt(i);
            }
        }
        return count;
    }

    /** Starts with the readers that {@link #match} has counted. The caller must not change it. */
    public int[] matches() {
        return matches;
    }

    /** One of the readers that {@link #match} has counted. */
    public int matched(int index) {
        return matches[index];
    }

    /** How many numbers there are. A long could overflow. */
    private static double span(Ranges ranges) {
        double numbers = ranges.count();
        for (int range = 0; range < ranges.count(); range++) {
            numbers += (double) (ranges.last(range) - ranges.first(range));
        }
        return numbers;
    }

    private static void forEach(Ranges ranges, LongConsumer action) {
        for (int range = 0; range < ranges.count(); range++) {
            for (long step = 0; step <= ranges.last(range) - ranges.first(range); step++) {
                action.accept(ranges.first(range) + step);
            }
        }
    }

    /** A list of readers for each number. The lists are replaced and never changed. Small numbers index an array, as probing a map mispredicts a branch. */
    private static final class Lists {
        private static final int MAX_SMALL = 1 << 16;

        /** Not static: it would lie beside a process's first table, and other threads' reads would slow that one's writes (false sharing). */
        private final int[] nobody = {};

        private final Long2ObjectHashMap<int[]> large = new Long2ObjectHashMap<>();
        private int[][] small = {};
        int entries;

        int[] get(long number) {
            int[] readers = number >= 0 && number < small.length ? small[(int) number] : large.get(number);
            return readers == null ? nobody : readers;
        }

        void add(long number, int reader) {
            int[] longer = Arrays.copyOf(get(number), get(number).length + 1);
            longer[longer.length - 1] = reader;
            put(number, longer);
            entries++;
        }

        void remove(long number, int reader) {
            put(number, Arrays.stream(get(number)).filter(it -> it != reader).toArray());
            entries--;
        }

        private void put(long number, int[] readers) {
            if (number < MAX_SMALL) {
                if (number >= small.length) {
                    int before = small.length;
                    small = Arrays.copyOf(small, (int) Math.min(MAX_SMALL, 2 * number + 1));
                    Arrays.fill(small, before, small.length, nobody);
                }
                small[(int) number] = readers;
            } else if (readers.length > 0) {
                large.put(number, readers);
            } else {
                large.remove(number);
            }
        }
    }
}
