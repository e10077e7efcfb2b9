package io.kestrel.server;

import io.kestrel.consensus.Ledger;
import io.kestrel.log.Counter;
import io.kestrel.log.Ring;
import io.kestrel.server.ingress.Envelope;
import io.kestrel.transport.Gate;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.Worker;
import io.kestrel.transport.wire.ByeDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.PieceDecoder;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * One of the threads that talk to publishers, because packets and not bytes are the leader's limit. It gives its
 * sessions turns at the sequencer, and sends each its answers once they are committed.
 */
final class Lane implements Worker, AutoCloseable {
    private static final long SWEEP_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A receive that brings this many has probably left more behind. */
    private static final int DEEP_QUEUE_DATAGRAMS = 32;

    private static final int MAX_RECEIVES_PER_CYCLE = 8;
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long MAX_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    final Wire wire;
    final Socket socket;
    final Handoff handoff;

    private final Context node;
    private final String name;

    private final Network coreNetwork;
    private final Intakes intakes;
    private final Gate gate;
    private final VersionMismatchLog mismatches = new VersionMismatchLog();
    private final Pace pace;
    private final Socket.Listener receiver = this::onDatagram;
    private final ArrayDeque<Intake> ready = new ArrayDeque<>();
    private final ArrayDeque<Intake> dirty = new ArrayDeque<>();

    private Reign reign;
    private long nowNs;
    private long busyNs;
    private long sweepDueNs;
    private int tickets;

