package io.kestrel.client;

import io.kestrel.client.publish.FenceRequest;
import io.kestrel.log.Topic;
import io.kestrel.log.os.LentMemory;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Worker;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Carries messages from any thread to the one that owns a {@link Connection}. It keeps the deadlines itself, because a
 * message's time runs from the caller's call, not from when the connection found room for it. The connection times
 * it out too, no sooner, so that it can drop a retry that nobody waits for.
 */
final class GatewayWorker implements Worker {
    private static final int OUTBOX_BYTES = 2 << 20;
    /** The waiting room is this many times the credit, so that callers ride out a short outage. */
    private static final int CREDITS_PER_ROOM = 3;

    private static final int ROOM_BYTES = 768 << 10;
    private static final int OFFERS_PER_CYCLE = 1024;
    private static final String NOT_SENT =
            "no majority could be reached in time, or the cluster is overloaded; check `kestrel status`, then retry";

    /** A caller's wish that a gateway be open by then. It is told what stands in the way, or null. */
    private record Wish(GatewayState gatewayState, long deadlineNs, CompletableFuture<String> obstacle) {}

    private record TimeRequest(GatewayState gatewayState, long timeNs) {}

    private record Question(int client, long query, CompletableFuture<Long> answer) {
        void abandon() {
            answer.completeExceptionally(new KestrelException("This client has ended."));
        }
    }

    private final NanoClock clock;
    private final Network network;
    private final LentMemory memory;
    private final Connection connection;
    private final long timeoutNs;
    private final Set<Thread> owners;

    private final Queue<Wish> wishes = new ConcurrentLinkedQueue<>();
    private final Queue<Question> questions = new ConcurrentLinkedQueue<>();
    private final Queue<TimeRequest> timeRequests = new ConcurrentLinkedQueue<>();
    private final Set<GatewayState> opening = new LinkedHashSet<>();
    private final Queue<PendingMessage> arriving = new ConcurrentLinkedQueue<>();
    /** The gateways that have a backlog, and some whose backlog has just gone. */
    private final Set<GatewayState> backlogged = new LinkedHashSet<>();
    /** Until their outcomes, in the order of their deadlines: those that were sent at once, and those that were not. */
    private final Queue<PendingMessage> prompt = new ArrayDeque<>();

    private final Queue<PendingMessage> delayed = new ArrayDeque<>();
    /** Those with messages that were reported as unknown, and whose answers therefore come unannounced. */
    private final Set<GatewayState> overdue = new LinkedHashSet<>();

    /** When the outbox last moved, or was empty. */
    private long movedNs;
    /** How far the outbox has been answered, and until when it counts as moving. */
    private long answeredTo;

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
    private volatile int roomBytes = ROOM_BYTES;

    private int sharedRoomBytes = ROOM_BYTES;
    private int unansweredQuestions;
    private boolean hasOwner;
    private volatile Rejection rejection;
    /** What is known to keep this client from the leader, or null. */
    private volatile String cause;

    private volatile String ended;

    /** @param owners the threads of all of a client's gateway workers, none of which may wait for any */
    GatewayWorker(Host host, Cluster cluster, Key key, Kestrel.Options options, Set<Thread> owners) {
        this.owners = owners;
        this.clock = host.clock();
        this.network = host.networks().get();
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
        this.movedNs = clock.nanoTime();
    }

    /** Any thread. */
    GatewayState open(int client, boolean twin, FenceRequest terms) {
        GatewayState gatewayState = new GatewayState(client, twin, terms, overdue);
        var _ = wishOpen(gatewayState);
        return gatewayState;
    }

    /** Any thread. */
    Optional<Failure> endOf(GatewayState gatewayState) {
        return gatewayState.endedBy().or(() -> ended == null ? Optional.empty() : Optional.of(Failure.CLOSED));
    }

