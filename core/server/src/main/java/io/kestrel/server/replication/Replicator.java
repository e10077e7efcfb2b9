package io.kestrel.server.replication;

import io.kestrel.log.Counter;
import io.kestrel.log.History;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.concurrent.PaddedLong;
import io.kestrel.server.link.MeteredSocket;
import io.kestrel.server.link.TrafficClass;
import io.kestrel.server.peer.PeerChallenges;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.JumboFrames;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReplayWindow;
import io.kestrel.transport.SendWindow;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.ReplicateEncoder;
import io.kestrel.transport.wire.WantDecoder;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * The thread that sends the leader's log to one follower, straight from the term buffers. It has a socket of its own,
 * on which that follower says what it has and lacks; what the follower has synced goes to the consensus thread. While that
 * other node leads instead, this thread runs the {@link SecondReceiver}.
 */
public final class Replicator extends AbstractWorker implements SendWindow.Source {
    private static final int BURST_DATAGRAMS = 44;
    private static final int BURST_BYTES = 62_000;
    /** Under load the next data brings the commit position soon enough, and costs nothing. */
    private static final long COMMIT_NOTICE_NS = TimeUnit.MICROSECONDS.toNanos(30);
    /**
     * On a full link the data leaves in bursts, a millisecond or two apart. A notice after each commit would take 3% of a link of
     * 4 MiB/s from that data: see journal/heartbeats-and-membership.md.
     */
    private static final long FULL_LINK_COMMIT_NOTICE_NS = TimeUnit.MILLISECONDS.toNanos(2);
    /** Data that is still unacknowledged after this may have been the last of a burst, and lost. */
    private static final long TAIL_NOTICE_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Once nothing has been committed for so long, the majority may be waiting for a follower that trails. */
    private static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Nobody wakes the replicator of a standby, which so costs the consensus thread nothing, and sends full datagrams. */
    private static final long STANDBY_POLL_NS = TimeUnit.MICROSECONDS.toNanos(400);

    /** About what the kernel takes for one send, whether of one message or of a run of datagrams. */
    private static final long SEND_CALL_NS = TimeUnit.MICROSECONDS.toNanos(5);

    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(1);

    /**
     * What the consensus thread runs when the log has grown, or more of it is committed. Only a voter's replicator is worth waking. The
     * signal reads no field of this object, which its own thread writes in every cycle.
     */
    final Runnable progressSignal;

    final SecondReceiver secondReceiver;

    private final PaddedLong hasRoomToSend;
    private final NodeContext node;
    private final int follower;

    private final NodeStorage storage;
    private final TermBuffers terms;
    private final Socket socket;
    private final Wire wire;
    private final PeerChallenges challenges;

    private final SendWindow sendWindow = new SendWindow();
    private final JumboFrames jumbo = new JumboFrames(this::routePayloadBytes);
    private final Socket.Listener receiver = this::onDatagram;
    private final ReplicateEncoder replicate = new ReplicateEncoder();
    private final WantDecoder want = new WantDecoder();

    private volatile Leadership announced;
    private Leadership leadership;
    private History history;
    private SharedKey key;
    /** The ID of the member that has the slot now, or -1. */
    private int followerId = -1;

    private ReplayWindow fromFollower;

    private long incarnation;
    private long echoNs;

    /** The least time from a heartbeat to a datagram of this incarnation that echoes it. */
    private long leastRoundTripNs;
    /** The follower's number for the flow; 0 if it has asked for none. */
    private int flow;

    private boolean isToSecondReceiver;
    private int logDatagrams;

    /** The longest datagram that both ends take, and how much of any datagram is not the stream. */
    private int agreedBytes;

    private int overheadBytes;

    private long nowNs;
    private long commit;
    private long movingUntilNs = Long.MIN_VALUE;
    private long toldCommit;
    private long sentNs;
    private long heardNs;

    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    public Replicator(NodeContext node, int follower, NodeStorage storage, PeerChallenges challenges, Network network) {
        super("replicator-" + follower, network);
        this.node = node;
        this.follower = follower;

        this.storage = storage;
        this.terms = storage.terms;
        PaddedLong canSend = new PaddedLong(0);
        this.hasRoomToSend = canSend;
        this.progressSignal = () -> {
            VarHandle.fullFence(); // the new end must be visible before this relies on the thread to look again
            if (canSend.get() != 0 && node.members().isVoter(follower)) {
                network.wake();
            }
        };
        this.socket = node.open(network, node.cluster().replicatorAddress(node.id(), follower));
        this.wire = new Wire(node.host(), node.settings().replicationDatagramBytes());
        this.history = storage.history();
        this.key = PeerChannel.key(node, history);
        this.challenges = challenges;
        this.secondReceiver = new SecondReceiver(node, wire, challenges);
        followSlot();
    }

