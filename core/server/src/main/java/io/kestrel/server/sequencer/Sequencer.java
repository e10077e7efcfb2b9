package io.kestrel.server.sequencer;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Bottleneck;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Ring;
import io.kestrel.log.trace.StageTrace;
import io.kestrel.log.trace.TraceStage;
import io.kestrel.server.dedup.RetryLookups;
import io.kestrel.server.ingress.Envelope;
import io.kestrel.server.ingress.IngressScheduler;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;

/**
 * Puts the lanes' requests into the order that the {@link IngressScheduler} chooses, in batches. The {@link RequestProcessor} rules on each, and its answer goes back at
 * once, with the position that must be committed before the lane may let it leave.
 */
public final class Sequencer implements IngressScheduler.Sink {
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
    private final ReplicatedState replicatedState;
    private final SequencerPipe[] sequencerPipes;
    private final Counters counters;
    private final StageTrace.Sampler sampler;
    private final StageTrace.Stamper queueStage;
    private final StageTrace.Stamper commitStage;
    private final RequestProcessor requestProcessor;
    private final RetryLookups retryLookups;
    private final Appender appender;
    private final Leadership leadership;
    private final LeaderClock logClock;
    private final IngressScheduler scheduler;
    private final History history;
    private final int epoch;
    private final int maxUncommittedBytes;
    private final int slackBytes;
    /** For each lane, the highest hold among the replies that it has been given. */
    private final long[] holds;

    private final boolean[] hasReplied;
    /** For each lane, how far its replies may go, as last read from its end of the pipe. */
    private final long[] replyLimits;
    /** For each lane and slot, the last ticket that was told to begin again. What else it has sent is ignored. */
    private final Int2IntHashMap[] voided;

    /**
     * The end of a marker whose commit position was segments old, as after a restart. Once it is committed, another says so.
     * Otherwise restart after restart could leave the log's word on that so far back that no marker would fit the buffers.
     */
    private long restateAt = Long.MAX_VALUE;

    /** The end of what a marker must state to be committed: everything but the markers after this epoch's first. */
    private long unstatedEnd;

    private long restateDueNs = Long.MAX_VALUE;
    private long restUntilNs = Long.MIN_VALUE;
    private long batchNs;
    private long deniedNs = Long.MIN_VALUE;

    /** What a sequencer works with that outlasts its epoch. */
    public record Parts(
            Replica replica, SequencerPipe[] sequencerPipes, RetryLookups retryLookups, Retention retention) {}

    public Sequencer(
            NodeContext node,
            Parts parts,
            QuorumSpace room,
            Leadership leadership,
            MajorityClock stamps,
            LeaderClock logClock,
            RequestProcessor.StepDown stepDown) {
        this.history = parts.replica().history();
        this.geometry = node.geometry();
        this.replica = parts.replica();
        this.replicatedState = replica.replicatedState;
        this.sequencerPipes = parts.sequencerPipes();
        this.retryLookups = parts.retryLookups();
        this.counters = node.counters();
        StageTrace trace = counters.traces().requests();
        this.sampler = trace.sampler();
        this.queueStage = trace.stamper(TraceStage.QUEUE, node.host().clock());
        this.commitStage = trace.stamper(TraceStage.COMMIT, node.host().clock());
        this.leadership = leadership;
        this.logClock = logClock;
        this.epoch = leadership.epoch;
        this.scheduler = new IngressScheduler(node, sequencerPipes, leadership, this);

        this.appender = new Appender(
                geometry, replica.terms, replica.chain, replicatedState, stamps, logClock::checkpointReadingNs, epoch);
        appender.setReadings(this::dueReadingNs);
        this.requestProcessor = new RequestProcessor(
                node, replica, retryLookups, parts.retention(), room, appender, logClock, epoch, stepDown);

        this.maxUncommittedBytes = geometry.segmentBytes() / 2;

        this.slackBytes = 3 * geometry.strideBytes();
        this.holds = new long[sequencerPipes.length];
        this.hasReplied = new boolean[sequencerPipes.length];
        this.replyLimits = new long[sequencerPipes.length];
        this.voided = new Int2IntHashMap[sequencerPipes.length];
        Arrays.setAll(voided, lane -> new Int2IntHashMap(0));
    }

