package io.kestrel.sim.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Bounds the true age of segments without any node's clock. A segment ages from when it is full, which is after each of its messages was offered. */
public final class Ages {
    private final int segmentBytes;
    private final NavigableMap<Long, Long> lastOfferNs = new TreeMap<>();

    Ages(int segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    /** The message at that position was first offered at that time. */
    void onSequenced(long position, long offeredNs) {
        lastOfferNs.merge(position - position % segmentBytes, offeredNs, Math::max);
    }

    /** The first segment that cannot have been full at that time, or the greatest number. */
    public long firstUnfinishedAt(long timeNs) {
        return lastOfferNs.entrySet().stream()
                .filter(segment -> segment.getValue() > timeNs)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
