package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Geometry;
import io.kestrel.log.MemberList;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Open;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import io.kestrel.transport.Session;
import io.kestrel.transport.Trunk;
import io.kestrel.transport.TunnelPipe;
import io.kestrel.transport.UdpPipe;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** One connection's session with a lane: its pipe, and what it has in flight. */
sealed class PublisherSession extends FlushQueue.Entry permits RelaySession, RelayedSession {
    /** What {@link #forward} made of the waiting requests. */
    enum Progress {
        DRAINED,
        /** More is waiting, for the session's next turn. */
        HELD,
        /** The sequencer has no room, so this session's turn is not over. */
        NO_ROOM,
        MISBEHAVED
    }

    /**
     * Requests that are sequenced together share an answer, so this many may be unanswered for each answer that the pipe has
     * room for. Should it fill all the same, the client is told to begin again.
     */
    private static final int REQUESTS_PER_ANSWER = 4;
    /** A new leader needs a moment to learn its limits, and until then a client keeps the credit that it had. */
    private static final long FIRST_CREDIT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A smaller change than one part in this many is not worth an answer. */
    private static final int CREDIT_PRECISION = 8;

    private static final int ENVELOPES_PER_CREDIT = 4;

    private static final int TURNS_PER_BACKLOG = 8;
    private static final int MIN_TURN_BYTES = 4 << 10;

    /** On a busy host each thread on a session's way waits milliseconds for a core, and a backlog must drain all the same. */
    private static final long MIN_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    final Session session;
    final int slot;
    final UdpPipe udp;
    final Pipe pipe;
    /** One of these two is null. */
    final Memory.Region region;

    final UnsafeBuffer rings;

    /** Null unless the connection has named a gateway. */
    GatewayPlace place;

    /** The tunnel that this connection's next session may claim, or null. */
    LaneTunnel offeredTunnel;

    CapShare capShare;
    long heardNs;
    boolean isReady;
    boolean isClosed;

    /** How much of the time since {@link #heardNs} counts against the client. */
    long silenceNs;

    /** Set by the lane that has a later session of the same connection. */
    volatile boolean isReplaced;

    private final int maxPayloadBytes;
    private final SessionAccount account;

    /** Null unless the session has a wide window in its place. */
    private Ring usualIn;

    private long measuredBytes;
    private double bytesPerNs;

    /** Names the present attempt. It is unique within the lane, so that a slot's next tenant gets no old replies. */
    private int ticket;

    private int epoch;

    /** Null until it has stopped forwarding. */
    private BooleanSupplier isDrained;

    private int announcedEpoch;
    private long toldMembersVersion;
    private boolean owesMaxNewBytes;
    private int unanswered;
    private int toldCreditBytes;
    private long creditDueNs;
    private long turnEnd;
    private boolean isTurnInterrupted;

    PublisherSession(
            Session session,
            int slot,
            Lane lane,
            Memory.Region region,
            UnsafeBuffer rings,
            Trunk.Tunnel tunnel,
            Settings settings,
            long nowNs) {
        this.heardNs = nowNs;
        this.session = session;
        this.slot = slot;
        this.region = region;
        this.rings = rings;
        int windowBytes = settings.sessionWindowBytes();
        this.maxPayloadBytes = settings.geometry().maxPayloadBytes();
        this.owesMaxNewBytes = maxPayloadBytes > Geometry.MAX_NEW_BYTES;
        this.account = lane.sequencerPipe.openAccount(slot);
        Ring in = rings == null ? null : new Ring(new UnsafeBuffer(rings, 0, windowBytes));
        Ring out = rings == null ? null : new Ring(new UnsafeBuffer(rings, windowBytes, Answer.ringBytes(windowBytes)));
        if (region == null && tunnel == null) {
            this.udp = new UdpPipe(session, lane.wire, lane.socket, out, in, false);
            this.pipe = udp;
        } else {
            Ring unused = new Ring(new UnsafeBuffer(new byte[Long.BYTES]));
            this.udp = new UdpPipe(session, lane.wire, lane.socket, unused, unused, false);
            this.pipe = region == null
                    ? new TunnelPipe(tunnel, out, in)
                    : MemoryPipe.answering(region.buffer(), windowBytes);
        }
    }

    long keyId() {
        return session.grant().keyId();
    }

    /** Ends a period that has lasted so long. */
    final void measureRate(long periodNs) {
        bytesPerNs = (bytesPerNs + (double) (pipe.consumed() - measuredBytes) / Math.max(1, periodNs)) / 2;
        measuredBytes = pipe.consumed();
    }

    /** Its bandwidth-delay product, by which {@link WideWindows} are lent. */
    final long needBytes() {
        return isClosed ? 0 : (long) (bytesPerNs * Math.max(assumedRoundTripNs(), pathNs()));
    }

