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

    private static final int[] NOBODY = {};

    private final Long2ObjectHashMap<int[]> byTopic = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<int[]> byClient = new Long2ObjectHashMap<>();
    private final IntArrayList broad = new IntArrayList();
    /** By reader; null for a number that is not in use. */
    private Filter[] filters = {};

    private int[] matches = {};
    private int entries;

    public void add(int reader, Filter filter) {
        if (reader >= filters.length) {
            filters = Arrays.copyOf(filters, 2 * reader + 1);
            matches = Arrays.copyOf(matches, filters.length);
        }
        Invariant.requireEqual(filters[reader] == null ? 0 : 1, 0, "a reader is in a table of filters only once");
        filters[reader] = filter;
        double span = span(filter.topics()) + span(filter.clients());
        if (filter.passesAllMessages() || span > Math.min(2 * Filter.MAX_RANGES, MAX_ENTRIES - entries)) {
            broad.addInt(reader);
        } else {
            forEach(filter.topics(), topic -> list(byTopic, topic, reader));
            forEach(filter.clients(), client -> list(byClient, client, reader));
        }
    }

    /** The reader must have been added. */
    public void remove(int reader) {
        if (!broad.removeInt(reader)) {
            forEach(filters[reader].topics(), topic -> unlist(byTopic, topic, reader));
            forEach(filters[reader].clients(), client -> unlist(byClient, client, reader));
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
        int[] ofTopic = byTopic.getOrDefault(topic, NOBODY);
        int count = ofTopic.length;
        System.arraycopy(ofTopic, 0, matches, 0, count);
        for (int reader : byClient.isEmpty() ? NOBODY : byClient.getOrDefault(client, NOBODY)) {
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

    /** One of the readers that {@link #match} has counted. */
    public int matched(int index) {
        return matches[index];
    }

    private void list(Long2ObjectHashMap<int[]> lists, long number, int reader) {
        int[] readers = lists.getOrDefault(number, NOBODY);
        int[] longer = Arrays.copyOf(readers, readers.length + 1);
        longer[readers.length] = reader;
        lists.put(number, longer);
        entries++;
    }

    private void unlist(Long2ObjectHashMap<int[]> lists, long number, int reader) {
        int[] others =
                Arrays.stream(lists.remove(number)).filter(it -> it != reader).toArray();
        if (others.length > 0) {
            lists.put(number, others);
        }
        entries--;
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
}
