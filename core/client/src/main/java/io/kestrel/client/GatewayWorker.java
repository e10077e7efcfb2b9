package io.kestrel.client;

import io.kestrel.log.Topic;
import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/**
 * Carries messages from any thread to the one that owns a {@link Connection}. It keeps the deadlines itself, because a
 * message's time runs from the caller's call, not from when the connection found room for it. The connection times
 * it out too, no sooner, so that it can drop a retry that nobody waits for.
 */
final class GatewayWorker extends AbstractWorker {
    private static final int OUTBOX_BYTES = 2 << 20;
    /** The waiting room is this many times the credit, so that callers ride out a short outage. */
    private static final int CREDITS_PER_ROOM = 3;

    private static final int ROOM_BYTES = 768 << 10;
    /** Callers are held until a leader has answered, as the key may have a small cap. After this long, there is an outage to ride out. */
    private static final long FIRST_ANSWER_NS = TimeUnit.SECONDS.toNanos(1);
    /** A longer step between two cycles was this process's own delay, as while its classes load, and shows no outage. */
    private static final long MAX_STEP_NS = 2 * SequenceWindow.PAUSE_NS;

    /** Below this, idle gateways count in dividing the room too, as all could fill their parts before this thread has seen any. */
    private static final int SMALL_CREDIT_BYTES = 16 << 10;

    private static final int OFFERS_PER_CYCLE = 1024;

    private final NanoClock clock;
    private final LentMemory memory;
    private final Connection connection;
    private final long timeoutNs;
    private final Set<Thread> owners;

    private final HandOver handOver;
    private final ConnectionDiagnosis diagnosis;
    private final GatewayOpener opener;
    /** By client ID, how many gateways have not ended. An ID counts once in dividing the room. */
    private final Map<Integer, Integer> liveIds = new ConcurrentHashMap<>();

    private final Queue<Holder> openedElsewhere = new ConcurrentLinkedQueue<>();
    private final Queue<PendingMessage> arriving = new ConcurrentLinkedQueue<>();
    /** The gateways that have a backlog, and some whose backlog has just gone. */
    private final Set<GatewayState> backlogged = new LinkedHashSet<>();
    /** The messages that were sent at once, and those that were not. */
    private final DeadlineQueue prompt = new DeadlineQueue();

    private final DeadlineQueue delayed = new DeadlineQueue();

    /** When the outbox last moved, or was empty. */
    private long movedNs;
    /** How far the outbox has been answered, and until when it counts as moving. */
    private long answeredTo;

    private long holdLeftNs;
    private long sizedNs;
    private long drainingUntilNs = Long.MIN_VALUE;
    /**
     * A caller is held, and nothing has been answered for a whole timeout. Until the outbox moves, the rest fail at once:
     * otherwise each message of a long backlog would wait out a timeout of its own.
     */
    private boolean jammed;

    /**
     * How much of one gateway's may wait before its callers are held. It follows the leader's credit, as a long queue
     * in front of a slow cluster would use up its messages' time.
     */
    private volatile int roomBytes;

    private int sharedRoomBytes = ROOM_BYTES;
    private boolean hasOwner;

    /** @param owners the threads of all of a client's gateway workers, none of which may wait for any */
    GatewayWorker(Host host, Cluster cluster, Key key, Kestrel.Options options, Set<Thread> owners) {
        super("kestrel-client", host.networks().get());
        this.owners = owners;
        this.clock = host.clock();
        this.timeoutNs = options.timeoutNs();

        this.memory = new LentMemory(host.memory());
        try {
            this.connection = new Connection(
                    host.with(memory),
                    network,
                    cluster,
                    key,
                    new Connection.Options(options.via(), timeoutNs, OUTBOX_BYTES));
        } catch (RuntimeException e) {
            network.close();
            throw e;
        }
        this.holdLeftNs = Math.min(FIRST_ANSWER_NS, timeoutNs / 4);
        this.sizedNs = clock.nanoTime();
        this.movedNs = sizedNs;
        this.handOver = new HandOver(network);
        this.diagnosis = new ConnectionDiagnosis(connection);
        this.opener = new GatewayOpener(connection, diagnosis, handOver, clock, timeoutNs);
    }

