package io.kestrel.log;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Where in the stream to start reading.
 *
 * @param client whose number the value is, for {@link Kind#SEQ}; otherwise 0
 */
public record From(Kind kind, long value, int client) {
    /** The oldest message that is kept. */
    public static final From START = new From(Kind.START, 0);

    /** Whatever is committed next. Nothing that was acknowledged or delivered before the subscriber was made is delivered, so it waits for a majority to confirm the leader. */
    public static final From LIVE = new From(Kind.LIVE, 0);

    /** The order is part of the wire format. */
    public enum Kind {
        START,
        LIVE,
        POSITION,
        TIME,
        NUMBER,
        SEQ
    }

    public From(Kind kind, long value) {
        this(kind, value, 0);
    }

    /** That client's message with that sequence number. It must be in the stream, and the key must allow reading all of that client's. */
    public static From seq(int client, long seq) {
        if (client < 0 || seq < 1) {
            throw new IllegalArgumentException("Client IDs start at 0, and sequence numbers at 1.");
        }
        return new From(Kind.SEQ, seq, client);
    }

    /** The start or the end of a message, or a position that the cluster reported. */
    public static From position(long position) {
        return new From(Kind.POSITION, position);
    }

    /** The first message stamped at or after that time. */
    public static From time(Instant time) {
        return new From(Kind.TIME, Instant.EPOCH.until(time, ChronoUnit.NANOS));
    }

    /** The stream's n-th message, counted from 1. */
    public static From number(long number) {
        return new From(Kind.NUMBER, number);
    }
}
