package io.kestrel.archive;

import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A sorted set of segments, named by their first positions. It is a bitmap in pages, so a long archive takes about a bit for each segment,
 * in whatever order a folder lists them. Its owner guards it.
 */
final class SegmentSet implements Iterable<Long> {
    private static final int PAGE_SEGMENTS = 4096;

    private final int segmentBytes;
    /** By the number of each page's first segment. None is empty. */
    private final NavigableMap<Long, BitSet> pages = new TreeMap<>();

    private long size;

    SegmentSet(int segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    long size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean contains(long segment) {
        return Objects.equals(floor(segment), segment);
    }

    void add(long segment) {
        if (!contains(segment)) {
            long number = segment / segmentBytes;
            pages.computeIfAbsent(pageOf(number), _ -> new BitSet()).set(bitOf(number));
            size++;
        }
    }

    void remove(long segment) {
        if (contains(segment)) {
            long number = segment / segmentBytes;
            BitSet page = pages.get(pageOf(number));
            page.clear(bitOf(number));
            if (page.isEmpty()) {
                pages.remove(pageOf(number));
            }
            size--;
        }
    }

    /** There must be one. */
    long first() {
        return ceiling(0);
    }

    /** There must be one. */
    long last() {
        return floor(Long.MAX_VALUE);
    }

    long removeFirst() {
        long first = first();
        remove(first);
        return first;
    }

    /** The first that starts at or after that position, or null. */
    Long ceiling(long position) {
        long number = Math.ceilDiv(position, segmentBytes);
        for (Map.Entry<Long, BitSet> page : pages.tailMap(pageOf(number), true).entrySet()) {
            int bit = page.getValue().nextSetBit((int) Math.max(0, number - page.getKey()));
            if (bit >= 0) {
                return (page.getKey() + bit) * segmentBytes;
            }
        }
        return null;
    }

    /** The last that starts at or before that position, or null. */
    Long floor(long position) {
        long number = Math.floorDiv(position, segmentBytes);
        for (Map.Entry<Long, BitSet> page :
                pages.headMap(number, true).reversed().entrySet()) {
            int bit = page.getValue().previousSetBit((int) Math.min(PAGE_SEGMENTS, number - page.getKey()));
            if (bit >= 0) {
                return (page.getKey() + bit) * segmentBytes;
            }
        }
        return null;
    }

    /** In order. */
    Stream<Long> stream() {
        return Stream.iterate(ceiling(0), Objects::nonNull, segment -> ceiling(segment + 1));
    }

    @Override
    public Iterator<Long> iterator() {
        return stream().iterator();
    }

    private static long pageOf(long number) {
        return number - bitOf(number);
    }

    private static int bitOf(long number) {
        return Math.floorMod(number, PAGE_SEGMENTS);
    }
}
