package io.kestrel.server.ingress;

import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Counter;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.trace.StageTrace;
import io.kestrel.log.trace.TraceStage;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.VersionMismatchLog;
import io.kestrel.transport.Acceptor;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Network;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.Worker;
import io.kestrel.transport.wire.ByeDecoder;
import io.kestrel.transport.wire.CarryingDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.PieceDecoder;
import io.kestrel.transport.wire.PresenceDecoder;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * One of the threads that talk to publishers, because packets and not bytes are the leader's limit. It gives its
 * sessions turns at the sequencer, and sends each its answers once they are committed.
 */
public final class Lane implements Worker, AutoCloseable {
    private static final long SWEEP_NS = SocketProgress.SWEEP_NS;
    /** A receive that brings this many has probably left more behind. */
    private static final int DEEP_QUEUE_DATAGRAMS = 32;

    private static final int MAX_RECEIVES_PER_CYCLE = 8;
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long MAX_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    final Wire wire;
    final Socket socket;
    final SequencerPipe sequencerPipe;

    private final NodeContext node;
    private final TermBuffers terms;
    private final String name;

    private final Network coreNetwork;
    private final PublisherSessions publisherSessions;
    private final Acceptor acceptor;
    private final PresenceReceiver presence;
    private final CarryingDecoder carrying = new CarryingDecoder();
    private final VersionMismatchLog mismatches = new VersionMismatchLog();
    private final CoalescingDelay coalescingDelay;
    private final StageTrace.Stamper releaseStage;
    private final StageTrace.Stamper answerStage;
    private final Socket.Listener receiver = this::onDatagram;
    private final ArrayDeque<PublisherSession> ready = new ArrayDeque<>();
    private final FlushQueue<PublisherSession> dirty = new FlushQueue<>(this::flush);
    private final ArrayDeque<RelaySession> relaysToFlush = new ArrayDeque<>();

    private Leadership leadership;
    private long nowNs;
    private long busyNs;
    private long sweepDueNs;
    private long handOffDueNs = Long.MIN_VALUE;
    /** Whether the sequencer has yet to be shown new requests, or room for its replies. */
    private boolean owesHandOff;

    private int tickets;
    private boolean hasSendsLeft;

