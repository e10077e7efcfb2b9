package io.kestrel.archive;

import io.kestrel.log.Algorithms;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A 64-bit message authentication code of a stride, built as UMAC is. The universal hash NH shrinks each 4 KiB to 16 bytes with one
 * multiplication for every 16, and SHA-256 under a secret prefix hides those sums. It allocates nothing, and belongs to one thread.
 */
final class StrideMac {
    private static final int BLOCK_WORDS = 512;
    private static final int PAIR_BYTES = 2 * Long.BYTES;
    private static final long FIRST_KEY = UnsafeApi.arrayBaseOffset(long[].class);

    /** Keeps a code that was made for one use from passing for another. */
    private enum Use {
        NH_KEY,
        END,
        STRIDE,
        LIST
    }

    private final byte[] secret;
    private final long[] nhKey = new long[BLOCK_WORDS];
    private final MessageDigest sha256 = Algorithms.sha256();
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Hash.BYTES]);
    /** The sums of the finished blocks. */
    private final UnsafeBuffer sums;

    private int words;
    private long low;
    private long high;
    /** The first word of a pair, while {@link #words} is odd. */
    private long unpaired;

    StrideMac(Hash secret, int strideBytes) {
        this.secret = secret.bytes();
        this.sums = new UnsafeBuffer(new byte[strideBytes / Long.BYTES / BLOCK_WORDS * PAIR_BYTES]);
        Arrays.setAll(nhKey, index -> begin(Use.NH_KEY).put(index).finish());
    }

    /** Shows that a hash which ends at that position was made with this key, whatever the bytes have become. It is never 0. */
    long signEnd(long end) {
        return begin(Use.END).put(end).finish() | 1;
    }

    /** The code of a stride's first bytes, or of all of them. */
    long of(long stride, DirectBuffer buffer, int offset, int bytes) {
        reset();
        add(buffer, offset, bytes);
        return value(stride);
    }

    void reset() {
        words = 0;
        low = 0;
        high = 0;
    }

    /** Takes the stride's next bytes, which are a whole number of words. */
    void add(DirectBuffer buffer, int offset, int bytes) {
        for (int at = offset, end = offset + bytes; at < end; ) {
            int pairs = Math.min((end - at) / PAIR_BYTES, (BLOCK_WORDS - words % BLOCK_WORDS) / 2);
            if (words % 2 == 0 && pairs > 0) {
                addPairs(buffer, at, pairs);
                at += pairs * PAIR_BYTES;
            } else {
                addWord(buffer.getLong(at));
                at += Long.BYTES;
            }
            if (words % BLOCK_WORDS == 0) {
                sums.putLong(sumBytes() - PAIR_BYTES, low);
                sums.putLong(sumBytes() - Long.BYTES, high);
                low = 0;
                high = 0;
            }
        }
    }

    /** The code of all that has been added. More may be added afterwards. */
    long value(long stride) {
        begin(Use.STRIDE).put(stride).put(words).put(low).put(high).put(words % 2 == 0 ? 0 : unpaired);
        sha256.update(sums.byteArray(), 0, sumBytes());
        return finish();
    }

    /** One code for the first {@code count} of a segment's codes, which cover it up to {@code end}, in that history and stream. */
    long ofList(long[] codes, int count, long end, long history, long streamId) {
        begin(Use.LIST).put(end).put(history).put(streamId);
        for (int i = 0; i < count; i++) {
            put(codes[i]);
        }
        return finish();
    }

    /** With the launcher's flags the compiler would check the bounds of every word, even in an array. The pairs lie within one block. */
    private void addPairs(DirectBuffer buffer, int offset, int pairs) {
        long start = buffer.addressOffset() + Objects.checkFromIndexSize(offset, pairs * PAIR_BYTES, buffer.capacity());
        byte[] array = buffer.byteArray();
        long[] key = nhKey;
        long keyStart = FIRST_KEY + (long) Long.BYTES * (words % BLOCK_WORDS);
        long lowSum = low;
        long highSum = high;
        for (int at = 0; at < pairs * PAIR_BYTES; at += PAIR_BYTES) {
            long first = UnsafeApi.getLong(array, start + at) + UnsafeApi.getLong(key, keyStart + at);
            long second = UnsafeApi.getLong(array, start + at + Long.BYTES)
                    + UnsafeApi.getLong(key, keyStart + at + Long.BYTES);
            lowSum += first * second;
            highSum += Math.unsignedMultiplyHigh(first, second);
        }
        low = lowSum;
        high = highSum;
        words += 2 * pairs;
    }

    private void addWord(long word) {
        long keyed = word + nhKey[words % BLOCK_WORDS];
        if (words++ % 2 == 0) {
            unpaired = keyed;
        } else {
            low += unpaired * keyed;
            high += Math.unsignedMultiplyHigh(unpaired, keyed);
        }
    }

    private int sumBytes() {
        return words / BLOCK_WORDS * PAIR_BYTES;
    }

    private StrideMac begin(Use use) {
        sha256.update(secret);
        return put(use.ordinal());
    }

    private StrideMac put(long word) {
        scratch.putLong(0, word);
        sha256.update(scratch.byteArray(), 0, Long.BYTES);
        return this;
    }

    /** Only a quarter of the digest is kept, so nobody can extend the message. */
    private long finish() {
        try {
            sha256.digest(scratch.byteArray(), 0, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        return scratch.getLong(0);
    }
}
