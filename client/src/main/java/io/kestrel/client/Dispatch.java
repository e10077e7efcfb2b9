package io.kestrel.client;

import io.kestrel.transport.Open;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Gateway}'s state on the {@link Dispatcher}'s thread: it offers parcels, and words their outcomes. */
final class Dispatch implements Publisher.Listener {
    final int client;

    /** The parcels that could not be sent at once, in order. */
    final Queue<Parcel> backlog = new ArrayDeque<>();
    /** Those of them whose callers were held, and some that have left since. */
    final Queue<Parcel> held = new ArrayDeque<>();
    /** The weight of the parcels that callers have posted, and that have been neither sent nor turned away. */
    final AtomicLong waitingBytes = new AtomicLong();

    private final boolean twin;
    private final Opening opening;
    private final Set<Dispatch> overdue;
    /** The callers that wait for the opening. Each is told what stands in its way, or null. */
    private final List<CompletableFuture<String>> awaitingOpen = new ArrayList<>();

    private final Queue<Parcel> unanswered = new ArrayDeque<>();
    /** Not reported until all behind them are answered: if one of those stays unknown, it needs their numbers filled. */
    private final Queue<Parcel> turnedDown = new ArrayDeque<>();

    private final UnsafeBuffer view = new UnsafeBuffer();

    /** By number, the unknown messages that this gateway numbered itself, so that no other process has them on their way. */
    private final NavigableMap<Long, byte[]> ownUnknown = new TreeMap<>();

    private final UnsentMessages unsent = new UnsentMessages();

    private volatile Publisher publisher;
    private long wantedUntilNs = Long.MIN_VALUE;
    private volatile boolean hasOpened;
    private volatile long lastSequenced;
    private volatile int resumeCode;

    /** It adds itself to {@code overdue} when it needs {@link #pollOverdue}. */
    Dispatch(int client, boolean twin, Opening opening, Set<Dispatch> overdue) {
        this.client = client;
        this.twin = twin;
        this.opening = opening;
        this.overdue = overdue;
    }

    boolean hasOpened() {
        return hasOpened;
    }

    Optional<Failure> endedBy() {
        return Optional.ofNullable(publisher).flatMap(Publisher::endedBy);
    }

    boolean mayFence() {
        return opening.mayFence();
    }

    boolean isNotResumed() {
        return opening.isNotResumed;
    }

    long lastSequenced() {
        return lastSequenced;
    }

    int resumeCode() {
        return resumeCode;
    }

    /**
     * Somebody waits for the client ID until then. After that it is no longer asked for: a gateway whose owner has been told
     * that it failed must not fence another later.
     */
    void openUntil(long deadlineNs) {
        wantedUntilNs = Math.max(wantedUntilNs, deadlineNs);
        if (publisher != null && !hasOpened) {
            publisher.openUntil(wantedUntilNs);
        }
    }

    void tellWhenOpen(CompletableFuture<String> obstacle) {
        awaitingOpen.removeIf(CompletableFuture::isDone);
        awaitingOpen.add(obstacle);
    }

