package io.kestrel.client;

import io.kestrel.client.status.StatusClient;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;

/**
 * Tells a {@link Subscriber}'s handler when its place stands still although the stream may have gone on, as that would otherwise look like a
 * quiet stream. Two things end such a wait: the place moves, or the reader has all that its source has, and a majority has just confirmed that
 * source's end. A lease will not do for the second, as it lasts for four election timeouts.
 */
final class SourceWatch implements AutoCloseable {
    /** No source is asked between two polls, so a gap between them counts for at most this part of the limit. */
    private static final int STEPS_PER_LIMIT = 4;
    /** A leader is confirmed at least every 50 ms, and each hop passes that on at its own pace. */
    private static final long CONFIRMATION_GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final SubscriberSources sources;
    private final SubscriberPlace place;
    private final Cursor cursor;
    private final long limitNs;

    private long offset = -1;
    /** Reading up to here repeats what an earlier subscriber has read, and so shows no source. */
    private long repeatedEnd = -1;
    /** The most that any source has sent, which may be a part of a batch, or lie before the subscriber's position. */
    private long received;

    private long confirmedNs = Long.MIN_VALUE;
    /** Until then no later confirmation is due. The time runs from its arrival, so a long path does not use it up. */
    private long vouchedUntilNs = Long.MIN_VALUE;

    private boolean hasMetSource;
    private long metNs;
    /** What an earlier subscriber had waited. */
    private long inheritedNs;

    private long lookedNs;
    private long waitedNs;
    private volatile boolean lacksSource;
    /** Asks for the members while a subscriber that is tied to some nodes has no source; otherwise null. */
    private StatusClient statusClient;

    SourceWatch(SubscriberSources sources, SubscriberPlace place, long limitNs) {
        this.place = place;
        this.sources = sources;
        this.cursor = sources.cursor;
        this.limitNs = limitNs;
    }

    /** For any thread. */
    boolean lacksSource() {
        return lacksSource;
    }

    /** For how long it has had no source, as far as that has been counted. */
    long waitedNs() {
        return waitedNs;
    }

    /** Before the first poll: takes over the wait of a subscriber that had reached that offset. The handler is not told of a loss that this implies. */
    void goOnFrom(long reachedOffset, long earlierWaitNs, long nowNs) {
        repeatedEnd = reachedOffset;
        inheritedNs = earlierWaitNs;
        waitedNs = earlierWaitNs;
        lookedNs = nowNs;
        lacksSource = waitedNs >= limitNs;
    }

    /**
     * Called at the end of each poll.
     *
     * @param isRiding it waits for a sweep, which has deadlines of its own
     * @throws KestrelException if every node that it may use has left the cluster
     */
    void poll(Subscriber.Handler handler, boolean isRiding, long nowNs) {
        boolean isVouchedFor = checkIsVouchedFor(nowNs);
        boolean hasJustMet = checkHasJustMetSource(nowNs);
        boolean isOwed = place.isFound() ? checkIsOwedBytes() : !place.startsLive();
        boolean hasAdvanced = cursor.offset() != offset && cursor.offset() > repeatedEnd;
        boolean isServed = hasAdvanced || (isVouchedFor && !isOwed && !sources.isUnsupplied());
        boolean isNoOutage = !isServed && (hasJustMet || (isRiding && isVouchedFor) || sources.awaitsVerdict());
        long stepNs = isNoOutage ? 0 : Math.min(nowNs - lookedNs, limitNs / STEPS_PER_LIMIT);
        waitedNs = isServed ? 0 : waitedNs + stepNs;
        offset = cursor.offset();
        lookedNs = nowNs;
        if (lacksSource && isServed) {
            lacksSource = false;
            close();
            handler.onSourceFound(cursor.position());
        } else if (lacksSource && place.isFound() && sources.isTiedToNodes()) {
            requireMember();
        } else if (!lacksSource && waitedNs >= limitNs) {
            lacksSource = true;
            handler.onSourceLost(cursor.position());
        }
    }

    @Override
    public void close() {
        if (statusClient != null) {
            statusClient.close();
            statusClient = null;
        }
    }

    private boolean checkIsVouchedFor(long nowNs) {
        long latestNs = Math.min(nowNs, sources.confirmedNs());
        if (latestNs > confirmedNs) {
            confirmedNs = latestNs;
            vouchedUntilNs = nowNs + CONFIRMATION_GAP_NS;
        }
        return nowNs < vouchedUntilNs && sources.isCurrent(nowNs);
    }

    /**
     * The first session takes several polls to open, and its first answer cannot date a confirmation. Once a current source has been
     * reached, neither delay was an outage. This holds only once, so sources that answer and supply nothing cannot put a notice off.
     */
    private boolean checkHasJustMetSource(long nowNs) {
        if (!hasMetSource && sources.isCurrent(nowNs)) {
            hasMetSource = true;
            metNs = nowNs;
            waitedNs = inheritedNs;
        }
        return hasMetSource && confirmedNs == Long.MIN_VALUE && nowNs - metNs < CONFIRMATION_GAP_NS;
    }

    /** A replay may have to fetch much before its place moves, so whatever arrives counts for it. */
    private boolean checkIsOwedBytes() {
        if (!sources.isOwedBytes()) {
            return false;
        }
        long before = received;
        received = Math.max(
                Math.max(received, sources.chain.position()), sources.upstream().received());
        return cursor.isLive() || received == before || before == 0;
    }

    private void requireMember() {
        try {
            statusClient = statusClient == null ? sources.statusClients.get() : statusClient;
        } catch (UncheckedIOException noSocket) {
            return;
        }
        statusClient.poll();
        // The list may be one that was replayed. A leader confirms itself only to an asker that has today's.
        if (statusClient.confirmedLeader().isPresent() && !sources.mayUseAnyFeedOf(statusClient.cluster())) {
            throw new KestrelException(
                    "Every node that this subscriber may use has left the cluster; resume at position "
                            + cursor.position() + " from another.");
        }
    }
}