    /** Returns false if the disk or the followers must first make room, or the followers must first confirm the time. */
    public boolean appendMarker() {
        if (appender.position() >= bufferLimit()) {
            return false;
        }
        CommitTimes.Sample dated = replica.dater.nextForMarker();
        if (!replicatedState.appendMarker(appender, epoch, replica.markerMac, logClock, dated.end, dated.timeNs)) {
            return false;
        }

        unstatedEnd = unstatedEnd == 0 ? replica.end() : unstatedEnd;
        restateDueNs = dated.end < owedEnd() ? Long.MIN_VALUE : Long.MAX_VALUE;
        boolean isStale = geometry.segmentStart(replica.end()) - geometry.segmentStart(replica.commit())
                > geometry.segmentBytes();
        restateAt = isStale ? Math.min(restateAt, replica.end()) : Long.MAX_VALUE;
        replica.onAppended();
        return true;
    }

    public void setTimestampsUncertain(boolean areUncertain) {
        appender.setTimestampsUncertain(areUncertain);
    }

    /** Appends a revocation that the log has lost, if there is one and it fits. Its key is kept out meanwhile. */
    public int restoreRevocation() {
        long[] unlogged = replicatedState.revokedKeys().unlogged();
        if (unlogged.length == 0
                || !replicatedState.hasRoomForRevocation(true)
                || appender.position() >= Math.min(bufferLimit(), replica.commit() + maxUncommittedBytes)) {
            return 0;
        }
        long keyId = unlogged[0];
        replicatedState.appendRevocation(appender, keyId);
        flushRecords();
        return 1;
    }

    /**
     * Appends a record that the operator has asked for, or returns false if the disk or the followers must first make room. A full archive
     * is no obstacle, as a new member or a cap may be its remedy.
     */
    public boolean appendForOperator(Consumer<Appender> record) {
        boolean hasRoom = appender.position() < bufferLimit();
        if (hasRoom) {
            record.accept(appender);
            flushRecords();
        }
        return hasRoom;
    }

    /** Events share the reserve of fences, so an engine still learns of a departure when messages are being refused. */
    boolean hasRoomForEvent() {
        return appender.position() < Math.min(bufferLimit(), replica.commit() + maxUncommittedBytes)
                && requestProcessor.hasRoomForRecord();
    }

    boolean hasRoomForTimeEvent() {
        return hasRoomForEvent() && requestProcessor.hasRoomForTime();
    }

    /** For records that no request causes. The caller then calls {@link #flushRecords}. */
    Appender appender() {
        return appender;
    }

    void flushRecords() {
        if (appender.position() > replica.end()) {
            appender.flush();
            unstatedEnd = replica.end();
            replica.onAppended();
        }
    }

    /** Takes what the lanes have, as one batch. Returns 0 if there is no reason to call again at once. */
    public int sequence(long nowNs) {
        if (nowNs < restUntilNs) {
            return 1;
        }
        if (replica.commit() >= restateAt && !appendMarker()) {
            return 0;
        }
        batchNs = nowNs;
        long before = replica.end();
        long limit = Math.min(bufferLimit(), replica.commit() + maxUncommittedBytes);
        scheduler.setCaps(replicatedState.keyCaps().inForce());
        int envelopes = scheduler.poll(replica.commit(), limit, requestProcessor.beginBatch(nowNs), nowNs);
        flushLanes();
        appender.flush();
        if (replica.end() > before) {
            queueStage.reach(replica.end());
            unstatedEnd = replica.end();
            restateIfDue(nowNs);
            replica.onAppended();
            scheduler.onAppended(replica.end(), replica.commit(), nowNs);
            counters.add(Counter.MESSAGES_SEQUENCED, requestProcessor.sequenced());
            restUntilNs = nowNs + Math.min(MAX_REST_NS, requestProcessor.sequenced() * REST_PER_MESSAGE_NS);
        } else if (replica.commit() == before) {
            restateIfDue(nowNs);
        }
        return envelopes;
    }

