package io.kestrel.server.sequencer;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ClientTable;
import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.Topic;
import io.kestrel.server.dedup.RetryLookups;
import io.kestrel.server.replica.DamagedMemoryException;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.sequencer.OpeningOrder.Challenger;
import io.kestrel.transport.Answer;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Key;
import io.kestrel.transport.Open;
import io.kestrel.transport.Request;
import io.kestrel.transport.TokenBucket;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Rules on one request at a time, and appends what it accepts. It answers from the log as it stands, uncommitted tail
 * included, so no answer may leave until that tail is committed, and no denial until this node is known to have led then.
 */
public final class RequestProcessor {
    private static final int MAX_TURNED_AWAY = 4096;

    /** A client can claim any wait. Within this, no difference of two times overflows. */
    private static final long MAX_WAITED_NS = Long.MAX_VALUE / 4;

    /** Any publisher can cause conflicts, so checking them gets a few percent of the sequencer's time at most. */
    private static final long CHECKED_BYTES_PER_SECOND = 256 << 20;

    /** Told of an operator's request to hand over. */
    @FunctionalInterface
    public interface StepDown {
        void to(int successor);
    }

    private final Key nodeKey;
    private final Replica replica;
    private final ReplicatedState replicatedState;
    private final ClientTable clients;
    private final TermBuffers buffers;
    private final RetryLookups retryLookups;
    private final Retention retention;
    private final QuorumSpace majority;
    private final SpaceThrottle throttle;
    private final Counters counters;
    private final StepDown stepDown;
    private final Appender appender;
    private final LeaderClock logClock;
    private final OpeningOrder order;
    private final UnsafeBuffer terms;
    private final int epoch;
    /** How far fences may go on after messages are refused. Any publisher can cause them, so they too must end. */
    private final int fenceReserveBytes;
    /** For each token that has met a full archive, when it first did. */
    private final Long2LongHashMap turnedAwayNs = new Long2LongHashMap(Long.MIN_VALUE);

    private final MessageRun run;
    private final TwinGuard twins;
    private final AccessLog accessLog;

    /** The ID of the history in which this node leads. Publishers that opened in an earlier one hold nothing. */
    private final long history;

    private final Geometry geometry;
    private final TokenBucket checks;

    /** The stride that has been checked for this batch, or -1. */
    private long checkedStride;

    private long nowNs;
    private long roomMeasuredNs;
    private long roomEnd;
    private int sequenced;
    private long value;

    /** The generation of the twin whose copy a retry was last compared with, or 0. */
    private int comparedAuthor;

    RequestProcessor(
            NodeContext node,
            Replica replica,
            RetryLookups retryLookups,
            Retention retention,
            QuorumSpace majority,
            Appender appender,
            LeaderClock logClock,
            int epoch,
            StepDown stepDown) {
        this.nodeKey = node.key();
        this.majority = majority;
        this.replica = replica;
        this.replicatedState = replica.replicatedState;
        this.clients = replicatedState.clients();
        this.buffers = replica.terms;
        this.retryLookups = retryLookups;
        retryLookups.forget();
        this.retention = retention;
        this.throttle = new SpaceThrottle(node.counters(), node.geometry().maxPayloadBytes());
        this.counters = node.counters();
        this.stepDown = stepDown;
        this.appender = appender;
        this.logClock = logClock;
        this.order = new OpeningOrder(replicatedState.time());
        this.terms = appender.buffer();
        this.epoch = epoch;
        this.history = replica.history().id();
        this.run = new MessageRun(clients, appender, history);
        this.twins = new TwinGuard(replicatedState.shutOutTwins(), appender);
        this.accessLog = new AccessLog(node.nowNs());
        this.geometry = node.geometry();
        this.checks = new TokenBucket(CHECKED_BYTES_PER_SECOND, geometry.segmentBytes() / 16, node.nowNs());
        this.fenceReserveBytes = node.geometry().segmentBytes() / 4;
    }

