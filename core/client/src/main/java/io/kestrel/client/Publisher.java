package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.client.publish.OfferedNumbers;
import io.kestrel.client.publish.Outbox;
import io.kestrel.log.Topic;
import io.kestrel.transport.CloseGuard;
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

    final int index;
    final boolean twin;
    final OutcomeQueue outcomes;
    final FenceRequest opening;
    final ResendQueue resends = new ResendQueue();
    final UncomparedMessages uncompared = new UncomparedMessages();
    final Credit.Share share = new Credit.Share();
    /** What shows the leader that this publisher holds the client ID. */
    long token;

    long wantedTimeNs = NO_TIME;
    /** As {@link #confirmThrough}. */
    long confirmedThrough;

    boolean foundClientTableFull;

    private final Connection connection;
    private final int client;
    /** Only a twin's are noted. Its message is never refused, so a number is new to it only once. */
    private final OfferedNumbers offered = new OfferedNumbers();

    private State state = State.OPENING;
    private volatile Failure endedBy;
    private long lastSequenced;
    private long highestOffered;
    /** A copy of any number up to this one may still be on its way, though a leader has turned another down. */
    private long highestUnsettled;

    /** The last number that a leader has said is committed. Outcomes may be far behind it, as for a twin that lags. */
    private long highestAtLeader;

    private int unanswered;
    /** The last of the unanswered messages that were sent ahead of {@link #firstUnsent}, or 0. */
    private long highestAhead;

    private boolean numberWasRefused;
    private boolean opensAgain;

    Publisher(Connection connection, int index, int client, boolean twin, FenceRequest opening, Listener listener) {
        this.connection = connection;
        this.index = index;
        this.client = client;
        this.twin = twin;
        this.opening = opening;
        this.lastSequenced = opening.knownLastSeq();
        this.outcomes = new OutcomeQueue(this, listener);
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
        return lastSequenced;
    }

    /** The number that the next new message takes. */
    public long nextSeq() {
        return resends.firstFreeFrom(firstUnsent());
    }

    /** Offers a new message, as number {@link #nextSeq}. */
    public Offer offer(DirectBuffer buffer, int offset, int length) {
        return offer(nextSeq(), buffer, offset, length);
    }

    /**
     * Offers a message under a number of the caller's choice. One that is in the stream already gets its first position.
     * Other bytes under the number of a message that is being resent are back-pressured until that is in.
     *
     * @throws IllegalArgumentException unless the number is positive and the message has 1 byte to 64 KiB
     * @throws IndexOutOfBoundsException unless the range is inside the buffer. An offer that throws has changed nothing.
     */
    public Offer offer(long seq, DirectBuffer buffer, int offset, int length) {
        return offer(seq, Topic.NONE, buffer, offset, length);
    }

    /**
     * As {@link #offer(long, DirectBuffer, int, int)}, with a {@link Topic}, which takes 8 of the message's 64 KiB. A retry with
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
        return seq > nextSeq() && !twin && isReady()
                ? Offer.SKIPS_AHEAD
                : send(seq, false, topic, buffer, offset, length);
    }

    /**
     * For a twin that reads its client's messages from the stream: says that all through that number are there, and equal to this twin's. The leader then
     * need not compare them. Any that it would have to look up in its archive, which holds up all behind it, is dropped with {@link Failure#NOT_COMPARED}.
     */
    public void confirmThrough(long seq) {
        confirmedThrough = Math.max(confirmedThrough, seq);
        onLeaderHas(seq);
        uncompared.removeThrough(seq);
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
     * Takes a number that skips ahead too, so that the leader rules on it.
     *
     * @param overdraws the message needs only room in the outbox, and no credit
     */
    Offer send(long seq, boolean overdraws, long topic, DirectBuffer buffer, int offset, int length) {
        if (state != State.OPEN) {
            return state == State.OPENING ? Offer.OPENING : Offer.ENDED;
        }
        boolean waitsForResends = !isInStream(seq)
                && ((resends.isNext(this) && !resends.isPaused(connection.nowNs()))
                        || resends.hasOther(seq, topic, buffer, offset, length));
        boolean isNew =
                seq > highestOffered && (twin ? !offered.has(seq) : seq > highestUnsettled) && !resends.has(seq);
        if (waitsForResends || !enqueue(seq, isNew ? Outbox.NEW : 0, overdraws, topic, buffer, offset, length)) {
            return Offer.BACK_PRESSURED;
        }
        if (twin) {
            offered.add(seq, lastSequenced);
        }
        return Offer.ACCEPTED;
    }

    /** Whether it has ended, but a leader would still answer {@link #compare}. */
    boolean mayOnlyCompare() {
        return state == State.FENCED || state == State.LOST;
    }

    /** Asks whether the stream has those bytes under that number. Returns false if the question must wait. */
    boolean compare(long seq, boolean overdraws, long topic, DirectBuffer bytes) {
        boolean isSent = connection.enqueue(this, seq, 0, overdraws, topic, bytes, 0, bytes.capacity());
        unanswered += isSent ? 1 : 0;
        return isSent;
    }

    /** Returns false if the message must wait. */
    boolean enqueue(long seq, int flags, boolean overdraws, long topic, DirectBuffer buffer, int offset, int length) {
        boolean isAhead = seq > firstUnsent();
        // A message that is ahead does not advance nextSeq, so no other may take its number until it is answered. Nor
        // may a
        // lone publisher fill the gap, as that message might then get in on being resent.
        boolean waits = seq <= highestAhead && (isAhead || (!twin && seq == firstUnsent()));
        int allFlags = isAhead ? flags | Outbox.AHEAD | (seq > nextSeq() ? Outbox.BEYOND_RESENDS : 0) : flags;
        if (seq > uncompared.first()) {
            // While the earlier message cannot be sent either, this one goes as a repeat, to learn how far the stream
            // is.
            waits |= isInStream(uncompared.first())
                    || (uncompared.first() <= firstUnsent() && !resends.isPaused(connection.nowNs()));
        }
        if (!isReady() || waits || !connection.enqueue(this, seq, allFlags, overdraws, topic, buffer, offset, length)) {
            return false;
        }
        unanswered++;
        if (isAhead) {
            highestAhead = seq;
        } else {
            highestOffered = Math.max(highestOffered, seq);
            resends.onOffered(seq);
        }
        return true;
    }

    /** Sees to it that a message which was sent gets in. */
    void keep(long seq, Content content) {
        resends.add(seq, content);
        connection.attendTo(this);
    }

    /** The number after those that are in the stream or on their way there. */
    long firstUnsent() {
        return highestOffered + 1;
    }

    /** Whether a message under that number is unanswered. A twin's are all the same, so none need keep its place. */
    boolean isOnItsWay(long seq) {
        return seq <= highestOffered && !twin && !isInStream(seq);
    }

    /** For a {@link Gateway}, which opens only while somebody waits for it, and tries again after a refusal. */
    void openUntil(long deadlineNs) {
        opensAgain = true;
        state = state == State.REFUSED && endedBy == null ? State.OPENING : state;
        opening.deadlineNs = deadlineNs;
        connection.attendTo(this);
    }

    boolean wantsToOpen(long nowNs) {
        return state == State.OPENING && nowNs < opening.deadlineNs;
    }

    void onTicket(long ticket, long nowNs) {
        token = opening.tokenWith(token, ticket, connection.history(), nowNs);
    }

    void onOpened(long lastSeq, int generation) {
        state = state == State.OPENING ? State.OPEN : state;
        opening.history = history();
        token = twin ? Open.twinToken(generation, history()) : token;
        opening.ownCode = Open.resumeCode(token);
        opening.obstacle = null;
        opening.deadlineNs = Long.MAX_VALUE;
        opening.generation = generation;
        onSequencedThrough(lastSeq);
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
        return history() != opening.history;
    }

    /** The ID of the history in which the connection's leader is. */
    long history() {
        return connection.history();
    }

    /** A leader lacks what this publisher was told is sequenced, and no operator has accepted that loss. */
    void onRollback() {
        if (endedBy == null) {
            end(Failure.LOST);
            connection.reportRollback(client, lastSequenced);
        }
    }

    /** Whether an offer that the connection has room for would be taken, or turned down for good. */
    boolean isReady() {
        return state == State.OPEN ? !numberWasRefused : state != State.OPENING;
    }

    boolean awaitsAnswer() {
        return unanswered > 0;
    }

    void onLeaderHas(long lastSeq) {
        highestAtLeader = Math.max(highestAtLeader, lastSeq);
    }

    /** Whether that is known, and so for good. */
    boolean isInStream(long seq) {
        return seq <= Math.max(lastSequenced, highestAtLeader);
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

    void onSequencedThrough(long seq) {
        lastSequenced = Math.max(lastSequenced, seq);
        highestOffered = Math.max(highestOffered, seq);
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
        uncompared.removeThrough(Long.MAX_VALUE);
        endedBy = why;
        connection.hasEndedPublisher = true;
        connection.onPublishersChanged();
    }

    /** After a hole in the numbers, nothing more is taken until all that followed it has been answered. */
    void onAnswered(long seq, boolean wasAhead, Failure failure) {
        boolean numberIsTaken = failure == null || failure.isNumberTaken();
        if (failure == Failure.UNSETTLED) {
            highestUnsettled = Math.max(highestUnsettled, seq);
        }
        if (numberIsTaken) {
            onSequencedThrough(seq);
        }
        highestAhead = wasAhead && seq == highestAhead ? 0 : highestAhead;
        numberWasRefused |= !numberIsTaken;
        if (--unanswered == 0 && numberWasRefused) {
            numberWasRefused = false;
            highestOffered = lastSequenced;
            outcomes.onAllAnswered();
        }
    }
}
