package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Gateway}'s state on the {@link Dispatcher}'s thread: it offers parcels, and words their outcomes. */
final class Dispatch implements Publisher.Listener {
    private static final String NO_ROOM = "the cluster has no room for another client ID; use one that it knows";

    private static final String SKIPS = "this number skips ahead";
    private static final String SKIPS_AFTER_LOSS =
            SKIPS + ", and earlier ones may be among the acknowledged messages that the cluster has lost";

    private record Refusal(Parcel parcel, Failure failure) {}

    final int client;
    /** Why the gateway can never open, or null once it has. */
    final CompletableFuture<String> opening = new CompletableFuture<>();

    /** The parcels that could not be sent at once, in order. */
    final Queue<Parcel> backlog = new ArrayDeque<>();
    /** Those of them whose callers were held, and some that have left since. */
    final Queue<Parcel> held = new ArrayDeque<>();
    /** The weight of the parcels that callers have posted, and that have been neither sent nor turned away. */
    final AtomicLong waitingBytes = new AtomicLong();

    private final boolean twin;
    private final Set<Dispatch> overdue;
    private final Queue<Parcel> unanswered = new ArrayDeque<>();
    /** Not reported until all behind them are answered: if one of those stays unknown, it needs their numbers filled. */
    private final Queue<Refusal> refusals = new ArrayDeque<>();

    private final Resends resends = new Resends();
    private final UnsafeBuffer view = new UnsafeBuffer();
    private Publisher publisher;
    private long highestSent;
    private volatile long lastSequenced;

    /** It adds itself to {@code overdue} when it needs {@link #pollOverdue}. */
    Dispatch(int client, boolean twin, Set<Dispatch> overdue) {
        this.client = client;
        this.twin = twin;
        this.overdue = overdue;
    }

    long lastSequenced() {
        return lastSequenced;
    }

    /** Asks for the client ID if it has not yet, and returns whether the cluster has answered. */
    boolean pollOpening(Connection connection) {
        if (publisher == null && connection.outbox().hasRoomForControl()) {
            publisher = twin ? connection.twin(client, this) : connection.publisher(client, this);
        }
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            return false;
        }
        lastSequenced = publisher.lastSequenced();
        opening.complete(publisher.state() == Publisher.State.REFUSED ? NO_ROOM : null);
        return true;
    }

    /** Takes note of late answers, resends what they turned down, and returns whether none is still to come. */
    boolean pollOverdue(long nowNs) {
        lastSequenced = publisher.lastSequenced();
        reportRefusals();
        resends.update(publisher, nowNs);
        for (byte[] bytes; (bytes = resends.due(publisher, nowNs)) != null; ) {
            Parcel copy = new Parcel(this, publisher.nextSeq(), bytes, false, nowNs);
            if (send(copy, true) != Publisher.Offer.ACCEPTED) {
                break;
            }
            copy.bytes = null;
        }
        return resends.isEmpty() && !publisher.awaitsAnswer();
    }

    /** Whether nothing but the connection's credit and room keeps it from taking that parcel. */
    boolean isReadyFor(Parcel parcel) {
        return publisher != null && publisher.isReady() && (!resends.isNext(publisher) || isRetry(parcel));
    }

    boolean lacksRoomFor(Parcel parcel, long nowNs) {
        return resends.isPaused(nowNs) && !isRetry(parcel);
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
        Publisher.Offer offer = send(parcel, overdraws);
        switch (offer) {
            case ACCEPTED, BACK_PRESSURED -> {}
            case SKIPS_AHEAD ->
                failUnsent(
                        parcel,
                        (publisher.hasSeenLoss() ? SKIPS_AFTER_LOSS : SKIPS) + "; the client's next number is "
                                + publisher.nextSeq());
            case ENDED -> failUnsent(parcel, whyEnded());
            case OPENING -> throw new IllegalStateException("a parcel was offered before its gateway was open");
        }
        return offer != Publisher.Offer.BACK_PRESSURED;
    }

    /**
     * That this copy never left proves nothing if another may have. Only an open publisher that has the client ID to
     * itself knows which numbers nobody has used.
     */
    void failUnsent(Parcel parcel, String reason) {
        boolean knowsNumbers = !twin && publisher != null && publisher.state() == Publisher.State.OPEN;
        boolean isNew = parcel.seq == Outcome.NO_SEQ
                || (knowsNumbers && parcel.seq >= publisher.nextSeq() && parcel.seq > highestSent);
        parcel.settle(isNew ? new Outcome.Refused(parcel.seq, reason) : new Outcome.Unknown(parcel.seq, reason));
    }

    /** Reports a parcel that was sent as unknown, and sees to it that it gets in. */
    void giveUp(Parcel parcel, String reason) {
        resends.add(parcel.seq, parcel.bytes);
        overdue.add(this);
        parcel.settle(new Outcome.Unknown(parcel.seq, reason));
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        lastSequenced = publisher.lastSequenced();
        unanswered.remove().settle(new Outcome.Sequenced(seq, position, duplicate));
        reportRefusals();
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        lastSequenced = publisher.lastSequenced();
        Parcel parcel = unanswered.remove();
        switch (failure) {
            // Its own deadline has passed as well, so the dispatcher reports it, with what it knows of the cause.
            case TIMED_OUT -> {}
            case FULL, AFTER_GAP, UNSETTLED -> {
                if (failure == Failure.UNSETTLED && !parcel.isSettled()) {
                    resends.add(seq, parcel.bytes);
                }
                refusals.add(new Refusal(parcel, failure));
            }
            case CONFLICT, LOST -> parcel.settle(new Outcome.Refused(seq, failure.reason()));
            case FENCED, CLOSED -> parcel.settle(new Outcome.Unknown(seq, failure.reason()));
        }
        reportRefusals();
    }

    private String whyEnded() {
        return switch (publisher.state()) {
            case FENCED -> Failure.FENCED.reason();
            case LOST -> Failure.LOST.reason();
            default -> NO_ROOM;
        };
    }

    private boolean isRetry(Parcel parcel) {
        return parcel.seq != Outcome.NO_SEQ && publisher.isInStream(parcel.seq);
    }

    private Publisher.Offer send(Parcel parcel, boolean overdraws) {
        long seq = parcel.seq == Outcome.NO_SEQ ? publisher.nextSeq() : parcel.seq;
        view.wrap(parcel.bytes);
        Publisher.Offer offer = publisher.offer(seq, overdraws, view, 0, view.capacity());
        if (offer == Publisher.Offer.ACCEPTED) {
            parcel.seq = seq;
            parcel.isSent = true;
            highestSent = Math.max(highestSent, seq);
            resends.onOffered(seq);
            unanswered.add(parcel);
        }
        return offer;
    }

    private void reportRefusals() {
        while (!refusals.isEmpty() && !publisher.awaitsAnswer()) {
            Refusal refusal = refusals.remove();
            Parcel parcel = refusal.parcel;
            if (parcel.isSettled()) {
                continue;
            }
            if (refusal.failure.isRefusal() && !resends.hasAnyFrom(parcel.seq)) {
                parcel.settle(new Outcome.Refused(parcel.seq, refusal.failure.reason()));
            } else {
                giveUp(parcel, Failure.UNSETTLED.reason());
            }
        }
    }
}
