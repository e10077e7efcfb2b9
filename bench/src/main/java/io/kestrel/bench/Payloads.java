package io.kestrel.bench;

import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes a run's messages, and the hashes by which they are checked. The bytes are pseudo-random from the run's seed, the
 * client and the sequence number. The first word also hides the due time, from which a subscriber takes its latency.
 */
record Payloads(long seed) {
    /** A buffer for {@link #fill} needs this much room beyond the message. */
    static final int SLACK_BYTES = Long.BYTES;

    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** The words are a Weyl sequence with a random start and step. That costs one addition each, and zstd still finds nothing to compress. */
    void fill(UnsafeBuffer buffer, int length, int client, long seq, long dueNs) {
        long state = key(client, seq);
        long step = mix(state);
        buffer.boundsCheck(0, length + SLACK_BYTES);
        buffer.putLong(0, state ^ dueNs);
        byte[] array = buffer.byteArray();
        long end = buffer.addressOffset() + length;
        for (long at = buffer.addressOffset() + Long.BYTES; at < end; at += Long.BYTES) {
            state += step;
            UnsafeApi.putLong(array, at, state);
        }
    }

    static boolean carriesDueTime(int length) {
        return length >= Long.BYTES;
    }

    long dueNs(DirectBuffer buffer, int offset, int client, long seq) {
        return buffer.getLong(offset) ^ key(client, seq);
    }

    /** Covers every byte. Bounds are checked once, since 2,000 subscribers call this 200 million times a second. */
    static long digest(DirectBuffer buffer, int offset, int length) {
        buffer.boundsCheck(offset, length);
        byte[] array = buffer.byteArray();
        long at = buffer.addressOffset() + offset;
        long end = at + length;
        long digest = length;
        for (; at + 4 * Long.BYTES <= end; at += 4 * Long.BYTES) {
            digest = absorb(digest, UnsafeApi.getLong(array, at));
            digest = absorb(digest, UnsafeApi.getLong(array, at + Long.BYTES));
            digest = absorb(digest, UnsafeApi.getLong(array, at + 2 * Long.BYTES));
            digest = absorb(digest, UnsafeApi.getLong(array, at + 3 * Long.BYTES));
        }
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            digest = absorb(digest, UnsafeApi.getLong(array, at));
        }
        for (; at < end; at++) {
            digest = absorb(digest, UnsafeApi.getByte(array, at));
        }
        return digest;
    }

    /** All that is known of one of a client's messages, as a term for a sum or a running hash. */
    static long fingerprint(long seq, long position, long digest) {
        return mix(digest + mix(seq * GOLDEN + position));
    }

    private static long absorb(long digest, long word) {
        return Long.rotateLeft(digest, 23) + word * GOLDEN;
    }

    private long key(int client, long seq) {
        return mix(mix(seed + client) + seq);
    }

    /** Stafford's 13th mixing function. */
    private static long mix(long value) {
        long z = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
        return z ^ z >>> 31;
    }
}
