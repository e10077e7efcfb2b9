package io.kestrel.server.forwarding;

import io.kestrel.client.publish.NodeSession;
import io.kestrel.transport.Trunk;
import io.kestrel.transport.TunnelRegion;
import io.kestrel.transport.UdpPipe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A relay's session with one lane of one node, and the tunnels in it. A link that has failed is closed and never mended: its gateways ask for new tunnels. */
final class LaneLink implements AutoCloseable {
    /** Longer than the pauses that a node outlives, since each gateway shakes hands again when its tunnel closes. */
    static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MIN_PROBE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_PROBE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Gateways write only to the leader, so a link that has carried nothing for this long is swept less often. */
    private static final long IDLE_AFTER_NS = TimeUnit.SECONDS.toNanos(1);

    static final long IDLE_SWEEP_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The gap for an idle link while another node's is busy. Should this node come to lead, its announcement ends the gap. */
    private static final long FOLLOWER_SWEEP_GAP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int TURN_BYTES = 16 << 10;

    /** The longest gap while a gateway uses whole turns. Its ring holds this much of 500 MB/s. */
    private static final long BUSY_SWEEP_GAP_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Looking at a tunnel costs about a twentieth of this. A relay with many gateways thus does not spend its core on looking. */
    private static final long SWEEP_GAP_NS_PER_TUNNEL = 2000;

    final NodeSession session;

    private final List<TunnelRegion> awaitingSession = new ArrayList<>();
    private final List<GatewayTunnel> tunnels = new ArrayList<>();
    private final TrunkLimit limit = new TrunkLimit();
    private final StarvationMeter starvation = new StarvationMeter();
    private final long startedNs;

    /** Both are null until the handshake has ended. */
    private UdpPipe pipe;

    private Trunk trunk;
    private boolean isBroken;
    private int lastNumber;
    private int nextTurn;
    private long movedNs;
    private long sweepDueNs;
    private long acknowledged;
    /** A lane sends credit unasked, so only an acknowledgment shows that it hears this relay. */
    private long unacknowledgedSinceNs = Long.MAX_VALUE;

    private long inUseUntilNs = Long.MIN_VALUE;
    private long idleSweepGapNs = IDLE_SWEEP_GAP_NS;

    LaneLink(NodeSession session, long nowNs) {
        this.session = session;
        this.startedNs = nowNs;
        this.movedNs = nowNs;
        this.sweepDueNs = nowNs;
    }

    void add(TunnelRegion region) {
        awaitingSession.add(region);
    }

    /** How many regions the lane has yet to accept. */
    int unnamedTunnels() {
        int count = awaitingSession.size();
        for (int i = tunnels.size() - 1; i >= 0 && !tunnels.get(i).isNamed(); i--) {
            count++;
        }
        return count;
    }

    int tunnels() {
        return tunnels.size();
    }

    /** Whether the gateways would do better without this relay, which gets too little time on a core. */
    boolean isStarved() {
        return starvation.isStarved();
    }

    boolean hasFailed(long nowNs) {
        long silenceNs = nowNs - Math.min(inTouchNs(), unacknowledgedSinceNs);
        return isBroken || isStarved() || silenceNs > session.handshake.answerTime.patienceNs(TIMEOUT_NS);
    }

    /** Moves bytes both ways, and returns whether there were any. */
    boolean poll(long nowNs) {
        if (pipe == null && session.pipe() instanceof UdpPipe opened) {
            pipe = opened;
            trunk = new Trunk(opened, LaneLink::onNamed);
        }
        isBroken |= pipe != session.pipe();
        boolean hasMoved = pipe != null && !isBroken && move(nowNs);
        if (hasMoved) {
            sweepDueNs = nowNs - movedNs > IDLE_AFTER_NS ? nowNs : sweepDueNs;
            movedNs = nowNs;
        }
        // The relay cannot tell whether answers are awaited, so it probes after any silence, with exponential backoff.
        long gapNs = Math.clamp((nowNs - movedNs) / 2, MIN_PROBE_GAP_NS, MAX_PROBE_GAP_NS);
        if (nowNs - inTouchNs() >= gapNs) {
            session.probe(gapNs, nowNs);
        }
        long _ = session.poll(nowNs);
        return hasMoved;
    }