    /** Returns the position from which requests should wait, rather than be refused, because room is being made. */
    long beginBatch(long atNs) {
        nowNs = atNs;
        sequenced = 0;
        checkedStride = -1;
        roomMeasuredNs = retention.measuredNs();
        Retention.Room room = retention.room();
        long limit = throttle.limit(room, appender.position(), nowNs);
        roomEnd = room.isBeingFreed() ? Long.MAX_VALUE : room.end();
        if (majority.isExhausted()) {
            roomEnd = Math.min(roomEnd, majority.end());
            return Long.MAX_VALUE;
        }
        return majority.end() < room.end() ? Math.min(limit, majority.end()) : limit;
    }

    /** How many messages it has appended in this batch. */
    int sequenced() {
        return sequenced;
    }

    /** What goes with the last {@link #answer}. */
    long value() {
        return value;
    }

    /** Appends the ordinary messages from that place on, if there are any, and returns how many. Each counts as {@link Answer#SEQUENCED}. */
    int appendRun(Ring in, long at, long end) {
        int count = run.append(in, at, end, roomEnd);
        sequenced += count;
        return count;
    }

    /** Rules on the request at that place, and sets {@link #value}. */
    Answer answer(Ring in, long at, int payloadBytes, long keyId, int session) {
        int type = Request.type(in, at);
        int id = Request.client(in, at);
        long seq = Request.seq(in, at);
        value = 0;
        if (!Request.isMessage(type)) {
            if (type == Request.ASK_HOLDER) {
                if (HolderQuery.lostSeq(seq) > 0) {
                    counters.increment(Counter.ROLLBACKS_REPORTED);
                    accessLog.onRollbackReport(id, HolderQuery.lostSeq(seq), keyId, nowNs);
                }
                value = describeHolder(clients.get(id), seq);
                return Answer.HOLDER;
            }
            return type == Request.OPEN ? open(id, seq, keyId, in, at) : command(type, id, seq, keyId);
        }
        ClientRecord client = clients.get(id);
        long token = Request.token(in, at);
        if (client == null || !client.isHeldBy(token, history)) {
            return fromNonHolder(client, id, seq, keyId, session, in, at);
        }
        Answer keptOut = token > 0 ? twins.whyKeptOut(id, token) : null;
        if (keptOut != null) {
            value = client.lastSeq();
            return keptOut;
        }
        Answer answer;
        if (seq != client.lastSeq() + 1) {
            value = client.lastSeq();
            answer = seq > client.lastSeq() ? Answer.GAP : retry(client, id, seq, keyId, session, in, at);
        } else if (appender.position() >= roomEnd || Request.isRepeat(in, at)) {
            // The copy before a repeat was turned down, and its client may have promised to resend that one.
            counters.add(Counter.REFUSED_FOR_ROOM, appender.position() >= roomEnd ? 1 : 0);
            answer = Answer.FULL;
        } else if (token < 0 && isTooLong(payloadBytes - Topic.bytes(Request.topic(in, at)))) {
            // A twin may be a service, which could never pass a refused output. Other twins refuse for themselves.
            value = Geometry.MAX_NEW_BYTES;
            return Answer.FULL;
        } else if (token > 0 && twins.takeOrderToBeginAgain(session)) {
            value = client.lastSeq();
            return Answer.AGAIN;
        } else {
            if (token > 0) {
                clients.appendTwin(appender, client, token, epoch, payloadBytes);
            }
            value = appender.claim(Request.frameType(type), id, seq, payloadBytes);
            in.get(at + Request.HEADER_BYTES, terms, appender.payloadOffset(value), payloadBytes);
            clients.onMessage(client, seq, value);
            sequenced++;
            return Answer.SEQUENCED;
        }
        return token > 0 ? answerTwin(client, answer, session, in, at) : answer;
    }

    private boolean isTooLong(int messageBytes) {
        return messageBytes > Geometry.MAX_NEW_BYTES
                && replicatedState.version().inForce() >= ClusterVersion.RELEASE_0_4;
    }