    /** In the place of {@link #sequence}, while no client's request may be taken. */
    public void restate(long nowNs) {
        if (replica.commit() >= restateAt) {
            appendMarker();
        } else if (replica.commit() == replica.end()) {
            restateIfDue(nowNs);
        }
    }

    /** Wakes the lanes that hold answers beyond the commit position that they last saw. */
    public void onCommit(long previousCommit, long commit, long nowNs) {
        commitStage.reach(commit);
        long commitNs = scheduler.onCommitted(commit, nowNs);
        if (commitNs >= 0) {
            counters.increment(Counter.COMMITS_TIMED);
            counters.add(Counter.COMMIT_NS, commitNs);
        }
        for (int lane = 0; lane < sequencerPipes.length; lane++) {
            if (holds[lane] > previousCommit) {
                sequencerPipes[lane].laneNetwork.wake();
            }
        }
    }

    /** When the last denial was ruled, or {@link Long#MIN_VALUE} if a majority has followed since. */
    public long unconfirmedDenialNs() {
        return deniedNs < leadership.confirmedNs() ? Long.MIN_VALUE : deniedNs;
    }

    /** Wakes the lanes, which may hold denials. */
    public void onConfirmed(long confirmedNs) {
        if (confirmedNs > leadership.confirmedNs()) {
            leadership.onConfirmed(confirmedNs);
            for (SequencerPipe sequencerPipe : sequencerPipes) {
                sequencerPipe.laneNetwork.wake();
            }
        }
    }

    public Bottleneck bottleneck(long nowNs) {
        Bottleneck ofIngress = scheduler.bottleneck(nowNs);
        return ofIngress == Bottleneck.NONE && retryLookups.areBottleneck(nowNs) ? Bottleneck.LOOKUPS : ofIngress;
    }

    public void close() {
        scheduler.close();
        sampler.abandon();
    }

    /** Only together with messages, or when none is under way, so that it seldom costs any of them a sync. */
    private void restateIfDue(long nowNs) {
        if (replicatedState.commits().datedEnd() < owedEnd()) {
            restateDueNs = Math.min(restateDueNs, nowNs + RESTATE_NS);
        }
        if (nowNs >= restateDueNs) {
            appendMarker();
        }
    }

    /** How far the markers must date the log. None is owed for markers alone, or each would call for the next. */
    private long owedEnd() {
        return Math.min(unstatedEnd, replica.commit());
    }

    private long dueReadingNs(long batchPosition) {
        long readingNs = logClock.upperBoundNs();
        boolean startsSegment = batchPosition == geometry.segmentStart(batchPosition);
        return replicatedState.commits().claimReading(batchPosition, startsSegment, readingNs) ? readingNs : -1;
    }

    private long bufferLimit() {
        return replica.terms.limit(Math.min(replica.durable(), replica.commit())) - slackBytes;
    }

    private void flushLanes() {
        for (int lane = 0; lane < sequencerPipes.length; lane++) {
            sequencerPipes[lane].sequencer.flush(0);
            if (hasReplied[lane]) {
                hasReplied[lane] = false;
                if (holds[lane] <= replica.commit()) {
                    sequencerPipes[lane].laneNetwork.wake();
                }
            }
        }
    }

    @Override
    public long position() {
        return appender.position();
    }

    /** Only here is the order known, so only here can it be sure that nothing follows its key's revocation. */
    @Override
    public boolean isCurrent(int lane, Ring in, long envelope) {
        return Envelope.epoch(in, envelope) == epoch
                && voided[lane].get(Envelope.slot(in, envelope)) != Envelope.ticket(in, envelope)
                && !isRevoked(in, envelope);
    }

