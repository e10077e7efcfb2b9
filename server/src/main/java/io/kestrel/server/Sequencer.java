package io.kestrel.server;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.Client;
import io.kestrel.consensus.Ledger;
import io.kestrel.log.Appender;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Puts the lanes' requests into one order. It answers each from the log as it stands, uncommitted tail included, and so
 * the lane holds every answer back until that tail is committed.
 */
final class Sequencer {
    private static final int LANE_BYTES_PER_CYCLE = 32 << 10;
    /**
     * The sequencer rests this long for each message of its last batch. Left to spin, it makes batches of two or three at
     * peak, whose headers and checksums every disk and reader then pays for. A lone message is never held up noticeably.
     */
    private static final long REST_PER_MESSAGE_NS = 1000;

    private static final long MAX_REST_NS = 16_000;
    private static final int MAX_TURNED_AWAY = 4096;

    /** Told of an operator's request to hand over. */
    @FunctionalInterface
    interface StepDown {
        void to(int successor);
    }

    private final Replica replica;
    private final Ledger ledger;
    private final Handoff[] handoffs;
    private final Recalls recalls;
    private final Retention retention;
    private final Counters counters;
    private final StepDown stepDown;
    private final Appender appender;
    private final int epoch;
    private final int maxUncommittedBytes;
    private final int slackBytes;
    /** How far fences may go on after messages are refused. Any publisher can cause them, so they too must end. */
    private final int fenceReserveBytes;

    private final UnsafeBuffer terms;
    /** For each lane, the highest gate among the replies that it has been given. */
    private final long[] gates;
    /** For each token that has met a full archive, when it first did. */
    private final Long2LongHashMap turnedAwayNs = new Long2LongHashMap(Long.MIN_VALUE);
    /** For each lane and slot, the last ticket that was told to begin again. What else it has sent is ignored. */
    private final Int2IntHashMap[] voided;

    private long restUntilNs = Long.MIN_VALUE;
    private int firstLane;
    private long nowNs;
    private long roomMeasuredNs;
    private long roomEnd;
    private int sequenced;

    @SuppressWarnings("UnusedVariable")
    private int prefetched;
    /** What goes with the {@link Answer} last returned. */
    private long value;

    Sequencer(Context node, Core.Parts parts, int epoch, StepDown stepDown) {
        this.replica = parts.replica();
        this.ledger = replica.ledger;
        this.handoffs = parts.handoffs();
        this.recalls = parts.recalls();
        this.retention = parts.retention();
        this.counters = node.counters();
        this.stepDown = stepDown;
        this.epoch = epoch;
        this.appender = new Appender(
                node.geometry(),
                replica.terms,
                replica.chain,
                ledger,
                node.host().wallClock(),
                epoch);
        this.terms = appender.buffer();
        this.maxUncommittedBytes = node.geometry().segmentBytes() / 2;
        this.slackBytes = 3 * node.geometry().strideBytes();
        this.fenceReserveBytes = node.geometry().segmentBytes() / 4;
        this.gates = new long[handoffs.length];
        this.voided = new Int2IntHashMap[handoffs.length];
        Arrays.setAll(voided, lane -> new Int2IntHashMap(0));
    }

    /** Returns false if the disk or the followers must first make room. */
    boolean appendMarker() {
        if (appender.position() >= bufferLimit()) {
            return false;
        }
        ledger.appendMarker(appender, epoch);
        replica.onAppended();
        return true;
    }

    /** Takes what the lanes have, as one batch. Returns 0 if there is no reason to call again at once. */
    int sequence(long atNs) {
        nowNs = atNs;
        if (nowNs < restUntilNs) {
            return 1;
        }
        long before = replica.end();
        long limit = Math.min(bufferLimit(), replica.commit() + maxUncommittedBytes);
        roomMeasuredNs = retention.measuredNs();
        roomEnd = retention.roomEnd();
        if (retention.isMakingRoom()) {
            limit = Math.min(limit, roomEnd);
            roomEnd = Long.MAX_VALUE;
        }
        int envelopes = 0;
        firstLane = firstLane + 1 == handoffs.length ? 0 : firstLane + 1;
        for (int i = 0, lane = firstLane; i < handoffs.length; i++, lane = lane + 1 == handoffs.length ? 0 : lane + 1) {
            envelopes += drain(lane, limit);
        }
        appender.flush();
        if (replica.end() > before) {
            replica.onAppended();
            counters.add(Counter.MESSAGES_SEQUENCED, sequenced);
            restUntilNs = nowNs + Math.min(MAX_REST_NS, sequenced * REST_PER_MESSAGE_NS);
            sequenced = 0;
        }
        return envelopes;
    }

