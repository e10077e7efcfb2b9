package io.kestrel.client;

import static io.kestrel.client.ConnectionDiagnosis.NOT_SENT;

import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Rejection;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** The part of a {@link GatewayWorker} that asks for client IDs, and about their holders. A gateway opens only while a call needs that. */
final class GatewayOpener {
    /** How often a gateway with a standing request for the time asks again for a client ID that it has been refused. */
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    /** A caller's wish that a gateway be open by then. It is told what stands in the way, or null. */
    private record Wish(GatewayState gatewayState, long deadlineNs, CompletableFuture<String> obstacle) {}

    private record TimeRequest(GatewayState gatewayState, long timeNs) {}

    /** The value of a leader's answer, and the stream and history in which it leads. */
    private record Reply(long value, long streamId, long history) {}

    private record Question(int client, long query, CompletableFuture<Reply> answer) {
        void abandon() {
            answer.completeExceptionally(new KestrelException("This client has ended."));
        }
    }

    private final Connection connection;
    private final ConnectionDiagnosis diagnosis;
    private final HandOver handOver;
    private final NanoClock clock;
    private final long timeoutNs;

    private final Queue<Wish> wishes = new ConcurrentLinkedQueue<>();
    private final Queue<Question> questions = new ConcurrentLinkedQueue<>();
    private final Queue<TimeRequest> timeRequests = new ConcurrentLinkedQueue<>();
    private final Set<GatewayState> opening = new LinkedHashSet<>();
    private final Set<GatewayState> openingForTime = new LinkedHashSet<>();
    private long retryDueNs = Long.MIN_VALUE;
    private int unansweredQuestions;

    GatewayOpener(
            Connection connection, ConnectionDiagnosis diagnosis, HandOver handOver, NanoClock clock, long timeoutNs) {
        this.connection = connection;
        this.diagnosis = diagnosis;
        this.handOver = handOver;
        this.clock = clock;
        this.timeoutNs = timeoutNs;
    }

    /** Any thread. */
    CompletableFuture<String> wishOpen(GatewayState gatewayState) {
        Wish wish = new Wish(gatewayState, clock.nanoTime() + timeoutNs, new CompletableFuture<>());
        if (!handOver.offer(wish, wishes)) {
            wish.obstacle.complete(handOver.ended);
        }
        return wish.obstacle;
    }

    /** Any thread that may block. */
    void awaitOpen(GatewayState gatewayState) {
        String obstacle = wishOpen(gatewayState)
                .completeOnTimeout(NOT_SENT, timeoutNs, TimeUnit.NANOSECONDS)
                .join();
        if (obstacle != null) {
            // What a leader has answered stands, whatever another node has claimed.
            boolean timedOut = obstacle.equals(NOT_SENT);
            boolean isRevoked = gatewayState.endedBy().orElse(null) == Failure.REVOKED;
            Rejection claimed = isRevoked ? Rejection.REVOKED : timedOut ? diagnosis.rejection() : null;
            String reason = timedOut ? diagnosis.causeOr(obstacle) : obstacle;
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

    /** Any thread that may block. */
    Tenure tenure(int client) {
        long askedNs = clock.nanoTime();
        CompletableFuture<Reply> fence = ask(client, HolderQuery.FENCE);
        CompletableFuture<Reply> lastSeq = ask(client, HolderQuery.LAST_SEQ);
        try {
            Reply reply = fence.join();
            Holder holder = Holder.of(client, reply.streamId, reply.history, reply.value, askedNs);
            return Tenure.of(holder.withLastSequenced(lastSeq.join().value()), reply.value);
        } catch (CompletionException _) {
            Rejection claimed = diagnosis.rejection();
            String reason = Objects.requireNonNullElse(handOver.ended, diagnosis.causeOr(NOT_SENT));
            String message = "Cannot publish as client " + client + ": " + reason + ".";
            throw claimed == null ? new KestrelException(message) : new TurnedAwayException(message, claimed);
        }
    }

    /** Any thread. */
    void requestTime(GatewayState gatewayState, long timeNs) {
        handOver.offer(new TimeRequest(gatewayState, timeNs), timeRequests);
    }

    /** Takes note of what the connection's last poll has brought. */
    void pollOpenings() {
        if (!opening.isEmpty() || unansweredQuestions > 0) {
            opening.removeIf(gatewayState -> gatewayState.pollOpening(connection));
            diagnosis.update();
        }
    }

    /** Acts on what callers have handed over, and returns how much that was. */
    int takeRequests(long nowNs) {
        int count = takeWishes() + takeTimeRequests() + takeQuestions();
        if (!openingForTime.isEmpty() && nowNs >= retryDueNs) {
            retryDueNs = nowNs + RETRY_NS;
            openingForTime.removeIf(gatewayState -> !gatewayState.opensForTime());
            openingForTime.forEach(this::openAgain);
        }
        return count;
    }

    void openUntil(GatewayState gatewayState, long deadlineNs) {
        gatewayState.openUntil(deadlineNs);
        opening.add(gatewayState);
    }

    /** Ends every caller's wait for an opening. */
    void stopOpenings(long nowNs) {
        opening.forEach(gatewayState -> gatewayState.stopOpening(NOT_SENT, nowNs));
    }

    void end(String reason) {
        opening.forEach(gatewayState -> gatewayState.endOpening(reason));
        for (Wish wish; (wish = wishes.poll()) != null; ) {
            wish.obstacle.complete(reason);
        }
        questions.forEach(Question::abandon);
    }

    private void openAgain(GatewayState gatewayState) {
        gatewayState.openAgain();
        opening.add(gatewayState);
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
            if (request.gatewayState.opensForTime()) {
                openingForTime.add(request.gatewayState);
                openAgain(request.gatewayState);
            }
        }
        return count;
    }

    private CompletableFuture<Reply> ask(int client, long query) {
        Question question = new Question(client, query, new CompletableFuture<>());
        if (!handOver.offer(question, questions)) {
            question.abandon();
        }
        return question.answer.orTimeout(timeoutNs, TimeUnit.NANOSECONDS);
    }

    private int takeQuestions() {
        int count = 0;
        for (; !questions.isEmpty() && connection.requests.outbox.hasRoomForControl(); count++) {
            Question question = questions.remove();
            unansweredQuestions++;
            var _ = connection.askHolder(question.client, question.query).whenComplete((value, closed) -> {
                unansweredQuestions--;
                if (closed == null) {
                    question.answer.complete(new Reply(value, connection.streamId(), connection.history()));
                } else {
                    question.abandon();
                }
            });
        }
        return count;
    }
}
