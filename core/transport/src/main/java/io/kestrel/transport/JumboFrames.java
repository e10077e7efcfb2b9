package io.kestrel.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Finds out whether a path carries longer datagrams than the usual ones, as {@link PathMtu} does for shorter ones. The host's route
 * says how long they may be, but a switch or a tunnel further on may silently drop them. So a length is used only once one
 * datagram of it, the <em>probe</em>, has been acknowledged (RFC 8899).
 *
 * <p>Only new bytes go in long datagrams, and never a repair. Any loss ends their use until the next probe has passed.
 * So a path that shrinks costs one round of repairs. Sizes here are bytes of the stream.
 */
public final class JumboFrames {
    private static final long FIRST_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_PAUSE_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long ROUTE_LIFE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_PROBE = -1;

    private final IntSupplier route;

    private int usualBytes;
    private int provenBytes;
    private int routeBytes;
    private long routeDueNs;
    private long probePosition;
    private int probeBytes;
    private long probeDueNs;
    /** Doubles with each loss, until a probe of the route's full size has passed. */
    private long pauseNs;

    /** @param route gives the most that the route and the receiver allow at present; it may take some microseconds */
    public JumboFrames(IntSupplier route) {
        this.route = route;
    }

    /** For a new flow, whose path is taken to carry that much. */
    public void restart(int bytes) {
        usualBytes = bytes;
        provenBytes = bytes;
        routeDueNs = Long.MIN_VALUE;
        probePosition = NO_PROBE;
        probeDueNs = Long.MIN_VALUE;
        pauseNs = FIRST_PAUSE_NS;
    }

    /** How much a repair may carry. */
    public int usualBytes() {
        return usualBytes;
    }

    /** How much a datagram of new bytes may carry without being a probe. */
    public int provenBytes() {
        return provenBytes;
    }

    /** Returns how many of those new bytes the next datagram carries. The caller must send just so many, or end the flow. */
    public int take(long position, int wantedBytes, long nowNs) {
        int bytes = wantedBytes <= usualBytes ? wantedBytes : Math.min(wantedBytes, allowedBytes(nowNs));
        onSent(position, bytes);
        return bytes;
    }

    /** For a caller that learns a datagram's length only as it fills it: the most that the next may carry. {@link #onSent} must follow. */
    public int allowedBytes(long nowNs) {
        if (nowNs >= routeDueNs) {
            routeDueNs = nowNs + ROUTE_LIFE_NS;
            routeBytes = Math.max(usualBytes, route.getAsInt());
            provenBytes = Math.min(provenBytes, routeBytes);
        }
        return probePosition == NO_PROBE && nowNs >= probeDueNs ? routeBytes : provenBytes;
    }

    /** A datagram of so many new bytes has gone. */
    public void onSent(long position, int bytes) {
        if (bytes > provenBytes) {
            probePosition = position;
            probeBytes = bytes;
        }
    }

    /** The receiver has all before that position. */
    public void onAcknowledged(long position) {
        if (probePosition != NO_PROBE && position >= probePosition + probeBytes) {
            probePosition = NO_PROBE;
            provenBytes = Math.min(probeBytes, routeBytes);
            pauseNs = provenBytes == routeBytes ? FIRST_PAUSE_NS : pauseNs;
        }
    }

    /** The receiver asks for a repair. */
    public void onLoss(long nowNs) {
        if (probePosition != NO_PROBE || provenBytes > usualBytes) {
            probePosition = NO_PROBE;
            provenBytes = usualBytes;
            probeDueNs = nowNs + pauseNs;
            pauseNs = Math.min(MAX_PAUSE_NS, 2 * pauseNs);
        }
    }
}