    /** Asks for the client ID if it has not yet, and returns whether the cluster has answered. */
    boolean pollOpening(Connection connection) {
        if (publisher == null && connection.outbox().hasRoomForControl()) {
            publisher = connection.open(client, twin, opening, this);
            publisher.openUntil(wantedUntilNs);
        }
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            return false;
        }
        lastSequenced = publisher.lastSequenced();
        resumeCode = Open.resumeCode(publisher.token);
        hasOpened = opening.obstacle == null;
        endOpening(opening.obstacle);
        return true;
    }

    void endOpening(String obstacle) {
        awaitingOpen.forEach(caller -> caller.complete(obstacle));
        awaitingOpen.clear();
    }

    /** Takes note of late answers, and returns whether none is still to come. */
    boolean pollOverdue(long nowNs) {
        lastSequenced = publisher.lastSequenced();
        reportTurnedDown();
        publisher.resends.update(publisher, nowNs);
        return publisher.resends.isEmpty() && !publisher.awaitsAnswer();
    }

    /** Whether nothing but the connection's credit and room keeps it from taking that parcel. */
    boolean isReadyFor(Parcel parcel) {
        return publisher != null && publisher.isReady() && (!publisher.resends.isNext(publisher) || isRetry(parcel));
    }

    boolean lacksRoomFor(Parcel parcel, long nowNs) {
        return publisher != null && publisher.resends.isPaused(nowNs) && !isRetry(parcel);
    }

    /** Lets held callers go on before the backlog runs dry, as the gateway would lose its turn while they woke. */
    void releaseCallersIfUnder(int roomBytes) {
        while (!held.isEmpty() && (!held.element().holdsCaller() || waitingBytes.get() <= roomBytes)) {
            held.remove().releaseCaller();
        }
    }

    /** Whether later parcels can get in without that one. */
    boolean maySkip(Parcel parcel) {
        return parcel.seq == Outcome.NO_SEQ || parcel.seq < publisher.nextSeq();
    }

    /** It must be ready. Returns false if the parcel was pushed back; otherwise that is now sent, or has its outcome. */
    boolean offer(Parcel parcel, boolean overdraws) {
        if (twin && !sendUnsentBefore(parcel, overdraws)) {
            return false;
        }
        Publisher.Offer offer = send(parcel, overdraws);
        switch (offer) {
            case ACCEPTED, BACK_PRESSURED -> {}
            case ENDED -> failUnsent(parcel, endReasonOr(opening.obstacle));
            case OPENING, SKIPS_AHEAD -> throw new IllegalStateException("a parcel's offer was answered with " + offer);
        }
        return offer != Publisher.Offer.BACK_PRESSURED;
    }

    /**
     * That this copy never left proves nothing if the caller chose its number. Another process may have sent the same,
     * even if this gateway is open: it would learn of its successor only from an answer. Nor does it prove that the opening had no effect.
     */
    void failUnsent(Parcel parcel, String reason) {
        long seq = parcel.seq;
        String told = endReasonOr(reason)
                + (!hasOpened && mayFence() ? "; whoever had the client ID may have been fenced" : "");
        parcel.settle(seq == Outcome.NO_SEQ ? new Outcome.Refused(seq, told) : new Outcome.Unknown(seq, told));
    }

    /** As {@link #failUnsent}, on the dispatcher's thread, for a gateway that may yet send later messages. */
    void turnAway(Parcel parcel, String reason) {
        if (twin && parcel.seq != Outcome.NO_SEQ) {
            unsent.add(parcel.seq, parcel.bytes);
        }
        failUnsent(parcel, reason);
    }

    /** Reports a parcel that was sent as unknown, and sees to it that it gets in, if no other has been promised its number. */
    void giveUp(Parcel parcel, String reason) {
        if (twin || !parcel.isAhead) {
            publisher.keep(parcel.seq, parcel.bytes);
        }
        overdue.add(this);
        if (parcel.wasRefused() && !publisher.resends.needs(parcel.seq, parcel.bytes)) {
            parcel.settle(new Outcome.Refused(parcel.seq, parcel.failure.reason()));
        } else {
            settleAsUnknown(parcel, reason);
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        lastSequenced = publisher.lastSequenced();
        if (!ownUnknown.isEmpty()) {
            ownUnknown.headMap(seq, true).clear();
        }
        unanswered.remove().settle(new Outcome.Sequenced(seq, position, duplicate));
        reportTurnedDown();
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        lastSequenced = publisher.lastSequenced();
        Parcel parcel = unanswered.remove();
        boolean skipsAhead = failure == Failure.SKIPS_AHEAD || (failure == Failure.AFTER_GAP && parcel.isAhead);
        boolean lacksRoom = failure == Failure.FULL || failure == Failure.AFTER_GAP || failure == Failure.UNSETTLED;
        if (lacksRoom && !skipsAhead) {
            parcel.failure = failure;
            turnedDown.add(parcel);
        } else if (failure != Failure.TIMED_OUT) {
            // One that has timed out is past its own deadline too, and the dispatcher reports it with what it knows of
            // the cause.
            String reason = skipsAhead ? publisher.whySkipsAhead(lastSequenced) : failure.reason();
            if (failure.isRefusal() || isOwnAndAbsent(parcel, failure)) {
                parcel.settle(new Outcome.Refused(seq, endReasonOr(reason)));
            } else {
                settleAsUnknown(parcel, reason);
            }
        }
        if (!publisher.resends.isEmpty()) {
            overdue.add(this);
        }
        reportTurnedDown();
    }

    /** Once the gateway has ended, that is the reason for every failure, as any other would advise a retry. */
    private String endReasonOr(String reason) {
        return endedBy()
                .map(end -> Objects.requireNonNullElse(opening.obstacle, end.reason()))
                .orElse(reason);
    }

    private void settleAsUnknown(Parcel parcel, String reason) {
        if (parcel.wasUnnumbered) {
            ownUnknown.put(parcel.seq, parcel.bytes);
        }
        parcel.settle(new Outcome.Unknown(parcel.seq, endReasonOr(reason)));
    }

    /** Whether the parcel retries a message that only this gateway sent, and whose number was still free after the gateway's end. */
    private boolean isOwnAndAbsent(Parcel parcel, Failure failure) {
        return (failure == Failure.FENCED || failure == Failure.INTERRUPTED)
                && parcel.seq > publisher.lastSeqAtDenial
                && !twin
                && Arrays.equals(ownUnknown.get(parcel.seq), parcel.bytes);
    }

    private boolean isRetry(Parcel parcel) {
        return parcel.seq != Outcome.NO_SEQ && publisher.isInStream(parcel.seq);
    }

    /** Returns false if one of them was pushed back. Nobody waits for their outcomes. */
    private boolean sendUnsentBefore(Parcel later, boolean overdraws) {
        for (Map.Entry<Long, byte[]> first;
                publisher.state() == Publisher.State.OPEN && (first = unsent.firstBefore(later.seq)) != null; ) {
            Parcel copy = new Parcel(this, first.getKey(), first.getValue(), false, later.calledNs);
            if (send(copy, overdraws) != Publisher.Offer.ACCEPTED) {
                return false;
            }
        }
        return true;
    }

    private Publisher.Offer send(Parcel parcel, boolean overdraws) {
        long seq = parcel.seq == Outcome.NO_SEQ ? publisher.nextSeq() : parcel.seq;
        view.wrap(parcel.bytes);
        boolean isAhead = seq > publisher.firstUnsent();
        Publisher.Offer offer = publisher.send(seq, overdraws, view, 0, view.capacity());
        if (offer == Publisher.Offer.ENDED && parcel.seq != Outcome.NO_SEQ && publisher.mayOnlyCompare()) {
            offer = publisher.compare(seq, overdraws, view) ? Publisher.Offer.ACCEPTED : Publisher.Offer.BACK_PRESSURED;
        }
        if (offer == Publisher.Offer.ACCEPTED) {
            parcel.seq = seq;
            parcel.isSent = true;
            parcel.isAhead = isAhead;
            unanswered.add(parcel);
            unsent.remove(seq);
        }
        return offer;
    }

    private void reportTurnedDown() {
        while (!turnedDown.isEmpty() && !publisher.awaitsAnswer()) {
            Parcel parcel = turnedDown.remove();
            if (parcel.isSettled()) {
                continue;
            }
            if (parcel.wasRefused() && !publisher.resends.needs(parcel.seq, parcel.bytes)) {
                parcel.settle(new Outcome.Refused(parcel.seq, parcel.failure.reason()));
            } else {
                giveUp(parcel, Failure.UNSETTLED.reason());
            }
        }
    }
}