    /** Any thread. */
    GatewayState open(int client, boolean twin, FenceRequest terms) {
        liveIds.merge(client, 1, Integer::sum);
        Runnable onEnded = () -> liveIds.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
        GatewayState gatewayState = new GatewayState(client, twin, terms, diagnosis, onEnded);
        var _ = opener.wishOpen(gatewayState);
        return gatewayState;
    }

    /** Before its thread starts: it is to tell that listener of each opening. */
    void onEachOpening(Consumer<Holder> listener) {
        connection.requests.publishers.onOpened = listener;
    }

    /** Any thread. The client's other worker has opened that holder. */
    void onOpenedElsewhere(Holder holder) {
        handOver.offer(holder, openedElsewhere);
    }

    /** Any thread. An opening leaves its queue only once it has been acted on, so that is read first. */
    Optional<Failure> endOf(GatewayState gatewayState) {
        Optional<Failure> displaced = openedElsewhere.stream()
                .filter(_ -> gatewayState.hasOpened())
                .flatMap(newer -> gatewayState.holder(0).endedBy(newer).stream())
                .findFirst();
        return gatewayState
                .endedBy()
                .or(() -> displaced)
                .or(() -> Optional.ofNullable(handOver.ended).map(_ -> Failure.CLOSED));
    }

    /** Any thread. */
    void awaitOpen(GatewayState gatewayState) {
        if (!gatewayState.hasOpened()) {
            requireMayBlock();
            opener.awaitOpen(gatewayState);
        }
    }

    /** Any thread. */
    Tenure tenure(int client) {
        requireMayBlock();
        return opener.tenure(client);
    }

    /** Any thread, once that gateway has opened. */
    Holder holderOf(GatewayState gatewayState) {
        return gatewayState.holder(clock.nanoTime());
    }

    /** Any thread. */
    CompletableFuture<Outcome> submit(GatewayState gatewayState, long seq, long topic, byte[] bytes) {
        int maxBytes = connection.maxPayloadBytes() - Topic.bytes(topic);
        if (bytes.length < 1 || bytes.length > maxBytes) {
            String reason = "a message has 1 to " + maxBytes + " bytes, not " + bytes.length;
            return CompletableFuture.completedFuture(new Outcome.Refused(seq, reason));
        }
        if (!connection.writeLimit.allows(topic)) {
            // Under a number that the caller chose, a process with a wider key may have sent the same message.
            String reason = connection.writeLimit.refusalOf(topic);
            return CompletableFuture.completedFuture(
                    seq == Outcome.NO_SEQ ? new Outcome.Refused(seq, reason) : new Outcome.Unknown(seq, reason));
        }
        PendingMessage pendingMessage = post(gatewayState, seq, topic, bytes);
        if (pendingMessage.hold != null && !owners.contains(Thread.currentThread())) {
            pendingMessage.hold.join();
        }
        return pendingMessage.outcome;
    }

    /** Any thread. It never waits. */
    PendingMessage post(GatewayState gatewayState, long seq, long topic, byte[] bytes) {
        boolean isHeld = gatewayState.waitingBytes.addAndGet(PendingMessage.weightBytes(bytes)) > roomBytes;
        PendingMessage pendingMessage =
                new PendingMessage(gatewayState, seq, topic, bytes.clone(), isHeld, clock.nanoTime());
        if (!handOver.offer(pendingMessage, arriving)) {
            abandon(pendingMessage);
        }
        return pendingMessage;
    }

    /** Any thread. */
    void requestTime(GatewayState gatewayState, long timeNs) {
        opener.requestTime(gatewayState, timeNs);
    }

    void requireMayBlock() {
        if (owners.contains(Thread.currentThread())) {
            throw new IllegalStateException("this would block the thread that completes the futures");
        }
    }

    /**
     * Once the owner has stopped, or as its last act. Gives everything its outcome, now and from now on. No caller waits for this,
     * as it may hold a lock that a callback needs.
     */
    void end(String reason) {
        if (handOver.ended == null) {
            handOver.ended = reason;
            for (DeadlineQueue queue : List.of(prompt, delayed)) {
                while (queue.oldest() != null) {
                    abandon(queue.oldest());
                }
            }
            for (PendingMessage pendingMessage; (pendingMessage = arriving.poll()) != null; ) {
                abandon(pendingMessage);
            }
            opener.end(reason);
            connection.close();
            network.close();
            memory.close();
        }
    }

