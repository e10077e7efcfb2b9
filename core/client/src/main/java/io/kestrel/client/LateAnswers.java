package io.kestrel.client;

import io.kestrel.log.Algorithms;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * A connection's messages whose callers have been told that the outcome is unknown, and their positions once they are
 * in. Those callers will retry, and each retry is answered from here. After an outage the leader would otherwise have
 * to take the backlog twice, and look much of it up in its archive. The oldest messages are dropped first.
 *
 * <p>An outage at the peak leaves millions in one process, so a message takes 40 bytes and no object. It is known by 128 bits
 * of its SHA-256. The records form a ring with hash chains, as in zlib, where a chain ends at a record that has been overwritten.
 */
final class LateAnswers {
    static final long NONE = -1;

    /** In the place of a position: the record is dead. */
    private static final long TAKEN = -2;

    private static final int HIGH = 0;
    private static final int LOW = 1;
    private static final int POSITION = 2;
    private static final int OLDER = 3;
    private static final int WORDS = 4;
    private static final long[] EMPTY = {};

    private final int maxRecords;
    private final ByteBuffer header = ByteBuffer.allocate(3 * Long.BYTES);
    /** Null until a message has timed out. */
    private MessageDigest sha256;

    private long[] records = EMPTY;
    /** The ordinal of each chain's newest record. Ordinals start at 1. */
    private long[] chains = EMPTY;

    private long added;
    private int live;

    // The digest of the message that was last looked for.
    private long high;
    private long low;

    /** @param maxRecords a power of two */
    LateAnswers(int maxRecords) {
        this.maxRecords = maxRecords;
    }

    boolean isEmpty() {
        return live == 0;
    }

    /** @param position {@link #NONE} for a message that has timed out, and has yet to be answered */
    void add(long publisher, MessageCopy message, long position) {
        int at = find(publisher, message);
        at = at < 0 ? append() : at;
        records[at + POSITION] = position == NONE ? records[at + POSITION] : position;
    }

    /** Whether that very message is here, with or without its position. */
    boolean has(long publisher, MessageCopy message) {
        return find(publisher, message) >= 0;
    }

    /** Forgets that very message, and returns its position or {@link #NONE}. */
    long take(long publisher, MessageCopy message) {
        int at = isEmpty() ? -1 : find(publisher, message);
        if (at < 0) {
            return NONE;
        }
        long position = records[at + POSITION];
        records[at + POSITION] = TAKEN;
        if (--live == 0) {
            records = chains = EMPTY;
            added = 0;
        }
        return position;
    }

    /** Returns where that message's record is, or -1. */
    private int find(long publisher, MessageCopy message) {
        sha256 = sha256 == null ? Algorithms.sha256() : sha256;
        sha256.update(header.clear()
                .putLong(publisher)
                .putLong(message.seq)
                .putLong(message.topic)
                .array());
        ByteBuffer digest = ByteBuffer.wrap(sha256.digest(message.bytes));
        high = digest.getLong();
        low = digest.getLong();
        long ordinal = isEmpty() ? 0 : chains[chainOf(low)];
        for (; ordinal > added - Math.min(added, chains.length); ordinal = records[placeOf(ordinal) + OLDER]) {
            int at = placeOf(ordinal);
            if (records[at + HIGH] == high && records[at + LOW] == low && records[at + POSITION] != TAKEN) {
                return at;
            }
        }
        return -1;
    }

    /** Adds a record for the message that was last looked for. The ring wraps only once it has its full size. */
    private int append() {
        if (added == chains.length && added < maxRecords) {
            chains = new long[Math.max(1, 2 * chains.length)];
            records = Arrays.copyOf(records, WORDS * chains.length);
            for (long ordinal = 1; ordinal <= added; ordinal++) {
                link(ordinal);
            }
        }
        int at = placeOf(++added);
        live += added <= maxRecords || records[at + POSITION] == TAKEN ? 1 : 0;
        records[at + HIGH] = high;
        records[at + LOW] = low;
        records[at + POSITION] = NONE;
        link(added);
        return at;
    }

    private void link(long ordinal) {
        int chain = chainOf(records[placeOf(ordinal) + LOW]);
        records[placeOf(ordinal) + OLDER] = chains[chain];
        chains[chain] = ordinal;
    }

    private int chainOf(long digest) {
        return (int) digest & (chains.length - 1);
    }

    private int placeOf(long ordinal) {
        return WORDS * (int) ((ordinal - 1) & (chains.length - 1));
    }
}
