package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.log.Topic;
import io.kestrel.transport.CloseGuard;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Open;
import io.kestrel.transport.Request;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * Publishes as one client ID, through a {@link Connection} that other publishers may share.
 *
 * <pre>{@code
 * Publisher orders = connection.publisher(12, listener);
 * for (Publisher.Offer offer; (offer = orders.offer(buffer, 0, length)) != Publisher.Offer.ACCEPTED; ) {
 *     if (offer == Publisher.Offer.ENDED) {
 *         throw new IllegalStateException("This publisher is " + orders.state()); // fenced, for one
 *     }
 *     connection.poll(); // opening, or back-pressured
 * }
 * }</pre>
 *
 * <p>Every accepted message gets exactly one call of the listener, in order. A message that has timed out, or is
 * {@link Failure#UNSETTLED}, is resent until it is in, so it keeps its number and the later ones follow without a gap. A refusal
 * is reported only once the messages behind it are answered, so that no new message takes a number below one that may yet get in.
 */
public final class Publisher {
    /** Told the outcomes, from within {@link Connection#poll}. It may offer further messages. */
    public interface Listener {
        /**
         * @param duplicate whether the number had been published before this offer. Of twins that each offer a number
         *     once, only the one whose copy got in is told false.
         */
        void onSequenced(long seq, long position, boolean duplicate);

        void onFailed(long seq, Failure failure);
    }

    /** What became of an offer. Only an accepted message has left the caller's hands. */
    public enum Offer {
        ACCEPTED,
        /** This publisher has had its share of the leader's credit. Poll, and offer it again: publishers that do so get equal bytes. */
        BACK_PRESSURED,
        /** The cluster has not yet confirmed that the client ID is this publisher's. Poll, and offer it again. */
        OPENING,
        /** The number is beyond {@link #nextSeq}. A twin is never told so, as another may have sent those between. */
        SKIPS_AHEAD,
        /** See {@link #state} and {@link #endedBy}. */
        ENDED
    }

    /** A publisher starts as opening, and cannot leave any state after {@link #OPEN}. */
    public enum State {
        OPENING,
        OPEN,
        /** A publisher that began to open after this one has the client ID, or this one is a twin that has been shut out. */
        FENCED,
        /** The cluster has accepted a loss, or was rolled back. Messages that it had acknowledged may be gone. */
        LOST,
        /** The cluster would not hand over the client ID, as when it has no room, or it has revoked the key. */
        REFUSED,
        CLOSED
    }

    /** For {@link #requestTime}: withdraws the request. */
    public static final long NO_TIME = 0;

    static final int NO_KEY = -1;

    final SequenceWindow window;
    final OutcomeQueue outcomes;
    final FenceRequest opening;
    final Credit.Share share = new Credit.Share();
    /** What shows the leader that this publisher holds the client ID. */
    long token;

    /** Names it in the outbox, while it is in the {@link PublisherTable}. */
    int key = NO_KEY;

    /** Unlike the key, this is never another publisher's on the connection. */
    long serial;

    long wantedTimeNs = NO_TIME;
    long openedInHistory;
    boolean foundClientTableFull;
    boolean isAttended;
    Runnable onEnded = () -> {};

    private final Connection connection;
    private final int client;

    private State state = State.OPENING;
    private volatile Failure endedBy;
    private boolean opensAgain;
    private boolean carriesOutputs;

    Publisher(Connection connection, int client, SequenceWindow window, FenceRequest opening, Listener listener) {
        this.connection = connection;
        this.client = client;
        this.window = window;
        this.opening = opening;
        this.outcomes = new OutcomeQueue(window, listener);
    }

    public int client() {
        return client;
    }

    public State state() {
        return state;
    }

    /** Why this publisher can never publish again, once it knows that. Any thread may ask. */
    public Optional<Failure> endedBy() {
        return Optional.ofNullable(endedBy);
    }

    /** Whether its opening was refused because the cluster has no room for another client ID. Free space does not mend that. */
    public boolean foundClientTableFull() {
        return foundClientTableFull;
    }

    /** Once open: the highest number known to be in the stream, an earlier process's included; 0 for a new client. */
    public long lastSequenced() {
        return window.lastSequenced();
    }

    /** Once open: what {@link Connection#resume} needs to take this publisher's place. The time is the host's clock. */
    public Holder holder(long nowNs) {
        HolderQuery.Kind lone = opening.resumes() ? HolderQuery.Kind.RESUMED_GATEWAY : HolderQuery.Kind.GATEWAY;
        return new Holder(
                client,
                window.twin ? HolderQuery.Kind.TWINS : lone,
                openedInHistory,
                opening.generation,
                window.twin ? Holder.twinsCode(opening.streamId) : opening.ownCode,
                lastSequenced(),
                nowNs,
                opening.predatesRaise,
                opening.streamId);
    }

    /** Whether it has ended because the cluster does not know the client ID to be that of the publisher which it was to resume. */
    public boolean isNotResumed() {
        return opening.isNotResumed;
    }

    /** The number that the next new message takes. */
    public long nextSeq() {
        return window.nextSeq();
    }

    /** Offers a new message, as number {@link #nextSeq}. */
    public Offer offer(DirectBuffer buffer, int offset, int length) {
        return offer(nextSeq(), buffer, offset, length);
    }

    /**
     * Offers a message under a number of the caller's choice. One that is in the stream already gets its first position.
     * Other bytes under the number of a message that is being resent are back-pressured until that is in.
     *
     * @throws IllegalArgumentException unless the number is positive and the message has 1 to 65,526 bytes. A retry may have 64 KiB.
     * @throws IndexOutOfBoundsException unless the range is inside the buffer. An offer that throws has changed nothing.
     */
    public Offer offer(long seq, DirectBuffer buffer, int offset, int length) {
        return offer(seq, Topic.NONE, buffer, offset, length);
    }

    /**
     * As {@link #offer(long, DirectBuffer, int, int)}, with a {@link Topic}. A retry with
     * another topic is a {@link Failure#CONFLICT}.
     */
    public Offer offer(long seq, long topic, DirectBuffer buffer, int offset, int length) {
        CloseGuard.Entry entry = connection.guard.enter();
        try {
            return entry == CloseGuard.Entry.REFUSED ? Offer.ENDED : offerGuarded(seq, topic, buffer, offset, length);
        } finally {
            connection.guard.exit(entry);
        }
    }

    private Offer offerGuarded(long seq, long topic, DirectBuffer buffer, int offset, int length) {
        if (seq < 1) {
            throw new IllegalArgumentException("Sequence numbers start at 1.");
        }
        int maxBytes = connection.maxPayloadBytes() - Topic.bytes(Topic.requireValid(topic));
        if (length < 1 || length > maxBytes) {
            throw new IllegalArgumentException("A message has 1 to " + maxBytes + " bytes, not " + length + ".");
        }
        if (!connection.writeLimit.allows(topic)) {
            throw new KestrelException("The message is refused, as " + connection.writeLimit.refusalOf(topic) + ".");
        }
        buffer.boundsCheck(offset, length);
        if (state != State.OPEN) {
            return state == State.OPENING ? Offer.OPENING : Offer.ENDED;
        }
        if (isTooLong(seq, length)) {
            throw new IllegalArgumentException(
                    "A new message has 1 to " + connection.maxNewBytes + " bytes, not " + length + ".");
        }
        return !window.twin && seq > nextSeq() && isReady()
                ? Offer.SKIPS_AHEAD
                : send(seq, false, topic, buffer, offset, length);
    }

    /**
     * Whether that offer would be of a new message which is longer than the cluster's version allows. A retry never is, as its first
     * copy may have got in under an earlier version.
     */
    public boolean isTooLong(long seq, int length) {
        return length > connection.maxNewBytes
                && !carriesOutputs
                && state == State.OPEN
                && !(window.isInStream(seq) || window.wasOffered(seq) || window.keeps(seq));
    }

    /** For a service's twin: its messages may fill 64 KiB under any version, since a service can never pass an output that is refused. */
    public void carryOutputs() {
        carriesOutputs = true;
    }

    /**
     * For a twin that reads its client's messages from the stream: says that all through that number are there, and equal to this twin's. The leader then
     * need not compare them. Any that it would have to look up in its archive, which holds up those behind
     * it, is dropped with {@link Failure#NOT_COMPARED}.
     */
    public void confirmThrough(long seq) {
        window.confirmThrough(seq);
        if (window.keepsAny()) {
            attend();
        }
    }

    /**
     * Asks for an {@link Event.Kind#TIME} in the stream, stamped at or after that time in nanoseconds since 1970. The request replaces this
     * publisher's last one. It stands until then, and each new leader writes the event once more, so withdraw it with {@link #NO_TIME} when it has been met.
     */
    public void requestTime(long timeNs) {
        if (timeNs != wantedTimeNs) {
            connection.onTimeRequested();
        }
        wantedTimeNs = timeNs;
        endIfTimeRequestIsLost();
    }

    /** A later history's leader ignores the request, and only a message would get an answer that says so. */
    void endIfTimeRequestIsLost() {
        if (state == State.OPEN && wantedTimeNs != NO_TIME && precedesLoss()) {
            end(Failure.LOST);
        }
    }

    /**
     * Takes a number that skips ahead too, so that the leader rules on it. If this publisher {@link #mayOnlyCompare},
     * the leader only says whether the stream has those bytes under that number.
     *
     * @param overdraws the message needs only room in the outbox, and no credit
     */
    Offer send(long seq, boolean overdraws, long topic, DirectBuffer buffer, int offset, int length) {
        return !outcomes.holdsOffersBack() && connection.offer(this, seq, overdraws, topic, buffer, offset, length)
                ? Offer.ACCEPTED
                : Offer.BACK_PRESSURED;
    }

    /** Whether it has ended, but a leader would still compare its messages with the stream. */
    boolean mayOnlyCompare() {
        return state == State.FENCED || state == State.LOST;
    }

    /** Has the next poll send what this publisher owes, and report what it holds. */
    void attend() {
        connection.attendTo(this);
    }

    /** Reports the oldest offer that has had no outcome, which is that message, before its deadline. */
    void timeOutOldest(MessageCopy message) {
        connection.requests.lateAnswers.add(serial, message, LateAnswers.NONE);
        timeOutOldest(message.seq);
    }

    /** For an owner with deadlines of its own: reports the oldest offer that has had no outcome, and has that number, as if its time had run out. */
    public void timeOutOldest(long seq) {
        attend();
        outcomes.timeOutOldest(seq);
    }

    /** Whether it has ended, and nothing more is to be sent for it or told to it. */
    boolean isSpent() {
        return endedBy != null
                && !opening.isAsking
                && !window.awaitsAnswer()
                && !window.keepsAny()
                && outcomes.isEmpty();
    }

    /** For a {@link Gateway}, which opens only while somebody waits for it, and tries again after a refusal. */
    void openUntil(long deadlineNs) {
        opensAgain = true;
        state = state == State.REFUSED && endedBy == null ? State.OPENING : state;
        opening.deadlineNs = deadlineNs;
        attend();
    }

    boolean wantsToOpen(long nowNs) {
        return state == State.OPENING && nowNs < opening.deadlineNs;
    }

    void onOpened(long lastSeq, int generation) {
        state = state == State.OPENING ? State.OPEN : state;
        openedInHistory = history();
        token = window.twin ? Open.twinToken(generation, history()) : token;
        opening.ownCode = Open.resumeCode(token);
        opening.obstacle = null;
        opening.deadlineNs = Long.MAX_VALUE;
        opening.generation = generation;
        opening.streamId = streamId();
        window.onReached(lastSeq);
        attend();
    }

    /** A later opening on this connection has taken the client ID, and was told that last number. */
    void onDisplaced(long lastSeq) {
        if (!precedesLoss() && lastSeq < lastSequenced()) {
            onRollback();
        }
        end(precedesLoss() ? Failure.LOST : Failure.FENCED);
    }

    /** The obstacle may pass, so a {@link Gateway} asks again when it is next used. Any other publisher ends, and can have lacked only room. */
    void onOpeningRefused(String obstacle) {
        if (!opensAgain) {
            end(Failure.FULL, obstacle);
        } else if (state == State.OPENING) {
            state = State.REFUSED;
            opening.obstacle = obstacle;
        }
    }

    /** Once open: whether the cluster is known to have accepted a loss since. The {@link #state} shows that only once a message is answered, or the time is asked for. */
    public boolean precedesLoss() {
        return history() != openedInHistory;
    }

    /** The connection's stream, once a leader has answered. */
    long streamId() {
        return connection.streamId();
    }

    /** The ID of the history in which the connection's leader is. */
    long history() {
        return connection.history();
    }

    /** A leader lacks what this publisher was told is sequenced, and no operator has accepted that loss. */
    void onRollback() {
        if (endedBy == null) {
            end(Failure.LOST);
            connection.reportRollback(client, lastSequenced());
        }
    }

    /** Whether an offer that the connection has room for would be taken, or turned down for good. */
    boolean isReady() {
        return state == State.OPEN ? !window.isDraining() && !outcomes.holdsOffersBack() : state != State.OPENING;
    }

    /** What to say of a number that skips ahead of that one. */
    String whySkipsAhead(long lastSeq) {
        String loss = ", and earlier ones may be among the acknowledged messages that the cluster has lost";
        return Failure.SKIPS_AHEAD.reason() + (history() != 0 ? loss : "") + "; the client's next number is "
                + (lastSeq + 1);
    }

    /** What to say of an opening that was told that another has the ID. */
    String whyFenced() {
        String loss = ", unless it is only the record of this one that the cluster has lost";
        return Failure.FENCED.reason() + (opening.resumes() && history() != 0 ? loss : "");
    }

    void end(Failure why) {
        end(why, why.reason());
    }

    /** @param obstacle what to tell whoever waits for the opening */
    void end(Failure why, String obstacle) {
        if (state != State.OPENING && state != State.OPEN) {
            return;
        }
        opening.obstacle = state == State.OPENING ? obstacle : null;
        state = switch (why) {
            case FENCED, SHUT_OUT -> State.FENCED;
            case LOST, OTHER_STREAM -> State.LOST;
            case CLOSED -> State.CLOSED;
            default -> State.REFUSED;
        };
        token = Request.NO_TOKEN;
        Failure untold = switch (why) {
            case LOST -> Failure.INTERRUPTED;
            case REVOKED, FULL -> Failure.TIMED_OUT;
            default -> why;
        };
        window.end(untold, mayOnlyCompare() && why != Failure.OTHER_STREAM);
        endedBy = why;
        onEnded.run();
        attend();
        connection.onPublishersChanged();
    }
}
