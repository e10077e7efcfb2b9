package io.kestrel.server.ingress;

import io.kestrel.log.Ring;

/** The layout in which a lane hands the sequencer whole requests of one session: a header, and then the requests. */
public final class Envelope {
    public static final int HEADER_BYTES = 40;

    private static final int SLOT = 0;
    private static final int TICKET = 4;
    private static final int EPOCH = 8;
    private static final int REQUEST_BYTES = 12;
    private static final int KEY_ID = 16;
    private static final int FORWARDED_NS = 24;
    private static final int COST_BYTES = 32;
    private static final int SHARE_BYTES = 36;

    private Envelope() {}

    /** {@code slot} and {@code ticket} name a session and its attempt. A reply starts with the same three fields. */
    public static void putAddress(Ring ring, long at, int slot, int ticket, int epoch) {
        ring.putInt(at + SLOT, slot);
        ring.putInt(at + TICKET, ticket);
        ring.putInt(at + EPOCH, epoch);
    }

    public static void putContents(Ring ring, long at, int requestBytes, long keyId, long nowNs) {
        ring.putInt(at + REQUEST_BYTES, requestBytes);
        ring.putLong(at + KEY_ID, keyId);
        ring.putLong(at + FORWARDED_NS, nowNs);
    }

    static void putCharges(Ring ring, long at, int costBytes, int shareBytes) {
        ring.putInt(at + COST_BYTES, costBytes);
        ring.putInt(at + SHARE_BYTES, shareBytes);
    }

    /** What its requests count for in credit, and in their key's share. */
    static int costBytes(Ring ring, long at) {
        return ring.getInt(at + COST_BYTES);
    }

    /** What they count for in their session's share of that key: see {@link ClientTags}. */
    static int shareBytes(Ring ring, long at) {
        return ring.getInt(at + SHARE_BYTES);
    }

    public static int slot(Ring ring, long at) {
        return ring.getInt(at + SLOT);
    }

    public static int ticket(Ring ring, long at) {
        return ring.getInt(at + TICKET);
    }

    public static int epoch(Ring ring, long at) {
        return ring.getInt(at + EPOCH);
    }

    /** Of the whole envelope, with its header. */
    public static int bytes(Ring ring, long at) {
        return HEADER_BYTES + ring.getInt(at + REQUEST_BYTES);
    }

    public static long keyId(Ring ring, long at) {
        return ring.getLong(at + KEY_ID);
    }

    public static long forwardedNs(Ring ring, long at) {
        return ring.getLong(at + FORWARDED_NS);
    }
}