    /** Any thread. */
    void awaitOpen(GatewayState gatewayState) {
        if (gatewayState.hasOpened()) {
            return;
        }
        requireMayBlock();
        String obstacle = wishOpen(gatewayState)
                .completeOnTimeout(NOT_SENT, timeoutNs, TimeUnit.NANOSECONDS)
                .join();
        if (obstacle != null) {
            // What a leader has answered stands, whatever another node has claimed.
            boolean timedOut = obstacle.equals(NOT_SENT);
            boolean isRevoked = gatewayState.endedBy().orElse(null) == Failure.REVOKED;
            Rejection claimed = isRevoked ? Rejection.REVOKED : timedOut ? rejection : null;
            String reason = timedOut ? Objects.requireNonNullElse(cause, obstacle) : obstacle;
            String message = "Cannot publish as client " + gatewayState.client + ": " + reason + ".";
            if (gatewayState.mayFence()) {
                throw new UnsettledOpeningException(message + " Whoever had the client ID may have been fenced.");
            }
            if (gatewayState.isNotResumed()) {
                throw new NotResumedException(message);
            }
            throw claimed == null ? new KestrelException(message) : new TurnedAwayException(message, claimed);
        }
    }

    /** Any thread. */
    Holder holder(int client) {
        requireMayBlock();
        long askedNs = clock.nanoTime();
        CompletableFuture<Long> fence = ask(client, HolderQuery.FENCE);
        CompletableFuture<Long> lastSeq = ask(client, HolderQuery.LAST_SEQ);
        try {
            long value = fence.join();
            return new Holder(
                    client,
                    HolderQuery.kind(value),
                    HolderQuery.generation(value),
                    HolderQuery.resumeCode(value),
                    lastSeq.join(),
                    askedNs);
        } catch (CompletionException _) {
            Rejection claimed = rejection;
            String reason = ended != null ? ended : Objects.requireNonNullElse(cause, NOT_SENT);
            String message = "Cannot publish as client " + client + ": " + reason + ".";
            throw claimed == null ? new KestrelException(message) : new TurnedAwayException(message, claimed);
        }
    }