    @Override
    public boolean answer(int lane, Ring in, long envelope) {
        Pipe pipe = sequencerPipes[lane].sequencer;
        long repliesEnd = pipe.written()
                + (long) (Envelope.bytes(in, envelope) / Request.HEADER_BYTES) * SequencerPipe.REPLY_BYTES;
        if (repliesEnd > replyLimits[lane]) {
            replyLimits[lane] = pipe.written() + pipe.writable();
        }
        if (repliesEnd > replyLimits[lane]) {
            return false;
        }
        long start = appender.position();
        if (answerRequests(lane, in, envelope) == Answer.AGAIN) {
            voided[lane].put(Envelope.slot(in, envelope), Envelope.ticket(in, envelope));
        }
        holds[lane] = appender.position();
        sampler.onAppended(start, holds[lane], lane, Envelope.forwardedNs(in, envelope));
        hasReplied[lane] = true;
        return true;
    }

    /**
     * Adjacent frames share one reply, and so do equal refusals. Returns the last answer. It stops at {@link Answer#AGAIN}, because whatever it
     * sequenced after that would come back as a duplicate, which under load might need the archive in its turn.
     */
    private Answer answerRequests(int lane, Ring in, long envelope) {
        int session = Envelope.slot(in, envelope) * sequencerPipes.length + lane;
        long end = envelope + Envelope.bytes(in, envelope);
        Answer run = null;
        long runValue = 0;
        long runEnd = 0;
        int count = 0;
        long at = envelope + Envelope.HEADER_BYTES;
        while (at < end && run != Answer.AGAIN && !(run == Answer.DONE && isRevoked(in, envelope))) {
            long value = appender.position();
            Answer answer = Answer.SEQUENCED;
            int requests = requestProcessor.appendRun(in, at, end);
            long frameBytes = appender.position() - value;
            if (requests == 0) {
                int payloadBytes = Request.payloadBytes(in, at);
                answer = requestProcessor.answer(in, at, payloadBytes, Envelope.keyId(in, envelope), session);
                value = requestProcessor.value();
                requests = 1;
                frameBytes = Frame.bytes(payloadBytes);
            }
            if (answer != run || value != runEnd || !mayShareReply(answer)) {
                reply(lane, in, envelope, run, count, runValue);
                run = answer;
                runValue = value;
                count = 0;
            }
            count += requests;
            runEnd = answer.isPositioned() ? value + frameBytes : value;
            at += frameBytes + (long) requests * (Request.HEADER_BYTES - Frame.HEADER_BYTES);
        }
        reply(lane, in, envelope, run, count, runValue);
        return run;
    }

    private static boolean mayShareReply(Answer answer) {
        return answer.isPositioned() || answer == Answer.FULL || answer == Answer.GAP || answer == Answer.LOOKING_UP;
    }

    private boolean isRevoked(Ring in, long envelope) {
        return replicatedState.isRevoked(Envelope.keyId(in, envelope));
    }

    private void reply(int lane, Ring in, long envelope, Answer answer, int count, long answerValue) {
        if (count > 0) {
            Pipe pipe = sequencerPipes[lane].sequencer;
            long at = pipe.written();
            Envelope.putAddress(pipe.out(), at, Envelope.slot(in, envelope), Envelope.ticket(in, envelope), epoch);
            answer.put(
                    pipe.out(),
                    SequencerPipe.answer(at),
                    count,
                    answer.isPositioned() ? history.positionOf(answerValue) : answerValue);
            SequencerPipe.putHold(pipe.out(), at, appender.position());
            if (answer.isDenial()) {
                SequencerPipe.putRuledNs(pipe.out(), at, batchNs);
                deniedNs = batchNs;
            }
            pipe.write(SequencerPipe.REPLY_BYTES);
        }
    }
}
