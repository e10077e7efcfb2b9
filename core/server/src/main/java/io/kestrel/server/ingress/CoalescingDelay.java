package io.kestrel.server.ingress;

import java.util.concurrent.TimeUnit;

/**
 * The <i>pace</i>: how long a lane asks each client to gather requests before it sends them. A lane pays for each exchange with a client, and
 * little for the requests in it, so a longer pace makes any load fit. An integral controller holds the lane's busy time at {@link #AIM}: a
 * message waits half the pace on average, but far longer in the queue of a lane that is always busy. See journal/pacing.md.
 */
final class CoalescingDelay {
    /** Enough for all of a node's sessions on one lane, and well under a gateway's patience with a silent leader. */
    static final int MAX_US = 16_000;

    private static final double AIM = 0.87;
    /** A sample lasts at least as long as the pace too, since only then has each client acted on the last change. */
    private static final long MIN_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(2);
    /** The share by which the pace changes in a sample, for each share of time by which the lane misses its aim. */
    private static final double GAIN = 0.5;
    /** Changes are in proportion to the pace plus this, so that it can leave 0. */
    private static final int OFFSET_US = 150;
    /** Fewer exchanges take under a fifth of a core, so whatever keeps the lane busy is nothing that a pace could cure. */
    private static final long MIN_EXCHANGES_PER_SECOND = 30_000;
    /** A lane that has slept for this long starts without a pace. */
    private static final long LULL_NS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final double SATURATED_LOAD = 0.92;
    private static final long SATURATED_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private long sampleStartNs;
    private long cycleStartNs;
    private boolean cycleWorked;
    private long busyNs;
    private int exchanges;
    private boolean hasEmptiedSocket;
    private double micros;
    /** Rises while the lane has no time to spare, and falls while it has. */
    private long overworkedNs;

    CoalescingDelay(long nowNs) {
        this.sampleStartNs = nowNs;
    }

    int micros() {
        return (int) micros;
    }

    /** Whether the lane has been too busy for a while, in spite of the pace. */
    boolean isSaturated() {
        return overworkedNs >= SATURATED_NS;
    }

    /** A client has sent something, and none of its earlier requests is still waiting for its turn. */
    void onExchange() {
        exchanges++;
    }

    /** A cycle that worked is followed at once by the next, whose start therefore says how long it took. Returns whether a sample has ended. */
    boolean onCycle(boolean worked, boolean emptiedSocket, long startNs) {
        busyNs += cycleWorked ? startNs - cycleStartNs : 0;
        cycleStartNs = startNs;
        cycleWorked = worked;
        hasEmptiedSocket |= emptiedSocket;
        long elapsedNs = startNs - sampleStartNs;
        if (elapsedNs < Math.max(MIN_SAMPLE_NS, TimeUnit.MICROSECONDS.toNanos(micros()))) {
            return false;
        }
        double load = (double) busyNs / elapsedNs;
        overworkedNs = Math.clamp(overworkedNs + (load > SATURATED_LOAD ? elapsedNs : -elapsedNs), 0, 2 * SATURATED_NS);
        micros = Math.clamp((micros + OFFSET_US) * factor(load, elapsedNs) - OFFSET_US, 0, MAX_US);
        sampleStartNs = startNs;
        busyNs = 0;
        exchanges = 0;
        hasEmptiedSocket = false;
        return true;
    }

    private double factor(double load, long elapsedNs) {
        if (elapsedNs - busyNs > LULL_NS) {
            return 0;
        }
        // Busy time cannot show by how much a lane is overloaded, and a socket that stays full overflows within
        // milliseconds.
        double factor = hasEmptiedSocket ? 1 + GAIN * (load - AIM) : 2;
        boolean isFutile = exchanges * TimeUnit.SECONDS.toNanos(1) < MIN_EXCHANGES_PER_SECOND * elapsedNs;
        return isFutile ? Math.min(factor, 1 - GAIN / 2) : factor;
    }
}