    public Lane(
            NodeContext node,
            int index,
            SequencerPipe sequencerPipe,
            Network coreNetwork,
            ReplicatedState replicatedState,
            TermBuffers terms) {
        LaneDirectory directory = sequencerPipe.directory;
        this.node = node;
        this.terms = terms;
        this.name = "lane-" + index;
        this.sequencerPipe = sequencerPipe;
        this.coreNetwork = coreNetwork;
        this.presence = new PresenceReceiver(coreNetwork, directory);
        this.wire = new Wire(node.host(), node.settings().datagramBytes());
        long address = node.cluster().laneAddress(node.id(), index);
        this.socket = node.open(sequencerPipe.laneNetwork, address);
        sequencerPipe.laneNetwork.prepareForBursts();
        this.publisherSessions = new PublisherSessions(node, this, index, directory, replicatedState);
        this.acceptor = new Acceptor(
                node.cluster().id(),
                grant -> node.key().issue(grant).write(),
                directory.cookies,
                node.host().random(),
                wire,
                socket,
                publisherSessions);
        this.nowNs = node.nowNs();
        this.sweepDueNs = nowNs;
        StageTrace trace = node.counters().traces().requests();
        this.releaseStage = trace.stamper(TraceStage.RELEASE, node.host().clock(), index);
        this.answerStage = trace.stamper(TraceStage.ANSWER, node.host().clock(), index);
        this.coalescingDelay = new CoalescingDelay(node.counters(), nowNs);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Network network() {
        return sequencerPipe.laneNetwork;
    }

    @Override
    public boolean mayShareThread() {
        return true;
    }

    @Override
    public int doWork() {
        nowNs = node.nowNs();
        if (sequencerPipe.leadership != leadership) {
            leadership = sequencerPipe.leadership;
            callEveryone();
            // No gateway resends before its call, so none of those waits behind another's answers.
            dirty.flushAll();
            socket.flush();
        }
        int work = 0;
        int datagrams = 0;
        // A backlog is taken in before any answer goes out, so that the answers to it can share datagrams.
        int more = DEEP_QUEUE_DATAGRAMS;
        for (int receives = 0; more >= DEEP_QUEUE_DATAGRAMS && receives < MAX_RECEIVES_PER_CYCLE; receives++) {
            more = socket.receive(receiver);
            datagrams += more;
            work += forward();
        }
        long commit = leadership == null ? -1 : leadership.commit();
        releaseStage.reach(commit);
        work += releaseAnswers(commit);
        work += hasSendsLeft ? 1 : 0;
        hasSendsLeft = dirty.flushRound(datagrams);
        flushRelays();
        socket.flush();
        answerStage.reach(commit);
        coalescingDelay.onCycle(datagrams, more < DEEP_QUEUE_DATAGRAMS, work > 0, nowNs);
        sequencerPipe.progress.onReceived(more == 0);
        if (nowNs >= sweepDueNs) {
            sweepDueNs = nowNs + SWEEP_NS;
            sequencerPipe.isLaneSaturated = coalescingDelay.isSaturated();
            sequencerPipe.progress.sweep(socket, nowNs);
            publisherSessions.sweep(terms.isCurrent(nowNs), nowNs);
            publisherSessions.noteKeysInTouch(sequencerPipe.keys, nowNs);
            callEveryone();
        }
        busyNs = work > 0 ? nowNs : busyNs;
        return work;
    }

    /** Nothing wakes a lane when a client writes to shared memory, so it naps, for longer the longer it is idle. */
    @Override
    public long patienceNs() {
        if (!dirty.isEmpty()) {
            return hasSendsLeft ? 0 : MIN_NAP_NS;
        }
        if (owesHandOff) {
            return handOffDueNs - nowNs;
        }
        boolean watches = leadership != null && (!publisherSessions.inMemory.isEmpty() || !ready.isEmpty());
        return watches ? Math.clamp((nowNs - busyNs) / 8, MIN_NAP_NS, MAX_NAP_NS) : SWEEP_NS;
    }

    @Override
    public void close() {
        publisherSessions.closeAll();
    }

    int nextTicket() {
        tickets = tickets == Integer.MAX_VALUE ? 1 : tickets + 1;
        return tickets;
    }

    /** Tells that client that this node leads, if it does and has not said so yet, and any change in its credit. */
    void call(PublisherSession publisherSession) {
        if (leadership != null) {
            publisherSession.capShare.update(
                    leadership.caps,
                    publisherSessions.counts.of(publisherSession.keyId()),
                    node.settings().lanes());
        }
        boolean isAnnounced = publisherSession.announce(leadership, nowNs);
        isAnnounced |= publisherSession.tellMaxNewBytes(leadership);
        isAnnounced |= publisherSession.tellMembers(node.directory().committed());
        if (publisherSession.tellCredit(leadership, nowNs) || isAnnounced) {
            dirty.add(publisherSession);
        }
    }

    /** Asks that client for a sign of life. */
    void probe(PublisherSession publisherSession) {
        publisherSession.probe();
        dirty.add(publisherSession);
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        sequencerPipe.progress.onDatagram(length);
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            if (acceptor.answerProbe(from, buffer, offset, length)) {
                return;
            }
            mismatches.onRefused(from, buffer, offset, length, nowNs);
        }
        boolean understood = type == HelloDecoder.TEMPLATE_ID
                ? acceptor.onHello(from, nowNs)
                : type != Wire.MALFORMED && onSessionDatagram(type, senderOf(type));
        if (!understood) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
        }
    }

    private PublisherSession senderOf(int type) {
        PublisherSession ended =
                type == PresenceDecoder.TEMPLATE_ID ? publisherSessions.departed(wire.session()) : null;
        return ended != null && wire.authenticate(ended.session.key()) ? ended : publisherSessions.get(wire.session());
    }

    private boolean onSessionDatagram(int type, PublisherSession publisherSession) {
        if (publisherSession == null || !wire.authenticate(publisherSession.session.key())) {
            return wire.isReplay();
        }
        if (type == ByeDecoder.TEMPLATE_ID) {
            publisherSessions.close(publisherSession);
            return true;
        }
        if (type == CarryingDecoder.TEMPLATE_ID && wire.read(carrying)) {
            publisherSessions.onCarrying(carrying.session(), carrying.gateway());
            return true;
        }
        if (type != PieceDecoder.TEMPLATE_ID) {
            return type == PresenceDecoder.TEMPLATE_ID
                    ? presence.onPresence(wire, publisherSession, leadership)
                    : wire.isFromLaterVersion();
        }
        if (!publisherSession.onPiece(nowNs)) {
            return false;
        }
        publisherSession.heardNs = nowNs;
        onArrival(publisherSession);
        dirty.add(publisherSession);
        return true;
    }

    private int forward() {
        for (int i = 0; i < publisherSessions.inMemory.size(); i++) {
            PublisherSession publisherSession = publisherSessions.inMemory.get(i);
            if (publisherSession.pipe.readable() > 0) {
                markReady(publisherSession);
            }
        }

        int moved = 0;
        for (int turns = ready.size(); turns > 0; turns--) {
            PublisherSession publisherSession = ready.remove();
            publisherSession.isReady = false;
            if (publisherSession.isClosed) {
                continue;
            }
            long before = publisherSession.pipe.consumed();
            PublisherSession.Progress progress = publisherSession.forward(sequencerPipe, leadership, this, nowNs);
            if (publisherSession.pipe.consumed() != before) {
                moved++;
                dirty.add(publisherSession);
            }
            if (progress == PublisherSession.Progress.NO_ROOM) {
                // Were the round to go on, it would end in the same order, and the first would get all room that is
                // freed.
                publisherSession.isReady = true;
                ready.addFirst(publisherSession);
                break;
            } else if (progress == PublisherSession.Progress.HELD) {
                markReady(publisherSession);
            } else if (progress == PublisherSession.Progress.MISBEHAVED) {
                publisherSessions.expel(publisherSession);
            }
        }
        owesHandOff |= moved > 0;
        if (nowNs >= handOffDueNs) {
            handOff();
        }
        return moved;
    }

    private void handOff() {
        owesHandOff = false;
        if (sequencerPipe.lane.flush(nowNs)) {
            coreNetwork.wake();
            handOffDueNs = coalescingDelay.nextHandOffNs(nowNs);
        }
    }

    private int releaseAnswers(long commit) {
        Pipe pipe = sequencerPipe.lane;
        Ring replies = pipe.in();
        int released = 0;
        for (int left = pipe.readable(); left > 0; left -= SequencerPipe.REPLY_BYTES, released++) {
            long reply = pipe.consumed();
            if (leadership != null && Envelope.epoch(replies, reply) == leadership.epoch) {
                if (!SequencerPipe.mayLeave(replies, reply, commit, leadership.confirmedNs())) {
                    break;
                }
                int slot = Envelope.slot(replies, reply);
                PublisherSession publisherSession = publisherSessions.slots.get(slot);
                if (publisherSession != null && publisherSession.onReply(replies, reply)) {
                    dirty.addWithAnswers(publisherSession, Answer.count(replies, SequencerPipe.answer(reply)));
                }
            }
            pipe.consume(SequencerPipe.REPLY_BYTES);
        }
        owesHandOff |= released > 0;
        return released;
    }

    /** Returns whether that took a datagram. */
    private boolean flush(PublisherSession publisherSession) {
        if (publisherSession.isClosed) {
            return false;
        }
        publisherSession.tellCredit(leadership, nowNs);
        boolean hasSent = publisherSession.flush(coalescingDelay.micros(), nowNs);
        if (publisherSession.hasBacklog()) {
            dirty.add(publisherSession);
        }
        return hasSent;
    }

    /** Has that relay's trunk sent at the end of this cycle. */
    void flushLast(RelaySession relay) {
        if (!relay.hasRecordsToSend) {
            relay.hasRecordsToSend = true;
            relaysToFlush.add(relay);
        }
    }

    private void flushRelays() {
        while (!relaysToFlush.isEmpty()) {
            RelaySession relay = relaysToFlush.remove();
            relay.hasRecordsToSend = false;
            if (!relay.isClosed && relay.sendRecords(coalescingDelay.micros(), nowNs)) {
                markDirty(relay);
            }
        }
    }

    /** Clients keep a session with every node, so a new leader calls them rather than waiting to be found. */
    private void callEveryone() {
        for (int slot = 0; slot < publisherSessions.slots.size(); slot++) {
            PublisherSession publisherSession = publisherSessions.slots.get(slot);
            if (publisherSession != null) {
                call(publisherSession);
            }
        }
    }

    void markDirty(PublisherSession publisherSession) {
        dirty.add(publisherSession);
    }

    /** That session has sent something, over UDP or through a relay. */
    void onArrival(PublisherSession publisherSession) {
        if (!publisherSession.isReady) {
            coalescingDelay.onExchange();
            markReady(publisherSession);
        }
    }

    void markReady(PublisherSession publisherSession) {
        if (!publisherSession.isReady) {
            publisherSession.isReady = true;
            ready.add(publisherSession);
        }
    }
}