    /** Wakes the lanes that hold answers beyond the commit position that they last saw. */
    void onCommit(long previousCommit) {
        for (int lane = 0; lane < handoffs.length; lane++) {
            if (gates[lane] > previousCommit) {
                handoffs[lane].laneNetwork.wake();
            }
        }
    }

    private long bufferLimit() {
        return replica.terms.limit(Math.min(replica.durable(), replica.commit())) - slackBytes;
    }

    private int drain(int lane, long limit) {
        Pipe pipe = handoffs[lane].sequencer;
        long stop = pipe.consumed() + Math.min(pipe.readable(), LANE_BYTES_PER_CYCLE);
        if (pipe.consumed() == stop) {
            return 0;
        }
        prefetched += pipe.in().prefetch(pipe.consumed(), (int) (stop - pipe.consumed()));
        long repliesEnd = pipe.written() + pipe.writable();
        int envelopes = 0;
        for (; pipe.consumed() < stop && appender.position() < limit; envelopes++) {
            int bytes = Handoff.requestBytes(pipe.in(), pipe.consumed());
            if (pipe.written() + (long) (bytes / Request.HEADER_BYTES) * Handoff.REPLY_BYTES > repliesEnd) {
                break;
            }
            int slot = Handoff.slot(pipe.in(), pipe.consumed());
            int ticket = Handoff.ticket(pipe.in(), pipe.consumed());
            boolean current = Handoff.epoch(pipe.in(), pipe.consumed()) == epoch && voided[lane].get(slot) != ticket;
            // Only here is the order known, so only here can it be sure that nothing follows its key's revocation.
            boolean allowed = !ledger.isRevoked(Handoff.keyId(pipe.in(), pipe.consumed()));
            if (current && allowed && answerEnvelope(pipe, bytes) == Answer.AGAIN) {
                voided[lane].put(slot, ticket);
            }
            pipe.consume(Handoff.ENVELOPE_BYTES + bytes);
        }
        pipe.flush(0);
        if (envelopes > 0) {
            gates[lane] = appender.position();
            if (gates[lane] <= replica.commit()) {
                handoffs[lane].laneNetwork.wake();
            }
        }
        return envelopes;
    }

    /**
     * Adjacent frames share one reply. Returns the last answer. It stops at {@link Answer#AGAIN}, because whatever it
     * sequenced after that would come back as a duplicate, which under load might need the archive in its turn.
     */
    private Answer answerEnvelope(Pipe pipe, int bytes) {
        Ring in = pipe.in();
        long start = pipe.consumed() + Handoff.ENVELOPE_BYTES;
        Answer run = null;
        long runValue = 0;
        long runEnd = 0;
        long runStart = start;
        int count = 0;
        long at = start;
        while (at < start + bytes && run != Answer.AGAIN) {
            int payloadBytes = Request.payloadBytes(in, at);
            Answer answer = answer(in, at, payloadBytes);
            boolean positioned = answer == Answer.SEQUENCED || answer == Answer.DUPLICATE;
            if (answer != run || !positioned || value != runEnd) {
                reply(pipe, run, count, runValue, (int) (at - runStart));
                run = answer;
                runValue = value;
                runStart = at;
                count = 0;
            }
            count++;
            runEnd = value + Frame.bytes(payloadBytes);
            at += Request.bytes(payloadBytes);
        }
        reply(pipe, run, count, runValue, (int) (at - runStart));
        return run;
    }

    private void reply(Pipe pipe, Answer answer, int count, long answerValue, int requestBytes) {
        if (count > 0) {
            long envelope = pipe.consumed();
            long at = pipe.written();
            int slot = Handoff.slot(pipe.in(), envelope);
            Handoff.putHead(pipe.out(), at, slot, Handoff.ticket(pipe.in(), envelope), epoch, requestBytes);
            answer.put(pipe.out(), Handoff.answer(at), count, answerValue);
            Handoff.putGate(pipe.out(), at, appender.position());
            pipe.write(Handoff.REPLY_BYTES);
        }
    }

