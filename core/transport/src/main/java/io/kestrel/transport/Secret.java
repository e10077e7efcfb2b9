package io.kestrel.transport;

import io.kestrel.log.Algorithms;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;

/** 256 secret bits, from which further secrets are derived one way. */
public final class Secret {
    public static final int BYTES = 32;
    public static final int WRAPPED_BYTES = BYTES + Long.BYTES;

    /** Looking the algorithm up costs several times as much time and garbage as using it, and a handshake derives many secrets. */
    private static final ThreadLocal<Mac> HMAC =
            ThreadLocal.withInitial(() -> Algorithms.require(() -> Mac.getInstance("HmacSHA256")));

    private final byte[] bytes;

    private Secret(byte[] bytes) {
        this.bytes = bytes;
    }

    public static Secret random(RandomGenerator random) {
        byte[] bytes = new byte[BYTES];
        random.nextBytes(bytes);
        return new Secret(bytes);
    }

    public static Secret fromHex(String hex) {
        if (hex.length() != 2 * BYTES) {
            throw new IllegalArgumentException("a secret has " + 2 * BYTES + " hexadecimal digits");
        }
        return new Secret(HexFormat.of().parseHex(hex));
    }

    public String toHex() {
        return HexFormat.of().formatHex(bytes);
    }

    /** HMAC-SHA256 of the purpose and the context, under this secret. */
    public Secret derive(String purpose, long... context) {
        ByteBuffer words = ByteBuffer.allocate(Long.BYTES * context.length);
        for (long word : context) {
            words.putLong(word);
        }
        return hmac(purpose, words.array());
    }

    /** As {@link #derive}, with those bytes as the context. */
    Secret sign(DirectBuffer datagram, int offset, int length) {
        byte[] context = new byte[length];
        datagram.getBytes(offset, context);
        return hmac("datagram", context);
    }

    public boolean isSameAs(Secret other) {
        return this == other || MessageDigest.isEqual(bytes, other.bytes);
    }

    private Secret hmac(String purpose, byte[] context) {
        try {
            Mac mac = HMAC.get();
            mac.init(new SecretKeySpec(bytes, "HmacSHA256"));
            mac.update((byte) purpose.length());
            mac.update(purpose.getBytes(StandardCharsets.US_ASCII));
            return new Secret(mac.doFinal(context));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Encrypts another secret under this one, with AES Key Wrap (RFC 3394). */
    public byte[] wrap(Secret other) {
        return Algorithms.require(
                () -> Algorithms.aes("KW", Cipher.ENCRYPT_MODE, bytes).doFinal(other.bytes));
    }

    /** Null unless those bytes came from {@link #wrap} under this secret. */
    public Secret unwrap(byte[] wrapped) {
        try {
            return new Secret(Algorithms.aes("KW", Cipher.DECRYPT_MODE, bytes).doFinal(wrapped));
        } catch (GeneralSecurityException _) {
            return null;
        }
    }

    byte[] bytes() {
        return bytes;
    }

    /** For a tag or a name of 64 bits. */
    public long firstWord() {
        return ByteBuffer.wrap(bytes).getLong();
    }
}
