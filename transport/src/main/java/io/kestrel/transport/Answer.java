package io.kestrel.transport;

import io.kestrel.log.Ring;

/**
 * What a lane writes into a pipe: a kind, how many consecutive requests it answers, and a value. All but the first two
 * kinds are sent only once everything that they rest on is committed. The order is part of the wire format.
 */
public enum Answer {
    /** Unasked: this node leads the epoch in the value. */
    LEADING,
    /** Answers from here on belong to the attempt in the value. */
    BEGUN,
    /** The messages are adjacent frames from the position in the value. */
    SEQUENCED,
    /** The same, but they were in the stream already. */
    DUPLICATE,
    /** The number is in the stream, but its message is no longer kept. */
    EXPIRED,
    /** The number is in the stream with other bytes. */
    CONFLICT,
    /** The number before it is not in the stream. The value is the client's last number. */
    GAP,
    /** The archive, or the table of revoked keys, has no room. */
    FULL,
    /** Another publisher has the client ID. The value is the client's last number, or {@link Open#NOT_RESUMED}. */
    FENCED,
    /** The leader must look at its archive first: begin again soon. For a message, the value is its client's last number. */
    AGAIN,
    /** The client ID is this token's, and its last number is in the value. */
    OPENED,
    /** The ticket is missing or out of date: open again, with the one in the value. */
    RACED,
    DONE,
    /** Unasked, and at once: the ID of the history in which the next {@link #LEADING} is, unless that is the original. */
    HISTORY,
    /** Unasked, and at once: how much the connection should have unanswered, as {@link Request#costBytes} counts. */
    CREDIT,
    /** The number is in the stream, and its message is not known to have expired, but this node does not have it. */
    MISSING,
    /** The client table has no room for that ID, or for another fence of it. */
    TABLE_FULL,
    /** As {@link #DUPLICATE}, to the twin whose copies they are. */
    OWN_COPY,
    /** Unasked, and not always sent: a fence of the generation in the value has taken over the client ID in the count. */
    TAKEN_OVER;

    public static final int BYTES = 16;

    private static final Answer[] ALL = values();

    /** The size of the ring for answers that goes with a ring for requests. */
    public static int ringBytes(int requestRingBytes) {
        return requestRingBytes / 2;
    }

    public static Answer kind(Ring ring, long at) {
        return ALL[Math.floorMod(ring.getInt(at), ALL.length)];
    }

    public static int count(Ring ring, long at) {
        return ring.getInt(at + 4);
    }

    public static long value(Ring ring, long at) {
        return ring.getLong(at + 8);
    }

    /** Whether the value is the position of the first of adjacent frames. */
    public boolean isPositioned() {
        return this == SEQUENCED || this == DUPLICATE || this == OWN_COPY;
    }

    /** Whether it rests on what the log lacks, which only a leader that has not been replaced can know. So does a ticket. */
    public boolean isDenial() {
        return this == GAP || this == FULL || this == FENCED || this == TABLE_FULL || this == RACED;
    }

    public void put(Ring ring, long at, int count, long value) {
        ring.putInt(at, ordinal());
        ring.putInt(at + 4, count);
        ring.putLong(at + 8, value);
    }
}