    /**
     * For the consensus thread; null when it stops leading, which it says before it touches the log as a follower. The replicator is
     * not woken, as it has nothing to send until the follower's first request arrives.
     */
    void announce(Leadership current) {
        announced = current;
    }

    /** The slot of the other node. */
    int peer() {
        return follower;
    }

    @Override
    public boolean mayShareThread() {
        return true;
    }

    @Override
    public long fixedCycleNs() {
        return SEND_CALL_NS;
    }

    @Override
    public int doWork() {
        nowNs = node.nowNs();
        if (followSlot() || announced != leadership) {
            leadership = announced;
            if (leadership != null && leadership.history.id() != history.id()) {
                history = leadership.history;
                key = PeerChannel.key(node, history);
            }
            incarnation = 0;
            echoNs = Long.MIN_VALUE;
            flow = 0;
        }
        int bytes = flow > 0 ? transmit() : 0;
        logDatagrams = 0;
        socket.receive(receiver);
        secondReceiver.publish();
        bytes += flow > 0 ? transmit() : 0;
        return logDatagrams + bytes + publishRoom();
    }

    /**
     * Only the follower's next request can open a full window, so a wake-up is in vain unless a follower that answers is owed
     * word of a commit. With one away, that took a sixth of the sequencer's time. A change counts as work, so that the next cycle sees what was not signalled.
     */
    private int publishRoom() {
        boolean owesCommit = toldCommit < sendWindow.sent() && nowNs - heardNs < STALL_NS;
        long hasRoom = flow > 0 && (owesCommit || sendWindow.dueAt(leadership.end()) != Long.MAX_VALUE) ? 1 : 0;
        if (hasRoom == hasRoomToSend.get()) {
            return 0;
        }
        hasRoomToSend.set(hasRoom);
        return (int) hasRoom;
    }

    @Override
    public boolean latencyMatters() {
        return node.members().isVoter(follower);
    }

    @Override
    public long patienceNs() {
        if (flow > 0 && !node.members().isVoter(follower)) {
            return STANDBY_POLL_NS;
        }
        long dueNs = flow > 0 ? noticeDueNs() : Long.MAX_VALUE;
        return dueNs <= nowNs ? 0 : Math.min(dueNs, nowNs + IDLE_NS) - nowNs;
    }

    /** Bytes that were copied after the leadership had ended may be another leader's, and must not leave under this epoch. */
    @Override
    public int send(long position, int maxBytes) {
        wire.begin(replicate)
                .sender(node.id())
                .epoch(leadership.epoch)
                .position(position)
                .commit(commit);
        int bytes = position < sendWindow.sent()
                ? Math.min(maxBytes, jumbo.usualBytes())
                : jumbo.take(position, maxBytes, nowNs);
        if ((bytes > 0 && !terms.copy(position, wire.out(), wire.extend(bytes), bytes))
                || announced != leadership
                || node.members().isLeaving(follower)) {
            return 0;
        }
        long to = isToSecondReceiver
                ? node.cluster().replicatorAddress(follower, node.id())
                : node.cluster().peerAddress(follower);
        challenges.send(wire, socket, follower, to, key);
        toldCommit = commit;
        sentNs = nowNs;
        return bytes;
    }

    /**
     * A node is never sent the record of its own removal. It could not stand with that in its log, and would refuse its vote to every
     * shorter log, so a leader's death just then might leave no node able to win.
     */
    private int wantedFollowerId() {
        return node.members().isLeaving(follower) ? -1 : node.members().idAt(follower);
    }

    /** Returns whether the slot has passed to another member, or to none. */
    private boolean followSlot() {
        int id = wantedFollowerId();
        if (id == followerId) {
            return false;
        }
        followerId = id;
        fromFollower = new ReplayWindow();
        wire.renumber(node.host().random());
        return true;
    }

    private int transmit() {
        long latest = leadership.commit();
        movingUntilNs = latest > commit ? nowNs + STALL_NS : movingUntilNs;
        commit = latest;
        sendWindow.pace(node.members().isVoter(follower) ? 0 : leastRoundTripNs, nowNs);
        int bytes = 0;
        if (sendWindow.needsRepair()) {
            bytes = sendWindow.repair(burstOf(jumbo.usualBytes()), this);
            node.counters().add(Counter.REPAIR_BYTES_SENT, bytes);
        }
        // A follower that trails is not held by the commit window, and would keep the queue of a full link long for
        // all.
        long end = nowNs < movingUntilNs
                ? Math.min(leadership.end(), sendWindow.acknowledged() + leadership.maxInFlightBytes)
                : leadership.end();
        bytes += node.members().isVoter(follower) ? advanceVoter(end) : advanceStandby();
        if (nowNs >= noticeDueNs()) {
            send(sendWindow.sent(), 0);
        }
        socket.flush();
        return bytes;
    }

