package io.kestrel.client.publish;

import io.kestrel.client.Cluster;
import io.kestrel.log.Memory;
import io.kestrel.transport.Address;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Host;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Session;
import io.kestrel.transport.TunnelRegion;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;

/**
 * Moves a {@link NodeSession} onto a tunnel through this host's relay, and off it again when the relay fails.
 *
 * <p>A session always begins direct. This class offers the relay a region, and once the lane has named the tunnel, it replaces the
 * session by a handshake that claims that name. If the relay's heartbeat stops, it replaces the session by a direct one. Either way the
 * connection sees only a new session, and resends what is unanswered, as it always does.
 */
final class RelayRoute {
    private enum State {
        DIRECT,
        OFFERED,
        /** The region stays mapped until the handshake ends, as the lane may have taken the tunnel already. */
        CLAIMING,
        RELAYED,
        LEAVING
    }

    private static final long LOOK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long OFFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** Exponential backoff with jitter, so that a host's gateways do not all shake hands at once. */
    private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(125);

    private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int TICKS_UNTIL_STALLED = 2;
    private static final int LOOKS_UNTIL_STALLED = 3;

    private final Host host;
    private final Handshake handshake;
    private final long relayAddress;
    private final int node;
    private final int firstLanePort;
    private final int windowBytes;
    private final long stallNs;

    private State state = State.DIRECT;
    private TunnelRegion region;
    private long backoffNs = MIN_BACKOFF_NS;
    private long dueNs = Long.MAX_VALUE;
    private long heartbeat;
    private long giveUpNs;
    private boolean isRenounced;

    RelayRoute(Host host, Cluster cluster, int node, Handshake handshake) {
        this.host = host;
        this.handshake = handshake;
        this.relayAddress = host.locator().applyAsLong(cluster.settings().publishRelay());
        this.node = node;
        this.firstLanePort = Address.port(cluster.laneAddress(node, 0));
        this.windowBytes = cluster.settings().sessionWindowBytes();
        this.stallNs = TICKS_UNTIL_STALLED * cluster.settings().backgroundTickNs();
    }

    /** Whether the session's pipe runs through the relay. */
    boolean isInUse() {
        return state == State.RELAYED || state == State.LEAVING;
    }

    /** The session leaves the relay as soon as it can, and never returns. */
    void renounce() {
        isRenounced = true;
        dueNs = Long.MIN_VALUE;
    }

    /** Whether the session's pipe still runs through a relay that must be given nothing more. */
    boolean isRenouncedButInUse() {
        return isRenounced && isInUse();
    }

    /** Whether the handshake must go on although the old session still answers. */
    boolean isSwitching() {
        return state == State.CLAIMING || state == State.LEAVING;
    }

    /** Returns when to call again. A tunnel in use asks for no call: a connection that awaits an answer polls often anyway. */
    long poll(Session session, long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = nowNs + LOOK_GAP_NS;
            switch (state) {
                case DIRECT -> offer(session, nowNs);
                case OFFERED -> claimOnceNamed(session, nowNs);
                case RELAYED -> leaveIfFailed(session, nowNs);
                case CLAIMING, LEAVING -> dueNs = Long.MAX_VALUE;
            }
        }
        return state == State.RELAYED ? Long.MAX_VALUE : dueNs;
    }

    /** A handshake has ended. Returns the tunnel's pipe if the new session runs through it, and otherwise null. */
    Pipe onSession(long nowNs) {
        handshake.claimTunnel(TunnelRegion.UNNAMED);
        if (state == State.CLAIMING && handshake.sharesMemory()) {
            state = State.RELAYED;
            backoffNs = MIN_BACKOFF_NS;
            dueNs = nowNs;
            giveUpNs = nowNs + stallNs;
            return region.gatewayEnd(handshake.id());
        }
        backOff(nowNs);
        // Memory that is shared with the node itself is better than any relay.
        dueNs = handshake.sharesMemory() ? Long.MAX_VALUE : dueNs;
        return null;
    }

    /** The session has ended. A claim that is under way ends with it. */
    void close() {
        if (state == State.CLAIMING) {
            handshake.claimTunnel(TunnelRegion.UNNAMED);
            handshake.stop();
        }
        dropRegion();
    }

    private void offer(Session session, long nowNs) {
        if (isRenounced) {
            dueNs = Long.MAX_VALUE;
            return;
        }
        Memory.Offer offer = handshake.isRunning() ? null : tryOffer();
        if (offer == null) {
            backOff(nowNs);
            return;
        }
        region = new TunnelRegion(offer, windowBytes);
        region.request(session.id(), node, Address.port(session.address()) - firstLanePort);
        offer.stopWaiting();
        state = State.OFFERED;
        giveUpNs = nowNs + handshake.answerTime.patienceNs(OFFER_TIMEOUT_NS);
    }

    private Memory.Offer tryOffer() {
        String name = HexFormat.of().toHexDigits(host.random().nextLong()) + ".pipe";
        try {
            return host.memory()
                    .offer(Cluster.inboxName(host.current(relayAddress)), name, TunnelRegion.bytes(windowBytes));
        } catch (UncheckedIOException e) {
            // The relay's queue may be full, or the host short of memory. The session works without it.
            return null;
        }
    }

    private void claimOnceNamed(Session session, long nowNs) {
        long name = isRenounced ? TunnelRegion.CLOSED : region.name();
        if (name > TunnelRegion.UNNAMED && !handshake.isRunning()) {
            state = State.CLAIMING;
            handshake.claimTunnel(name);
            handshake.replace(session, nowNs);
        } else if (name < TunnelRegion.UNNAMED || nowNs >= giveUpNs) {
            backOff(nowNs);
        }
    }

    private void leaveIfFailed(Session session, long nowNs) {
        dueNs = nowNs + stallNs / LOOKS_UNTIL_STALLED;
        long latest = region.heartbeat();
        if (latest != heartbeat) {
            heartbeat = latest;
            giveUpNs = nowNs + stallNs;
        }
        if (isRenounced || nowNs >= giveUpNs || region.name() == TunnelRegion.CLOSED) {
            state = State.LEAVING;
            handshake.replace(session, nowNs);
        }
    }

    private void backOff(long nowNs) {
        dropRegion();
        dueNs = nowNs + backoffNs + host.random().nextLong(backoffNs);
        backoffNs = Math.min(MAX_BACKOFF_NS, 2 * backoffNs);
    }

    private void dropRegion() {
        state = State.DIRECT;
        if (region != null) {
            region.close();
            region = null;
        }
    }
}
