package io.kestrel.server.ingress;

import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Counter;
import io.kestrel.server.ingress.PresenceSessions.Reporter;
import io.kestrel.server.runtime.GatewayReports;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.PresenceDecoder;
import io.kestrel.transport.wire.PresenceEntryDecoder;
import org.agrona.DirectBuffer;

/**
 * Reads the node's presence port, to which connections send copies of their {@code Presence} reports. No message comes to this socket
 * or this thread, so an overload of the lanes can neither drop nor delay a sign of life. A copy says only that a gateway lives.
 * Closings and requests for the time are left to the lanes, which order them.
 */
public final class PresenceWorker extends AbstractWorker {
    private final NodeContext node;
    private final SequencerPipe anyLane;
    private final PresenceSessions sessions;
    private final ReplicatedState replicatedState;
    private final Wire wire;
    private final Socket socket;
    private final Socket.Listener receiver = (_, buffer, offset, length) -> onDatagram(buffer, offset, length);
    private final PresenceDecoder presence = new PresenceDecoder();
    private final PresenceEntryDecoder entry = new PresenceEntryDecoder();

    private long nowNs;
    private long sweepDueNs = Long.MIN_VALUE;

    public PresenceWorker(NodeContext node, Network network, SequencerPipe anyLane, ReplicatedState replicatedState) {
        super("presence", network);
        this.node = node;
        this.anyLane = anyLane;
        this.sessions = anyLane.directory.presence;
        this.replicatedState = replicatedState;
        this.wire = new Wire(node.host(), Wire.MIN_DATAGRAM_BYTES);
        this.socket = node.open(network, node.cluster().presenceAddress(node.id()));
    }

    @Override
    public int doWork() {
        nowNs = node.nowNs();
        int datagrams = socket.receive(receiver);
        sessions.progress.onReceived(datagrams == 0);
        if (nowNs >= sweepDueNs) {
            sweepDueNs = nowNs + SocketProgress.SWEEP_NS;
            sessions.sweep(nowNs);
            sessions.progress.sweep(socket, nowNs);
        }
        return datagrams;
    }

    @Override
    public long patienceNs() {
        return sweepDueNs - nowNs;
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }

    private void onDatagram(DirectBuffer buffer, int offset, int length) {
        sessions.progress.onDatagram(length);
        if (wire.open(buffer, offset, length) != PresenceDecoder.TEMPLATE_ID) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
            return;
        }
        // After a restart, clients report under sessions that this process has never had.
        Reporter reporter = sessions.get(wire.session());
        if (reporter == null
                || replicatedState.isRevoked(reporter.session.grant().keyId())) {
            return;
        }
        reporter.key = reporter.key == null ? reporter.session.key().forPresence(wire, true) : reporter.key;
        if (wire.authenticate(reporter.key) && wire.read(presence)) {
            onPresence(reporter);
        } else if (!wire.isReplay()) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
        }
    }

    private void onPresence(Reporter reporter) {
        reporter.heardNs = nowNs;
        Leadership leadership = anyLane.leadership;
        while (PresenceReceiver.readEntry(wire, entry)) {
            if (reporter.session.grant().mayPublishAs(entry.client())) {
                sessions.onHeard(reporter, entry.client(), entry.token(), nowNs);
                GatewayReports.Holder holder =
                        leadership == null ? null : leadership.gateways.holder(entry.client(), entry.token());
                if (holder != null) {
                    holder.isHeard = true;
                }
            }
        }
    }
}