    /** A conflict is told only together with the record that shuts the twin out, so it waits if there is no room for that. */
    private Answer answerTwin(ClientRecord client, Answer ruling, int session, Ring in, long at) {
        int id = Request.client(in, at);
        boolean lacksRoom = ruling == Answer.CONFLICT
                && !(hasRoomForRecord() && replicatedState.shutOutTwins().hasRoomFor(id));
        Answer answer = lacksRoom ? Answer.FULL : ruling;
        if (answer == Answer.CONFLICT) {
            long token = Request.token(in, at);
            int latestAuthor = Open.generation(client.twinOf(client.lastSeq()));
            boolean isAnother = latestAuthor != 0 && latestAuthor != Open.generation(token);
            twins.shutOut(id, token, Request.seq(in, at), isAnother ? latestAuthor : comparedAuthor);
        } else if (!Request.isRepeat(in, at)) {
            twins.onAnswer(session, answer);
        }
        if (lacksRoom) {
            counters.increment(Counter.REFUSED_FOR_ROOM);
        }
        return answer;
    }

    /** A publisher that has ended may still learn what became of a message. One that is fenced is first told so. */
    private Answer fromNonHolder(ClientRecord client, int id, long seq, long keyId, int session, Ring in, long at) {
        value = client == null ? 0 : client.lastSeq();
        boolean onlyAsks = Request.token(in, at) == Request.NO_TOKEN;
        boolean isLost = client != null && client.isEndedByLoss(history);
        if ((onlyAsks || isLost) && seq <= value) {
            return retry(client, id, seq, keyId, session, in, at);
        }
        counters.add(Counter.PUBLISHERS_FENCED, onlyAsks ? 0 : 1);
        return isLost ? Answer.LOST : Answer.FENCED;
    }

    boolean hasRoomForRecord() {
        return appender.position() - fenceReserveBytes < roomEnd;
    }

    /** Nothing bounds how many time events are asked for, so they leave half of the reserve to fences and departures. */
    boolean hasRoomForTime() {
        return appender.position() - fenceReserveBytes / 2 < roomEnd;
    }

    private Answer retry(ClientRecord client, int id, long seq, long keyId, int session, Ring in, long at) {
        DirectBuffer first = terms;
        value = client.positionOf(seq);
        int offset = buffers.ring().offset(value);
        long twin = client.twinOf(seq);
        if (value < buffers.floor()) {
            RetryLookups.Status status = retryLookups.find(keyId, session, id, seq, client.lastSeq(), nowNs);
            if (status == RetryLookups.Status.SEARCHING) {
                return askToWait(client);
            }
            if (status != RetryLookups.Status.FOUND) {
                value = 0;
                return status == RetryLookups.Status.MISSING ? Answer.MISSING : Answer.EXPIRED;
            }
            first = retryLookups.copy().frame;
            offset = 0;
            value = retryLookups.copy().position;
            twin = retryLookups.copy().author;
        }
        if (Frame.client(first, offset) != id || Frame.seq(first, offset) != seq) {
            throw new DamagedMemoryException(value);
        }
        boolean same = Request.hasPayloadOf(in, at, first, offset);
        if (!same && !isKnownToBeIntact(value)) {
            return askToWait(client);
        }
        comparedAuthor = Open.generation(twin);
        counters.increment(same ? Counter.DUPLICATES : Counter.CONFLICTS);
        if (!same) {
            return Answer.CONFLICT;
        }
        return twin != 0 && comparedAuthor == Open.generation(Request.token(in, at))
                ? Answer.OWN_COPY
                : Answer.DUPLICATE;
    }

    private Answer askToWait(ClientRecord client) {
        value = client.lastSeq();
        return Answer.LOOKING_UP;
    }

