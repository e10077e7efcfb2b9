package io.kestrel.client.feed;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Whether a reader that was live has fallen behind for want of bytes, and gains nothing on its source. It goes by
 * trials: each asks whether the reader reaches, within its patience, what was committed when the trial began.
 */
final class LagDetector {
    private static final long LEVEL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long FIRST_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long MAX_PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);
    /** So long must it be level to be impatient again: a crowd that no node can serve is level now and then. */
    private static final long SETTLED_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int PATIENCES_AVOIDED = 4;
    private static final long NONE = -1;

    private final RandomGenerator random;

    private boolean wasLive;
    private boolean isStranded;
    private long patienceNs = FIRST_PATIENCE_NS;
    /** So that a source's readers leave one by one, and the last need not. */
    private double stretch;

    private long mostRoomBytes;
    private long waitedNs = Long.MIN_VALUE;
    private long behindNs = Long.MIN_VALUE;

    private long trialStartNs;
    private long trialCommit = NONE;
    private long trialReceived;

    LagDetector(RandomGenerator random) {
        this.random = random;
        this.stretch = random.nextDouble(1, 2);
    }

    /** The verdict of the last trial. */
    boolean isStranded() {
        return isStranded;
    }

    void restart() {
        isStranded = false;
        trialCommit = NONE;
    }

    /** Its socket was empty. If its ring is full, it is itself the slow one. */
    void onIdle(long roomBytes, long nowNs) {
        mostRoomBytes = Math.max(mostRoomBytes, roomBytes);
        waitedNs = roomBytes > mostRoomBytes / 2 ? nowNs : waitedNs;
    }

    /** The source has said how far the stream goes. */
    void onCommit(long commit, long received, long nowNs) {
        if (trialCommit == NONE || isTrialOver(commit, received, nowNs)) {
            trialStartNs = nowNs;
            trialCommit = commit;
            trialReceived = received;
        }
    }

    /** Returns for how long the source that it has left is to be avoided. */
    long onMoved() {
        boolean fled = isStranded;
        restart();
        if (!fled) {
            return 0;
        }
        patienceNs = Math.min(MAX_PATIENCE_NS, 2 * patienceNs);
        stretch = random.nextDouble(1, 2);
        return PATIENCES_AVOIDED * patienceNs;
    }

    private boolean isTrialOver(long commit, long received, long nowNs) {
        if (received >= trialCommit) {
            wasLive |= behindNs < trialStartNs;
            patienceNs = behindNs < nowNs - SETTLED_NS ? FIRST_PATIENCE_NS : patienceNs;
            isStranded = false;
            return true;
        }
        behindNs = nowNs - trialStartNs > LEVEL_NS ? nowNs : behindNs;
        if (nowNs - trialStartNs < patienceNs * stretch) {
            return false;
        }
        long grown = commit - trialCommit;
        boolean gains = received - trialReceived > grown + grown / 8;
        // If all that have fled before fled again, a crowd would swap sources for ever and never spread over them.
        boolean wouldFlee = patienceNs == FIRST_PATIENCE_NS || random.nextBoolean();
        isStranded = wasLive && !gains && waitedNs > nowNs - LEVEL_NS && wouldFlee;
        return true;
    }
}
