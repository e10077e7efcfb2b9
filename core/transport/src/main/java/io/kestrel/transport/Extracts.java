package io.kestrel.transport;

import io.kestrel.log.Filter;
import io.kestrel.log.Ranges;
import io.kestrel.transport.wire.ReaderFilterDecoder;
import io.kestrel.transport.wire.ReaderFilterEncoder;

/**
 * The parts of filtered reading that both ends share. A filtered reader is sent an image of the stream with the same positions, in which all
 * that it does not want is zeros. Only the <i>runs</i> of other bytes travel, so gaps, repairs and changes of source work as for any reader.
 */
public final class Extracts {
    /** A run starts with its offset in the datagram's range, and its length. */
    public static final int RUN_HEADER_BYTES = 2 * Integer.BYTES;

    private static final int RANGE_BYTES = 2 * Long.BYTES;
    /** So many ranges of each kind fit in the smallest datagram. The last is widened to cover any others, and the reader drops the surplus. */
    private static final int MAX_RANGES = 15;

    private Extracts() {}

    public static void sendFilter(Filter filter, Session session, Wire wire, Socket socket) {
        wire.begin(new ReaderFilterEncoder())
                .session(session.id())
                .topicRanges((byte) Math.min(MAX_RANGES, filter.topics().count()))
                .passesEvents(Wire.flag(filter.passesEvents()));
        write(filter.topics(), wire);
        write(filter.clients(), wire);
        session.send(wire, socket);
    }

    /** Reads the open datagram. Null if it is malformed. */
    public static Filter readFilter(Wire wire) {
        ReaderFilterDecoder head = new ReaderFilterDecoder();
        if (!wire.read(head)) {
            return null;
        }
        Filter filter = head.passesEvents() != 0 ? Filter.NONE.withEvents() : Filter.NONE;
        try {
            for (int range = 0; wire.restBytes() >= RANGE_BYTES; range++, wire.skip(RANGE_BYTES)) {
                long first = wire.in().getLong(wire.restOffset());
                long last = wire.in().getLong(wire.restOffset() + Long.BYTES);
                filter = range < head.topicRanges()
                        ? filter.orTopics(first, last)
                        : filter.orClients(Math.toIntExact(first), Math.toIntExact(last));
            }
            return filter;
        } catch (IllegalArgumentException | ArithmeticException _) {
            return null;
        }
    }

    private static void write(Ranges ranges, Wire wire) {
        for (int range = 0; range < Math.min(MAX_RANGES, ranges.count()); range++) {
            wire.out().putLong(wire.extend(Long.BYTES), ranges.first(range));
            wire.out()
                    .putLong(
                            wire.extend(Long.BYTES), ranges.last(range == MAX_RANGES - 1 ? ranges.count() - 1 : range));
        }
    }
}
