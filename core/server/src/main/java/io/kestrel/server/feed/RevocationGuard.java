package io.kestrel.server.feed;

import java.util.concurrent.TimeUnit;

/**
 * A feed that has just started, or woken from a long pause, may have missed a key's revocation. So it sends clients nothing
 * until it is in touch again. It does not wait long: without a majority, what was committed must still be readable by
 * those that were let in. But it lets in no new reader unless it has been in touch within that time.
 */
public final class RevocationGuard {
    public static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long LONG_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    private final long leaseNs;

    private boolean hasRun;
    private boolean isOver;
    private long lastNs;
    private long returnedNs;
    private long doubtNs;
    private long inTouchUntilNs = Long.MIN_VALUE;

    RevocationGuard(long leaseNs) {
        this.leaseNs = leaseNs;
    }

    boolean isOver() {
        return isOver;
    }

    boolean isInTouch() {
        return isInTouchAt(lastNs);
    }

    boolean isInTouchAt(long nowNs) {
        return nowNs < inTouchUntilNs;
    }

    /** @param hasSourceInTouch on a relay: it is being served by a source that is in touch, however far it trails that */
    void onCycle(boolean isCurrent, boolean hasSourceInTouch, long nowNs) {
        inTouchUntilNs = isCurrent || hasSourceInTouch ? nowNs + MAX_WAIT_NS : inTouchUntilNs;
        if (!hasRun || nowNs - lastNs > LONG_PAUSE_NS) {
            // What was sent to it during a pause is read first, and makes it seem current.
            doubtNs = hasRun ? 2 * leaseNs : 0;
            returnedNs = nowNs;
            hasRun = true;
            isOver = false;
        }
        lastNs = nowNs;
        isOver |= nowNs - returnedNs >= (isCurrent ? Math.min(doubtNs, MAX_WAIT_NS) : MAX_WAIT_NS);
    }
}
