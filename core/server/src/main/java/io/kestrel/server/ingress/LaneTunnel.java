package io.kestrel.server.ingress;

import io.kestrel.log.Ring;
import io.kestrel.transport.Trunk;

/**
 * A tunnel that a relay has opened at this lane. It has no window until a gateway claims it by name, in a Hello under the gateway's own
 * key. So a relay can write only into the sessions of gateways that have chosen it.
 */
final class LaneTunnel implements Trunk.Receiver {
    final RelaySession relay;
    final Trunk.Tunnel tunnel;

    /** Null until it is claimed. */
    RelayedSession user;

    private final long name;
    private final Lane lane;
    private boolean isClosed;

    LaneTunnel(RelaySession relay, int number, long name, Lane lane) {
        this.relay = relay;
        this.name = name;
        this.lane = lane;
        this.tunnel = relay.trunk.open(number, name, this);
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isClaimedBy(long claimedName) {
        return claimedName == name && !isClosed;
    }

    @Override
    public void onBytes(Ring from, long position, int bytes) {
        user.tunnelPipe.accept(from, position, bytes);
        lane.onArrival(user);
    }

    @Override
    public void onWindow() {
        if (user != null) {
            lane.markDirty(user);
        }
    }

    @Override
    public void onClosed() {
        isClosed = true;
    }
}
