package io.kestrel.server;

import io.kestrel.client.Settings;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Budget;
import io.kestrel.transport.Grant;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import io.kestrel.transport.Session;
import io.kestrel.transport.UdpPipe;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** One connection's session with a lane: its pipe, and what it has in flight. */
final class Intake {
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
     * One window of unanswered requests is a rate that falls as commits get slower, and a busy gateway's backlog would
     * then grow without end. So a session may have more of them, as long as it stays under a window in this time.
     */
    private static final long FAIR_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int MAX_WINDOWS = 4;

    final Session session;
    final int slot;
    final UdpPipe udp;
    final Pipe pipe;
    /** One of these two is null. */
    final Memory.Region region;

    final UnsafeBuffer rings;

    long heardNs;
    boolean isReady;
    boolean isDirty;
    boolean isClosed;

    private final int windowBytes;
    private final int maxPayloadBytes;
    private final Budget credit;

    /** Names the present attempt. It is unique within the lane, so that a slot's next tenant gets no old replies. */
    private int ticket;

    private int epoch;
    private int announcedEpoch;
    private int unanswered;
    private int unansweredBytes;

    Intake(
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
        this.windowBytes = settings.sessionWindowBytes();
        this.maxPayloadBytes = settings.geometry().maxPayloadBytes();
        this.credit = new Budget(
                windowBytes * (TimeUnit.SECONDS.toNanos(1) / FAIR_WINDOW_NS), (MAX_WINDOWS - 1L) * windowBytes, nowNs);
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
    boolean announce(Reign reign) {
        if (reign == null || reign.epoch == announcedEpoch || pipe.writable() < 2 * Answer.BYTES) {
            return false;
        }
        announcedEpoch = reign.epoch;
        forgetAttempt();
        if (reign.history.id() != 0) {
            answer(Answer.HISTORY, reign.history.id());
        }
        answer(Answer.LEADING, reign.epoch);
        return true;
    }

    /**
     * Moves up to a quantum of whole requests into one envelope. Each is checked in the envelope, after the copy,
     * because a client can change its shared memory at any moment.
     */
    Progress forward(Handoff handoff, Reign reign, Lane lane, long nowNs) {
        Pipe to = handoff.lane;
        long envelope = to.written();
        int room = to.writable() - Handoff.ENVELOPE_BYTES;
        int answerRoom = pipe.writable() / Answer.BYTES - unanswered;
        int available = pipe.readable();
        long shareBytes = credit.available(nowNs) > 0 ? (long) MAX_WINDOWS * windowBytes : windowBytes;
        int taken = 0;
        Progress progress = Progress.DRAINED;
        while (available >= Request.HEADER_BYTES) {
            int payloadBytes = Request.payloadBytes(pipe.in(), pipe.consumed());
            int bytes = Request.bytes(payloadBytes);
            if (payloadBytes > maxPayloadBytes || bytes > available) {
                progress = payloadBytes > maxPayloadBytes || region != null ? Progress.MISBEHAVED : progress;
                break;
            }
            boolean serving = reign != null && reign.epoch == epoch;
            boolean overShare = serving && unansweredBytes > 0 && unansweredBytes + bytes > shareBytes;
            if (answerRoom < 2 || overShare || (taken > 0 && taken + bytes > handoff.quantumBytes)) {
                progress = Progress.HELD;
                break;
            }
            if (serving ? handoff.isDeep() || Math.max(bytes, handoff.quantumBytes) > room : bytes > room) {
                progress = serving ? Progress.NO_ROOM : Progress.HELD;
                break;
            }
            long at = envelope + Handoff.ENVELOPE_BYTES + taken;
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
                answerRoom = pipe.writable() / Answer.BYTES;
            } else if (serving) {
                taken += bytes;
                unanswered++;
                unansweredBytes += bytes;
                answerRoom--;
            }
        }
        if (taken > 0) {
            credit.spend(taken);
            Handoff.putHead(to.out(), envelope, slot, ticket, epoch, taken);
            Handoff.putKeyId(to.out(), envelope, keyId());
            to.write(Handoff.ENVELOPE_BYTES + taken);
        }
        return progress;
    }

    /** Passes on a reply whose hold is committed, if it is for the present attempt. */
    boolean onReply(Ring replies, long reply) {
        if (Handoff.ticket(replies, reply) != ticket) {
            return false;
        }
        pipe.out().put(pipe.written(), replies, Handoff.answer(reply), Answer.BYTES);
        pipe.write(Answer.BYTES);
        unanswered -= Answer.count(replies, Handoff.answer(reply));
        unansweredBytes -= Handoff.requestBytes(replies, reply);
        if (Answer.kind(replies, Handoff.answer(reply)) == Answer.AGAIN) {
            forgetAttempt();
        }
        return true;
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
        unansweredBytes = 0;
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
            case Request.OPEN -> empty && Request.token(ring, at) != 0 && grant.mayPublishAs(Request.client(ring, at));
            case Request.STEP_DOWN -> empty && grant.role() == Grant.Role.ADMIN;
            // The nodes' own key has ID 0, and they could not catch up without it.
            case Request.REVOKE -> empty && grant.role() == Grant.Role.ADMIN && Request.seq(ring, at) != 0;
            case Request.BEGIN -> empty;
            default -> false;
        };
    }
}