    /** Any thread. */
    CompletableFuture<Outcome> submit(GatewayState gatewayState, long seq, long topic, byte[] bytes) {
        int maxBytes = connection.maxPayloadBytes() - Topic.bytes(topic);
        if (bytes.length < 1 || bytes.length > maxBytes) {
            String reason = "a message has 1 to " + maxBytes + " bytes, not " + bytes.length;
            return CompletableFuture.completedFuture(new Outcome.Refused(seq, reason));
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
        if (!handOver(pendingMessage, arriving)) {
            abandon(pendingMessage);
        }
        return pendingMessage;
    }

    /** Any thread. */
    void requestTime(GatewayState gatewayState, long timeNs) {
        handOver(new TimeRequest(gatewayState, timeNs), timeRequests);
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
        if (ended == null) {
            ended = reason;
            prompt.forEach(this::abandon);
            delayed.forEach(this::abandon);
            opening.forEach(gatewayState -> gatewayState.endOpening(reason));
            for (PendingMessage pendingMessage; (pendingMessage = arriving.poll()) != null; ) {
                abandon(pendingMessage);
            }
            for (Wish wish; (wish = wishes.poll()) != null; ) {
                wish.obstacle.complete(reason);
            }
            questions.forEach(Question::abandon);
            connection.close();
            network.close();
            memory.close();
        }
    }

    @Override
    public String name() {
        return "kestrel-client";
    }

    @Override
    public int doWork() {
        if (!hasOwner) {
            hasOwner = true;
            owners.add(Thread.currentThread());
        }
        int work = connection.poll();
        if (!opening.isEmpty() || unansweredQuestions > 0) {
            opening.removeIf(gatewayState -> gatewayState.pollOpening(connection));
            noteCause();
        }
        long nowNs = clock.nanoTime();
        if (connection.isRefusedAPlace()) {
            turnAwayUnsent(nowNs);
        }
        if (connection.outbox().head() > answeredTo) {
            answeredTo = connection.outbox().head();
            drainingUntilNs = nowNs + timeoutNs / 2;
            movedNs = nowNs;
            jammed = false;
        } else if (connection.outbox().isEmpty()) {
            movedNs = nowNs;
        }
        work += expire(prompt, nowNs);
        if (!overdue.isEmpty()) {
            pollOverdue(nowNs);
        }
        work += sendBacklogs(nowNs)
                + takeWishes()
                + takeTimeRequests()
                + takeQuestions()
                + takeArrivals(nowNs)
                + expire(delayed, nowNs);
        sizeRoom(nowNs);
        return work;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        long nowNs = clock.nanoTime();
        long ownNs = overdue.isEmpty() && backlogged.isEmpty()
                ? Long.MAX_VALUE
                : Math.min(ResendQueue.PAUSE_NS, timeoutNs / 16);
        long patienceNs = Math.min(connection.patienceNs(), ownNs);
        return Math.clamp(Math.min(timeLeftNs(prompt, nowNs), timeLeftNs(delayed, nowNs)), 0, patienceNs);
    }

    /**
     * The leader tries a higher credit now and then, which need not make it any quicker. So the room does not grow while
     * messages take over an eighth of their time, or those that it let in might run out of the rest.
     */
    private void sizeRoom(long nowNs) {
        // What has overdrawn the credit waits all the same, only in the outbox.
        long overdrawnBytes = nowNs < drainingUntilNs ? connection.overdrawnBytes() : 0;
        long wantedBytes = Math.min(
                CREDITS_PER_ROOM * connection.creditBytes() - overdrawnBytes,
                connection.outbox().roomBytes() - ROOM_BYTES);
        boolean isSlow = timeLeftNs(delayed, nowNs) < timeoutNs - timeoutNs / 8;
        sharedRoomBytes = Math.clamp(wantedBytes, 0, isSlow ? sharedRoomBytes : ROOM_BYTES);
        roomBytes = jammed ? ROOM_BYTES : sharedRoomBytes / Math.max(1, backlogged.size());
    }

    private CompletableFuture<String> wishOpen(GatewayState gatewayState) {
        Wish wish = new Wish(gatewayState, clock.nanoTime() + timeoutNs, new CompletableFuture<>());
        if (!handOver(wish, wishes)) {
            wish.obstacle.complete(ended);
        }
        return wish.obstacle;
    }

    /** Returns false if this has ended, and the item is still the caller's. Otherwise the owner takes it, or {@link #end} does. */
    private <T> boolean handOver(T item, Queue<T> queue) {
        if (ended != null) {
            return false;
        }
        queue.add(item);
        if (ended != null) {
            return !queue.remove(item);
        }
        network.wake();
        return true;
    }

    private void abandon(PendingMessage pendingMessage) {
        if (pendingMessage.isSent) {
            pendingMessage.settle(new Outcome.Unknown(pendingMessage.seq, ended));
        } else {
            pendingMessage.gatewayState.failUnsent(pendingMessage, ended);
        }
        pendingMessage.releaseCaller();
    }

    private long timeLeftNs(Queue<PendingMessage> pendingMessages, long nowNs) {
        return pendingMessages.isEmpty() ? Long.MAX_VALUE : pendingMessages.peek().calledNs + timeoutNs - nowNs;
    }

    private int expire(Queue<PendingMessage> pendingMessages, long nowNs) {
        int expired = 0;
        while (!pendingMessages.isEmpty()
                && (pendingMessages.peek().isSettled() || timeLeftNs(pendingMessages, nowNs) <= 0)) {
            PendingMessage pendingMessage = pendingMessages.peek();
            if (!pendingMessage.isSettled()) {
                timeOut(pendingMessage);
                expired++;
            }
            pendingMessages.remove();
        }
        return expired;
    }

    private void timeOut(PendingMessage pendingMessage) {
        if (pendingMessage.isSent) {
            pendingMessage.gatewayState.giveUp(pendingMessage, diagnose(Failure.TIMED_OUT.reason()));
        } else {
            jammed |= pendingMessage.hold != null && movedNs <= pendingMessage.calledNs;
            turnAway(pendingMessage, diagnose(NOT_SENT));
        }
    }

    /** Nobody should wait out a timeout for an answer that the leader has given already. */
    private void turnAwayUnsent(long nowNs) {
        String reason = diagnose(NOT_SENT);
        opening.forEach(gatewayState -> gatewayState.stopOpening(NOT_SENT, nowNs));
        for (GatewayState gatewayState : backlogged) {
            while (!gatewayState.backlog.isEmpty()) {
                turnAway(gatewayState.backlog.element(), reason);
            }
        }
    }

    private void pollOverdue(long nowNs) {
        for (Iterator<GatewayState> each = overdue.iterator(); each.hasNext(); ) {
            GatewayState gatewayState = each.next();
            if (gatewayState.pollOverdue(nowNs)) {
                each.remove();
            }
            while (!gatewayState.backlog.isEmpty()
                    && gatewayState.lacksRoomFor(gatewayState.backlog.element(), nowNs)) {
                turnAway(gatewayState.backlog.element(), Failure.FULL.reason());
            }
        }
    }

    private int takeWishes() {
        int count = 0;
        for (Wish wish; (wish = wishes.poll()) != null; count++) {
            wish.gatewayState.tellWhenOpen(wish.obstacle);
            openUntil(wish.gatewayState, wish.deadlineNs);
        }
        return count;
    }

    private int takeTimeRequests() {
        int count = 0;
        for (TimeRequest request; (request = timeRequests.poll()) != null; count++) {
            request.gatewayState.requestTime(request.timeNs);
            if (!request.gatewayState.hasOpened() && request.timeNs != Publisher.NO_TIME) {
                openUntil(request.gatewayState, clock.nanoTime() + timeoutNs);
            }
        }
        return count;
    }

    private CompletableFuture<Long> ask(int client, long query) {
        Question question = new Question(client, query, new CompletableFuture<>());
        if (!handOver(question, questions)) {
            question.abandon();
        }
        return question.answer.orTimeout(timeoutNs, TimeUnit.NANOSECONDS);
    }

    private int takeQuestions() {
        int count = 0;
        for (; !questions.isEmpty() && connection.outbox().hasRoomForControl(); count++) {
            Question question = questions.remove();
            unansweredQuestions++;
            var _ = connection.askHolder(question.client, question.query).whenComplete((value, closed) -> {
                unansweredQuestions--;
                if (closed == null) {
                    question.answer.complete(value);
                } else {
                    question.abandon();
                }
            });
        }
        return count;
    }

    private void openUntil(GatewayState gatewayState, long deadlineNs) {
        gatewayState.openUntil(deadlineNs);
        opening.add(gatewayState);
    }

    private int takeArrivals(long nowNs) {
        int count = 0;
        for (; count < OFFERS_PER_CYCLE && !arriving.isEmpty(); count++) {
            PendingMessage pendingMessage = arriving.element();
            GatewayState gatewayState = pendingMessage.gatewayState;
            boolean jams = jammed || (pendingMessage.hold != null && nowNs - movedNs >= timeoutNs);
            // A message that fails at once must not leave an opening behind, which would fence after its outcome.
            if (!gatewayState.hasOpened() && !jams) {
                openUntil(gatewayState, pendingMessage.calledNs + timeoutNs);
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
                    turnAway(pendingMessage, diagnose(NOT_SENT));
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
                    turnAway(pendingMessage, diagnose(NOT_SENT));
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

    private String diagnose(String reason) {
        connection.endPublishersIfRevoked();
        noteCause();
        return Objects.requireNonNullElse(cause, reason);
    }

    private void noteCause() {
        String outOfReach = connection.whyLeaderIsOutOfReach();
        Rejection claimed = outOfReach == null ? connection.rejection().orElse(null) : null;
        rejection = claimed;
        cause = claimed == null ? outOfReach : "a node turned this client away, as " + claimed.advice();
    }
}