    private Answer answer(Ring in, long at, int payloadBytes) {
        int type = Request.type(in, at);
        int id = Request.client(in, at);
        long seq = Request.seq(in, at);
        value = 0;
        if (type != Request.MESSAGE) {
            return type == Request.OPEN ? open(id, seq, Request.token(in, at)) : command(type, id, seq);
        }
        Client client = ledger.client(id);
        if (client == null || client.token() != Request.token(in, at)) {
            counters.increment(Counter.PUBLISHERS_FENCED);
            return Answer.FENCED;
        }
        if (seq != client.lastSeq() + 1) {
            return seq > client.lastSeq() ? Answer.GAP : retry(client, id, seq, in, at);
        }
        if (appender.position() >= roomEnd) {
            counters.increment(Counter.REFUSED_FOR_ROOM);
            return Answer.FULL;
        }
        value = appender.claim(Frame.MESSAGE, id, seq, payloadBytes);
        in.get(at + Request.HEADER_BYTES, terms, appender.payloadOffset(value), payloadBytes);
        ledger.onMessage(client, seq, value);
        sequenced++;
        return Answer.SEQUENCED;
    }

    private Answer retry(Client client, int id, long seq, Ring in, long at) {
        DirectBuffer first = terms;
        value = client.positionOf(seq);
        int offset = replica.terms.ring().offset(value);
        if (value < replica.terms.floor()) {
            Recall recall = recalls.find(id, seq);
            if (recall == null || recall.hasExpired(seq)) {
                value = recall == null ? client.lastSeq() : value;
                return recall == null ? Answer.AGAIN : Answer.EXPIRED;
            }
            first = recall.frames();
            offset = recall.offsetOf(seq);
            value = recall.positionOf(seq);
        }
        boolean same = Request.hasPayloadOf(in, at, first, offset);
        counters.increment(same ? Counter.DUPLICATES : Counter.CONFLICTS);
        return same ? Answer.DUPLICATE : Answer.CONFLICT;
    }

    /** Even a repeated request appends a fence, because only its commit shows that the last number is final. */
    private Answer open(int id, long expectedGeneration, long token) {
        Client client = ledger.client(id);
        int generation = client == null ? 0 : client.generation();
        long previous = client == null ? 0 : client.token();
        boolean archiveIsFull = appender.position() - fenceReserveBytes >= roomEnd;
        if (archiveIsFull && !roomWasMeasuredFor(token)) {
            return Answer.AGAIN;
        }
        if (archiveIsFull || generation == Integer.MAX_VALUE || (client == null && !ledger.hasRoomForClient())) {
            return Answer.FULL;
        }
        if (client != null && previous != token && expectedGeneration != generation) {
            value = generation;
            return Answer.RACED;
        }
        int payload = appender.payloadOffset(appender.claim(Frame.FENCE, id, generation + 1L, Ledger.FENCE_BYTES));
        terms.putLong(payload, token);
        terms.putLong(payload + Long.BYTES, previous);
        counters.increment(Counter.FENCES);
        value = ledger.onFence(id, token).lastSeq();
        return Answer.OPENED;
    }

    /** A refusal ends a publisher, so it must not rest on a measurement from before that publisher asked. */
    private boolean roomWasMeasuredFor(long token) {
        if (turnedAwayNs.size() == MAX_TURNED_AWAY) {
            turnedAwayNs.clear();
        }
        turnedAwayNs.putIfAbsent(token, nowNs);
        boolean measured = roomMeasuredNs > turnedAwayNs.get(token);
        if (measured) {
            turnedAwayNs.remove(token);
        }
        return measured;
    }

    private Answer command(int type, int successor, long argument) {
        if (type == Request.STEP_DOWN) {
            if (argument == epoch) {
                stepDown.to(successor);
            }
        } else if (!ledger.isRevoked(argument)) {
            if (!ledger.hasRoomForRevocation()) {
                return Answer.FULL;
            }
            appender.claim(Frame.REVOCATION, 0, argument, 0);
            ledger.onRevocation(argument);
        }
        return Answer.DONE;
    }
}
