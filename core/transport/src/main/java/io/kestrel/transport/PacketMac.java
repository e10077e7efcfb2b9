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
 * A key that puts a 128-bit tag on datagrams: PMAC (Black and Rogaway) over the JDK's AES. It needs no nonce, and its
 * blocks are independent, so one call of the cipher pipelines them all. It belongs to one thread.
 */
public final class PacketMac {
    public static final int TAG_BYTES = 16;

    private static final int BLOCK = 16;
    private static final int LEVELS = 13;
    /** A seal keeps the masks for this much, which covers the usual MTU. There is a seal for each session, so longer ones are shared. */
    private static final int OWN_MASK_BYTES = 1536;

    /** Many seals only ever see a handshake, or the renewal of a ticket. */
    private static final int SHORT_MASK_BYTES = 128;

    private static final long ARRAY = BufferUtil.ARRAY_BASE_OFFSET;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Working space that a thread's seals share. The JDK would copy if a cipher's input and output overlapped. */
    static final class Scratch {
        private final byte[] in;
        private final byte[] out;
        /** The masks of the last seal that had a long datagram, and how many bytes of them are made. */
        private byte[] masks;

        private PacketMac masked;
        private int maskedBytes;

        Scratch(int maxBytes) {
            this.in = new byte[maxBytes + BLOCK];
            this.out = new byte[maxBytes + BLOCK];
        }

        /** The first or second half of the last tag. */
        long tagWord(int half) {
            return (long) WORD.get(out, half * Long.BYTES);
        }
    }

    private final Cipher aes;
    /** L times each power of x in GF(2^128), two words each, where L is the encryption of zero. */
    private final long[] levels = new long[2 * LEVELS];
    /** L divided by x, which marks a full last block. */
    private final long[] full = new long[2];
    /** Each block's mask; null until the first datagram. */
    private byte[] masks;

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

    /** Takes another key without making another cipher. {@code scratch} is the only one with which this may have been used. */
    void rekey(Secret secret, Scratch scratch) {
        setKey(aesKeyOf(secret));
        masks = null;
        scratch.masked = scratch.masked == this ? null : scratch.masked;
    }

    private static byte[] aesKeyOf(Secret secret) {
        return Arrays.copyOf(secret.derive("seal").bytes(), BLOCK);
    }

    private void setKey(byte[] aesKey) {
        try {
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(aesKey, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        Scratch zero = new Scratch(0);
        encrypt(zero, BLOCK);
        long high = Long.reverseBytes(zero.tagWord(0));
        long low = Long.reverseBytes(zero.tagWord(1));
        long odd = -(low & 1);
        full[0] = Long.reverseBytes(high >>> 1 ^ (odd & Long.MIN_VALUE));
        full[1] = Long.reverseBytes((low >>> 1 | high << 63) ^ (odd & 0x43));
        for (int i = 0; i < LEVELS; i++) {
            levels[2 * i] = Long.reverseBytes(high);
            levels[2 * i + 1] = Long.reverseBytes(low);
            long carry = high >> 63;
            high = high << 1 | low >>> 63;
            low = low << 1 ^ (carry & 0x87);
        }
    }

    /**
     * Leaves the tag in the scratch. The bounds are checked once, here: with the launcher's flags the compiler would
     * check them on every word, which triples the cost.
     */
    void tag(DirectBuffer buffer, int offset, int length, Scratch scratch) {
        int body = Math.max(0, length - 1) & -BLOCK;
        byte[] in = scratch.in;
        byte[] out = scratch.out;
        Objects.checkFromIndexSize(offset, length, buffer.capacity());
        Objects.checkFromIndexSize(body, BLOCK, in.length);
        UnsafeApi.copyMemory(buffer.byteArray(), buffer.addressOffset() + offset, in, ARRAY, body);
        mask(in, masksFor(body, scratch), body);
        encrypt(scratch, body);

        int rest = length - body;
        long last0 = lastWord(buffer, offset + body, rest) ^ (rest == BLOCK ? full[0] : 0);
        long last1 = lastWord(buffer, offset + body + 8, rest - 8) ^ (rest == BLOCK ? full[1] : 0);
        sum(out, body, last0, last1, in);
        encrypt(scratch, BLOCK);
    }

    /**
     * With the launcher's flags, the compiler unrolls this loop and the next only because the check shows that no array is null, and
     * the shift that the counter cannot overflow. See journal/datagram-tags.md.
     */
    private static void mask(byte[] blocks, byte[] masks, int bytes) {
        if (blocks.length < bytes || masks.length < bytes) {
            throw new IndexOutOfBoundsException(bytes);
        }
        for (int word = 0; word < bytes >> 3; word++) {
            long at = ARRAY + (long) Long.BYTES * word;
            UnsafeApi.putLong(blocks, at, UnsafeApi.getLong(blocks, at) ^ UnsafeApi.getLong(masks, at));
        }
    }

    /** Adds the blocks to the last one, whose halves are given, and puts the sum at the start of {@code into}. */
    private static void sum(byte[] blocks, int bytes, long last0, long last1, byte[] into) {
        if (blocks.length < bytes || into.length < BLOCK) {
            throw new IndexOutOfBoundsException(bytes);
        }
        long sum0 = last0;
        long sum1 = last1;
        for (int block = 0; block < bytes >> 4; block++) {
            long at = ARRAY + (long) BLOCK * block;
            sum0 ^= UnsafeApi.getLong(blocks, at);
            sum1 ^= UnsafeApi.getLong(blocks, at + Long.BYTES);
        }
        UnsafeApi.putLong(into, ARRAY, sum0);
        UnsafeApi.putLong(into, ARRAY + Long.BYTES, sum1);
    }

    /** Half of the last block, which is padded with a one bit and then zeros. */
    private static long lastWord(DirectBuffer buffer, int offset, int bytesLeft) {
        if (bytesLeft >= Long.BYTES) {
            return buffer.getLong(offset);
        }
        long word = bytesLeft < 0 ? 0 : 0x80;
        for (int i = bytesLeft - 1; i >= 0; i--) {
            word = word << Byte.SIZE | (buffer.getByte(offset + i) & 0xFF);
        }
        return word;
    }

    private byte[] masksFor(int bytes, Scratch scratch) {
        if (bytes <= OWN_MASK_BYTES) {
            if (masks == null || masks.length < bytes) {
                masks = new byte[bytes <= SHORT_MASK_BYTES ? SHORT_MASK_BYTES : OWN_MASK_BYTES];
                makeMasks(masks, masks.length);
            }
            return masks;
        }
        if (scratch.masked != this || scratch.maskedBytes < bytes) {
            scratch.masks = scratch.masks == null ? new byte[scratch.in.length] : scratch.masks;
            scratch.masked = this;
            scratch.maskedBytes = bytes;
            makeMasks(scratch.masks, bytes);
        }
        return scratch.masks;
    }

    private void makeMasks(byte[] into, int bytes) {
        long mask0 = 0;
        long mask1 = 0;
        for (int at = 0; at < bytes; at += BLOCK) {
            int level = 2 * Integer.numberOfTrailingZeros(at / BLOCK + 1);
            mask0 ^= levels[level];
            mask1 ^= levels[level + 1];
            WORD.set(into, at, mask0);
            WORD.set(into, at + Long.BYTES, mask1);
        }
    }

    private void encrypt(Scratch scratch, int length) {
        try {
            int _ = aes.update(scratch.in, 0, length, scratch.out, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
