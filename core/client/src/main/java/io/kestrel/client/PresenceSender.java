package io.kestrel.client;

import io.kestrel.client.publish.NodeSession;
import io.kestrel.log.ClusterVersion;
import io.kestrel.transport.PresencePace;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.PresenceEncoder;
import io.kestrel.transport.wire.PresenceEntryEncoder;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells the leader which gateways a connection carries, and what time each waits for. It uses datagrams of its own, which are simply
 * repeated, so a gateway whose messages are held up by back-pressure is not taken for silent. Nothing acknowledges them, so they
 * keep to the size that every path carries. While the leader is in doubt every node is told, since its announcement may be held up. So it is after a long gap between polls, in which no doubt could arise.
 *
 * <p>Orders can fill a lane's socket, so each node also gets a copy at its presence port, which takes nothing else. Followers get
 * one so that a new leader knows whose reports can reach that port.
 */
final class PresenceSender {
    private static final long MIN_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int BACKOFF = 4;

    private final Wire wire;
    private final Socket socket;
    private final List<Publisher> publishers;
    private final KnownLeader leader;
    private final PresenceEncoder presence = new PresenceEncoder();
    private final PresenceEntryEncoder entry = new PresenceEntryEncoder();
    private long serial;
    private long sentNs;
    private long copiedNs;
    private long backoffNs = PresencePace.MAX_GAP_NS;
    private long periodStartNs;

    PresenceSender(Wire wire, Socket socket, List<Publisher> publishers, KnownLeader leader, long nowNs) {
        this.wire = wire;
        this.socket = socket;
        this.publishers = publishers;
        this.leader = leader;
        this.sentNs = nowNs;
        this.copiedNs = nowNs;
        this.periodStartNs = nowNs;
    }

    /** Reports at once, and again with exponential backoff in case that is lost. */
    void hurry() {
        backoffNs = MIN_GAP_NS;
    }

    void onNewLeader() {
        for (int i = 0; i < publishers.size(); i++) {
            if (publishers.get(i).wantedTimeNs != Publisher.NO_TIME) {
                hurry();
            }
        }
    }

    /** Returns when to call again. */
    long poll(NodeSession[] nodes, long nowNs) {
        long usualGapNs = PresencePace.MAX_GAP_NS;
        for (NodeSession node : nodes) {
            usualGapNs = mayLead(node) ? Math.min(usualGapNs, node.presenceGapNs) : usualGapNs;
        }
        if (nowNs - sentNs >= Math.min(backoffNs, usualGapNs)) {
            endPeriodIfDue(usualGapNs, nowNs);
            send(nodes, nowNs - sentNs >= 2 * usualGapNs, false);
            // Of hurried reports, only so many are copied that no gap between copies is longer than usual.
            backoffNs = Math.min(PresencePace.MAX_GAP_NS, BACKOFF * backoffNs);
            if (nowNs + Math.min(backoffNs, usualGapNs) - copiedNs > usualGapNs) {
                sendCopies(nodes);
                copiedNs = nowNs;
            }
            sentNs = nowNs;
        }
        return sentNs + Math.min(backoffNs, usualGapNs);
    }

    /** If this is lost, the gateways are reported as silent instead. */
    void sayClosing(NodeSession[] nodes) {
        send(nodes, false, true);
    }

    /** A hurried report repeats the last period's share of time held back, as a moment would say little. */
    private void endPeriodIfDue(long usualGapNs, long nowNs) {
        if (nowNs - periodStartNs >= usualGapNs) {
            for (int i = 0; i < publishers.size(); i++) {
                publishers.get(i).share.endPeriod(nowNs - periodStartNs);
            }
            periodStartNs = nowNs;
        }
    }

    private boolean mayLead(NodeSession node) {
        return node.session() != null && (node == leader.line || leader.isInDoubt());
    }

    private void send(NodeSession[] nodes, boolean isLate, boolean isClosing) {
        for (NodeSession node : nodes) {
            if (mayLead(node) || (isLate && node.session() != null)) {
                send(node, false, isClosing);
            }
        }
    }

    private void sendCopies(NodeSession[] nodes) {
        for (NodeSession node : nodes) {
            if (node.session() != null && node.session().version() >= ClusterVersion.RELEASE_0_4) {
                send(node, true, false);
            }
        }
    }

    private void send(NodeSession node, boolean isCopy, boolean isClosing) {
        long id = isCopy ? node.session().presenceId() : node.session().id();
        boolean isBegun = false;
        for (int i = 0; i < publishers.size(); i++) {
            Publisher publisher = publishers.get(i);
            if (publisher.state() != Publisher.State.OPEN && publisher.state() != Publisher.State.OPENING) {
                continue;
            }
            if (!isBegun) {
                wire.begin(presence).session(id).serial(++serial).isClosing(Wire.flag(isClosing));
                isBegun = true;
            }
            entry.wrap(wire.out(), wire.extend(PresenceEntryEncoder.BLOCK_LENGTH))
                    .token(publisher.token)
                    .wantedTimeNs(publisher.wantedTimeNs)
                    .heldBackPercent((byte) publisher.share.heldBackPercent())
                    .client(publisher.client());
            if (wire.roomWithin(Wire.MIN_DATAGRAM_BYTES) < PresenceEntryEncoder.BLOCK_LENGTH) {
                finish(node, isCopy);
                isBegun = false;
            }
        }
        if (isBegun) {
            finish(node, isCopy);
        }
    }

    private void finish(NodeSession node, boolean isCopy) {
        if (isCopy) {
            node.sendToPresencePort();
        } else {
            node.session().send(wire, socket);
        }
    }
}
