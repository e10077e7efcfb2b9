package io.kestrel.client.publish;

import org.agrona.collections.LongArrayList;

/** The numbers that a twin has offered, which it may do in any order: the highest, and the ranges that it has passed over. */
public final class OfferedNumbers {
    private static final int MAX_RANGES = 1024;

    /** The first and the last number of each range, in ascending order. */
    private final LongArrayList skipped = new LongArrayList();

    private long highest;

    public boolean has(long seq) {
        return seq <= highest && rangeOf(seq) < 0;
    }

    /** What is in the stream already, up to {@code lastSequenced}, counts as offered from now on. */
    public void add(long seq, long lastSequenced) {
        highest = Math.max(highest, lastSequenced);
        while (!skipped.isEmpty() && skipped.getLong(1) <= lastSequenced) {
            remove(0);
        }
        int at = rangeOf(seq);
        if (seq > highest) {
            insert(skipped.size(), highest + 1, seq - 1);
            highest = seq;
        } else if (at >= 0) {
            long first = skipped.getLong(at);
            long last = skipped.getLong(at + 1);
            remove(at);
            insert(at, seq + 1, last);
            insert(at, first, seq - 1);
        }
    }

    private int rangeOf(long seq) {
        for (int at = 0; at < skipped.size() && skipped.getLong(at) <= seq; at += 2) {
            if (seq <= skipped.getLong(at + 1)) {
                return at;
            }
        }
        return -1;
    }

    private void insert(int at, long first, long last) {
        if (first <= last && skipped.size() < 2 * MAX_RANGES) {
            skipped.addLong(at, last);
            skipped.addLong(at, first);
        }
    }

    private void remove(int at) {
        skipped.removeAt(at);
        skipped.removeAt(at);
    }
}
