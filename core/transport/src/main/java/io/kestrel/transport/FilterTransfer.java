package io.kestrel.transport;

import io.kestrel.log.Filter;
import io.kestrel.log.Ranges;
import io.kestrel.transport.wire.FilterWantedEncoder;
import io.kestrel.transport.wire.ReaderFilterDecoder;
import io.kestrel.transport.wire.ReaderFilterEncoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Carries a reader's filter to a feed, as one list of ranges: its topics, its client IDs, and its key's topics if the grant has only
 * their digest. The list is cut into parts that fit the smallest datagram. The feed, which has an instance of this, asks for the
 * parts that it lacks, so the reader keeps no state.
 */
public final class FilterTransfer {

    public static final int PART_RANGES = 30;

    private static final int PART_BOUNDS = 2 * PART_RANGES;
    private static final int BURST_PARTS = 64;

    private final BitSet missing = new BitSet();
    private final int topicRanges;
    private final int clientRanges;
    private final boolean passesEvents;
    private final long[] bounds;
    private int nextAsked;

    private FilterTransfer(int topicRanges, int clientRanges, int keyRanges, boolean passesEvents) {
        this.topicRanges = topicRanges;
        this.clientRanges = clientRanges;
        this.passesEvents = passesEvents;
        this.bounds = new long[2 * (topicRanges + clientRanges + keyRanges)];
        missing.set(0, partsOf(bounds));
    }

    /** Sends a burst of parts, from that one on. */
    public static void send(Filter filter, int firstPart, Session session, Wire wire, Socket socket) {
        ReadLimit limit = session.grant().readLimit();
        Ranges topics = filter.topics();
        Ranges clients = filter.clients();
        Ranges keyTopics = limit.hasDigest() ? limit.topics() : Ranges.NONE;
        long[] bounds = Stream.of(topics, clients, keyTopics)
                .flatMapToLong(ranges -> Arrays.stream(ranges.bounds()))
                .toArray();
        for (int part = Math.max(0, firstPart); part < Math.min(partsOf(bounds), firstPart + BURST_PARTS); part++) {
            wire.begin(new ReaderFilterEncoder())
                    .session(session.id())
                    .passesEvents(Wire.flag(filter.passesEvents()))
                    .part(part)
                    .topicRanges(topics.count())
                    .clientRanges(clients.count())
                    .keyRanges(keyTopics.count());
            for (int at = part * PART_BOUNDS; at < Math.min(bounds.length, (part + 1) * PART_BOUNDS); at++) {
                wire.out().putLong(wire.extend(Long.BYTES), bounds[at]);
            }
            session.send(wire, socket);
        }
    }

    /** For the filter of which the open datagram is a part; null if that is malformed. */
    public static FilterTransfer begin(Wire wire) {
        ReaderFilterDecoder head = new ReaderFilterDecoder();
        if (!wire.read(head)) {
            return null;
        }
        int topics = head.topicRanges();
        int clients = head.clientRanges();
        int keyTopics = head.keyRanges();
        return Stream.of(topics, clients, keyTopics).allMatch(count -> count >= 0 && count <= Filter.MAX_RANGES)
                ? new FilterTransfer(topics, clients, keyTopics, head.passesEvents() != 0)
                : null;
    }

    /** Asks for a burst of the parts that a transfer, which may be null, lacks. Each call goes on after the last, as that may still be on its way. */
    public static void ask(FilterTransfer transfer, Session session, Wire wire, Socket socket) {
        int part = 0;
        if (transfer != null) {
            part = Math.max(transfer.missing.nextSetBit(transfer.nextAsked), transfer.missing.nextSetBit(0));
            transfer.nextAsked = part + BURST_PARTS;
        }
        wire.begin(new FilterWantedEncoder()).session(session.id()).part(part);
        session.send(wire, socket);
    }

    /** How many ranges it has room for. */
    public int ranges() {
        return bounds.length / 2;
    }

    /** Takes the open datagram, and returns false if it is no part of this filter. */
    public boolean take(Wire wire) {
        ReaderFilterDecoder head = new ReaderFilterDecoder();
        int part = wire.read(head) ? head.part() : 0;
        int count = Math.min(PART_BOUNDS, bounds.length - part * PART_BOUNDS);
        if (count < 0 || wire.restBytes() != count * Long.BYTES) {
            return false;
        }
        for (int at = 0; at < count; at++) {
            bounds[part * PART_BOUNDS + at] = wire.in().getLong(wire.restOffset() + at * Long.BYTES);
        }
        missing.clear(part);
        return true;
    }

    public boolean isComplete() {
        return missing.isEmpty();
    }

    /** The complete filter, or null if it is malformed or asks for more than that grant allows. */
    public Filter allowedBy(Grant grant) {
        try {
            int keyAt = 2 * (topicRanges + clientRanges);
            Filter filter = Filter.NONE.or(rangesIn(0, 2 * topicRanges), rangesIn(2 * topicRanges, keyAt));
            Ranges shown = rangesIn(keyAt, bounds.length);
            ReadLimit limit = grant.readLimit();
            boolean isKeysOwn = limit.equals(ReadLimit.of(shown, limit.hasOwnClients(), grant.keyId()));
            Filter readable = grant.readable().or(isKeysOwn ? shown : Ranges.NONE, Ranges.NONE);
            return !readable.covers(filter) ? null : passesEvents ? filter.withEvents() : filter;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private Ranges rangesIn(int from, int to) {
        return Ranges.ofBounds(Arrays.copyOfRange(bounds, from, to));
    }

    private static int partsOf(long[] bounds) {
        return Math.max(1, Math.ceilDiv(bounds.length, PART_BOUNDS));
    }
}
