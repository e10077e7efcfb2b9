package io.kestrel.bench;

import io.kestrel.log.Topic;
import java.io.Serializable;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Makes a run's messages, and the hashes by which they are checked. The bytes and the topic are pseudo-random from the run's seed, the
 * client and the sequence number. The first word also hides the due time, from which a subscriber takes its latency.
 */
record Payloads(long seed, Plan.Content content) implements Serializable {
    /** A buffer for {@link #fill} needs this much room beyond the message. */
    static final int SLACK_BYTES = Long.BYTES;

    private static final int USUAL_BYTES = 120;
    private static final int LINE_BYTES = 8 * Long.BYTES;
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    Payloads(long seed) {
        this(seed, Plan.Content.PLAIN);
    }

    /**
     * Returns the message's topic. The words are a Weyl sequence with a random start and step. That costs one addition each, and zstd still
     * finds nothing to compress. If the run's content is reports, one of those then takes the place of the first words.
     */
    long fill(UnsafeBuffer buffer, int length, int client, long seq, long dueNs) {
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
        long topic = content.topics().draw(step);
        if (content.isReports()) {
            ExecutionReport.write(buffer, client, seq, dueNs, topic, mix(step));
        }
        return topic;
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
        return length == USUAL_BYTES && array != null
                ? digestOfUsualLength(array, at)
                : digestOfAnyLength(array, at, length);
    }

    /** Reads at fixed offsets, as a generated decoder would. It has the same value as the general case. */
    private static long digestOfUsualLength(byte[] array, long at) {
        long digest = absorbFourWords(absorbLine(USUAL_BYTES, array, at), array, at + LINE_BYTES);
        digest = absorbTwoWords(digest, array, at + 12 * Long.BYTES);
        return absorb(digest, UnsafeApi.getLong(array, at + 14 * Long.BYTES), 0);
    }

    private static long digestOfAnyLength(byte[] array, long address, int length) {
        long at = address;
        long digest = length;
        int left = length;
        for (; left >= 2 * LINE_BYTES; left -= LINE_BYTES, at += LINE_BYTES) {
            digest = absorbLine(digest, array, at);
        }
        // A usual message meets no loop, as entering one costs more than these bytes do.
        if ((left & LINE_BYTES) != 0) {
            digest = absorbLine(digest, array, at);
            at += LINE_BYTES;
        }
        if ((left & 4 * Long.BYTES) != 0) {
            digest = absorbFourWords(digest, array, at);
            at += 4 * Long.BYTES;
        }
        if ((left & 2 * Long.BYTES) != 0) {
            digest = absorbTwoWords(digest, array, at);
            at += 2 * Long.BYTES;
        }
        long word = (left & Long.BYTES) != 0 ? UnsafeApi.getLong(array, at) : 0;
        int oddBytes = left & Long.BYTES - 1;
        return absorb(digest, word, oddBytes == 0 ? 0 : oddWord(array, at + (left & Long.BYTES), oddBytes));
    }

    /** As {@link #digest(DirectBuffer, int, int)}, and covers the topic too. */
    static long digest(long topic, DirectBuffer buffer, int offset, int length) {
        return digest(buffer, offset, length) + (topic - Topic.NONE) * GOLDEN;
    }

    /** All that is known of one of a client's messages, as a term for a sum. */
    static long fingerprint(long seq, long position, long digest) {
        return mix(digest + mix(seq * GOLDEN + position));
    }

    /** Adds two words to a hash with one multiplication, which need not wait for the hash. A change to any one of the three changes the result. */
    static long absorb(long hash, long first, long second) {
        return Long.rotateLeft(hash, 23) + (first * GOLDEN + second);
    }

    private static long absorbTwoWords(long hash, byte[] array, long at) {
        return absorb(hash, UnsafeApi.getLong(array, at), UnsafeApi.getLong(array, at + Long.BYTES));
    }

    private static long absorbFourWords(long hash, byte[] array, long at) {
        long three = absorbTwoWords(UnsafeApi.getLong(array, at), array, at + Long.BYTES);
        return absorb(hash, three, UnsafeApi.getLong(array, at + 3 * Long.BYTES));
    }

    private static long absorbLine(long hash, byte[] array, long at) {
        return absorbFourWords(absorbFourWords(hash, array, at), array, at + 4 * Long.BYTES);
    }

    private static long oddWord(byte[] array, long at, int bytes) {
        long word = 0;
        for (int i = 0; i < bytes; i++) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(UnsafeApi.getByte(array, at + i));
        }
        return word;
    }

    private long key(int client, long seq) {
        return mix(mix(seed + client) + seq);
    }

    /** Stafford's 13th mixing function. */
    static long mix(long value) {
        long z = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
        return z ^ z >>> 31;
    }
}
