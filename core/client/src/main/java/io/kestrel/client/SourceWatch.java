package io.kestrel.client;

import io.kestrel.client.status.StatusClient;
import java.io.UncheckedIOException;

/** Tells a {@link Subscriber}'s handler when it has no current source that supplies its place, as that would otherwise look like a quiet stream. */
final class SourceWatch implements AutoCloseable {
    /** No source is asked between two polls, so a gap between them counts for at most this part of the limit. */
    private static final int STEPS_PER_LIMIT = 4;

    private final SubscriberSources sources;
    private final Cursor cursor;
    private final long limitNs;

    private long offset = -1;
    /** Reading up to here repeats what an earlier subscriber has read, and so shows no source. */
    private long repeatedEnd = -1;

    private long lookedNs;
    private long waitedNs;
    private volatile boolean lacksSource;
    /** Asks for the members while a subscriber that is tied to some nodes has no source; otherwise null. */
    private StatusClient statusClient;

    SourceWatch(SubscriberSources sources, long limitNs) {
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
        waitedNs = earlierWaitNs;
        lookedNs = nowNs;
        lacksSource = waitedNs >= limitNs;
    }

    /**
     * Called at the end of each poll.
     *
     * @throws KestrelException if every node that it may use has left the cluster
     */
    void poll(Subscriber.Handler handler, boolean isLocated, long nowNs) {
        boolean hasAdvanced = cursor.offset() != offset && cursor.offset() > repeatedEnd;
        boolean isServed =
                hasAdvanced || (sources.isCurrent(nowNs) && !sources.isUnsupplied() && !sources.isOwedBytes());
        // The wait for the verdict on an expiry is no outage.
        boolean awaitsVerdict = !isServed
                && sources.isUnsupplied()
                && sources.upstream().diagnosis().seemsExpired();
        long stepNs = awaitsVerdict ? 0 : Math.min(nowNs - lookedNs, limitNs / STEPS_PER_LIMIT);
        waitedNs = isServed ? 0 : waitedNs + stepNs;
        offset = cursor.offset();
        lookedNs = nowNs;
        if (lacksSource && isServed) {
            lacksSource = false;
            close();
            handler.onSourceFound(cursor.position());
        } else if (lacksSource && isLocated && sources.isTiedToNodes()) {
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