    /** Whether it has carried requests lately, which gateways send only to a leader. */
    boolean isInUse(long nowNs) {
        return nowNs < inUseUntilNs;
    }

    void setOtherNodeLeads(boolean doesLead) {
        idleSweepGapNs = doesLead ? FOLLOWER_SWEEP_GAP_NS : IDLE_SWEEP_GAP_NS;
    }

    /** Shows each gateway that the relay is running. */
    void beat(long nowNs) {
        tunnels.removeIf(GatewayTunnel::isClosed);
        for (int i = 0; i < tunnels.size(); i++) {
            tunnels.get(i).beat(nowNs);
        }
    }

    @Override
    public void close() {
        awaitingSession.forEach(TunnelRegion::close);
        if (trunk != null) {
            trunk.end();
        }
        session.close();
    }

    private boolean move(long nowNs) {
        long before = pipe.consumed() + pipe.written();
        while (!awaitingSession.isEmpty()) {
            tunnels.add(new GatewayTunnel(awaitingSession.removeLast(), trunk, ++lastNumber));
        }
        isBroken = !trunk.receive();
        if (nowNs >= sweepDueNs) {
            sweep(nowNs);
        }
        trunk.flush();
        noteAcknowledgments(nowNs);
        return pipe.consumed() + pipe.written() != before;
    }

    /**
     * Round robin until no gateway has more, or the trunk is full. The next sweep starts with the next gateway. A busy lane's pace is kept here and not in the pipe,
     * so that each gateway's requests gather into one record, which the leader handles at the cost of one.
     */
    private void sweep(long nowNs) {
        int mostBytes = 0;
        boolean isFull = roomBytes() <= 0;
        for (int left = tunnels.size(); left > 0 && !isFull; left--) {
            nextTurn = nextTurn < tunnels.size() ? nextTurn : 0;
            int bytes = tunnels.get(nextTurn++).forward(TURN_BYTES, nowNs);
            if (bytes > 0) {
                mostBytes = Math.max(mostBytes, bytes);
                isFull = roomBytes() <= 0;
                left = bytes == TURN_BYTES ? tunnels.size() + 1 : left;
            }
        }
        starvation.onSweep(isFull, nowNs);
        limit.onSweep(isFull, pipe.written() - unacknowledgedBytes(), pipe.leastRoundTripNs(), nowNs);
        if (mostBytes > 0) {
            sweepDueNs = nowNs + (isFull ? 0 : sweepGapNs(mostBytes == TURN_BYTES));
            inUseUntilNs = nowNs + IDLE_AFTER_NS;
            pipe.skipPace();
        } else if (nowNs - movedNs > IDLE_AFTER_NS) {
            sweepDueNs = nowNs + idleSweepGapNs;
        }
    }

    /** A gateway that has used a whole turn would fill its ring during the longer gap. */
    private long sweepGapNs(boolean hasBusyGateway) {
        return hasBusyGateway
                ? Math.min(pipe.paceNs(), BUSY_SWEEP_GAP_NS)
                : Math.max(pipe.paceNs(), Math.min(IDLE_SWEEP_GAP_NS, SWEEP_GAP_NS_PER_TUNNEL * tunnels.size()));
    }

    private void noteAcknowledgments(long nowNs) {
        long latest = pipe.written() - unacknowledgedBytes();
        if (latest == pipe.written()) {
            unacknowledgedSinceNs = Long.MAX_VALUE;
        } else if (latest != acknowledged || unacknowledgedSinceNs == Long.MAX_VALUE) {
            unacknowledgedSinceNs = nowNs;
        }
        acknowledged = latest;
    }

    private int roomBytes() {
        return trunk.isFull() ? 0 : limit.bytes() - unacknowledgedBytes();
    }

    private int unacknowledgedBytes() {
        return pipe.out().capacity() - pipe.writable();
    }

    private long inTouchNs() {
        return pipe == null ? startedNs : Math.max(startedNs, pipe.inTouchNs());
    }

    private static void onNamed(int number, Trunk.Receiver known, long name) {
        if (known instanceof GatewayTunnel tunnel) {
            tunnel.onNamed(name);
        }
    }
}
