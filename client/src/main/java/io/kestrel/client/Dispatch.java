package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Gateway}'s state on the {@link Dispatcher}'s thread: it offers parcels, and words their outcomes. */
final class Dispatch implements Publisher.Listener {
    private static final String NO_ROOM = "the cluster has no room for another client ID; use one that it knows";

    final int client;
    /** Why the gateway can never open, or null once it has. */
    final CompletableFuture<String> opening = new CompletableFuture<>();

    private final boolean twin;
    private final Queue<Parcel> unanswered = new ArrayDeque<>();
    private final UnsafeBuffer view = new UnsafeBuffer();
    private Publisher publisher;
    private long highestSent;
    private volatile long lastSequenced;

    Dispatch(int client, boolean twin) {
        this.client = client;
        this.twin = twin;
    }

    long lastSequenced() {
        return lastSequenced;
    }

    /** Asks for the client ID if it has not yet, and returns whether the cluster has answered. */
    boolean pollOpening(Connection connection) {
        if (publisher == null && connection.hasRoomToOpen()) {
            publisher = twin ? connection.twin(client, this) : connection.publisher(client, this);
        }
        if (publisher == null || publisher.state() == Publisher.State.OPENING) {
            return false;
        }
        lastSequenced = publisher.lastSequenced();
        opening.complete(publisher.state() == Publisher.State.REFUSED ? NO_ROOM : null);
        return true;
    }

    /** Takes note of late answers, and returns whether none is still to come. */
    boolean pollOverdue() {
        lastSequenced = publisher.lastSequenced();
        return !publisher.awaitsAnswer();
    }

    /** Returns false if the parcel must wait. Otherwise it has been sent, or has its outcome. */
    boolean offer(Parcel parcel) {
        if (publisher == null) {
            return false;
        }
        long seq = parcel.seq == Outcome.NO_SEQ ? publisher.nextSeq() : parcel.seq;
        view.wrap(parcel.bytes);
        switch (publisher.offer(seq, view, 0, view.capacity())) {
            case OPENING, BACK_PRESSURED -> {
                return false;
            }
            case ACCEPTED -> {
                parcel.seq = seq;
                parcel.bytes = null;
                highestSent = Math.max(highestSent, seq);
                unanswered.add(parcel);
            }
            case SKIPS_AHEAD ->
                failUnsent(parcel, "this number skips ahead; the client's next number is " + publisher.nextSeq());
            case ENDED ->
                failUnsent(parcel, publisher.state() == Publisher.State.FENCED ? Failure.FENCED.reason() : NO_ROOM);
        }
        return true;
    }

    /**
     * That this copy never left proves nothing if another may have. Only an open publisher that has the client ID to
     * itself knows which numbers nobody has used.
     */
    void failUnsent(Parcel parcel, String reason) {
        boolean knowsNumbers = !twin && publisher != null && publisher.state() == Publisher.State.OPEN;
        boolean isNew = parcel.seq == Outcome.NO_SEQ
                || (knowsNumbers && parcel.seq >= publisher.nextSeq() && parcel.seq > highestSent);
        parcel.outcome.complete(
                isNew ? new Outcome.Refused(parcel.seq, reason) : new Outcome.Unknown(parcel.seq, reason));
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        settle(new Outcome.Sequenced(seq, position, duplicate));
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        if (failure == Failure.TIMED_OUT) {
            // Its own deadline has passed as well, so the dispatcher reports it, with what it knows of the cause.
            unanswered.remove();
            return;
        }
        String reason = failure.reason();
        settle(failure.isRefusal() ? new Outcome.Refused(seq, reason) : new Outcome.Unknown(seq, reason));
    }

    private void settle(Outcome outcome) {
        lastSequenced = publisher.lastSequenced();
        unanswered.remove().outcome.complete(outcome);
    }
}
