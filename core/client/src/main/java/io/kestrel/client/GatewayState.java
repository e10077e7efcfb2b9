package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Gateway}'s state on the {@link GatewayWorker}'s thread: it offers messages, and words their outcomes. */
final class GatewayState implements Publisher.Listener {
    final int client;

    /** The messages that could not be sent at once, in order. */
    final Queue<PendingMessage> backlog = new ArrayDeque<>();
    /** Those of them whose callers were held, and some that have left since. */
    final Queue<PendingMessage> held = new ArrayDeque<>();
    /** The weight of the messages that callers have posted, and that have been neither sent nor turned away. */
    final AtomicLong waitingBytes = new AtomicLong();

    private final SequenceWindow window;
    private final FenceRequest fenceRequest;
    private final ConnectionDiagnosis diagnosis;
    private final Runnable onEnded;
    /** The callers that wait for the opening. Each is told what stands in its way, or null. */
    private final List<CompletableFuture<String>> awaitingOpen = new ArrayList<>();

    private final Queue<PendingMessage> unanswered = new ArrayDeque<>();
    private final UnsafeBuffer view = new UnsafeBuffer();

    private volatile Publisher publisher;
    private long wantedUntilNs = Long.MIN_VALUE;
    private volatile long wantedTimeNs = Publisher.NO_TIME;
    private volatile boolean hasOpened;

    GatewayState(int client, boolean twin, FenceRequest fenceRequest, ConnectionDiagnosis diagnosis, Runnable onEnded) {
        this.client = client;
        this.window = new SequenceWindow(twin, fenceRequest.knownLastSeq());
        this.fenceRequest = fenceRequest;
        this.diagnosis = diagnosis;
        this.onEnded = onEnded;
    }

    boolean hasOpened() {
        return hasOpened;
    }

    Optional<Failure> endedBy() {
        return Optional.ofNullable(publisher).flatMap(Publisher::endedBy);
    }

    /** For any thread: whether it has displaced the client ID's holder, or may yet without a further call. */
    boolean mayFence() {
        return opensForTime() || fenceRequest.mayFence();
    }

    /** Whether it must go on asking for the client ID, as a leader believes only the holder's request for the time. */
    boolean opensForTime() {
        return wantedTimeNs != Publisher.NO_TIME && !hasOpened && endedBy().isEmpty();
    }

    boolean isNotResumed() {
        return fenceRequest.isNotResumed;
    }

    long lastSequenced() {
        return window.lastSequenced();
    }

    /** For any thread, once it has opened. Nothing changes the opening's fields after {@link #hasOpened} is set. */
    Holder holder(long nowNs) {
        return publisher.holder(nowNs);
    }

    /**
     * Somebody waits for the client ID until then. After that it is no longer asked for: a gateway whose owner has been told
     * that it failed must not fence another later.
     */
    void openUntil(long deadlineNs) {
        wantedUntilNs = Math.max(wantedUntilNs, deadlineNs);
        openAgain();
    }

    /** Asks for the client ID even if that has been refused. */
    void openAgain() {
        if (publisher != null && !hasOpened) {
            publisher.openUntil(openingDeadlineNs());
        }
    }

    /** A program's own resume can displace nobody else, so that is asked for even after an outage. */
    private long openingDeadlineNs() {
        return opensForTime() || fenceRequest.isOfSameProgram() ? Long.MAX_VALUE : wantedUntilNs;
    }

    void requestTime(long timeNs) {
        wantedTimeNs = timeNs;
        if (publisher != null) {
            publisher.requestTime(timeNs);
            if (!hasOpened) {
                fenceRequest.deadlineNs = openingDeadlineNs();
            }
        }
    }

    void tellWhenOpen(CompletableFuture<String> obstacle) {
        awaitingOpen.removeIf(CompletableFuture::isDone);
        awaitingOpen.add(obstacle);
    }