    /** A flipped bit in the first copy must not be blamed on the client. Returns false if there is no time to check now. */
    private boolean isKnownToBeIntact(long position) {
        long stride = geometry.strideStart(position);
        if (position < buffers.floor() || position >= replica.end() || stride == checkedStride) {
            return true;
        }
        if (checks.available(nowNs) == 0) {
            return false;
        }
        long end = Math.min(replica.end(), geometry.strideEnd(stride));
        checks.spend(end - stride);
        replica.requireIntact(stride, end);
        checkedStride = stride;
        return true;
    }

    /**
     * The publisher began no earlier than its wait before its ticket was issued, and no later than that wait before now. So
     * it is turned away as the older one only if that is certain, however long either's requests were delayed.
     */
    private Answer open(int id, long ticket, long keyId, Ring in, long at) {
        ClientRecord client = clients.get(id);
        boolean resumes = Open.has(in, at, Open.RESUMES);
        int generation = clients.generationOf(id);
        // Generation 0 tells a client that nobody has the ID, so the one to follow is told only just before the fence.
        int toldGeneration = client == null ? 0 : generation;
        boolean hasGeneration = Open.generation(ticket) == generation;
        long token = Request.token(in, at) > 0 ? Open.twinToken(generation + 1, history) : Request.token(in, at);
        if (Open.has(in, at, Open.ONE_GENERATION)
                && generation == Open.generation(ticket) + 1
                && isHeldByOpening(client, token, Open.has(in, at, Open.HAS_NONCE))) {
            // This very request has won, and its answer was lost. The new one waits for the same fence's commit.
            value = client.lastSeq();
            return Answer.OPENED;
        }
        long timeNs = logClock.readNs();
        if (timeNs == LogClock.UNKNOWN) {
            return Answer.AGAIN;
        }
        long issuedNs = Open.issuedNs(ticket, timeNs);
        long waitedNs = Math.clamp(Open.waitedNs(in, at), 0, MAX_WAITED_NS);
        boolean isTimely = issuedNs >= replicatedState.time().gapNs()
                && issuedNs <= timeNs
                && timeNs - issuedNs <= Open.validNs(in, at);
        if (!(hasGeneration || Open.generation(ticket) == toldGeneration) || !isTimely) {
            value = Open.ticket(toldGeneration, timeNs) | (clients.skipsFreedGenerations() ? Open.RAISED : 0);
            return Answer.RACED;
        }
        if (Open.has(in, at, Open.MAY_BE_FREED)
                && clients.skipsFreedGenerations()
                && replicatedState.revokedKeys().all().length > 0) {
            value = Open.NOT_RESUMED;
            return Answer.OPEN_AGAIN;
        }
        value = client == null ? 0 : client.lastSeq();
        boolean isEnded = client != null && client.isEndedByLoss(history);
        if (isEnded && resumes) {
            return Answer.LOST;
        }
        // A twin joins the twins that hold the ID, and a repeated request finds its own token there.
        boolean isAkin = client != null && (client.token() == token || (token > 0 && client.token() > 0));
        boolean holds = isAkin && !isEnded;
        boolean isResumed = resumes && hasResumeCodeOf(client, token);
        // A resumption names the generation that it replaces, so it needs no order.
        if (client != null && !isAkin && !resumes) {
            Challenger challenger = order.ofOpening(client, timeNs - waitedNs);
            if (challenger != Challenger.NEWER) {
                return challenger == Challenger.OLDER ? Answer.FENCED : Answer.OPEN_AGAIN;
            }
        }
        if (Open.firstSeq(in, at) > value + 1) {
            return Answer.GAP;
        }
        if (resumes && !isResumed) {
            value = Open.NOT_RESUMED;
            return Answer.FENCED;
        }
        if (client == null && clients.isBeingFreed(id)) {
            return Answer.AGAIN;
        }
        boolean isNarrow = Open.has(in, at, Open.USES_RESERVE);
        if (generation == Integer.MAX_VALUE || (client == null && !clients.hasRoom(isNarrow))) {
            return Answer.TABLE_FULL;
        }
        if (!hasRoomForRecord()) {
            return roomWasMeasuredFor(token) ? Answer.FULL : Answer.AGAIN;
        }
        if (!hasGeneration
                || (!isAkin && !isEnded && Open.has(in, at, Open.NEXT_CODE) && lacksNextCode(client, token))) {
            value = client == null
                    ? HolderQuery.encode(HolderQuery.Kind.NOBODY, generation, 0)
                    : describeHolder(client, HolderQuery.FENCE);
            return Answer.HOLDER;
        }
        replicatedState.time().onReading(timeNs);
        // Even a repeated request appends a fence, because only its commit shows that the last number is final.
        // A resumed publisher stays exactly as old as it was.
        long beganNs = isResumed
                ? client.beganNs()
                : Math.max(issuedNs - waitedNs, holds ? client.beganNs() : ClientRecord.LONG_AGO);
        boolean isSameProgram = (isResumed || holds) && Open.has(in, at, Open.SAME_PROGRAM);
        clients.appendFence(appender, id, holds ? client.token() : token, beganNs, keyId, history, isSameProgram);
        counters.increment(Counter.FENCES);
        if (client != null && !holds) {
            accessLog.onFence(id, value, keyId, nowNs);
        }
        return Answer.OPENED;
    }

