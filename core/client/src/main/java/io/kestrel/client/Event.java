package io.kestrel.client;

import io.kestrel.log.Batch;
import io.kestrel.log.Departure;
import io.kestrel.log.Frame;

/**
 * Something that the cluster itself has put in the stream. Every subscriber that asks, with {@link io.kestrel.log.Filter#withEvents},
 * gets it at the same position, live or in a replay.
 *
 * @param client the gateway's client ID, or {@link #NO_CLIENT} for an event of time
 */
public record Event(Kind kind, long position, long nextPosition, long timeNs, int client) implements StreamEntry {
    public static final int NO_CLIENT = -1;

    public enum Kind {
        /** A gateway has taken the client ID over, or a twin has joined it. A living C program's resume is none. One opening may be reported twice, before its first message. */
        OPENED,
        /** The gateway's client has been closed. */
        CLOSED,
        /** The leader has heard nothing from the gateway for {@code gateway_timeout}. If the gateway publishes again, it is watched again. */
        SILENT,
        /** A time has come that a publisher {@linkplain Gateway#requestTime asked for}. */
        TIME
    }

    /** Whether the gateway has closed or fallen silent. */
    public boolean isDeparture() {
        return kind == Kind.CLOSED || kind == Kind.SILENT;
    }

    /** From the batch's current frame, for which {@link Frame#isEvent} holds. */
    static Event of(Batch record, long shift) {
        Kind kind = switch (record.type()) {
            case Frame.FENCE -> Kind.OPENED;
            case Frame.GATEWAY_EVENT -> Departure.isClosed(record) ? Kind.CLOSED : Kind.SILENT;
            default -> Kind.TIME;
        };
        return new Event(
                kind,
                record.framePosition() + shift,
                record.frameEnd() + shift,
                record.timeNs(),
                kind == Kind.TIME ? NO_CLIENT : record.client());
    }
}