    long assumedRoundTripNs() {
        return MIN_ROUND_TRIP_NS;
    }

    /** The least round trip, or 0 if there is none. */
    private long pathNs() {
        return pipe == udp && udp.leastRoundTripNs() < Long.MAX_VALUE ? udp.leastRoundTripNs() : 0;
    }

    final boolean isWide() {
        return usualIn != null;
    }

    /** A pipe through memory keeps its size, which both ends have mapped. */
    final void widen(Ring window, Ring queue) {
        usualIn = pipe.in();
        if (pipe == udp) {
            udp.widenIn(window);
        }
        account.widen(queue);
    }

    /** Gives both rings back, unless one may hold bytes. */
    final boolean tryNarrow() {
        if (account.hasWaiting() || (!isClosed && pipe == udp && !udp.tryNarrowIn(usualIn))) {
            return false;
        }
        if (!isClosed) {
            account.narrow();
        }
        usualIn = null;
        return true;
    }

    /** Takes the open datagram, whose tag has been checked. Returns false if it is malformed. */
    boolean onPiece(long nowNs) {
        return udp.onPiece(nowNs);
    }

    /** The next flush asks the client for a sign of life. */
    void probe() {
        udp.probe();
    }

    /** Sends what is due, and returns whether that took a datagram. */
    boolean flush(int paceUs, long nowNs) {
        if (pipe != udp) {
            pipe.flush(nowNs);
        }
        udp.askForPace(paceUs);
        return udp.flush(nowNs);
    }

    /** Whether another flush would send more. */
    boolean hasBacklog() {
        return udp.hasBacklog();
    }

    void onClosed() {
        withdrawTunnelOffer();
    }

    final void withdrawTunnelOffer() {
        if (offeredTunnel != null) {
            offeredTunnel.tunnel.close();
            offeredTunnel = null;
        }
    }

    /** Tells the client, once, that this node leads. Returns whether it did so now. */
    boolean announce(Leadership leadership, long nowNs) {
        if (leadership == null || leadership.epoch == announcedEpoch || pipe.writable() < 3 * Answer.BYTES) {
            return false;
        }
        creditDueNs = nowNs + FIRST_CREDIT_DELAY_NS;
        toldCreditBytes = 0;
        announcedEpoch = leadership.epoch;
        forgetAttempt();
        answer(Answer.STREAM, leadership.streamId);
        if (leadership.history.id() != 0) {
            answer(Answer.HISTORY, leadership.history.id());
        }
        answer(Answer.LEADING, leadership.epoch);
        return true;
    }

    /** Tells the client, once, that a new message may no longer be as long as the log allows. Returns whether it did so now. */
    boolean tellMaxNewBytes(Leadership leadership) {
        if (!owesMaxNewBytes
                || leadership == null
                || leadership.version.getAsInt() < ClusterVersion.RELEASE_0_4
                || pipe.writable() < 4 * Answer.BYTES) {
            return false;
        }
        owesMaxNewBytes = false;
        answer(Answer.MAX_NEW_BYTES, Geometry.MAX_NEW_BYTES);
        return true;
    }

    /** The session's first answer. The client's cluster file may have a longer timeout than the one by which this node would judge it. */
    void tellGatewayTimeout(long timeoutNs) {
        answer(Answer.GATEWAY_TIMEOUT, timeoutNs);
    }

    /** A client that insists on shared memory may have read its cluster file before the folder was changed. */
    void tellSharedMemory(long[] folderWords) {
        if (pipe.writable() / 2 >= folderWords.length * Answer.BYTES) {
            answer(Answer.SHARED_MEMORY, folderWords);
        }
    }

    /** Tells the client who the members are, if they have changed. Returns whether it did so now. */
    boolean tellMembers(MemberList list) {
        if (list.version() <= toldMembersVersion) {
            return false;
        }
        long[] words = list.toWords();
        if (pipe.writable() < (words.length + 3) * Answer.BYTES) {
            return false;
        }
        toldMembersVersion = list.version();
        answer(Answer.MEMBERS, words);
        return true;
    }

    /** Tells the client its credit, if that has changed by enough. Returns whether it did so now. */
    boolean tellCredit(Leadership leadership, long nowNs) {
        if (leadership == null || leadership.epoch != announcedEpoch) {
            return false;
        }
        long earnedBytes = (long) (bytesPerNs * (leadership.earnedNs + 2 * pathNs()));
        long wantedBytes = Math.max(leadership.creditCeilingBytes, earnedBytes);
        int bytes = (int) Math.min(wantedBytes, Math.min(account.creditBytes(), capShare.creditBytes()));
        boolean isTentative = nowNs < creditDueNs && bytes >= Request.FIRST_CREDIT_BYTES;
        if (isTentative
                || Math.abs(bytes - toldCreditBytes) <= toldCreditBytes / CREDIT_PRECISION
                || pipe.writable() < 3 * Answer.BYTES) {
            return false;
        }
        toldCreditBytes = bytes;
        answer(Answer.CREDIT, bytes);
        return true;
    }