    Lane(Context node, int index, Handoff handoff, Network coreNetwork, Ledger ledger, Secret cookies) {
        this.node = node;
        this.name = "lane-" + index;
        this.handoff = handoff;
        this.coreNetwork = coreNetwork;
        this.wire = new Wire(node.settings().datagramBytes());
        long address = node.cluster().laneAddress(node.id(), index);
        this.socket = node.open(handoff.laneNetwork, address);
        this.intakes = new Intakes(node, this, address, ledger);
        this.gate = new Gate(
                node.cluster().id(),
                grant -> Key.proof(node.key().root(), grant),
                cookies,
                node.host().random(),
                wire,
                socket,
                intakes);
        this.nowNs = node.nowNs();
        this.sweepDueNs = nowNs;
        this.pace = new Pace(node.counters(), nowNs);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Network network() {
        return handoff.laneNetwork;
    }

    @Override
    public int doWork() {
        nowNs = node.nowNs();
        if (handoff.reign != reign) {
            reign = handoff.reign;
            callEveryone();
        }
        int work = 0;
        int datagrams = 0;
        // A backlog is taken in before any answer goes out, so that the answers to it can share datagrams.
        for (int receives = 0, more = DEEP_QUEUE_DATAGRAMS;
                more >= DEEP_QUEUE_DATAGRAMS && receives < MAX_RECEIVES_PER_CYCLE;
                receives++) {
            more = socket.receive(receiver);
            datagrams += more;
            work += forward();
        }
        work += releaseAnswers();
        flush();
        pace.onCycle(datagrams, work > 0, nowNs);
        if (nowNs >= sweepDueNs) {
            sweepDueNs = nowNs + SWEEP_NS;
            handoff.isLaneSaturated = pace.isSaturated();
            intakes.sweep(nowNs);
            intakes.noteKeysInTouch(handoff.keys, nowNs);
            callEveryone();
        }
        busyNs = work > 0 ? nowNs : busyNs;
        return work;
    }

    /** Nothing wakes a lane when a client writes to shared memory, so it naps, for longer the longer it is idle. */
    @Override
    public long patienceNs() {
        if (!dirty.isEmpty()) {
            return MIN_NAP_NS;
        }
        boolean watches = reign != null && (!intakes.inMemory.isEmpty() || !ready.isEmpty());
        return watches ? Math.clamp((nowNs - busyNs) / 8, MIN_NAP_NS, MAX_NAP_NS) : SWEEP_NS;
    }

    @Override
    public void close() {
        intakes.closeAll();
    }

    int nextTicket() {
        tickets = tickets == Integer.MAX_VALUE ? 1 : tickets + 1;
        return tickets;
    }

    /** Tells that client that this node leads, if it does and has not said so yet, and any change in its credit. */
    void call(Intake intake) {
        boolean isAnnounced = intake.announce(reign, nowNs);
        if (intake.tellCredit(reign, nowNs) || isAnnounced) {
            markDirty(intake);
        }
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            if (gate.answerProbe(from, buffer, offset, length)) {
                return;
            }
            mismatches.onRefused(from, buffer, offset, length, nowNs);
        }
        boolean understood = type == HelloDecoder.TEMPLATE_ID
                ? gate.onHello(from, nowNs)
                : type != Wire.MALFORMED && onSessionDatagram(type, intakes.get(wire.session()));
        if (!understood) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
        }
    }

    private boolean onSessionDatagram(int type, Intake intake) {
        if (intake == null || !wire.bears(intake.session.seal())) {
            return false;
        }
        if (type == ByeDecoder.TEMPLATE_ID) {
            intakes.close(intake);
            return true;
        }
        if (type != PieceDecoder.TEMPLATE_ID) {
            return wire.isFromLaterVersion();
        }
        if (!intake.udp.onPiece(nowNs)) {
            return false;
        }
        intake.heardNs = nowNs;
        markReady(intake);
        markDirty(intake);
        return true;
    }

    private int forward() {
        for (int i = 0; i < intakes.inMemory.size(); i++) {
            Intake intake = intakes.inMemory.get(i);
            if (intake.pipe.readable() > 0) {
                markReady(intake);
            }
        }

        int moved = 0;
        for (int turns = ready.size(); turns > 0; turns--) {
            Intake intake = ready.remove();
            intake.isReady = false;
            if (intake.isClosed) {
                continue;
            }
            long before = intake.pipe.consumed();
            Intake.Progress progress = intake.forward(handoff, reign, this, nowNs);
            if (intake.pipe.consumed() != before) {
                moved++;
                markDirty(intake);
            }
            if (progress == Intake.Progress.NO_ROOM) {
                // Were the round to go on, it would end in the same order, and the first would get all room that is
                // freed.
                intake.isReady = true;
                ready.addFirst(intake);
                break;
            } else if (progress == Intake.Progress.HELD) {
                markReady(intake);
            } else if (progress == Intake.Progress.MISBEHAVED) {
                intakes.expel(intake);
            }
        }
        if (handoff.lane.flush(nowNs)) {
            coreNetwork.wake();
        }
        return moved;
    }

    private int releaseAnswers() {
        Pipe pipe = handoff.lane;
        Ring replies = pipe.in();
        long commit = reign == null ? -1 : reign.commit();
        int released = 0;
        for (int left = pipe.readable(); left > 0; left -= Handoff.REPLY_BYTES, released++) {
            long reply = pipe.consumed();
            if (reign != null && Envelope.epoch(replies, reply) == reign.epoch) {
                if (!Handoff.mayLeave(replies, reply, commit, reign.confirmedNs())) {
                    break;
                }
                int slot = Envelope.slot(replies, reply);
                Intake intake = intakes.slots.get(slot);
                if (intake != null && intake.onReply(replies, reply)) {
                    markDirty(intake);
                }
            }
            pipe.consume(Handoff.REPLY_BYTES);
        }
        return released;
    }

    private void flush() {
        for (int left = dirty.size(); left > 0; left--) {
            Intake intake = dirty.remove();
            intake.isDirty = false;
            if (!intake.isClosed) {
                intake.tellCredit(reign, nowNs);
                if (intake.pipe != intake.udp) {
                    intake.pipe.flush(nowNs);
                }
                intake.udp.askForPace(pace.micros());
                intake.udp.flush(nowNs);
                if (intake.udp.hasBacklog()) {
                    markDirty(intake);
                }
            }
        }
        socket.flush();
    }

    /** Clients keep a session with every node, so a new leader calls them rather than waiting to be found. */
    private void callEveryone() {
        for (int slot = 0; slot < intakes.slots.size(); slot++) {
            Intake intake = intakes.slots.get(slot);
            if (intake != null) {
                call(intake);
            }
        }
    }

    private void markReady(Intake intake) {
        if (!intake.isReady) {
            intake.isReady = true;
            ready.add(intake);
        }
    }

    private void markDirty(Intake intake) {
        if (!intake.isDirty) {
            intake.isDirty = true;
            dirty.add(intake);
        }
    }
}
