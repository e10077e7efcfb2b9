package io.kestrel.bench;

import java.util.Arrays;

/** What became of one loader's messages. Failures count over the whole run; the rest, over its measured part. */
final class Tally {
    final Latencies latencies;
    final Silences silences;
    /** By the slot in which the acknowledgment came. */
    final long[] sequencedBySlot;

    long sequenced;
    long lastSequencedNs;
    long refused;
    long unknown;
    /** Due, but still held back when the run gave up. */
    long neverSent;

    Tally(Plan plan) {
        Traffic traffic = plan.load().traffic();
        long endNs = traffic.durationNs() + Bench.MAX_DRAIN_NS;
        latencies = new Latencies(plan);
        silences = new Silences(-traffic.warmupNs(), endNs);
        sequencedBySlot = new long[(int) (endNs / Latencies.SLOT_NS) + 1];
    }

    void onSequenced(long dueNs, long nowNs) {
        long measured = ~dueNs >>> 63;
        sequenced += measured;
        sequencedBySlot[Math.clamp(nowNs / Latencies.SLOT_NS, 0, sequencedBySlot.length - 1)] += measured;
        lastSequencedNs = nowNs;
        latencies.record(dueNs, nowNs);
    }

    long unacknowledged() {
        return refused + unknown + neverSent;
    }

    void add(Tally other) {
        latencies.add(other.latencies);
        silences.add(other.silences);
        Arrays.setAll(sequencedBySlot, slot -> sequencedBySlot[slot] + other.sequencedBySlot[slot]);
        sequenced += other.sequenced;
        lastSequencedNs = Math.max(lastSequencedNs, other.lastSequencedNs);
        refused += other.refused;
        unknown += other.unknown;
        neverSent += other.neverSent;
    }
}