    /** Asks for the client ID if it has not yet, and returns whether the cluster has answered. */
    boolean pollOpening(Connection connection) {
        if (publisher == null && connection.requests.outbox.hasRoomForControl()) {
            publisher = connection.open(client, window, fenceRequest, this);
            publisher.onEnded = onEnded;
            publisher.requestTime(wantedTimeNs);
            openAgain();
        }
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            return false;
        }
        hasOpened = fenceRequest.obstacle == null;
        endOpening(fenceRequest.obstacle);
        return true;
    }

    /** Ends the wait for the client ID as if its time were up, so that nobody is fenced later. */
    void stopOpening(String obstacle, long nowNs) {
        if (publisher != null && wantedUntilNs > nowNs) {
            wantedUntilNs = nowNs;
            publisher.openUntil(openingDeadlineNs());
            endOpening(obstacle);
        }
    }

    void endOpening(String obstacle) {
        awaitingOpen.forEach(caller -> caller.complete(obstacle));
        awaitingOpen.clear();
    }

    /** Whether nothing but the connection's credit and room keeps it from taking that message. */
    boolean isReadyFor(PendingMessage pendingMessage) {
        return publisher != null
                && publisher.isReady()
                && (!window.owesNext() || window.hasEnded() || isRetry(pendingMessage));
    }

    boolean lacksRoomFor(PendingMessage pendingMessage, long nowNs) {
        return window.lacksRoom(nowNs) && !window.hasEnded() && !isRetry(pendingMessage);
    }

    /** Lets held callers go on before the backlog runs dry, as the gateway would lose its turn while they woke. */
    void releaseCallersIfUnder(int roomBytes) {
        while (!held.isEmpty() && (!held.element().holdsCaller() || waitingBytes.get() <= roomBytes)) {
            held.remove().releaseCaller();
        }
    }

    /** Whether later messages can get in without that one. */
    boolean maySkip(PendingMessage pendingMessage) {
        return pendingMessage.seq == Outcome.NO_SEQ || pendingMessage.seq < publisher.nextSeq();
    }

    /** It must be ready. Returns false if the message was pushed back; otherwise that is now sent, or has its outcome. */
    boolean offer(PendingMessage pendingMessage, boolean overdraws) {
        boolean hasNumber = pendingMessage.seq != Outcome.NO_SEQ;
        if (publisher.state() != Publisher.State.OPEN && !(hasNumber && publisher.mayOnlyCompare())) {
            failUnsent(pendingMessage, endReasonOr(fenceRequest.obstacle));
            return true;
        }
        long seq = hasNumber ? pendingMessage.seq : window.nextSeq();
        if (publisher.isTooLong(seq, pendingMessage.bytes.length)) {
            // Another twin may have got the same bytes in before the version was raised.
            String reason = Failure.TOO_LONG.reason();
            pendingMessage.settle(
                    window.twin && hasNumber
                            ? new Outcome.Unknown(seq, reason)
                            : new Outcome.Refused(pendingMessage.seq, reason));
            return true;
        }
        boolean isAhead = window.isAhead(seq);
        view.wrap(pendingMessage.bytes);
        if (publisher.send(seq, overdraws, pendingMessage.topic, view, 0, view.capacity())
                != Publisher.Offer.ACCEPTED) {
            return false;
        }
        pendingMessage.seq = seq;
        pendingMessage.isSent = true;
        pendingMessage.isAhead = isAhead;
        unanswered.add(pendingMessage);
        return true;
    }

    /**
     * That this copy never left proves nothing if the caller chose its number. Another process may have sent the same,
     * even if this gateway is open: it would learn of its successor only from an answer. Nor does it prove that the opening had no effect.
     */
    void failUnsent(PendingMessage pendingMessage, String reason) {
        long seq = pendingMessage.seq;
        String told = endReasonOr(reason)
                + (!hasOpened && mayFence() ? "; whoever had the client ID may have been fenced" : "");
        pendingMessage.settle(seq == Outcome.NO_SEQ ? new Outcome.Refused(seq, told) : new Outcome.Unknown(seq, told));
    }

    /**
     * As {@link #failUnsent}, on the gateway worker's thread, for a gateway that may yet send later messages. A twin
     * keeps the message. Another twin may take its number, and a later one could then get in behind an unseen conflict.
     */
    void turnAway(PendingMessage pendingMessage, String reason) {
        if (window.twin && pendingMessage.seq != Outcome.NO_SEQ) {
            window.keepUnsent(pendingMessage.copy());
            if (publisher != null) {
                publisher.attend();
            }
        }
        failUnsent(pendingMessage, reason);
    }

    /** A message's time runs from its caller's call, so it ends before the connection's deadline for it. */
    void timeOut(PendingMessage sent) {
        while (!sent.isSettled()) {
            publisher.timeOutOldest(unanswered.element().copy());
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        unanswered.remove().settle(new Outcome.Sequenced(seq, position, duplicate));
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        PendingMessage pendingMessage = unanswered.remove();
        boolean skipsAhead = failure == Failure.SKIPS_AHEAD || (failure == Failure.AFTER_GAP && pendingMessage.isAhead);
        String cause = failure == Failure.TIMED_OUT ? diagnosis.explain(failure.reason()) : failure.reason();
        String reason = endReasonOr(skipsAhead ? publisher.whySkipsAhead(lastSequenced()) : cause);
        pendingMessage.settle(
                failure.isRefusal() ? new Outcome.Refused(seq, reason) : new Outcome.Unknown(seq, reason));
    }

    /** Once the gateway has ended, that is the reason for every failure, as any other would advise a retry. */
    private String endReasonOr(String reason) {
        return endedBy()
                .map(end -> Objects.requireNonNullElse(fenceRequest.obstacle, end.reason()))
                .orElse(reason);
    }

    private boolean isRetry(PendingMessage pendingMessage) {
        return pendingMessage.seq != Outcome.NO_SEQ && window.isInStream(pendingMessage.seq);
    }
}
