package io.kestrel.transport;

import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A key that puts a tag on datagrams: HMAC-SHA256, cut to 128 bits. It belongs to one thread. */
public final class Seal {
    public static final int TAG_BYTES = 16;

    private static final int BLOCK_BYTES = 64;
    private static final int DIGEST_BYTES = 32;

    private final MessageDigest sha256;
    private final byte[] innerPad = new byte[BLOCK_BYTES];
    private final byte[] outerPad = new byte[BLOCK_BYTES];

    public Seal(Secret secret) {
        byte[] key = Arrays.copyOf(secret.bytes(), BLOCK_BYTES);
        for (int i = 0; i < BLOCK_BYTES; i++) {
            innerPad[i] = (byte) (key[i] ^ 0x36);
            outerPad[i] = (byte) (key[i] ^ 0x5C);
        }
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks SHA-256", e);
        }
    }

    /** Leaves the tag at the start of {@code scratch}, which must wrap an array larger than the input. */
    void tag(DirectBuffer buffer, int offset, int length, UnsafeBuffer scratch) {
        byte[] bytes = scratch.byteArray();
        buffer.getBytes(offset, bytes, 0, length);
        try {
            sha256.update(innerPad);
            sha256.update(bytes, 0, length);
            sha256.digest(bytes, 0, DIGEST_BYTES);
            sha256.update(outerPad);
            sha256.update(bytes, 0, DIGEST_BYTES);
            sha256.digest(bytes, 0, DIGEST_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
    }
}
