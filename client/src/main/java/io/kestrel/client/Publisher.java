package io.kestrel.client;

import io.kestrel.client.publish.Credit;
import io.kestrel.transport.Request;
import org.agrona.DirectBuffer;

/**
 * Publishes as one client ID, through a {@link Connection} that other publishers may share.
 *
 * <pre>{@code
 * Publisher orders = connection.publisher(12, listener);
 * while (orders.offer(buffer, 0, length) != Publisher.Offer.ACCEPTED) {
 *     connection.poll(); // opening, or back-pressured
 * }
 * }</pre>
 *
 * <p>Every accepted message gets exactly one call of the listener, in order. A message that has timed out is still
 * being resent, so the numbers after it can follow without a gap. After {@link Failure#UNSETTLED} it is not.
 */
public final class Publisher {
    /** The position of a duplicate whose first copy is no longer kept. */
    public static final long EXPIRED = -1;

    /** Told the outcomes, from within {@link Connection#poll}. It may offer further messages. */
    public interface Listener {
        /**
         * @param duplicate whether the number had been published before this offer. A twin cannot tell its own copy
         *     from its twin's, so for it this is also true of a message that got in and was then resent, as after a
         *     change of leader: both twins may be told so, and neither should act on it.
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
        /** The number is beyond {@link #nextSeq}. */
        SKIPS_AHEAD,
        /** See {@link #state}. */
        ENDED
    }

    /** A publisher starts as opening, and cannot leave any state after {@link #OPEN}. */
    public enum State {
        OPENING,
        OPEN,
        FENCED,
        /** The cluster has accepted a loss, and numbers that it had acknowledged to this publisher are gone. */
        LOST,
        /** The cluster has no room for another client ID, or for the record that hands this one over. */
        REFUSED,
        CLOSED
    }

    final int index;
    final long token;
    final Listener listener;
    final Credit.Share share = new Credit.Share();
    private final Connection connection;
    private final int client;

    private State state = State.OPENING;
    private long lastSequenced;
    private long highestOffered;
    /** A copy of any number up to this one may still be on its way, though a leader has turned another down. */
    private long highestUnsettled;

    /** The last number that a leader has said is committed. Outcomes may be far behind it, as for a twin that lags. */
    private long highestAtLeader;

    private int unanswered;
    private boolean numberWasRefused;

    Publisher(Connection connection, int index, int client, long token, Listener listener) {
        this.connection = connection;
        this.index = index;
        this.client = client;
        this.token = token;
        this.listener = listener;
    }

    public int client() {
        return client;
    }

    public State state() {
        return state;
    }

    /** Once open: the highest number known to be in the stream, an earlier process's included; 0 for a new client. */
    public long lastSequenced() {
        return lastSequenced;
    }

    /** The number that the next new message takes. */
    public long nextSeq() {
        return highestOffered + 1;
    }

    /** Offers a new message, as number {@link #nextSeq}. */
    public Offer offer(DirectBuffer buffer, int offset, int length) {
        return offer(nextSeq(), buffer, offset, length);
    }

    /**
     * Offers a message under a number of the caller's choice. One that is in the stream already gets its first position.
     *
     * @throws IllegalArgumentException unless the number is positive and the message has 1 byte to 64 KiB
     */
    public Offer offer(long seq, DirectBuffer buffer, int offset, int length) {
        return offer(seq, false, buffer, offset, length);
    }

    /** With {@code overdraws}, the message needs only room in the outbox, and no credit. */
    Offer offer(long seq, boolean overdraws, DirectBuffer buffer, int offset, int length) {
        if (seq < 1) {
            throw new IllegalArgumentException("Sequence numbers start at 1.");
        }
        if (length < 1 || length > connection.maxPayloadBytes()) {
            throw new IllegalArgumentException(
                    "A message has 1 to " + connection.maxPayloadBytes() + " bytes, not " + length + ".");
        }
        if (state != State.OPEN) {
            return state == State.OPENING ? Offer.OPENING : Offer.ENDED;
        }
        if (numberWasRefused) {
            return Offer.BACK_PRESSURED;
        }
        if (seq > nextSeq()) {
            return Offer.SKIPS_AHEAD;
        }
        boolean isNew = seq == nextSeq() && seq > highestUnsettled && token != Request.TWIN_TOKEN;
        if (!connection.enqueue(this, seq, isNew, overdraws, buffer, offset, length)) {
            return Offer.BACK_PRESSURED;
        }
        highestOffered = Math.max(highestOffered, seq);
        unanswered++;
        return Offer.ACCEPTED;
    }

    void onOpened(long lastSeq) {
        if (state == State.OPENING) {
            state = State.OPEN;
            lastSequenced = lastSeq;
            highestOffered = lastSeq;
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

    /** Whether the cluster is known to have accepted a loss of messages, of any client, at some time. */
    boolean hasSeenLoss() {
        return connection.hasSeenLoss();
    }

    void end(State why) {
        if (state == State.OPENING || state == State.OPEN) {
            state = why;
        }
    }

    /** After a hole in the numbers, nothing more is taken until all that followed it has been answered. */
    void onAnswered(long seq, Failure failure) {
        boolean numberIsTaken = failure == null || failure == Failure.CONFLICT;
        if (failure == Failure.UNSETTLED) {
            highestUnsettled = Math.max(highestUnsettled, seq);
        }
        if (numberIsTaken) {
            lastSequenced = Math.max(lastSequenced, seq);
        }
        numberWasRefused |= !numberIsTaken;
        if (--unanswered == 0 && numberWasRefused) {
            numberWasRefused = false;
            highestOffered = lastSequenced;
        }
    }
}
