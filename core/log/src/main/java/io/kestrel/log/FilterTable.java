package io.kestrel.log;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds the readers whose {@link Filter}s pass a message, at a cost that follows their number and not that of all readers. It is an
 * inverted index from topics and client IDs to readers, which its one thread numbers from 0 up. Events are the owner's business.
 *
 * <p>A filter that spans too many numbers to list, or that comes when the lists are full, goes into a {@link RangeIndex} instead. That
 * takes less memory, but each reader that it names must then be checked.
 */
public final class FilterTable {
    /** How many numbers all the tables of a server may list together, and the most heap that those tables then take. */
    public static final int MAX_ENTRIES = 1 << 18;

    public static final int MAX_BYTES = 26 << 20;

    private static final int ENTRIES_PER_BUCKET = 16;
    private static final int MIN_BUCKETS = 1024;

    private final int maxEntries;
    private final Lists byTopic;
    private final Lists byClient;
    private final RangeIndex topicRanges;
    private final RangeIndex clientRanges;
    private final BitSet listed = new BitSet();
    private final IntConsumer check = this::check;

    /** The readers that want every message. */
    private int[] unfiltered = {};
    /** By reader; null for a number that is not in use. */
    private Filter[] filters = {};

    /** By reader: the last of the {@link #searches} that checked it. */
    private long[] checkedIn = {};

    private int[] merged = {};
    private int[] matches = {};
    private int unlisted;

    // The present search's.
    private long searches;
    private int soughtClient;
    private long soughtTopic;
    private int found;

    public FilterTable() {
        this(MAX_ENTRIES);
    }

    /** @param maxEntries how many numbers it may list, counted once for each reader that names them */
    public FilterTable(int maxEntries) {
        int buckets = Math.max(MIN_BUCKETS, Integer.highestOneBit(maxEntries / ENTRIES_PER_BUCKET));
        this.maxEntries = maxEntries;
        this.byTopic = new Lists(maxEntries);
        this.byClient = new Lists(maxEntries);
        this.topicRanges = new RangeIndex(buckets);
        this.clientRanges = new RangeIndex(buckets);
    }

    public void add(int reader, Filter filter) {
        if (reader >= filters.length) {
            filters = Arrays.copyOf(filters, 2 * reader + 1);
            merged = new int[filters.length];
            checkedIn = new long[filters.length];
        }
        Invariant.requireEqual(filters[reader] == null ? 0 : 1, 0, "a reader is in a table of filters only once");
        filters[reader] = filter;
        double span = span(filter.topics()) + span(filter.clients());
        if (filter.passesAllMessages()) {
            unfiltered = RangeIndex.with(unfiltered, reader);
        } else if (span > Math.min(2 * Filter.MAX_RANGES, maxEntries - byTopic.entries - byClient.entries)) {
            topicRanges.add(reader, filter.topics());
            clientRanges.add(reader, filter.clients());
        } else {
            listed.set(reader);
            forEach(filter.topics(), topic -> byTopic.add(topic, reader));
            forEach(filter.clients(), client -> byClient.add(client, reader));
        }
        unlisted += listed.get(reader) ? 0 : 1;
    }

    /** The reader must have been added. */
    public void remove(int reader) {
        Filter filter = filters[reader];
        unlisted -= listed.get(reader) ? 0 : 1;
        if (filter.passesAllMessages()) {
            unfiltered = RangeIndex.without(unfiltered, reader);
        } else if (listed.get(reader)) {
            listed.clear(reader);
            forEach(filter.topics(), topic -> byTopic.remove(topic, reader));
            forEach(filter.clients(), client -> byClient.remove(client, reader));
        } else {
            topicRanges.remove(reader, filter.topics());
            clientRanges.remove(reader, filter.clients());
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
        if (byClient.entries == 0 && unlisted == 0) {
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
        System.arraycopy(unfiltered, 0, matches, count, unfiltered.length);
        searches++;
        soughtClient = client;
        soughtTopic = topic;
        found = count + unfiltered.length;
        topicRanges.forEachCandidate(topic, check);
        clientRanges.forEachCandidate(client, check);
        return found;
    }

    private void check(int reader) {
        if (checkedIn[reader] != searches && filters[reader].passes(soughtClient, soughtTopic)) {
            matches[found++] = reader;
        }
        checkedIn[reader] = searches;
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
        private final int maxSmall;
        private int[][] small = {};
        int entries;

        Lists(int maxEntries) {
            this.maxSmall = Math.min(MAX_SMALL, maxEntries);
        }

        int[] get(long number) {
            int[] readers = number >= 0 && number < small.length ? small[(int) number] : large.get(number);
            return readers == null ? nobody : readers;
        }

        void add(long number, int reader) {
            put(number, RangeIndex.with(get(number), reader));
            entries++;
        }

        void remove(long number, int reader) {
            put(number, RangeIndex.without(get(number), reader));
            entries--;
        }

        private void put(long number, int[] readers) {
            if (number < maxSmall) {
                if (number >= small.length) {
                    int before = small.length;
                    small = Arrays.copyOf(small, (int) Math.min(maxSmall, 2 * number + 1));
                    Arrays.fill(small, before, small.length, nobody);
                }
                small[(int) number] = readers.length == 0 ? nobody : readers;
            } else if (readers.length > 0) {
                large.put(number, readers);
            } else {
                large.remove(number);
            }
        }
    }
}
