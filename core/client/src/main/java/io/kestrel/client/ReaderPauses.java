package io.kestrel.client;

import io.kestrel.client.feed.Upstream;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The gaps between a {@link Subscriber}'s polls. A caller that polls now and then, until there is nothing to do, would take one step of a handshake
 * each time, and its cookie would never be fresh. So after a long gap there is something to do until it has what a source says is waiting.
 */
final class ReaderPauses {
    private static final long LONG_GAP_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETURN_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NOT_RETURNING = Long.MIN_VALUE;

    private long polledNs;
    private long lastGapNs;
    private long returnedNs = NOT_RETURNING;

    ReaderPauses(long nowNs) {
        this.polledNs = nowNs;
    }

    long sincePollNs(long nowNs) {
        return nowNs - polledNs;
    }

    /** A sentence for a reader without a source, if its caller has made only one poll after a long gap. */
    Optional<String> whyTooSeldom() {
        return lastGapNs <= LONG_GAP_NS
                ? Optional.empty()
                : Optional.of("Waiting for a source: this subscriber was not polled for "
                        + TimeUnit.NANOSECONDS.toSeconds(lastGapNs)
                        + " s, and a new session takes several polls close together; poll until that returns 0.");
    }

    /**
     * Called at the end of each poll. The upstream is null if none is open, and the position is negative until it has been found.
     *
     * @param needsAnswer the last gap counts as long, since the reader cannot become level without a new answer
     */
    boolean isReturning(Upstream upstream, long position, boolean needsAnswer, long nowNs) {
        returnedNs = needsAnswer || nowNs - polledNs > LONG_GAP_NS ? nowNs : returnedNs;
        lastGapNs = nowNs - polledNs;
        polledNs = nowNs;
        if (returnedNs != NOT_RETURNING
                && (upstream == null
                        || nowNs - returnedNs > RETURN_NS
                        || (upstream.endAskedNs() >= returnedNs && position >= Math.max(0, upstream.commit())))) {
            returnedNs = NOT_RETURNING;
        }
        return returnedNs != NOT_RETURNING;
    }
}
