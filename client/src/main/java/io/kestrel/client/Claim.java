package io.kestrel.client;

import java.util.concurrent.TimeUnit;

/**
 * Keeps room in a full {@link Outbox} for one publisher: of those that have been pushed back, the one that was served
 * longest ago. Otherwise whoever offers first, or offers less, would take all room as it is freed.
 */
final class Claim {
    /** A publisher need not offer its message again. */
    private static final long LAPSE_NS = TimeUnit.SECONDS.toNanos(1);

    private Publisher holder;
    private int bytes;
    private long renewedNs;
    private long turns;

    int bytes() {
        return holder == null ? 0 : bytes;
    }

    /** How much room that publisher must leave. */
    int bytesKeptFrom(Publisher publisher, long nowNs) {
        if (holder != null && nowNs - renewedNs > LAPSE_NS) {
            holder = null;
        }
        return holder == publisher ? 0 : bytes();
    }

    void onPushedBack(Publisher publisher, int wantedBytes, long nowNs) {
        if (holder == null || holder == publisher || publisher.lastTurn < holder.lastTurn) {
            holder = publisher;
            bytes = wantedBytes;
            renewedNs = nowNs;
        }
    }

    void onAccepted(Publisher publisher) {
        publisher.lastTurn = ++turns;
        if (holder == publisher) {
            holder = null;
        }
    }
}
