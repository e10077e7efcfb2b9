package io.kestrel.transport;

import io.kestrel.transport.wire.ExtractEncoder;
import java.util.concurrent.TimeUnit;

/** What a feed and its readers agree on besides the schema. */
public final class Feeds {
    /** The source has what a leader had committed when a majority confirmed it moments ago. */
    public static final int CURRENT = 1;
    /** The source leads, so readers should spare it. */
    public static final int LEADING = 2;
    /** The source cannot read what this reader needs next. */
    public static final int STUCK = 4;
    /** The source is a relay. */
    public static final int RELAY = 8;

    /** The source has got further within the last half second. */
    public static final int MOVING = 16;
    /** The source is stuck because its cold tier has lost that part of the stream. */
    public static final int MISSING = 32;

    /** On a relay: its chain of sources ends at one that is current, however far each trails. */
    public static final int IN_TOUCH = 64;
    /** The source is a node that has met no majority since its start, so its folder may be of a stream or history that was given up. */
    public static final int UNCONFIRMED = 128;

    /** How many of the relays that a stream has come through an offer names. */
    public static final int MAX_HOPS = 8;

    /** A feed forgets a reader, and a lane a connection, after this much silence. */
    public static final long SESSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** An object may be put back, so the finding that it is missing lapses unless it is made again. */
    public static final long MISSING_LASTS_NS = TimeUnit.SECONDS.toNanos(1);

    /** A reader believes a relay for this long from when it last asked for a ticket with success. */
    public static final long TICKET_LIFETIME_NS = TimeUnit.SECONDS.toNanos(15);

    /** In an extract, a run starts with its offset in the datagram's range, and its length. */
    public static final int RUN_HEADER_BYTES = 2 * Integer.BYTES;

    private Feeds() {}

    /** How much of a filtered reader's window an extract takes whose runs have that size. An empty one counts too. */
    public static int weightOfExtract(int runBytes) {
        return Math.max(runBytes, ExtractEncoder.BLOCK_LENGTH);
    }
}
