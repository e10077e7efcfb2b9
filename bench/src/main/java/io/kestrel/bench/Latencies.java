package io.kestrel.bench;

import java.io.Serial;
import java.io.Serializable;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * One thread's latencies, filed by when each message was due: finely by phase of the run, and coarsely by slot. Recording
 * has no branch on the time, since the compiler would throw the code away just as the measured part began.
 */
final class Latencies implements Serializable {
    @Serial
    private static final long serialVersionUID = 1;

    static final long SLOT_NS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long MAX_NS = TimeUnit.MINUTES.toNanos(10);

    private static final long AROUND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int BEFORE_FAULT = 2;
    private static final int AFTER_FAULT = 3;

    /** After the warm-up, phase 0: the early part, the seconds before and after the first fault, and the rest. */
    private final long[] phaseStartsNs;

    private final Histogram[] phases;
    private final int warmupSlots;
    private final IntCountsHistogram[] slots;

    Latencies(Plan plan) {
        this(plan.period());
    }

    Latencies(Plan.Period period) {
        long faultNs = period.firstFaultNs();
        phaseStartsNs = new long[] {0, Math.max(0, faultNs - AROUND_NS), faultNs, faultNs + AROUND_NS};
        phases = new Histogram[phaseStartsNs.length + 1];
        Arrays.setAll(phases, _ -> fine());
        warmupSlots = (int) (period.warmupNs() / SLOT_NS) + 1;
        slots = new IntCountsHistogram[warmupSlots + (int) Math.ceilDiv(period.durationNs(), SLOT_NS)];
        Arrays.setAll(slots, _ -> coarse());
    }

    void record(long dueNs, long nowNs) {
        long latencyNs = Math.clamp(nowNs - dueNs, 0, MAX_NS);
        int phase = 0;
        for (long startNs : phaseStartsNs) {
            phase += (int) (startNs - 1 - dueNs >>> 63);
        }
        phases[phase].recordValue(latencyNs);
        slots[Math.clamp((dueNs + warmupSlots * SLOT_NS) / SLOT_NS, 0, slots.length - 1)].recordValue(latencyNs);
    }

    void add(Latencies other) {
        for (int i = 0; i < phases.length; i++) {
            phases[i].add(other.phases[i]);
        }
        for (int i = 0; i < slots.length; i++) {
            slots[i].add(other.slots[i]);
        }
    }

    /** All but the warm-up. */
    Histogram measured() {
        Histogram all = fine();
        Arrays.stream(phases).skip(1).forEach(all::add);
        return all;
    }

    Histogram beforeFault() {
        return phases[BEFORE_FAULT];
    }

    Histogram afterFault() {
        return phases[AFTER_FAULT];
    }

    int measuredSlots() {
        return slots.length - warmupSlots;
    }

    AbstractHistogram slot(int slot) {
        return slots[warmupSlots + slot];
    }

    /** Of the measured slots that this time touches. */
    AbstractHistogram between(long fromNs, long toNs) {
        IntCountsHistogram all = coarse();
        for (int slot = (int) Math.max(0, fromNs / SLOT_NS); slot < measuredSlots() && slot * SLOT_NS < toNs; slot++) {
            all.add(slot(slot));
        }
        return all;
    }

    /**
     * How long after a fault the p99 of a slot was again within twice that of the second before the first fault. Empty
     * if it never was, or if there is nothing to compare with.
     */
    OptionalLong recoveredNs(long faultNs) {
        int firstFault = (int) (phaseStartsNs[AFTER_FAULT - 1] / SLOT_NS);
        IntCountsHistogram earlier = coarse();
        for (int slot = Math.max(-warmupSlots, firstFault - (int) (AROUND_NS / SLOT_NS)); slot < firstFault; slot++) {
            earlier.add(slot(slot));
        }
        long limitNs = 2 * earlier.getValueAtPercentile(99);
        int struck = (int) (faultNs / SLOT_NS);
        // A fault late in its slot may show only in the next.
        boolean showsLater = struck + 1 < measuredSlots() && slot(struck + 1).getValueAtPercentile(99) > limitNs;
        for (int slot = showsLater ? struck + 1 : struck; slot < measuredSlots() && limitNs > 0; slot++) {
            if (slot(slot).getTotalCount() > 0 && slot(slot).getValueAtPercentile(99) <= limitNs) {
                return OptionalLong.of(Math.max(0, slot * SLOT_NS - faultNs));
            }
        }
        return OptionalLong.empty();
    }

    static Histogram fine() {
        return new Histogram(64, MAX_NS, 3);
    }

    static IntCountsHistogram coarse() {
        return new IntCountsHistogram(512, MAX_NS, 1);
    }
}
