package io.kestrel.client;

import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Filter;
import io.kestrel.log.Ring;
import java.util.concurrent.TimeUnit;

/**
 * An {@link Upstream} that is to replace a subscriber's present one, with another filter. A session keeps its filter, and a new one takes three
 * round trips to bring anything. So the present one serves until this does: make before break.
 */
final class UpstreamSuccessor {
    /** Its source may always trail the present one's. It then takes over all the same, at the price of one round trip. */
    private static final long CATCH_UP_NS = TimeUnit.SECONDS.toNanos(1);

    /** No source may have room for its filter, which may no longer be the one that is wanted. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(15);

    final Upstream upstream;
    final Filter filter;

    private final Ring ring;
    private final long start;
    private final long startedNs;

    private long servedSinceNs = Long.MAX_VALUE;

    /** The ring is the present upstream's too. This is given no room in it, and what a source has filtered is kept elsewhere. */
    UpstreamSuccessor(Upstream upstream, Filter filter, Ring ring, long position, long nowNs) {
        this.upstream = upstream;
        this.filter = filter;
        this.ring = ring;
        this.start = position;
        this.startedNs = nowNs;
        upstream.follow(ring, position, nowNs);
    }

    /**
     * Returns true once it must take over at that position, which the subscriber has read up to.
     *
     * @param isLive if not, the subscriber would outrun it, and can well wait for a round trip
     */
    boolean poll(Upstream present, long position, boolean isLive, long nowNs) {
        upstream.poll(start, nowNs);
        boolean overlaps = isLive && upstream.extracts() != null;
        long reached = overlaps ? upstream.extracts().wholeEnd() : -1;
        if (overlaps) {
            long _ = upstream.extracts().nextBatch(Math.min(position, reached));
        }
        boolean isServed = upstream.isCurrent() || (upstream.isServed() && !present.isCurrent());
        servedSinceNs = isServed ? Math.min(servedSinceNs, nowNs) : Long.MAX_VALUE;
        if (!isServed || (overlaps && reached < position && nowNs - servedSinceNs < CATCH_UP_NS)) {
            return false;
        }
        if (reached < position) {
            upstream.follow(ring, position, nowNs);
        }
        return true;
    }

    boolean isOverdue(long nowNs) {
        return nowNs - startedNs >= PATIENCE_NS;
    }
}
