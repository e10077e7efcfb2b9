package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.log.MemberList;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.transport.Session;
import io.kestrel.transport.Trunk;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;

/** A forwarding relay's session with a lane. Its pipe holds no requests of its own, only a {@link Trunk} of gateways' tunnels. */
final class RelaySession extends PublisherSession {
    /** A relay that leaves this much unread is opening and closing tunnels without listening. */
    private static final int MAX_CONTROL_BACKLOG = 1 << 16;

    final Trunk trunk;

    /** Whether it is among the lane's relays to flush. */
    boolean hasRecordsToSend;

    private final Lane lane;
    private final PublisherSessions sessions;
    private final RandomGenerator random;
    private final Queue<RelayedSession> awaitingRoom = new ArrayDeque<>();
    private boolean isBroken;

    RelaySession(
            Session session,
            int slot,
            Lane lane,
            PublisherSessions sessions,
            UnsafeBuffer rings,
            Settings settings,
            RandomGenerator random,
            long nowNs) {
        super(session, slot, lane, null, rings, null, settings, nowNs);
        this.lane = lane;
        this.sessions = sessions;
        this.random = random;
        this.trunk = new Trunk(udp, this::onOpen);
    }

    @Override
    boolean announce(Leadership leadership, long nowNs) {
        return false;
    }

    /** A trunk never waits for the sequencer, so on a short path a wide window would only overflow the lane's socket. */
    @Override
    long assumedRoundTripNs() {
        return 0;
    }

    @Override
    boolean tellMaxNewBytes(Leadership leadership) {
        return false;
    }

    @Override
    boolean tellMembers(MemberList list) {
        return false;
    }

    /** The records are dealt out at once, while the datagram's bytes are still in the cache. */
    @Override
    boolean onPiece(long nowNs) {
        if (!super.onPiece(nowNs)) {
            return false;
        }
        if (!isBroken && (!trunk.receive() || trunk.controlBacklog() > MAX_CONTROL_BACKLOG)) {
            isBroken = true;
        }
        while (!awaitingRoom.isEmpty() && !trunk.isFull()) {
            RelayedSession waiting = awaitingRoom.remove();
            waiting.awaitsTrunk = false;
            lane.markDirty(waiting);
        }
        return true;
    }

    @Override
    Progress forward(SequencerPipe sequencerPipe, Leadership leadership, Lane caller, long nowNs) {
        return isBroken ? Progress.MISBEHAVED : Progress.DRAINED;
    }

    /** Nothing is sent until the lane has flushed the gateways' sessions too, so that their answers share datagrams. */
    @Override
    boolean flush(int paceUs, long nowNs) {
        lane.flushLast(this);
        return false;
    }

    /** Returns whether more is left to send. */
    boolean sendRecords(int paceUs, long nowNs) {
        trunk.flush();
        boolean _ = super.flush(paceUs, nowNs);
        return udp.hasBacklog();
    }

    /** That session is flushed again when the relay has acknowledged more of the trunk. */
    void wakeWhenRoom(RelayedSession waiting) {
        if (!waiting.awaitsTrunk) {
            waiting.awaitsTrunk = true;
            awaitingRoom.add(waiting);
        }
    }

    /** A session has at most one tunnel on offer, so a relay cannot make the lane hold more tunnels than it has sessions. */
    private void onOpen(int number, Trunk.Receiver known, long sessionId) {
        PublisherSession gateway = sessions.get(sessionId);
        if (known != null) {
            isBroken = true;
        } else if (gateway == null || gateway instanceof RelaySession) {
            trunk.refuse(number);
        } else {
            gateway.withdrawTunnelOffer();
            gateway.offeredTunnel = new LaneTunnel(this, number, random.nextLong(1, Long.MAX_VALUE), lane);
        }
    }

    @Override
    void onClosed() {
        trunk.end();
    }
}