    /** No commit waits for a standby, so on a full link it gets what the voters and the publishers leave, as a relay does. */
    private int advanceStandby() {
        long end = leadership.end();
        int burstBytes = burstOf(jumbo.provenBytes());
        if (sendWindow.sendable(end) == 0
                || !MeteredSocket.leavesHost(socket, node.cluster().peerAddress(follower))) {
            return sendWindow.advance(end, burstBytes, this);
        }
        int allowedBytes = Math.min(burstBytes, node.link().available(TrafficClass.LIVE, nowNs));
        int bytes = sendWindow.advance(end, allowedBytes, this);
        node.link()
                .onServed(TrafficClass.LIVE, bytes, allowedBytes < burstBytes && sendWindow.sendable(end) > 0, nowNs);
        return bytes;
    }

    /** The bytes are in the sequencer's cache. Fetching a whole burst at once is quicker than one datagram's between two tags. */
    private int advanceVoter(long end) {
        int burstBytes = burstOf(jumbo.provenBytes());
        prefetched += terms.ring().prefetch(sendWindow.sent(), Math.min(burstBytes, sendWindow.sendable(end)));
        return sendWindow.advance(end, burstBytes, this);
    }

    /** As many whole datagrams as cross the kernel in one run. */
    private static int burstOf(int payloadBytes) {
        return Math.clamp(BURST_BYTES / payloadBytes, 1, BURST_DATAGRAMS) * payloadBytes;
    }

    private int routePayloadBytes() {
        int routeBytes = network.routeMtu(node.cluster().peerAddress(follower)) - Wire.IP_AND_UDP_HEADER_BYTES;
        return Math.min(agreedBytes, routeBytes) - overheadBytes;
    }

    /** A datagram without bytes says how far the log has been sent and committed; more rarely, the longer in vain. */
    private long noticeDueNs() {
        if (toldCommit < Math.min(commit, sendWindow.sent())) {
            return sentNs + (node.link().isFull(nowNs) ? FULL_LINK_COMMIT_NOTICE_NS : COMMIT_NOTICE_NS);
        }
        return sendWindow.acknowledged() < sendWindow.sent()
                ? sentNs + Math.max(TAIL_NOTICE_NS, sentNs - heardNs)
                : Long.MAX_VALUE;
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == ReplicateDecoder.TEMPLATE_ID) {
            logDatagrams += secondReceiver.onReplicate(nowNs) ? 1 : 0;
        } else if (type != Wire.MALFORMED && type != WantDecoder.TEMPLATE_ID && wire.isFromLaterVersion()) {
            return;
        } else if (type != WantDecoder.TEMPLATE_ID
                || !wire.authenticate(key)
                || !wire.readTrailer()
                || !wire.read(want)) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
        } else if (want.sender() == followerId
                && challenges.isFresh(wire, fromFollower, nowNs)
                && leadership != null
                && want.epoch() == leadership.epoch) {
            onWant();
        }
    }

    private void onWant() {
        if (want.incarnation() != incarnation) {
            if (want.echoNs() <= echoNs) {
                return;
            }
            incarnation = want.incarnation();
            leastRoundTripNs = nowNs - want.echoNs();
            flow = 0;
        }
        echoNs = Math.max(echoNs, want.echoNs());
        leastRoundTripNs = Math.min(leastRoundTripNs, nowNs - echoNs);
        if (want.flow() > flow && storage.clearance.askToReplicate()) {
            flow = want.flow();
            isToSecondReceiver = want.toSecondReceiver() == 1;
            sendWindow.restartAt(want.received());
            wire.begin(replicate);
            agreedBytes = wire.agreeOn(want.datagramBytes());
            overheadBytes = agreedBytes - wire.roomWithin(agreedBytes) + Wire.TRAILER_BYTES;
            jumbo.restart(Math.min(agreedBytes, node.settings().datagramBytes()) - overheadBytes);
            sendWindow.setDatagramBytes(jumbo.usualBytes());
        }
        if (want.flow() == flow) {
            heardNs = nowNs;
            sendWindow.onStatus(want.received(), want.window());
            jumbo.onAcknowledged(want.received());
            if (wire.restBytes() > 0) {
                jumbo.onLoss(nowNs);
                node.counters().increment(Counter.NAKS_RECEIVED);
                sendWindow.onGaps(wire, Integer.MAX_VALUE);
            }
        }
    }
}
