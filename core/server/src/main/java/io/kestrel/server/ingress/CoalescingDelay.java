package io.kestrel.server.ingress;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.concurrent.TimeUnit;

/**
 * The <i>pace</i>: how long a lane asks each client to gather requests before it sends them. A lane pays for each exchange with a client, and
 * little for the requests in it, so a longer pace makes any load fit. An integral controller finds the shortest pace that leaves the lane a
 * little spare time. journal/pace-follows-the-load.md has the measurements.
 */
final class CoalescingDelay {
    /** Enough for 2,000 busy clients on one lane. */
    private static final int MAX_US = 16_000;

    /** The share of its time that a lane keeps spare at a pace of up to {@link #SHORT_US}. */
    private static final double SPARE = 0.13;

    private static final int SHORT_US = 400;
    /** A sample lasts at least as long as the pace too, since only then has each client acted on the last change. */
    private static final long MIN_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(2);
    /** The share by which the pace changes in a sample, for each share of time by which the lane misses its aim. */
    private static final double GAIN = 0.3;
    /** Changes are in proportion to the pace plus this, so that it can leave 0. */
    private static final int OFFSET_US = 150;
    /** Busy time cannot show by how much a lane is overloaded, so a socket that is never emptied adds this in each sample. */
    private static final int BACKLOG_STEP_US = 400;

    /** Fewer exchanges take under a fifth of a core, so whatever keeps the lane busy is nothing that a pace could cure. */
    private static final long MIN_EXCHANGES_PER_SECOND = 30_000;
    /** Likewise, a backlog with more datagrams than this for each exchange is one of bytes. */
    private static final int MAX_DATAGRAMS_PER_EXCHANGE = 4;
    /** A lane that has slept for this long starts without a pace. */
    private static final long LULL_NS = TimeUnit.MILLISECONDS.toNanos(40);

    /** So hand-offs add at most this part of the pace to a message's wait. */
    private static final int HAND_OFFS_PER_PACE = 12;
    /** A longer gap would save few more wake-ups, and the pipe to the sequencer might fill meanwhile. */
    private static final long MAX_HAND_OFF_GAP_NS = TimeUnit.MICROSECONDS.toNanos(300);

    /** A lane is overworked while it has less than this part of the spare time that the controller aims at. */
    private static final double SATURATED_SPARE = 0.6;

    private static final long SATURATED_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Counters counters;

    private long sampleStartNs;
    private long cycleStartNs;
    private boolean cycleWorked;
    private long busyNs;
    private int datagrams;
    private int exchanges;
    private boolean hasEmptiedSocket;
    private double micros;
    /** Rises while the lane has next to no time to spare, and falls while it has more. */
    private long overworkedNs;

    CoalescingDelay(Counters counters, long nowNs) {
        this.counters = counters;
        this.sampleStartNs = nowNs;
    }

    int micros() {
        return (int) micros;
    }

    /**
     * When a lane that has just handed requests to the sequencer may next do so. Each hand-off wakes a chain of threads on every node, so
     * hand-offs are gathered too, as in interrupt moderation. The times are multiples of a power of two, so that the lanes' coincide.
     */
    long nextHandOffNs(long nowNs) {
        long gapNs = Long.highestOneBit(
                Math.min(MAX_HAND_OFF_GAP_NS, TimeUnit.MICROSECONDS.toNanos(micros()) / HAND_OFFS_PER_PACE));
        return gapNs == 0 ? nowNs : (nowNs + gapNs) & -gapNs;
    }

    /** Whether the lane has been nearly always busy for a while, and no pace has relieved it. */
    boolean isSaturated() {
        return overworkedNs >= SATURATED_NS;
    }

    /** A client has sent something, and none of its earlier requests is still waiting for its turn. */
    void onExchange() {
        exchanges++;
    }

    /** A cycle that worked is followed at once by the next, whose start therefore says how long it took. */
    void onCycle(int received, boolean emptiedSocket, boolean worked, long startNs) {
        busyNs += cycleWorked ? startNs - cycleStartNs : 0;
        cycleStartNs = startNs;
        cycleWorked = worked;
        datagrams += received;
        hasEmptiedSocket |= emptiedSocket;
        long elapsedNs = startNs - sampleStartNs;
        if (elapsedNs < Math.max(MIN_SAMPLE_NS, TimeUnit.MICROSECONDS.toNanos(micros()))) {
            return;
        }
        double load = (double) busyNs / elapsedNs;
        boolean isOverworked = 1 - load < SATURATED_SPARE * spare();
        overworkedNs = Math.clamp(overworkedNs + (isOverworked ? elapsedNs : -elapsedNs), 0, 2 * SATURATED_NS);
        micros = Math.clamp(nextMicros(load, elapsedNs), 0, MAX_US);
        counters.add(Counter.DATAGRAMS_IN, datagrams);
        sampleStartNs = startNs;
        busyNs = 0;
        datagrams = 0;
        exchanges = 0;
        hasEmptiedSocket = false;
    }

    private double nextMicros(double load, long elapsedNs) {
        if (elapsedNs - busyNs > LULL_NS) {
            return 0;
        }
        if (!hasEmptiedSocket && datagrams <= MAX_DATAGRAMS_PER_EXCHANGE * exchanges) {
            return micros + BACKLOG_STEP_US;
        }
        boolean isFutile = exchanges * TimeUnit.SECONDS.toNanos(1) < MIN_EXCHANGES_PER_SECOND * elapsedNs;
        return micros + (micros + OFFSET_US) * GAIN * ((isFutile ? 0 : load) - (1 - spare()));
    }

    /** Spare time shortens the lane's queue and lengthens the pace. Their sum is least by the square-root staffing rule. */
    private double spare() {
        return SPARE * Math.sqrt(SHORT_US / Math.max(SHORT_US, micros + OFFSET_US));
    }
}
