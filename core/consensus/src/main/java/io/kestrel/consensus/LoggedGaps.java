package io.kestrel.consensus;

import io.kestrel.log.Marker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/** Gaps in the log's clock in the order of their positions, each with the most time that it can hide. */
final class LoggedGaps {
    private record Gap(long position, long maxNs) {}

    private final Deque<Gap> gaps = new ArrayDeque<>();

    /** @param maxNs as {@link Marker#maxGapNs} */
    void add(long position, long maxNs) {
        gaps.add(new Gap(position, maxNs));
    }

    void removeLast() {
        gaps.pollLast();
    }

    void clear() {
        gaps.clear();
    }

    /** The position of the first gap after that one, or {@link Long#MAX_VALUE}. */
    long next(long position) {
        return !hasAfter(position)
                ? Long.MAX_VALUE
                : after(position).mapToLong(Gap::position).reduce(Long.MAX_VALUE, Math::min);
    }

    /** The most time that the gaps after that position hide together, or {@link Marker#UNBOUNDED}. */
    long maxUncountedNs(long position) {
        return !hasAfter(position)
                ? 0
                : after(position)
                        .mapToLong(Gap::maxNs)
                        .reduce(0, (sumNs, maxNs) -> sumNs + Math.min(maxNs, Marker.UNBOUNDED - sumNs));
    }

    /** The usual answer is no, and this gives it without allocating. */
    private boolean hasAfter(long position) {
        return !gaps.isEmpty() && gaps.getLast().position > position;
    }

    private Stream<Gap> after(long position) {
        return gaps.reversed().stream().takeWhile(gap -> gap.position > position);
    }
}