    @Override
    public int doWork() {
        if (!hasOwner) {
            hasOwner = true;
            owners.add(Thread.currentThread());
        }
        int work = connection.poll();
        for (; !openedElsewhere.isEmpty(); openedElsewhere.remove()) {
            connection.requests.publishers.onOpenedElsewhere(openedElsewhere.element());
        }
        opener.pollOpenings();
        long nowNs = clock.nanoTime();
        if (connection.isRefusedAPlace()) {
            turnAwayUnsent(nowNs);
        }
        if (connection.requests.outbox.head() > answeredTo) {
            answeredTo = connection.requests.outbox.head();
            drainingUntilNs = nowNs + timeoutNs / 2;
            movedNs = nowNs;
            jammed = false;
        } else if (connection.requests.outbox.isEmpty()) {
            movedNs = nowNs;
        }
        work += expire(prompt, nowNs);
        work += sendBacklogs(nowNs) + opener.takeRequests(nowNs) + takeArrivals(nowNs) + expire(delayed, nowNs);
        sizeRoom(nowNs);
        return work;
    }

    @Override
    public long patienceNs() {
        long nowNs = clock.nanoTime();
        long ownNs = backlogged.isEmpty() ? Long.MAX_VALUE : Math.min(SequenceWindow.PAUSE_NS, timeoutNs / 16);
        long patienceNs = Math.min(connection.patienceNs(), ownNs);
        return Math.clamp(Math.min(timeLeftNs(prompt, nowNs), timeLeftNs(delayed, nowNs)), 0, patienceNs);
    }

    /**
     * The leader tries a higher credit now and then, which need not make it any quicker. So the room does not grow while
     * messages take over an eighth of their time, or those that it let in might run out of the rest.
     */
    private void sizeRoom(long nowNs) {
        // What has overdrawn the credit waits all the same, only in the outbox.
        long overdrawnBytes = nowNs < drainingUntilNs ? connection.requests.credit.overdrawnBytes() : 0;
        long wantedBytes = Math.min(
                CREDITS_PER_ROOM * connection.requests.credit.bytes() - overdrawnBytes,
                connection.requests.outbox.roomBytes() - ROOM_BYTES);
        boolean isSlow = timeLeftNs(delayed, nowNs) < timeoutNs - timeoutNs / 8;
        sharedRoomBytes = Math.clamp(wantedBytes, 0, isSlow ? sharedRoomBytes : ROOM_BYTES);
        holdLeftNs -= Math.min(nowNs - sizedNs, MAX_STEP_NS);
        sizedNs = nowNs;
        boolean awaitsCredit = answeredTo == 0 && holdLeftNs > 0;
        int sharers = connection.requests.credit.bytes() < SMALL_CREDIT_BYTES ? liveIds.size() : backlogged.size();
        roomBytes = jammed ? ROOM_BYTES : (awaitsCredit ? 0 : sharedRoomBytes) / Math.max(1, sharers);
    }

    private void abandon(PendingMessage pendingMessage) {
        if (pendingMessage.isSent) {
            pendingMessage.settle(new Outcome.Unknown(pendingMessage.seq, handOver.ended));
        } else {
            pendingMessage.gatewayState.failUnsent(pendingMessage, handOver.ended);
        }
        pendingMessage.releaseCaller();
    }

    private long timeLeftNs(DeadlineQueue queue, long nowNs) {
        return queue.oldest() == null ? Long.MAX_VALUE : queue.oldest().calledNs + timeoutNs - nowNs;
    }

    private int expire(DeadlineQueue queue, long nowNs) {
        int expired = 0;
        for (; timeLeftNs(queue, nowNs) <= 0; expired++) {
            timeOut(queue.oldest());
        }
        return expired;
    }

    private void timeOut(PendingMessage pendingMessage) {
        if (pendingMessage.isSent) {
            pendingMessage.gatewayState.timeOut(pendingMessage);
        } else {
            jammed |= pendingMessage.hold != null && movedNs <= pendingMessage.calledNs;
            turnAway(pendingMessage, diagnosis.whyNotSent());
        }
    }

