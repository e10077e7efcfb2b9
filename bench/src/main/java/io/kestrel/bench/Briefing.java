package io.kestrel.bench;

import io.kestrel.client.Via;
import java.io.Serializable;
import java.util.List;

/**
 * All that one process must know to run its rows of subscribers.
 *
 * @param firstPosition messages before this are not of the run, and nor are those of other clients than the run's
 * @param timingMask a subscriber times one delivery in this many plus one, which is a power of two
 * @param maySpin false if the reading threads are so many that each must sleep whenever it has nothing to do
 * @param hasLaggard whether subscriber 0 is to heed {@link Board#dawdleNs}
 */
record Briefing(
        List<Seating.Row> rows,
        Via via,
        Payloads payloads,
        int firstClient,
        int clients,
        long firstPosition,
        Plan.Period period,
        int timingMask,
        boolean maySpin,
        boolean hasLaggard)
        implements Serializable {
    /** With more deliveries than this, only a share is timed: the clock would cost more than the rest. */
    private static final double TIMINGS_PER_SECOND = 125_000;

    /** A reader of blocks must walk one to find the message that is to be timed. */
    private static final double BLOCK_TIMINGS_PER_SECOND = 10_000;

    /** More subscribers over UDP sleep until a datagram comes, as real ones do. Spinning would take half a core from a thread that feeds them. */
    private static final int MAX_SPINNING_OVER_UDP = 16;

    static Briefing of(Rig rig, Seating seating, int process, long firstPosition) {
        Plan plan = rig.plan();
        Plan.Audience audience = plan.audience();
        boolean isAllBlocks =
                audience.interests().blocks() && audience.interests().wholeStream() == audience.subscribers();
        double timingsPerSecond = isAllBlocks ? BLOCK_TIMINGS_PER_SECOND : TIMINGS_PER_SECOND;
        return new Briefing(
                seating.rowsOf(process),
                audience.via(),
                rig.payloads(),
                plan.load().firstClient(),
                plan.load().clients(),
                firstPosition,
                plan.period(),
                Integer.highestOneBit(Math.max(1, (int) (seating.deliveriesPerSecond() / timingsPerSecond))) - 1,
                audience.via() == Via.UDP
                        ? audience.subscribers() <= MAX_SPINNING_OVER_UDP
                        : seating.busyThreads() < Rig.CORES,
                plan.hasLaggard());
    }
}
