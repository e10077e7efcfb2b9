package io.kestrel.bench;

import java.io.Serial;
import java.io.Serializable;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The longest latency among the messages due in each millisecond, as the exact time of a fault is known only afterwards. */
final class WorstWaits implements Serializable {
    @Serial
    private static final long serialVersionUID = 1;

    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long AFTER_NS = TimeUnit.SECONDS.toNanos(1);

    private final long startNs;
    private final long[] longestNs;

    WorstWaits(Plan.Period period) {
        this(-period.warmupNs(), period.durationNs());
    }

    WorstWaits(long startNs, long endNs) {
        this.startNs = startNs;
        this.longestNs = new long[(int) ((endNs - startNs) / TICK_NS) + 1];
    }

    void record(long dueNs, long nowNs) {
        int tick = tick(dueNs);
        longestNs[tick] = Math.max(longestNs[tick], nowNs - dueNs);
    }

    void add(WorstWaits other) {
        Arrays.setAll(longestNs, tick -> Math.max(longestNs[tick], other.longestNs[tick]));
    }

    /** The longest latency of any message that was waiting at that time, or due in the second after it, to within a tick. */
    long aroundNs(long atNs) {
        long worstNs = 0;
        for (int tick = 0; tick <= tick(atNs + AFTER_NS); tick++) {
            boolean wasAnsweredBefore = startNs + (tick + 1) * TICK_NS + longestNs[tick] <= atNs;
            worstNs = wasAnsweredBefore ? worstNs : Math.max(worstNs, longestNs[tick]);
        }
        return worstNs;
    }

    private int tick(long atNs) {
        return Math.clamp((atNs - startNs) / TICK_NS, 0, longestNs.length - 1);
    }
}
