package io.kestrel.server;

import io.kestrel.consensus.Ledger;
import io.kestrel.log.Appender;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Ring;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.concurrent.EpochNanoClock;

/**
 * Puts the lanes' requests into one order, in batches. The {@link Registrar} rules on each, and its answer goes back at
 * once, with the position that must be committed before the lane may let it leave.
 */
final class Sequencer {
    private static final int LANE_BYTES_PER_CYCLE = 32 << 10;
    /**
     * The sequencer rests this long for each message of its last batch. Left to spin, it makes batches of two or three at
     * peak, whose headers and checksums every disk and reader then pays for. A lone message is never held up noticeably.
     */
    private static final long REST_PER_MESSAGE_NS = 1000;

    private static final long MAX_REST_NS = 16_000;

    /**
     * A marker follows each commit after about this time, so that a disk shows by itself how far it is committed. If it is the
     * last copy, what lies beyond that cannot keep its positions.
     */
    private static final long RESTATE_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Geometry geometry;
    private final Replica replica;
    private final Ledger ledger;
    private final Handoff[] handoffs;
    private final Counters counters;
    private final Registrar registrar;
    private final Appender appender;
    private final History history;
    private final int epoch;
    private final int maxUncommittedBytes;
    private final int slackBytes;
    /** For each lane, the highest hold among the replies that it has been given. */
    private final long[] holds;
    /** For each lane and slot, the last ticket that was told to begin again. What else it has sent is ignored. */
    private final Int2IntHashMap[] voided;

    /**
     * The end of a marker whose commit position was segments old, as after a restart. Once it is committed, another says so.
     * Otherwise restart after restart could leave the log's word on that so far back that no marker would fit the buffers.
     */
    private long restateAt = Long.MAX_VALUE;

    /** The commit position in the last marker, and the end of what needs one: everything but the markers after this epoch's first. */
    private long statedCommit;

    private long unstatedEnd;
    private long restateDueNs = Long.MAX_VALUE;
    private long restUntilNs = Long.MIN_VALUE;
    private int firstLane;

    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    Sequencer(Context node, Core.Parts parts, int epoch, EpochNanoClock stamps, Registrar.StepDown stepDown) {
        this.history = parts.replica().history();
        this.geometry = node.geometry();
        this.replica = parts.replica();
        this.ledger = replica.ledger;
        this.handoffs = parts.handoffs();
        this.counters = node.counters();
        this.epoch = epoch;
        this.appender = new Appender(geometry, replica.terms, replica.chain, ledger, stamps, epoch);
        this.registrar = new Registrar(node, parts, appender, epoch, stepDown);
        this.maxUncommittedBytes = geometry.segmentBytes() / 2;

        this.slackBytes = 3 * geometry.strideBytes();
        this.holds = new long[handoffs.length];
        this.voided = new Int2IntHashMap[handoffs.length];
        Arrays.setAll(voided, lane -> new Int2IntHashMap(0));
    }

    /** Returns false if the disk or the followers must first make room. */
    boolean appendMarker() {
        if (appender.position() >= bufferLimit()) {
            return false;
        }
        ledger.appendMarker(appender, epoch);
        statedCommit = replica.commit();
        unstatedEnd = unstatedEnd == 0 ? replica.end() : unstatedEnd;
        restateDueNs = Long.MAX_VALUE;
        boolean isStale = geometry.segmentStart(replica.end()) - geometry.segmentStart(replica.commit())
                > geometry.segmentBytes();
        restateAt = isStale ? Math.min(restateAt, replica.end()) : Long.MAX_VALUE;
        replica.onAppended();
        return true;
    }

    /** Takes what the lanes have, as one batch. Returns 0 if there is no reason to call again at once. */
    int sequence(long nowNs) {
        if (nowNs < restUntilNs) {
            return 1;
        }
        if (replica.commit() >= restateAt && !appendMarker()) {
            return 0;
        }
        long before = replica.end();
        long limit = Math.min(bufferLimit(), replica.commit() + maxUncommittedBytes);
        limit = Math.min(limit, registrar.beginBatch(nowNs));
        int envelopes = 0;
        firstLane = firstLane + 1 == handoffs.length ? 0 : firstLane + 1;
        for (int i = 0, lane = firstLane; i < handoffs.length; i++, lane = lane + 1 == handoffs.length ? 0 : lane + 1) {
            envelopes += drain(lane, limit);
        }
        appender.flush();
        if (replica.end() > before) {
            unstatedEnd = replica.end();
            restateIfDue(nowNs);
            replica.onAppended();
            counters.add(Counter.MESSAGES_SEQUENCED, registrar.sequenced());
            restUntilNs = nowNs + Math.min(MAX_REST_NS, registrar.sequenced() * REST_PER_MESSAGE_NS);
        } else if (replica.commit() == before) {
            restateIfDue(nowNs);
        }
        return envelopes;
    }

    /** Wakes the lanes that hold answers beyond the commit position that they last saw. */
    void onCommit(long previousCommit) {
        for (int lane = 0; lane < handoffs.length; lane++) {
            if (holds[lane] > previousCommit) {
                handoffs[lane].laneNetwork.wake();
            }
        }
    }

    /** Only together with messages, or when none is under way, so that it seldom costs any of them a sync. */
    private void restateIfDue(long nowNs) {
        if (statedCommit < Math.min(unstatedEnd, replica.commit())) {
            restateDueNs = Math.min(restateDueNs, nowNs + RESTATE_NS);
        }
        if (nowNs >= restateDueNs) {
            appendMarker();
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

            if (current && !isRevoked(pipe) && answerEnvelope(pipe, bytes) == Answer.AGAIN) {
                voided[lane].put(slot, ticket);
            }
            pipe.consume(Handoff.ENVELOPE_BYTES + bytes);
        }
        pipe.flush(0);
        if (envelopes > 0) {
            holds[lane] = appender.position();
            if (holds[lane] <= replica.commit()) {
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
        while (at < start + bytes && run != Answer.AGAIN && !(run == Answer.DONE && isRevoked(pipe))) {
            int payloadBytes = Request.payloadBytes(in, at);
            Answer answer = registrar.answer(in, at, payloadBytes);
            long value = registrar.value();

            if (answer != run || !isPositioned(answer) || value != runEnd) {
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

    private static boolean isPositioned(Answer answer) {
        return answer == Answer.SEQUENCED || answer == Answer.DUPLICATE;
    }

    /** Only here is the order known, so only here can it be sure that nothing follows its key's revocation. */
    private boolean isRevoked(Pipe pipe) {
        return ledger.isRevoked(Handoff.keyId(pipe.in(), pipe.consumed()));
    }

    private void reply(Pipe pipe, Answer answer, int count, long answerValue, int requestBytes) {
        if (count > 0) {
            long envelope = pipe.consumed();
            long at = pipe.written();
            int slot = Handoff.slot(pipe.in(), envelope);
            Handoff.putHead(pipe.out(), at, slot, Handoff.ticket(pipe.in(), envelope), epoch, requestBytes);
            answer.put(
                    pipe.out(),
                    Handoff.answer(at),
                    count,
                    isPositioned(answer) ? history.positionOf(answerValue) : answerValue);
            Handoff.putHold(pipe.out(), at, appender.position());
            pipe.write(Handoff.REPLY_BYTES);
        }
    }
}
