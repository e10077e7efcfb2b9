package io.kestrel.client.feed;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Notices a source that answers but supplies nothing, as when its disk hangs or its large datagrams are dropped. The patience
 * doubles with each source that is left in vain, so that a store which is slow for all of them is waited for in the end.
 */
final class StallDetector {
    private static final long FIRST_PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_PATIENCE_NS = TimeUnit.SECONDS.toNanos(16);

    /** A longer gap between two looks is the reader's own pause, which says nothing about its source. */
    private static final long MAX_STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** So that a crowd does not leave all at once. */
    private final double stretch;

    private long patienceNs = FIRST_PATIENCE_NS;
    private long waitedNs;
    private long lookedNs;
    private long received;

    StallDetector(RandomGenerator random) {
        this.stretch = random.nextDouble(1, 2);
    }

    /** Another source, or another question, starts with a clean record. */
    void restart() {
        waitedNs = 0;
    }

    /**
     * Returns true each time that the patience runs out.
     *
     * @param isOwed the source has been asked for something that it has, and the reader has room for it
     */
    boolean isStalled(boolean isOwed, long position, long nowNs) {
        boolean hasMoved = position != received;
        patienceNs = hasMoved ? FIRST_PATIENCE_NS : patienceNs;
        waitedNs = hasMoved || !isOwed ? 0 : waitedNs + Math.clamp(nowNs - lookedNs, 0, MAX_STEP_NS);
        received = position;
        lookedNs = nowNs;
        if (waitedNs < patienceNs * stretch) {
            return false;
        }
        waitedNs = 0;
        patienceNs = Math.min(MAX_PATIENCE_NS, 2 * patienceNs);
        return true;
    }
}