    /** Nobody should wait out a timeout for an answer that the leader has given already. */
    private void turnAwayUnsent(long nowNs) {
        String reason = diagnosis.whyNotSent();
        opener.stopOpenings(nowNs);
        for (GatewayState gatewayState : backlogged) {
            while (!gatewayState.backlog.isEmpty()) {
                turnAway(gatewayState.backlog.element(), reason);
            }
        }
    }

    private int takeArrivals(long nowNs) {
        int count = 0;
        for (; count < OFFERS_PER_CYCLE && !arriving.isEmpty(); count++) {
            PendingMessage pendingMessage = arriving.element();
            GatewayState gatewayState = pendingMessage.gatewayState;
            boolean jams = jammed || (pendingMessage.hold != null && nowNs - movedNs >= timeoutNs);
            // A message that fails at once must not leave an opening behind, which would fence after its outcome.
            if (!gatewayState.hasOpened() && !jams) {
                opener.openUntil(gatewayState, pendingMessage.calledNs + timeoutNs);
            }
            if (gatewayState.backlog.isEmpty()
                    && gatewayState.isReadyFor(pendingMessage)
                    && offer(pendingMessage, false)) {
                prompt.add(arriving.remove());
            } else {
                delayed.add(arriving.remove());
                gatewayState.backlog.add(pendingMessage);
                if (pendingMessage.hold != null) {
                    gatewayState.held.add(pendingMessage);
                }
                jammed = jams;
                backlogged.add(gatewayState);
                if (gatewayState.lacksRoomFor(pendingMessage, nowNs)) {
                    turnAway(pendingMessage, Failure.FULL.reason());
                } else if (jammed) {
                    turnAway(pendingMessage, diagnosis.whyNotSent());
                }
            }
        }
        return count;
    }

    /** The connection decides whose turn it is, so each gateway simply offers until it is pushed back. */
    private int sendBacklogs(long nowNs) {
        if (backlogged.isEmpty()) {
            return 0;
        }
        int count = 0;
        for (GatewayState gatewayState : backlogged) {
            while (!gatewayState.backlog.isEmpty()
                    && gatewayState.lacksRoomFor(gatewayState.backlog.element(), nowNs)) {
                turnAway(gatewayState.backlog.element(), Failure.FULL.reason());
            }
            for (PendingMessage pendingMessage;
                    (pendingMessage = gatewayState.backlog.peek()) != null && gatewayState.isReadyFor(pendingMessage);
                    count++) {
                long leftNs = pendingMessage.calledNs + timeoutNs - nowNs;
                boolean isDraining = nowNs < drainingUntilNs;
                boolean maySkip = isDraining && gatewayState.backlog.size() > 1 && gatewayState.maySkip(pendingMessage);
                // A cluster that is only slow must not see refusals, nor is a message refused in an outage whose caller
                // went on.
                boolean overdraws = leftNs < timeoutNs / 2 && (isDraining ? !maySkip : !pendingMessage.holdsCaller());
                if (maySkip && leftNs < timeoutNs / 8) {
                    // Otherwise every turn would go to a gateway's oldest message, and none would be answered in time.
                    turnAway(pendingMessage, diagnosis.whyNotSent());
                } else if (offer(pendingMessage, overdraws)) {
                    gatewayState.backlog.remove();
                } else {
                    break;
                }
            }
            gatewayState.releaseCallersIfUnder(roomBytes);
        }
        backlogged.removeIf(gatewayState -> gatewayState.backlog.isEmpty());
        return count;
    }

    /** Returns false if the message must wait. */
    private boolean offer(PendingMessage pendingMessage, boolean overdraws) {
        if (!pendingMessage.gatewayState.offer(pendingMessage, overdraws)) {
            return false;
        }
        release(pendingMessage);
        return true;
    }

    private void turnAway(PendingMessage pendingMessage, String reason) {
        pendingMessage.gatewayState.backlog.remove(pendingMessage);
        pendingMessage.gatewayState.turnAway(pendingMessage, reason);
        release(pendingMessage);
    }

    private void release(PendingMessage pendingMessage) {
        pendingMessage.gatewayState.waitingBytes.addAndGet(-pendingMessage.weightBytes);
        pendingMessage.releaseCaller();
    }
}