    /**
     * Takes a turn, in which it forwards all that has arrived. While the sequencer is behind, a turn is instead the same part of
     * each session's backlog. Backlogs that span the same time are thus served nearly oldest first, however unequal their sizes.
     */
    Progress forward(SequencerPipe sequencerPipe, Leadership leadership, Lane lane, long nowNs) {
        long end = pipe.consumed() + pipe.readable();
        turnEnd = isTurnInterrupted ? turnEnd : pipe.consumed() + turnBytes((int) (end - pipe.consumed()), leadership);
        Progress progress;
        long before;
        do {
            before = pipe.consumed();
            progress = forwardEnvelope(sequencerPipe, (int) (end - before), leadership, lane, nowNs);
        } while (progress == Progress.HELD
                && pipe.consumed() > before
                && (turnEnd == end || turnEnd - pipe.consumed() >= MIN_TURN_BYTES));
        isTurnInterrupted = progress == Progress.NO_ROOM;
        return progress;
    }

    /** A window that is over half full probably hides a longer backlog, at the client. */
    private int turnBytes(int waitingBytes, Leadership leadership) {
        boolean isShared = leadership != null && leadership.isSequencerBehind;
        return isShared && waitingBytes < pipe.in().capacity() / 2
                ? Math.min(waitingBytes, Math.max(MIN_TURN_BYTES, waitingBytes / TURNS_PER_BACKLOG))
                : waitingBytes;
    }

    /** Moves up to a quantum of whole requests into one envelope. It drops them if they are not for this leader. */
    private Progress forwardEnvelope(
            SequencerPipe sequencerPipe, int available, Leadership leadership, Lane lane, long nowNs) {
        if (available < Request.HEADER_BYTES) {
            return Progress.DRAINED;
        }
        int firstPayloadBytes = Request.payloadBytes(pipe.in(), pipe.consumed());
        int firstBytes = Request.bytes(firstPayloadBytes);
        if (firstPayloadBytes > maxPayloadBytes || firstBytes > available) {
            return firstPayloadBytes > maxPayloadBytes || region != null ? Progress.MISBEHAVED : Progress.DRAINED;
        }
        // On a slow cluster a full envelope would be a long wait for everyone else.
        int quantumBytes = toldCreditBytes == 0
                ? sequencerPipe.quantumBytes
                : Math.min(sequencerPipe.quantumBytes, toldCreditBytes / ENVELOPES_PER_CREDIT);
        boolean isServing = leadership != null && leadership.epoch == epoch && isDrained == null;
        // The sequencer pays by the envelope. While it is behind, a small one waits until the session's last has been
        // taken, as in Nagle's algorithm, so the longer the backlog is, the less each message costs.
        boolean isGathering =
                isServing && leadership.isSequencerBehind && available < quantumBytes && account.hasWaiting();
        int bytes = Math.clamp(
                Math.min(quantumBytes, Math.max(MIN_TURN_BYTES, turnEnd - pipe.consumed())), firstBytes, available);
        if (isServing) {
            bytes = account.roomFor(Envelope.HEADER_BYTES + bytes) - Envelope.HEADER_BYTES;
        }
        if (isGathering || bytes < firstBytes || answerRoom() <= 0) {
            return Progress.HELD;
        }
        Pipe to = sequencerPipe.lane;
        if (Envelope.HEADER_BYTES + Math.max(bytes, sequencerPipe.quantumBytes) > to.writable()) {
            return isServing ? Progress.NO_ROOM : Progress.HELD;
        }

        // The requests are checked after the copy, because a client can change its shared memory at any moment.
        Ring out = to.out();
        long start = to.written() + Envelope.HEADER_BYTES;
        out.put(start, pipe.in(), pipe.consumed(), bytes);
        int taken = 0;
        int requests = 0;
        int costBytes = 0;
        ClientTags tags = account.clientTags;
        long topTag = tags.top();
        long lagBytes = isServing ? (long) leadership.shareLagBytes + maxPayloadBytes : 0;
        boolean isMalformed = false;
        for (int most = answerRoom(); requests < most && taken + Request.HEADER_BYTES <= bytes; requests++) {
            long at = start + taken;
            int payloadBytes = Request.payloadBytes(out, at);
            if (taken + Request.bytes(payloadBytes) > bytes) {
                isMalformed = taken == 0;
                break;
            }
            if (payloadBytes > maxPayloadBytes || !isAllowed(out, at)) {
                isMalformed = true;
                break;
            }
            taken += Request.bytes(payloadBytes);
            if (Request.type(out, at) == Request.BEGIN) {
                // What this envelope holds so far was for the attempt that has just been given up.
                begin(Request.client(out, at), Request.seq(out, at), lane.nextTicket());
                isServing = false;
                break;
            }
            costBytes += Request.costBytes(payloadBytes);
            tags.charge(Request.client(out, at), Request.costBytes(payloadBytes), lagBytes);
        }
        pipe.consume(taken);
        if (isServing && taken > 0) {
            Envelope.putAddress(out, to.written(), slot, ticket, epoch);
            Envelope.putContents(out, to.written(), taken, keyId(), nowNs);
            Envelope.putCharges(out, to.written(), costBytes, (int) (tags.top() - topTag));
            account.onForwarded(Envelope.HEADER_BYTES + taken);
            to.write(Envelope.HEADER_BYTES + taken);
            unanswered += requests;
        }
        return isMalformed ? Progress.MISBEHAVED : taken == available ? Progress.DRAINED : Progress.HELD;
    }