    /** Twins share their tokens, and so may two resumptions that have no nonce. */
    private boolean isHeldByOpening(ClientRecord client, long token, boolean hasNonce) {
        return client != null
                && token < 0
                && (hasNonce || !Open.isResumption(token))
                && client.isHeldBy(token, history);
    }

    private long describeHolder(ClientRecord client, long query) {
        if (client == null) {
            return 0;
        }
        if (query == HolderQuery.LAST_SEQ) {
            return client.lastSeq();
        }
        long token = client.token();
        HolderQuery.Kind kind;
        if (client.isEndedByLoss(history)) {
            kind = HolderQuery.Kind.NOBODY;
        } else if (token > 0) {
            kind = HolderQuery.Kind.TWINS;
        } else {
            kind = Open.isResumption(token) ? HolderQuery.Kind.RESUMED_GATEWAY : HolderQuery.Kind.GATEWAY;
        }
        return HolderQuery.encode(kind, client.generation(), token < 0 ? Open.resumeCode(token) : 0)
                | (kind == HolderQuery.Kind.RESUMED_GATEWAY
                        ? HolderQuery.encode(Open.resumer(token, client.generation(), history))
                        : 0)
                | (client.hasDeparted() ? HolderQuery.DEPARTED : 0)
                | (clients.knowsNonces() ? HolderQuery.KNOWS_NONCES : 0)
                | (clients.skipsFreedGenerations() ? HolderQuery.RAISED : 0);
    }

    private static boolean lacksNextCode(ClientRecord client, long token) {
        boolean areGateways = client != null && client.token() < 0 && token < 0;
        return areGateways && Open.resumeCode(token) != Open.nextResumeCode(Open.resumeCode(client.token()));
    }

    private static boolean hasResumeCodeOf(ClientRecord client, long token) {
        return client != null && client.token() < 0 && Open.resumeCode(client.token()) == Open.resumeCode(token);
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

    private Answer command(int type, int client, long argument, long keyId) {
        if (type == Request.STEP_DOWN) {
            if (argument == epoch) {
                stepDown.to(client);
            }
            return Answer.DONE;
        }
        // Release 0.2.0 renews to another serial number, and its nodes and relays know each ID only by its own record.
        List<Long> ids = new ArrayList<>(nodeKey.possibleSuccessorsOf(argument));
        ids.addFirst(argument);
        for (long revoked : ids) {
            if (!replicatedState.revokedKeys().isLogged(revoked)) {
                if (!replicatedState.hasRoomForRevocation(client == Request.FROM_RESERVE)) {
                    return Answer.FULL;
                }
                replicatedState.appendRevocation(appender, revoked);
                accessLog.onRevocation(revoked, keyId);
            }
        }
        return Answer.DONE;
    }
}
