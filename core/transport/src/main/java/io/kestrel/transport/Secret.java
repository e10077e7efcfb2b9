package io.kestrel.transport;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** 256 secret bits, from which further secrets are derived one way. */
public final class Secret {
    public static final int BYTES = 32;
    public static final int WRAPPED_BYTES = BYTES + Long.BYTES;

    /** Looking the algorithm up costs several times as much time and garbage as using it, and a handshake derives many secrets. */
    private static final ThreadLocal<Mac> HMAC = ThreadLocal.withInitial(Secret::newHmac);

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
        byte[] label = purpose.getBytes(StandardCharsets.US_ASCII);
        ByteBuffer input = ByteBuffer.allocate(1 + label.length + Long.BYTES * context.length);
        input.put((byte) label.length).put(label);
        for (long word : context) {
            input.putLong(word);
        }
        try {
            Mac mac = HMAC.get();
            mac.init(new SecretKeySpec(bytes, "HmacSHA256"));
            return new Secret(mac.doFinal(input.array()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Mac newHmac() {
        try {
            return Mac.getInstance("HmacSHA256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks HMAC-SHA256", e);
        }
    }

    /** Encrypts another secret under this one, with AES Key Wrap (RFC 3394). */
    public byte[] wrap(Secret other) {
        try {
            return keyWrap(Cipher.ENCRYPT_MODE).doFinal(other.bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Null unless those bytes came from {@link #wrap} under this secret. */
    public Secret unwrap(byte[] wrapped) {
        try {
            return new Secret(keyWrap(Cipher.DECRYPT_MODE).doFinal(wrapped));
        } catch (GeneralSecurityException _) {
            return null;
        }
    }

    private Cipher keyWrap(int mode) {
        try {
            Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
            cipher.init(mode, new SecretKeySpec(bytes, "AES"));
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES Key Wrap", e);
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
