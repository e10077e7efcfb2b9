package io.kestrel.client;

import io.kestrel.transport.HolderQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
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

    private final boolean twin;
    private final FenceRequest fenceRequest;
    private final Set<GatewayState> overdue;
    /** The callers that wait for the opening. Each is told what stands in its way, or null. */
    private final List<CompletableFuture<String>> awaitingOpen = new ArrayList<>();

    private final Queue<PendingMessage> unanswered = new ArrayDeque<>();
    private final UnsafeBuffer view = new UnsafeBuffer();

    private final UnsentMessages unsent = new UnsentMessages();

    private volatile Publisher publisher;
    private long wantedUntilNs = Long.MIN_VALUE;
    private volatile long wantedTimeNs = Publisher.NO_TIME;
    private volatile boolean hasOpened;
    private volatile long lastSequenced;

    /** It adds itself to {@code overdue} when it needs {@link #pollOverdue}. */
    GatewayState(int client, boolean twin, FenceRequest fenceRequest, Set<GatewayState> overdue) {
        this.client = client;
        this.twin = twin;
        this.fenceRequest = fenceRequest;
        this.overdue = overdue;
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
        return lastSequenced;
    }

    /** For any thread, once it has opened. Nothing changes the opening's fields after {@link #hasOpened} is set. */
    Holder holder(long nowNs) {
        HolderQuery.Kind lone = fenceRequest.resumes() ? HolderQuery.Kind.RESUMED_GATEWAY : HolderQuery.Kind.GATEWAY;
        return new Holder(
                client,
                twin ? HolderQuery.Kind.TWINS : lone,
                fenceRequest.history,
                fenceRequest.generation,
                twin ? 0 : fenceRequest.ownCode,
                lastSequenced,
                nowNs);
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

    private long openingDeadlineNs() {
        return opensForTime() ? Long.MAX_VALUE : wantedUntilNs;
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
        if (publisher == null && connection.outbox().hasRoomForControl()) {
            publisher = connection.open(client, twin, fenceRequest, this);
            publisher.requestTime(wantedTimeNs);
            openAgain();
        }
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            return false;
        }
        lastSequenced = publisher.lastSequenced();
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

    /** Takes note of late answers, and returns whether none is still to come. */
    boolean pollOverdue(long nowNs) {
        lastSequenced = publisher.lastSequenced();
        publisher.resends.update(publisher, nowNs);
        return publisher.resends.isEmpty() && !publisher.awaitsAnswer();
    }

    /** Whether nothing but the connection's credit and room keeps it from taking that message. */
    boolean isReadyFor(PendingMessage pendingMessage) {
        return publisher != null
                && publisher.isReady()
                && (!publisher.resends.isNext(publisher) || isRetry(pendingMessage));
    }

    boolean lacksRoomFor(PendingMessage pendingMessage, long nowNs) {
        return publisher != null && publisher.resends.isPaused(nowNs) && !isRetry(pendingMessage);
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
        if (twin && !sendUnsentBefore(pendingMessage, overdraws)) {
            return false;
        }
        Publisher.Offer offer = send(pendingMessage, overdraws);
        switch (offer) {
            case ACCEPTED, BACK_PRESSURED -> {}
            case ENDED -> failUnsent(pendingMessage, endReasonOr(fenceRequest.obstacle));
            case OPENING, SKIPS_AHEAD -> throw new IllegalStateException("a parcel's offer was answered with " + offer);
        }
        return offer != Publisher.Offer.BACK_PRESSURED;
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

    /** As {@link #failUnsent}, on the gateway worker's thread, for a gateway that may yet send later messages. */
    void turnAway(PendingMessage pendingMessage, String reason) {
        if (twin && pendingMessage.seq != Outcome.NO_SEQ) {
            unsent.add(pendingMessage.seq, pendingMessage.content());
        }
        failUnsent(pendingMessage, reason);
    }

    /** Reports a message that was sent as unknown, and sees to it that it gets in, if no other has been promised its number. */
    void giveUp(PendingMessage pendingMessage, String reason) {
        // This deadline precedes the connection's, so the publisher may still hold the outcome.
        while (!pendingMessage.isSettled() && !publisher.outcomes.isEmpty()) {
            publisher.outcomes.reportOldest();
        }
        overdue.add(this);
        if (pendingMessage.isSettled()) {
            return;
        }
        if (twin || !pendingMessage.isAhead) {
            publisher.keep(pendingMessage.seq, pendingMessage.content());
        }
        pendingMessage.settle(new Outcome.Unknown(pendingMessage.seq, endReasonOr(reason)));
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        lastSequenced = publisher.lastSequenced();
        unanswered.remove().settle(new Outcome.Sequenced(seq, position, duplicate));
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        lastSequenced = publisher.lastSequenced();
        PendingMessage pendingMessage = unanswered.remove();
        // A message that has timed out is past its own deadline too. The gateway worker reports it, with the cause.
        if (failure != Failure.TIMED_OUT) {
            boolean skipsAhead =
                    failure == Failure.SKIPS_AHEAD || (failure == Failure.AFTER_GAP && pendingMessage.isAhead);
            String reason = endReasonOr(skipsAhead ? publisher.whySkipsAhead(lastSequenced) : failure.reason());
            pendingMessage.settle(
                    failure.isRefusal() ? new Outcome.Refused(seq, reason) : new Outcome.Unknown(seq, reason));
        }
        if (!publisher.resends.isEmpty()) {
            overdue.add(this);
        }
    }

    /** Once the gateway has ended, that is the reason for every failure, as any other would advise a retry. */
    private String endReasonOr(String reason) {
        return endedBy()
                .map(end -> Objects.requireNonNullElse(fenceRequest.obstacle, end.reason()))
                .orElse(reason);
    }

    private boolean isRetry(PendingMessage pendingMessage) {
        return pendingMessage.seq != Outcome.NO_SEQ && publisher.isInStream(pendingMessage.seq);
    }

    /** Returns false if one of them was pushed back. Nobody waits for their outcomes. */
    private boolean sendUnsentBefore(PendingMessage later, boolean overdraws) {
        for (Map.Entry<Long, Content> first;
                publisher.state() == Publisher.State.OPEN && (first = unsent.firstBefore(later.seq)) != null; ) {
            PendingMessage copy = new PendingMessage(
                    this, first.getKey(), first.getValue().topic, first.getValue().bytes, false, later.calledNs);
            if (send(copy, overdraws) != Publisher.Offer.ACCEPTED) {
                return false;
            }
        }
        return true;
    }

    private Publisher.Offer send(PendingMessage pendingMessage, boolean overdraws) {
        long seq = pendingMessage.seq == Outcome.NO_SEQ ? publisher.nextSeq() : pendingMessage.seq;
        view.wrap(pendingMessage.bytes);
        boolean isAhead = seq > publisher.firstUnsent();
        Publisher.Offer offer = publisher.send(seq, overdraws, pendingMessage.topic, view, 0, view.capacity());
        if (offer == Publisher.Offer.ENDED && pendingMessage.seq != Outcome.NO_SEQ && publisher.mayOnlyCompare()) {
            offer = publisher.compare(seq, overdraws, pendingMessage.topic, view)
                    ? Publisher.Offer.ACCEPTED
                    : Publisher.Offer.BACK_PRESSURED;
        }
        if (offer == Publisher.Offer.ACCEPTED) {
            pendingMessage.seq = seq;
            pendingMessage.isSent = true;
            pendingMessage.isAhead = isAhead;
            unanswered.add(pendingMessage);
            unsent.remove(seq);
        }
        return offer;
    }
}
