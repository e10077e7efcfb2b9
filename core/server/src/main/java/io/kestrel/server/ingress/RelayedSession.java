package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.transport.Session;
import io.kestrel.transport.TunnelPipe;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A gateway's session whose requests and answers go through its host's relay. All else is as for any session: it has the gateway's own key,
 * credit and share, and its signs of life and presence come straight from the gateway.
 *
 * <p>Once the tunnel has closed, the session sends nothing, so that the gateway replaces it. It takes presence reports until then.
 */
final class RelayedSession extends PublisherSession {
    final TunnelPipe tunnelPipe;
    boolean awaitsTrunk;

    private final LaneTunnel tunnel;
    private final RelaySession relay;

    /** Datagrams are rare here, and asking the UDP pipe whether it owes one would cost each answer three cache misses. */
    private boolean owesDatagram;

    RelayedSession(
            Session session,
            int slot,
            Lane lane,
            LaneTunnel tunnel,
            UnsafeBuffer rings,
            Settings settings,
            long nowNs) {
        super(session, slot, lane, null, rings, tunnel.tunnel, settings, nowNs);
        this.tunnelPipe = (TunnelPipe) pipe;
        this.tunnel = tunnel;
        this.relay = tunnel.relay;
        tunnel.user = this;
    }

    @Override
    boolean onPiece(long nowNs) {
        owesDatagram = true;
        return super.onPiece(nowNs);
    }

    @Override
    void probe() {
        owesDatagram = true;
        super.probe();
    }

    @Override
    boolean flush(int paceUs, long nowNs) {
        if (tunnel.isClosed()) {
            return false;
        }
        if (tunnelPipe.flush(nowNs)) {
            boolean _ = relay.flush(paceUs, nowNs);
        }
        if (tunnelPipe.hasBacklog() && relay.trunk.isFull()) {
            relay.wakeWhenRoom(this);
        }
        boolean hasSent = owesDatagram && udp.flush(nowNs);
        owesDatagram = false;
        return hasSent;
    }

    /** What is left waits for the relay to make room, and that wakes the session. */
    @Override
    boolean hasBacklog() {
        return false;
    }

    @Override
    void onClosed() {
        super.onClosed();
        tunnel.tunnel.close();
    }
}
