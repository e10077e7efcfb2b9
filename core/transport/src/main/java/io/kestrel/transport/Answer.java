package io.kestrel.transport;

import io.kestrel.log.Ring;
import java.util.Arrays;

/**
 * What a lane writes into a pipe: a kind, how many consecutive requests it answers, and a value. All but the first two
 * kinds are sent only once everything that they rest on is committed.
 * Each kind has its code on the wire; docs/internals/wire.md lists those that are reserved.
 */
public enum Answer {
    /** Unasked: this node leads the epoch in the value. */
    LEADING(0),
    /** Answers from here on belong to the attempt in the value. */
    BEGUN(1),
    /** The messages are adjacent frames from the position in the value. */
    SEQUENCED(2),
    /** The same, but they were in the stream already. */
    DUPLICATE(3),
    /** The number is in the stream, but its message is no longer kept. */
    EXPIRED(4),
    /** The number is in the stream with other bytes. */
    CONFLICT(5),
    /** The number before it is not in the stream. The value is the client's last number. */
    GAP(6),
    /** The archive, or the table of revoked keys, has no room. With a value, it is the message that is longer than that. */
    FULL(7),
    /** Another publisher has the client ID. The value is the client's last number, or {@link Open#NOT_RESUMED}. */
    FENCED(8),
    /** The leader must look at its archive first: begin again soon. For a message, the value is its client's last number. */
    AGAIN(9),
    /** The client ID is this token's, and its last number is in the value. */
    OPENED(10),
    /** The ticket is missing or out of date: open again, with the one in the value. */
    RACED(11),
    DONE(12),
    /** Unasked, and at once: the ID of the history in which the next {@link #LEADING} is, unless that is the original. */
    HISTORY(13),
    /** Unasked, and at once: how much the connection should have unanswered, as {@link Request#costBytes} counts. */
    CREDIT(14),
    /** The number is in the stream, and its message is not known to have expired, but this node does not have it. */
    MISSING(15),
    /** The client table has no room for that ID, or for another fence of it. */
    TABLE_FULL(16),
    /** As {@link #DUPLICATE}, to the twin whose copies they are. */
    OWN_COPY(17),
    /** The twin has been shut out, since an earlier message of it was answered {@link #CONFLICT}. The value is the client's last number. */
    SHUT_OUT(19),
    /** The cluster has accepted a loss since the client ID was last opened, which ended its holder. The value is the client's last number. */
    LOST(20),
    /** The log's clock has missed time since the holder began, so the opening may be older or newer. It displaces nobody.
     * To a twin's message: so many of its client's twins have been shut out that the log no longer says whether this one was. */
    OPEN_AGAIN(21),
    /** The value answers a {@link HolderQuery}. */
    HOLDER(25),
    /**
     * The number is in the stream, and the leader is fetching its first copy: send it again soon. Unlike {@link #AGAIN}, it does not
     * end the attempt. The value is the client's last number.
     */
    LOOKING_UP(26),
    /** Unasked, and at once: the ID of the stream in which the next {@link #LEADING} is. */
    STREAM(24),
    /** Unasked, from any node: one word of the committed list of members. The count says how many more follow. */
    MEMBERS(128),
    /** Unasked, from any node: its {@code gateway_timeout} in nanoseconds, if that needs more than the slowest {@link PresencePace}. */
    GATEWAY_TIMEOUT(130),
    /** Unasked, from any node: one of the {@link TextWords} of its {@code shared_memory}. The count says how many more follow. */
    SHARED_MEMORY(131),
    /** Unasked, from a leader of version 10: the most bytes that a new message may have beside its topic. */
    MAX_NEW_BYTES(132),
    /** Never sent: stands for a later version's kind that answers no request, and is skipped. */
    UNKNOWN_OPTIONAL(-1),
    /** Never sent: stands for a later version's kind without which no further answer can be matched with its request. */
    UNKNOWN_MANDATORY(-1);

    public static final int BYTES = 16;

    /** Codes from this one to 255 are for optional kinds. */
    public static final int FIRST_OPTIONAL_CODE = 128;

    private static final Answer[] BY_CODE = new Answer[2 * FIRST_OPTIONAL_CODE];

    static {
        Arrays.setAll(BY_CODE, code -> code < FIRST_OPTIONAL_CODE ? UNKNOWN_MANDATORY : UNKNOWN_OPTIONAL);
        Arrays.stream(values()).filter(kind -> kind.code >= 0).forEach(kind -> BY_CODE[kind.code] = kind);
    }

    private final int code;

    Answer(int code) {
        this.code = code;
    }

    /** The size of the ring for answers that goes with a ring for requests. */
    public static int ringBytes(int requestRingBytes) {
        return requestRingBytes / 2;
    }

    public static Answer kind(Ring ring, long at) {
        int code = code(ring, at);
        return code >= 0 && code < BY_CODE.length ? BY_CODE[code] : UNKNOWN_MANDATORY;
    }

    public static int code(Ring ring, long at) {
        return ring.getInt(at);
    }

    public static int count(Ring ring, long at) {
        return ring.getInt(at + 4);
    }

    public static long value(Ring ring, long at) {
        return ring.getLong(at + 8);
    }

    public int code() {
        return code;
    }

    /** Whether the value is the position of the first of adjacent frames. */
    public boolean isPositioned() {
        return this == SEQUENCED || this == DUPLICATE || this == OWN_COPY;
    }

    /** Whether it rests on what the log lacks, which only a leader that has not been replaced can know. So does a ticket. */
    public boolean isDenial() {
        return this == GAP
                || this == FULL
                || this == FENCED
                || this == LOST
                || this == OPEN_AGAIN
                || this == TABLE_FULL
                || this == RACED
                || this == HOLDER;
    }

    public void put(Ring ring, long at, int count, long value) {
        ring.putInt(at, code);
        ring.putInt(at + 4, count);
        ring.putLong(at + 8, value);
    }
}
