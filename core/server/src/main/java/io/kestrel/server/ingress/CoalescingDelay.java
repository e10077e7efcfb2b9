package io.kestrel.server.ingress;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.concurrent.TimeUnit;

/**
 * How long a lane asks its clients to leave between datagrams that are not full. Gathering costs each message half of
 * that, but a lane that is nearly always busy costs far more in queueing, so the pace follows the lane's load.
 */
final class CoalescingDelay {
    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final double TOO_BUSY = 0.90;
    private static final double EASY = 0.85;
    private static final int STEP_US = 10;
    private static final int MAX_US = 500;
    private static final int SATURATED_SAMPLES = 50;
    /** Below this, pacing would merge next to nothing, and whatever keeps the lane busy is not packets. */
    private static final int MIN_DATAGRAMS_PER_SAMPLE = 100;

    private final Counters counters;

    private long sampleStartNs;
    private long cycleStartNs;
    private boolean cycleWorked;
    private long busyNs;
    private int datagrams;
    private int micros;
    private int busySamples;

    CoalescingDelay(Counters counters, long nowNs) {
        this.counters = counters;
        this.sampleStartNs = nowNs;
    }

    int micros() {
        return micros;
    }

    /** Whether the lane has been too busy for a while, in spite of the pace. */
    boolean isSaturated() {
        return busySamples >= SATURATED_SAMPLES;
    }

    /** A cycle that worked is followed at once by the next, whose start therefore says how long it took. */
    void onCycle(int received, boolean worked, long startNs) {
        busyNs += cycleWorked ? startNs - cycleStartNs : 0;
        cycleStartNs = startNs;
        cycleWorked = worked;
        datagrams += received;
        long elapsedNs = startNs - sampleStartNs;
        if (elapsedNs < SAMPLE_NS) {
            return;
        }
        double load = (double) busyNs / elapsedNs;
        busySamples = Math.clamp(busySamples + (load > TOO_BUSY ? 1 : -1), 0, 2 * SATURATED_SAMPLES);
        busySamples = load < EASY && elapsedNs > SATURATED_SAMPLES * SAMPLE_NS / 2 ? 0 : busySamples;
        if (datagrams * SAMPLE_NS / elapsedNs < MIN_DATAGRAMS_PER_SAMPLE) {
            micros /= 2;
        } else if (load > TOO_BUSY) {
            micros = Math.min(MAX_US, micros + STEP_US + micros / 8);
        } else if (load < EASY) {
            micros = Math.max(0, micros - STEP_US / 2);
        }
        counters.add(Counter.DATAGRAMS_IN, datagrams);
        sampleStartNs = startNs;
        busyNs = 0;
        datagrams = 0;
    }
}
