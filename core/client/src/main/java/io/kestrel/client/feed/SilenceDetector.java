package io.kestrel.client.feed;

/**
 * Notices within milliseconds that the node from which an {@link Upstream} reads may have died. When the bytes stop, the node is asked for
 * an offer at once. If it does not answer either, it is {@linkplain FeedSource#overdueSinceNs overdue}, and the {@link SourceSelector} asks
 * the other sources too, as in a hedged request.
 */
final class SilenceDetector {
    private static final long NEVER = Long.MAX_VALUE;

    private final HedgeDelay delay = new HedgeDelay();
    private long received;

    /** The reader has needed the archive, and has not been level since. */
    private boolean isReplay;

    /** When bytes last came; {@link #NEVER} once the source has been asked why no more do. */
    private long movedNs = NEVER;

    private long dueNs = NEVER;

    /**
     * Returns whether the sources must be reviewed now.
     *
     * @param spreadNs how long the source takes for a round of all its readers
     */
    boolean poll(FeedSource source, FlowReceiver flow, long spreadNs, long nowNs) {
        // A relay's readers stay with it for longer, as the nodes could not carry them all. So does a replay, which
        // often waits for the
        // disk, and would lose what has been read ahead for it.
        long reached = flow.window.received();
        isReplay = (isReplay || flow.cameFromArchive(reached - 1)) && reached < source.commit;
        if (!flow.isOn() || isReplay || source.mayBeRelay() || source.isOverdue()) {
            dueNs = NEVER;
            return false;
        }
        if (reached != received) {
            received = reached;
            movedNs = nowNs;
        }
        long waitNs = delay.atNs(nowNs) + 2 * (spreadNs + source.roundTripNs);
        long sinceNs = movedNs != NEVER ? movedNs : source.askedSinceNs();
        dueNs = sinceNs == NEVER ? NEVER : sinceNs + waitNs;
        if (nowNs < dueNs) {
            return false;
        }
        if (movedNs != NEVER) {
            movedNs = NEVER;
        } else {
            source.overdueSinceNs = nowNs;
            delay.onRanOut(nowNs);
        }
        source.askSoon(nowNs);
        dueNs = nowNs + waitNs;
        return true;
    }

    /** When to {@link #poll} again if no datagram comes. */
    long dueNs() {
        return dueNs;
    }
}
