package io.kestrel.transport;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Objects;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;

/**
 * A key that puts a 128-bit tag on datagrams, by hash-then-PRF as in UMAC (Black, Halevi, Krawczyk, Krovetz and Rogaway, 1999). Two passes
 * of the universal hash NH shrink each chunk of a datagram to 32 bytes, and a CBC-MAC over the JDK's AES hides those sums. It needs
 * no nonce. docs/security.md defines the tag, and journal/datagram-tags.md has the alternatives. A key belongs to one thread.
 */
public final class PacketMac {
    public static final int TAG_BYTES = 16;
    private static final int BLOCK = 16;

    /** One chunk covers the usual MTU. There is a key for each session, so longer datagrams use the same hash key again. */
    private static final int CHUNK_BYTES = 1536;

    /** Many keys only ever see a handshake, or the renewal of a ticket, and need no more of the hash key than this. */
    private static final int SHORT_CHUNK_BYTES = 128;

    // The top two bits of each block that is encrypted say what it is for, so that no two uses of the cipher ever meet.
    private static final long USE_BITS = 3L << 62;
    private static final long INNER_BLOCK = 0;
    private static final long LAST_BLOCK = 1L << 62;
    private static final long HASH_KEY_BLOCK = 2L << 62;

    private static final byte[] NO_HASH_KEY = {};
    private static final long ARRAY = BufferUtil.ARRAY_BASE_OFFSET;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Working space that a thread's keys share. The JDK would copy if a cipher's input and output overlapped. */
    static final class Scratch {
        private final byte[] in = new byte[BLOCK];
        private final byte[] out = new byte[BLOCK];

        /** The first or second half of the last tag. */
        long tagWord(int half) {
            return (long) WORD.get(out, half * Long.BYTES);
        }
    }

    /** Null unless the nodes' key is being changed; then a key whose tags are accepted too. */
    PacketMac alternative;

    /** Whether the last datagram bore the alternative's tag, which is then tried first. */
    boolean expectsAlternative;

    private final Cipher aes;

    /** The key of NH, made when it is first needed. The second pass starts one block further in: the Toeplitz construction. */
    private byte[] hashKey;

    public PacketMac(Secret secret) {
        this(aesKeyOf(secret));
    }

    PacketMac(byte[] aesKey) {
        try {
            aes = Cipher.getInstance("AES/ECB/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES", e);
        }
        setKey(aesKey);
    }

    /** Takes another key without making another cipher. */
    void rekey(Secret secret) {
        setKey(aesKeyOf(secret));
    }

    private static byte[] aesKeyOf(Secret secret) {
        return Arrays.copyOf(secret.derive("tag").bytes(), BLOCK);
    }

    private void setKey(byte[] aesKey) {
        try {
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(aesKey, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        hashKey = NO_HASH_KEY;
    }

    /** Leaves the tag in the scratch. */
    void tag(DirectBuffer buffer, int offset, int length, Scratch scratch) {
        Objects.checkFromIndexSize(offset, length, buffer.capacity());
        int keyBytes = (length <= SHORT_CHUNK_BYTES ? SHORT_CHUNK_BYTES : CHUNK_BYTES) + BLOCK;
        if (hashKey.length < keyBytes) {
            makeHashKey(keyBytes, scratch);
        }
        WORD.set(scratch.out, 0, 0L);
        WORD.set(scratch.out, Long.BYTES, 0L);
        int done = 0;
        do {
            int bytes = Math.min(CHUNK_BYTES, length - done);
            absorb(buffer, offset + done, bytes, done + bytes == length ? LAST_BLOCK : INNER_BLOCK, scratch);
            done += bytes;
        } while (done < length);
    }

    /**
     * Hashes one chunk, and chains its two sums onto the scratch's. The caller has checked the bounds: with the launcher's flags the
     * compiler would check them on every word, which triples the cost.
     */
    private void absorb(DirectBuffer buffer, int offset, int bytes, long use, Scratch scratch) {
        byte[] array = buffer.byteArray();
        long start = buffer.addressOffset() + offset;
        byte[] key = hashKey;
        int body = Math.max(0, bytes - 1) & -BLOCK;
        Objects.checkIndex(body + 2 * BLOCK - 1, key.length);

        // The last block may be short, so it is taken apart from the loop.
        long first = paddedWord(buffer, offset + body, bytes - body);
        long second = paddedWord(buffer, offset + body + Long.BYTES, bytes - body - Long.BYTES);
        long left = first + (long) WORD.get(key, body);
        long right = second + (long) WORD.get(key, body + Long.BYTES);
        long low1 = bytes + left * right;
        long high1 = Math.unsignedMultiplyHigh(left, right);
        left = first + (long) WORD.get(key, body + BLOCK);
        right = second + (long) WORD.get(key, body + BLOCK + Long.BYTES);
        long low2 = bytes + left * right;
        long high2 = Math.unsignedMultiplyHigh(left, right);
        for (long at = 0; at < body; at += BLOCK) {
            first = UnsafeApi.getLong(array, start + at);
            second = UnsafeApi.getLong(array, start + at + Long.BYTES);
            left = first + UnsafeApi.getLong(key, ARRAY + at);
            right = second + UnsafeApi.getLong(key, ARRAY + at + Long.BYTES);
            low1 += left * right;
            high1 += Math.unsignedMultiplyHigh(left, right);
            left = first + UnsafeApi.getLong(key, ARRAY + at + BLOCK);
            right = second + UnsafeApi.getLong(key, ARRAY + at + BLOCK + Long.BYTES);
            low2 += left * right;
            high2 += Math.unsignedMultiplyHigh(left, right);
        }
        encrypt(scratch.tagWord(0) ^ low1, scratch.tagWord(1) ^ high1, INNER_BLOCK, scratch);
        encrypt(scratch.tagWord(0) ^ low2, scratch.tagWord(1) ^ high2, use, scratch);
    }

    private static long paddedWord(DirectBuffer buffer, int offset, int bytesLeft) {
        if (bytesLeft >= Long.BYTES) {
            return buffer.getLong(offset);
        }
        long word = 0;
        for (int i = bytesLeft - 1; i >= 0; i--) {
            word = word << Byte.SIZE | (buffer.getByte(offset + i) & 0xFF);
        }
        return word;
    }

    private void makeHashKey(int bytes, Scratch scratch) {
        hashKey = new byte[bytes];
        for (int at = 0; at < bytes; at += BLOCK) {
            encrypt(at / BLOCK, 0, HASH_KEY_BLOCK, scratch);
            System.arraycopy(scratch.out, 0, hashKey, at, BLOCK);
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
