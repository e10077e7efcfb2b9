package io.kestrel.server.ingress;

import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Open;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import io.kestrel.transport.Session;
import io.kestrel.transport.UdpPipe;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** One connection's session with a lane: its pipe, and what it has in flight. */
final class PublisherSession {
    /** What {@link #forward} made of the waiting requests. */
    enum Progress {
        DRAINED,
        /** More is waiting, for the session's next turn. */
        HELD,
        /** The sequencer has no room for a whole turn, so this session's is still to come. */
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

    final Session session;
    final int slot;
    final UdpPipe udp;
    final Pipe pipe;
    /** One of these two is null. */
    final Memory.Region region;

    final UnsafeBuffer rings;

    long heardNs;
    long presenceSerial;
    boolean isReady;
    boolean isDirty;
    boolean isClosed;

    private final int maxPayloadBytes;
    private final SessionQueue queue;

    /** Names the present attempt. It is unique within the lane, so that a slot's next tenant gets no old replies. */
    private int ticket;

    private int epoch;
    private int announcedEpoch;
    private int unanswered;
    private int toldCreditBytes;
    private long creditDueNs;

    PublisherSession(
            Session session,
            int slot,
            Lane lane,
            Memory.Region region,
            UnsafeBuffer rings,
            Settings settings,
            long nowNs) {
        this.heardNs = nowNs;
        this.session = session;
        this.slot = slot;
        this.region = region;
        this.rings = rings;
        int windowBytes = settings.sessionWindowBytes();
        this.maxPayloadBytes = settings.geometry().maxPayloadBytes();
        this.queue = lane.sequencerPipe.openQueue(slot);
        if (region == null) {
            Ring in = new Ring(new UnsafeBuffer(rings, 0, windowBytes));
            Ring out = new Ring(new UnsafeBuffer(rings, windowBytes, Answer.ringBytes(windowBytes)));
            this.udp = new UdpPipe(session, lane.wire, lane.socket, out, in, false);
            this.pipe = udp;
        } else {
            Ring unused = new Ring(new UnsafeBuffer(new byte[Long.BYTES]));
            this.udp = new UdpPipe(session, lane.wire, lane.socket, unused, unused, false);
            this.pipe = MemoryPipe.answering(region.buffer(), windowBytes);
        }
    }

    long keyId() {
        return session.grant().keyId();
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

    /** Tells the client its credit, if that has changed by enough. Returns whether it did so now. */
    boolean tellCredit(Leadership leadership, long nowNs) {
        if (leadership == null || leadership.epoch != announcedEpoch) {
            return false;
        }
        int bytes = Math.min(leadership.creditCeilingBytes, queue.creditBytes());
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
     * Moves up to a quantum of whole requests into one envelope. Each is checked in the envelope, after the copy,
     * because a client can change its shared memory at any moment.
     */
    Progress forward(SequencerPipe sequencerPipe, Leadership leadership, Lane lane, long nowNs) {
        Pipe to = sequencerPipe.lane;
        long envelope = to.written();
        int room = to.writable() - Envelope.HEADER_BYTES;
        int answerRoom = answerRoom();
        int available = pipe.readable();

        // On a slow cluster a full envelope would be a long wait for everyone else.
        int quantumBytes = toldCreditBytes == 0
                ? sequencerPipe.quantumBytes
                : Math.min(sequencerPipe.quantumBytes, toldCreditBytes / ENVELOPES_PER_CREDIT);
        // The sequencer pays by the envelope. Small ones, which go first, could keep it behind for good, so as in
        // Nagle's algorithm they then wait for the answer to the last.
        boolean awaitsAnswer = unanswered > 0 && leadership != null && leadership.epoch == epoch;
        if (awaitsAnswer && leadership.isSequencerBehind && available > 0 && available < quantumBytes) {
            return Progress.HELD;
        }
        int taken = 0;
        Progress progress = Progress.DRAINED;
        while (available >= Request.HEADER_BYTES) {
            int payloadBytes = Request.payloadBytes(pipe.in(), pipe.consumed());
            int bytes = Request.bytes(payloadBytes);
            if (payloadBytes > maxPayloadBytes || bytes > available) {
                progress = payloadBytes > maxPayloadBytes || region != null ? Progress.MISBEHAVED : progress;
                break;
            }
            boolean serving = leadership != null && leadership.epoch == epoch;
            boolean isQueueFull = serving && !queue.hasRoomFor(Envelope.HEADER_BYTES + taken + bytes);
            if (answerRoom <= 0 || isQueueFull || (taken > 0 && taken + bytes > quantumBytes)) {
                progress = Progress.HELD;
                break;
            }
            if ((serving ? Math.max(bytes, sequencerPipe.quantumBytes) : bytes) > room) {
                progress = serving ? Progress.NO_ROOM : Progress.HELD;
                break;
            }
            long at = envelope + Envelope.HEADER_BYTES + taken;
            Ring out = to.out();
            out.put(at, pipe.in(), pipe.consumed(), bytes);
            if (Request.payloadBytes(out, at) != payloadBytes || !isAllowed(out, at)) {
                progress = Progress.MISBEHAVED;
                break;
            }
            pipe.consume(bytes);
            available -= bytes;
            if (Request.type(out, at) == Request.BEGIN) {
                // What this envelope holds so far was for the attempt that has just been given up.
                taken = 0;
                begin(Request.client(out, at), Request.seq(out, at), lane.nextTicket());
                answerRoom = answerRoom();
            } else if (serving) {
                taken += bytes;
                unanswered++;

                answerRoom--;
            }
        }
        if (taken > 0) {
            Envelope.putAddress(to.out(), envelope, slot, ticket, epoch);
            Envelope.putContents(to.out(), envelope, taken, keyId(), nowNs);
            queue.onForwarded(Envelope.HEADER_BYTES + taken);
            to.write(Envelope.HEADER_BYTES + taken);
        }
        return progress;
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

    private boolean isAllowed(Ring ring, long at) {
        boolean empty = Request.payloadBytes(ring, at) == 0;
        Grant grant = session.grant();
        return switch (Request.type(ring, at)) {
            case Request.MESSAGE -> !empty && Request.seq(ring, at) > 0 && grant.mayPublishAs(Request.client(ring, at));
            case Request.TOPIC_MESSAGE ->
                Request.payloadBytes(ring, at) > Topic.BYTES
                        && Request.topic(ring, at) >= 0
                        && Request.seq(ring, at) > 0
                        && grant.mayPublishAs(Request.client(ring, at));
            case Request.OPEN ->
                Request.payloadBytes(ring, at) == Open.PAYLOAD_BYTES
                        && Request.token(ring, at) != 0
                        && (grant.isNarrow() || !Open.has(ring, at, Open.USES_RESERVE))
                        && grant.mayPublishAs(Request.client(ring, at));
            case Request.STEP_DOWN -> empty && grant.role() == Grant.Role.ADMIN;
            // The nodes' own key has ID 0, and they could not catch up without it.
            case Request.REVOKE ->
                empty
                        && grant.role() == Grant.Role.ADMIN
                        && Request.seq(ring, at) != 0
                        && (Request.client(ring, at) != Request.FROM_RESERVE || grant.keyId() == 0);
            case Request.ASK_HOLDER -> empty && grant.mayPublishAs(Request.client(ring, at));
            case Request.BEGIN -> empty;
            default -> false;
        };
    }
}