    /** Drops all further requests. Any thread may ask the result whether the earlier ones are done with. */
    BooleanSupplier stopForwarding() {
        isDrained = isDrained == null ? account.whetherTakenSoFar() : isDrained;
        return isDrained;
    }

    /** Passes on a reply whose hold is committed, if it is for the present attempt. */
    boolean onReply(Ring replies, long reply) {
        if (Envelope.ticket(replies, reply) != ticket) {
            return false;
        }
        if (pipe.writable() < 2 * Answer.BYTES) {
            if (pipe.writable() >= Answer.BYTES) {
                answer(Answer.AGAIN, 0);
            }
            forgetAttempt();
            return true;
        }
        pipe.out().put(pipe.written(), replies, SequencerPipe.answer(reply), Answer.BYTES);
        pipe.write(Answer.BYTES);
        unanswered -= Answer.count(replies, SequencerPipe.answer(reply));

        if (Answer.kind(replies, SequencerPipe.answer(reply)) == Answer.AGAIN) {
            forgetAttempt();
        }
        return true;
    }

    /** How many more requests may be forwarded. The pipe's last place is kept for {@link Answer#AGAIN}. */
    private int answerRoom() {
        return (pipe.writable() / Answer.BYTES - 1) * REQUESTS_PER_ANSWER - unanswered;
    }

    private void begin(int leaderEpoch, long attempt, int newTicket) {
        forgetAttempt();
        epoch = leaderEpoch;
        ticket = newTicket;
        answer(Answer.BEGUN, attempt);
    }

    private void forgetAttempt() {
        epoch = 0;
        ticket = 0;
        unanswered = 0;
    }

    private void answer(Answer kind, long value) {
        kind.put(pipe.out(), pipe.written(), 0, value);
        pipe.write(Answer.BYTES);
    }

    private void answer(Answer kind, long[] words) {
        for (int i = 0; i < words.length; i++) {
            kind.put(pipe.out(), pipe.written(), words.length - 1 - i, words[i]);
            pipe.write(Answer.BYTES);
        }
    }

    /** A relay can write into the tunnels that it carries, so no operator's command is taken from one. */
    private boolean mayCommand() {
        return session.grant().role() == Grant.Role.ADMIN && !(pipe instanceof TunnelPipe);
    }

    private boolean isAllowed(Ring ring, long at) {
        boolean empty = Request.payloadBytes(ring, at) == 0;
        Grant grant = session.grant();
        return switch (Request.type(ring, at)) {
            case Request.MESSAGE -> !empty && Request.seq(ring, at) > 0 && grant.mayPublishAs(Request.client(ring, at));
            case Request.TOPIC_MESSAGE ->
                Request.payloadBytes(ring, at) > Topic.BYTES
                        && Request.topic(ring, at) >= 0
                        && grant.writeLimit().allows(Request.topic(ring, at))
                        && Request.seq(ring, at) > 0
                        && grant.mayPublishAs(Request.client(ring, at));
            case Request.OPEN ->
                Request.payloadBytes(ring, at) == Open.PAYLOAD_BYTES
                        && Request.token(ring, at) != 0
                        && (grant.isNarrow() || !Open.has(ring, at, Open.USES_RESERVE))
                        && grant.mayPublishAs(Request.client(ring, at));
            case Request.STEP_DOWN -> empty && mayCommand();
            // The nodes could not catch up without their own key.
            case Request.REVOKE ->
                empty
                        && mayCommand()
                        && !Key.isNodesId(Request.seq(ring, at))
                        && (Request.client(ring, at) != Request.FROM_RESERVE || Key.isNodesId(grant.keyId()));
            case Request.ASK_HOLDER -> empty && grant.mayPublishAs(Request.client(ring, at));
            case Request.BEGIN -> empty;
            default -> false;
        };
    }
}
