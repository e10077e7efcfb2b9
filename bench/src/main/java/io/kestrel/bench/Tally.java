package io.kestrel.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;

/** What became of one loader's messages. Failures count over the whole run; the rest, over its measured part. */
final class Tally {
    /** At higher rates, only a share of the offers' delays is recorded. Every latency is. */
    private static final double TIMED_OFFERS_PER_SECOND = 250_000;

    final Latencies latencies;
    final Silences silences;
    final WorstWaits worstWaits;
    final SampledMessages sampled;
    final List<GatewayTally> gateways = new ArrayList<>();
    /** How long after a message could have been offered the loader did so. Unlike {@link #offerDelays}, this leaves out back-pressure. */
    final Histogram lateness = Latencies.fine();
    /** By the slot in which the acknowledgment came. */
    final long[] sequencedBySlot;

    /** The warm-up's, and then the rest. */
    private final Histogram[] offerDelays = {Latencies.fine(), Latencies.fine()};

    private final int offerSamplingMask;
    private int offers;

    long sequenced;
    long lastSequencedNs;
    long refused;
    long unknown;
    /** Due, but still held back when the run gave up. */
    long neverSent;

    Tally(Plan plan) {
        Traffic traffic = plan.load().traffic();
        long endNs = traffic.durationNs() + Bench.MAX_DRAIN_NS;
        offerSamplingMask = Integer.highestOneBit(Math.max(1, (int) (traffic.rate() / TIMED_OFFERS_PER_SECOND))) - 1;
        latencies = new Latencies(plan);
        silences = new Silences(-traffic.warmupNs(), endNs);
        worstWaits = new WorstWaits(-traffic.warmupNs(), traffic.durationNs());
        sampled = new SampledMessages(traffic);
        sequencedBySlot = new long[(int) (endNs / Latencies.SLOT_NS) + 1];
    }

    /** @param unblockedNs when back-pressure on the message's gateway last ended */
    void onOffered(long dueNs, long unblockedNs, long nowNs) {
        if ((offers++ & offerSamplingMask) != 0) {
            return;
        }
        lateness.recordValueWithCount(
                Math.clamp(nowNs - Math.max(dueNs, unblockedNs), 0, Latencies.MAX_NS), isMeasured(dueNs));
        offerDelays[isMeasured(dueNs)].recordValue(Math.min(nowNs - dueNs, Latencies.MAX_NS));
    }

    /** From due until the client library took the message: back-pressure, or else a loader that cannot keep up. */
    Histogram offerDelays() {
        return offerDelays[1];
    }

    void onSequenced(long dueNs, long nowNs) {
        sequenced += isMeasured(dueNs);
        sequencedBySlot[Math.clamp(nowNs / Latencies.SLOT_NS, 0, sequencedBySlot.length - 1)] += isMeasured(nowNs);
        lastSequencedNs = nowNs;
    }

    /** For every message, whatever its outcome. */
    void recordLatency(long dueNs, long nowNs) {
        latencies.record(dueNs, nowNs);
        worstWaits.record(dueNs, nowNs);
    }

    long unacknowledged() {
        return refused + unknown + neverSent;
    }

    void add(Tally other) {
        latencies.add(other.latencies);
        offerDelays().add(other.offerDelays());
        silences.add(other.silences);
        worstWaits.add(other.worstWaits);
        sampled.add(other.sampled);
        gateways.addAll(other.gateways);
        lateness.add(other.lateness);
        Arrays.setAll(sequencedBySlot, slot -> sequencedBySlot[slot] + other.sequencedBySlot[slot]);
        sequenced += other.sequenced;
        lastSequencedNs = Math.max(lastSequencedNs, other.lastSequencedNs);
        refused += other.refused;
        unknown += other.unknown;
        neverSent += other.neverSent;
    }

    /** 1 or 0, without a branch, for the reason given in {@link Latencies}. */
    static int isMeasured(long atNs) {
        return (int) (~atNs >>> 63);
    }
}
