package io.kestrel.transport;

import io.kestrel.log.Algorithms;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Objects;
import javax.crypto.Cipher;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;

/**
 * The tag of wire version 8, which is kept only for the upgrade from it. It is a hash-then-PRF as in UMAC (Black, Halevi,
 * Krawczyk, Krovetz and Rogaway, 1999): four passes of the universal hash NH shrink each chunk of a datagram to 32 bytes, and
 * a CBC-MAC over the JDK's AES hides those sums. See journal/datagram-tags.md. A key belongs to one thread.
 */
final class PacketMac {
    private static final int BLOCK = 16;

    /** One chunk covers the usual MTU. There is a key for each session, so longer datagrams use the same hash key again. */
    private static final int CHUNK_BYTES = 1536;

    /** Many keys only ever see a handshake, or the renewal of a ticket, and need no more of the hash key than this. */
    private static final int SHORT_CHUNK_BYTES = 128;

    private static final int PASSES = 4;

    /** Below this, starting four vector loops costs more than it saves. */
    private static final int MIN_VECTOR_WORDS = 18;

    // The top two bits of each block that is encrypted say what it is for, so that no two uses of the cipher ever meet.
    private static final long USE_BITS = 3L << 62;
    private static final long INNER_BLOCK = 0;
    private static final long LAST_BLOCK = 1L << 62;
    private static final long HASH_KEY_BLOCK = 2L << 62;

    private static final long FIRST_WORD = UnsafeApi.arrayBaseOffset(long[].class);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Working space that a thread's keys share. The JDK would copy if a cipher's input and output overlapped. */
    static final class Scratch {
        private final long[] chunk = new long[CHUNK_BYTES / Long.BYTES];
        private final byte[] in = new byte[BLOCK];
        private final byte[] out = new byte[BLOCK];

        // The four sums of the chunk that was hashed last.
        long sum0;
        long sum1;
        long sum2;
        long sum3;

        /** The first or second half of the last tag. */
        long tagWord(int half) {
            return (long) WORD.get(out, half * Long.BYTES);
        }
    }

    private final Cipher aes;

    /** The key of NH, made when it is first needed. Each pass starts one word further in: the Toeplitz construction. */
    private long[] hashKey = {};

    PacketMac(Secret secret) {
        this(Arrays.copyOf(secret.derive("tag").bytes(), BLOCK));
    }

    PacketMac(byte[] aesKey) {
        aes = Algorithms.aes("ECB", Cipher.ENCRYPT_MODE, aesKey);
    }

    /** Leaves the tag in the scratch. */
    void tag(DirectBuffer buffer, int offset, int length, Scratch scratch) {
        long low = 0;
        long high = 0;
        int done = 0;
        do {
            int bytes = Math.min(CHUNK_BYTES, length - done);
            hash(buffer, offset + done, bytes, scratch);
            done += bytes;
            encrypt(low ^ scratch.sum0, high ^ scratch.sum1, INNER_BLOCK, scratch);
            long use = done == length ? LAST_BLOCK : INNER_BLOCK;
            encrypt(scratch.tagWord(0) ^ scratch.sum2, scratch.tagWord(1) ^ scratch.sum3, use, scratch);
            low = scratch.tagWord(0);
            high = scratch.tagWord(1);
        } while (done < length);
    }

    /** Leaves the four sums of one chunk in the scratch. */
    private void hash(DirectBuffer buffer, int offset, int bytes, Scratch scratch) {
        Objects.checkFromIndexSize(offset, bytes, buffer.capacity());
        int keyWords = (bytes <= SHORT_CHUNK_BYTES ? SHORT_CHUNK_BYTES : CHUNK_BYTES) / Long.BYTES + PASSES;
        if (hashKey.length < keyWords) {
            makeHashKey(keyWords, scratch);
        }
        long[] chunk = scratch.chunk;
        long[] key = hashKey;
        int words = Math.max(1, (bytes + Long.BYTES - 1) / Long.BYTES);
        chunk[words - 1] = 0;
        UnsafeApi.copyMemory(buffer.byteArray(), buffer.addressOffset() + offset, chunk, FIRST_WORD, bytes);
        long sum0 = bytes;
        long sum1 = bytes;
        long sum2 = bytes;
        long sum3 = bytes;
        if (words < MIN_VECTOR_WORDS) {
            requireWords(chunk, key, words);
            for (long at = FIRST_WORD, end = at + (long) Long.BYTES * words; at < end; at += Long.BYTES) {
                long word = UnsafeApi.getLong(chunk, at);
                sum0 += product(word + UnsafeApi.getLong(key, at));
                sum1 += product(word + UnsafeApi.getLong(key, at + Long.BYTES));
                sum2 += product(word + UnsafeApi.getLong(key, at + 2 * Long.BYTES));
                sum3 += product(word + UnsafeApi.getLong(key, at + 3 * Long.BYTES));
            }
        } else {
            sum0 += pass(chunk, key, 0, words * Long.BYTES);
            sum1 += pass(chunk, key, 1, words * Long.BYTES);
            sum2 += pass(chunk, key, 2, words * Long.BYTES);
            sum3 += pass(chunk, key, 3, words * Long.BYTES);
        }
        scratch.sum0 = sum0;
        scratch.sum1 = sum1;
        scratch.sum2 = sum2;
        scratch.sum3 = sum3;
    }

    /**
     * One pass of NH, in the only form that the compiler turns into vector instructions under the launcher's flags. The loop has a single
     * sum, the check shows that no array is null, and the shift that the counter cannot overflow. Short chunks must stay away, because
     * the compiler does not unroll a loop that has been short so far.
     */
    private static long pass(long[] chunk, long[] key, int pass, int bytes) {
        requireWords(chunk, key, bytes >> 3);
        long sum = 0;
        for (int word = 0; word < bytes >> 3; word++) {
            long at = FIRST_WORD + (long) Long.BYTES * word;
            sum += product(UnsafeApi.getLong(chunk, at) + UnsafeApi.getLong(key, at + (long) Long.BYTES * pass));
        }
        return sum;
    }

    private static long product(long halves) {
        return (halves & 0xFFFF_FFFFL) * (halves >>> Integer.SIZE);
    }

    private static void requireWords(long[] chunk, long[] key, int words) {
        if (chunk.length < words || key.length < words + PASSES - 1) {
            throw new IndexOutOfBoundsException(words);
        }
    }

    private void makeHashKey(int words, Scratch scratch) {
        hashKey = new long[words];
        for (int word = 0; word < words; word += 2) {
            encrypt(word / 2, 0, HASH_KEY_BLOCK, scratch);
            hashKey[word] = scratch.tagWord(0);
            hashKey[word + 1] = scratch.tagWord(1);
        }
    }

    private void encrypt(long low, long high, long use, Scratch scratch) {
        WORD.set(scratch.in, 0, low);
        WORD.set(scratch.in, Long.BYTES, (high & ~USE_BITS) | use);
        try {
            int _ = aes.update(scratch.in, 0, BLOCK, scratch.out, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
