package io.kestrel.server.peer;

import io.kestrel.consensus.Membership;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.ReplayWindow;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What shows a datagram between nodes to be fresh. Each echoes a challenge that its receiver has lately issued, so it was made
 * since then, and for this very process: not for another node, an earlier process, or a cluster that has been formatted again.
 * A challenge is the issuer's monotonic clock plus a random offset, so the issuer keeps no list. For any thread.
 */
public final class PeerChallenges {
    /** A challenge counts in units of about a millisecond. */
    private static final int TICK_SHIFT = 20;

    /** Far longer than any round trip over which a cluster works, queues included. */
    private static final long MIN_LIFE_NS = TimeUnit.SECONDS.toNanos(3);

    private static final int LIFE_TICKS = 20;

    private final Counters counters;
    private final long offset;
    private final long lifeNs;
    private final AtomicLongArray ofPeers;
    private final AtomicIntegerArray versions = new AtomicIntegerArray(Membership.SLOTS);

    PeerChallenges(NodeContext node) {
        this.counters = node.counters();
        this.offset = node.host().random().nextLong();
        this.lifeNs = lifeNs(node.settings().backgroundTickNs());
        this.ofPeers = new AtomicLongArray(Membership.SLOTS);
    }

    /** How long after a question its answer still counts. */
    public static long lifeNs(long backgroundTickNs) {
        return MIN_LIFE_NS + LIFE_TICKS * backgroundTickNs;
    }

    public long issue(long nowNs) {
        return offset + (nowNs >> TICK_SHIFT);
    }

    /** The latest time at which this node can have issued that challenge. */
    public long issuedByNs(long challenge) {
        return (challenge - offset + 1) << TICK_SHIFT;
    }

    /** Another thread may have read the clock later than the caller, so a challenge may seem to be from the future. */
    public boolean isCurrent(long echo, long nowNs) {
        long ageTicks = issue(nowNs) - echo;
        long lifeTicks = lifeNs >> TICK_SHIFT;
        return ageTicks <= lifeTicks && ageTicks >= -lifeTicks;
    }

    /** When that challenge ceases to be current; the present time if it is not. */
    public long lapsesNs(long echo, long nowNs) {
        return isCurrent(echo, nowNs) ? issuedByNs(echo) + lifeNs : nowNs;
    }

    /** Whether the wire's open datagram, whose trailer has been read, is recent and new. True at most once for each. */
    public boolean isFresh(Wire wire, ReplayWindow window, long nowNs) {
        boolean isFresh = isCurrent(wire.echo(), nowNs) && window.accept(wire.number(), wire.echo() - offset);
        if (!isFresh) {
            counters.increment(Counter.STALE_DATAGRAMS);
        }
        return isFresh;
    }

    /** The challenge that datagrams to that peer echo; 0 until it has sent one. */
    long of(int peer) {
        return ofPeers.getOpaque(peer);
    }

    /** The newest wire version that this node and that peer both speak; 0 until they have greeted each other. */
    int versionWith(int peer) {
        return versions.getOpaque(peer);
    }

    /** Sends that peer the datagram that has been begun, with its challenge. */
    public void send(Wire wire, Socket socket, int peer, long address, SharedKey key) {
        wire.sendToPeer(socket, address, key, of(peer));
    }

    void hold(int peer, long challenge, int version) {
        versions.setOpaque(peer, version);
        ofPeers.setOpaque(peer, challenge);
    }
}
