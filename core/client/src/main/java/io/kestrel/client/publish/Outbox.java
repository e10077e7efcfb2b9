package io.kestrel.client.publish;

import io.kestrel.log.Ring;
import io.kestrel.transport.Open;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.Request;
import java.util.function.LongPredicate;

/** A connection's requests, in order, from when they are accepted until a leader has answered them. */
public final class Outbox {
    private static final int DEADLINE = 0;
    private static final int OWNER = 8;
    private static final int FLAGS = 12;
    private static final int ENTRY_HEADER_BYTES = 16;

    /** A flag: no process had used the message's number before, unless it is a twin of this one. */
    public static final int NEW = 1;
    /** A flag: the message's publisher has not sent the number before it. */
    public static final int AHEAD = 2;
    /** A flag: the message is a copy of one whose outcome has been reported. */
    public static final int RESENT = 4;

    /** A flag, with {@link #AHEAD}: nor is the number before it that of a message which is to be resent. */
    public static final int BEYOND_RESENDS = 8;

    /** A flag: the request is passed over, so that no answer to it will come. */
    public static final int SKIPPED = 16;

    /** A flag: the message was never meant to be sent, and has taken no credit. */
    public static final int UNPAID = 32;

    /** A flag: the leader may only compare the message, as {@link Request#markRepeat} says. */
    public static final int REPEAT = 64;

    /** Messages leave this much free, so that what must follow an answer always fits. */
    private static final int RESERVE_BYTES = 2 * entryBytes(Open.PAYLOAD_BYTES);

    private final Ring ring;

    private long head;
    private long tail;
    /** Entries before this have been written to the present leader. */
    private long sent;
    /** Entries before this have been written to an earlier one too. */
    private long sentBefore;
    /** Entries before this have been reported as unknown. */
    private long givenUp;

    /** The entry that followed the last one at which a leader ended the attempt, or -1. */
    private long endedAt = -1;

    public Outbox(Ring ring) {
        this.ring = ring;
    }

    public boolean isEmpty() {
        return head == tail;
    }

    public long head() {
        return head;
    }

    /** How much has yet to be written to the present leader. */
    public long unsentBytes() {
        return tail - sent;
    }

    public boolean awaitsAnswer() {
        return head < sent;
    }

    private static int entryBytes(int payloadBytes) {
        return ENTRY_HEADER_BYTES + Request.bytes(payloadBytes);
    }

    public boolean hasRoomForControl() {
        return freeBytes() >= entryBytes(Open.PAYLOAD_BYTES);
    }

    /** The largest payload that a further message may have. */
    public int roomBytes() {
        return freeBytes() - RESERVE_BYTES - entryBytes(0);
    }

    /** Returns where the caller writes the request, for which it must have found room. */
    public long add(int owner, int flags, int payloadBytes, long deadlineNs) {
        int bytes = entryBytes(payloadBytes);
        if (isEmpty()) {
            ring.rewindTo(tail);
        }
        ring.putLong(tail + DEADLINE, deadlineNs);
        ring.putInt(tail + OWNER, owner);
        ring.putInt(tail + FLAGS, flags);
        tail += bytes;
        return tail - bytes + ENTRY_HEADER_BYTES;
    }

    /**
     * Writes as many unsent requests as the pipe takes, and returns how many.
     *
     * @param skips is asked of each request that has been given up, or of each if {@code asksAll}, before any later one
     *     is written. A request that is skipped once stays so.
     */
    public int sendInto(Pipe pipe, LongPredicate skips, boolean asksAll) {
        int count = 0;
        long end = sendableEnd();
        for (int room = pipe.writable(); sent < end; count++) {
            int bytes = requestBytes(sent);
            int flags = ring.getInt(sent + FLAGS);
            if ((flags & SKIPPED) != 0 || ((asksAll || sent < givenUp) && skips.test(sent + ENTRY_HEADER_BYTES))) {
                ring.putInt(sent + FLAGS, flags | SKIPPED);
            } else if (bytes <= room) {
                pipe.out().put(pipe.written(), ring, sent + ENTRY_HEADER_BYTES, bytes);
                pipe.write(bytes);
                room -= bytes;
            } else {
                break;
            }
            sent += ENTRY_HEADER_BYTES + bytes;
        }
        return count;
    }

    /**
     * Slow start. A leader drops all that follows an opening or a command which it cannot rule on yet, and any request that is
     * resent may be one. So the window restarts at one request, and doubles in each round trip.
     */
    private long sendableEnd() {
        boolean mayEndAgain = head == endedAt || (endedAt >= 0 && head < sentBefore);
        return mayEndAgain ? Math.min(tail, head + 1 + (head - endedAt)) : tail;
    }

    public void resendAll() {
        sentBefore = Math.max(sentBefore, sent);
        sent = head;
    }

    public void startSlowly() {
        endedAt = isEmpty() ? -1 : head;
    }

    /** Whether the oldest request was passed over, so that no answer to it will come. */
    public boolean firstWasSkipped() {
        return head < sent && (flags(first()) & SKIPPED) != 0;
    }

    /** The oldest request. */
    public long first() {
        return head + ENTRY_HEADER_BYTES;
    }

    public int owner(long request) {
        return ring.getInt(request - ENTRY_HEADER_BYTES + OWNER);
    }

    public int flags(long request) {
        return ring.getInt(request - ENTRY_HEADER_BYTES + FLAGS);
    }

    public long firstDeadlineNs() {
        return ring.getLong(head + DEADLINE);
    }

    public boolean firstWasSentOnce() {
        return head >= sentBefore;
    }

    public boolean firstWasGivenUp() {
        return head < givenUp;
    }

    public boolean wasGivenUp(long request) {
        return request - ENTRY_HEADER_BYTES < givenUp;
    }

    public void removeFirst() {
        head += ENTRY_HEADER_BYTES + requestBytes(head);
        givenUp = Math.max(givenUp, head);
    }

    /** The deadline of the oldest request that has not been given up. */
    public long deadlineNs() {
        return givenUp == tail ? Long.MAX_VALUE : ring.getLong(givenUp + DEADLINE);
    }

    /** Gives up the oldest request that is still awaited, and returns it. It is still sent, unless it is skipped. */
    public long giveUp() {
        long request = givenUp + ENTRY_HEADER_BYTES;
        givenUp = request + requestBytes(givenUp);
        return request;
    }

    private int freeBytes() {
        return (int) (ring.capacity() - (tail - head));
    }

    private int requestBytes(long entry) {
        return Request.bytes(Request.payloadBytes(ring, entry + ENTRY_HEADER_BYTES));
    }
}
