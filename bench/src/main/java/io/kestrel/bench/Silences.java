package io.kestrel.bench;

import java.util.BitSet;

/** In which ticks a message waited, and in which one was answered. The sets of several threads add up exactly. */
final class Silences {
    static final long TICK_NS = 50_000;

    private final long startNs;
    private final BitSet waited;
    private final BitSet answered;

    /** Grows if it must, but has room from {@code startNs} to {@code endNs}. */
    Silences(long startNs, long endNs) {
        this.startNs = startNs;
        this.waited = new BitSet(tick(endNs) + 1);
        this.answered = new BitSet(tick(endNs) + 1);
    }

    void onWaited(long fromNs, long toNs) {
        waited.set(tick(fromNs), tick(toNs) + 1);
    }

    void onAnswered(long atNs) {
        answered.set(tick(atNs));
    }

    void add(Silences other) {
        waited.or(other.waited);
        answered.or(other.answered);
    }

    /** The longest time after the warm-up in which messages waited and none was answered, to within two ticks. */
    long longestNs() {
        return longestNs(0, (long) waited.length() * TICK_NS + startNs);
    }

    /** The same, of the silences that begin in that period. */
    long longestNs(long fromNs, long toNs) {
        BitSet silent = (BitSet) waited.clone();
        silent.andNot(answered);
        int longest = 0;
        for (int from = silent.nextSetBit(tick(fromNs)); from >= 0 && from <= tick(toNs); ) {
            int to = silent.nextClearBit(from);
            longest = Math.max(longest, to - from);
            from = silent.nextSetBit(to);
        }
        return longest * TICK_NS;
    }

    private int tick(long atNs) {
        return (int) (Math.max(0, atNs - startNs) / TICK_NS);
    }
}
