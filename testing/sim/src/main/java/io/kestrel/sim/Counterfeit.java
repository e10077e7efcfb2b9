package io.kestrel.sim;

import io.kestrel.transport.Secret;
import io.kestrel.transport.Wire;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Protects a datagram as the holder of a secret could, with any packet number. It follows docs/internals/wire.md and not the product's code,
 * so the tests that use it also hold the two together. A <em>draft</em> is a header, a block and any trailing bytes.
 */
public final class Counterfeit {
    private static final Set<Integer> READABLE_TYPES = Set.of(1, 2, 3, 4, 6, 7, 8, 9, 11, 40);
    private static final int USUAL_CLEAR_BYTES = 24;
    private static final Map<Integer, Integer> CLEAR_BYTES_BY_TYPE = Map.of(50, 60, 61, 52, 62, 52);

    private Counterfeit() {}

    /** The datagram that has been begun, but with at least its first word. */
    public static byte[] draftIn(Wire wire) {
        byte[] draft = new byte[Math.max(USUAL_CLEAR_BYTES, wire.extend(0))];
        wire.out().getBytes(0, draft);
        return draft;
    }

    public static long numberOf(byte[] datagram) {
        return view(datagram).getLong(8) << 1 >>> 17;
    }

    public static long saltOf(byte[] datagram) {
        return view(datagram).getLong(datagram.length - Long.BYTES);
    }

    public static boolean isReadable(byte[] datagram) {
        return READABLE_TYPES.contains(typeOf(datagram));
    }

    public static byte[] inSession(byte[] draft, Secret session, boolean isFromServer, long number) {
        return encrypted(
                draft, USUAL_CLEAR_BYTES, session.derive(isFromServer ? "from server" : "from client"), 0, number);
    }

    /** Outside any session, for a message to which the salt and the number do not matter. */
    public static byte[] underSharedKey(byte[] draft, Secret secret) {
        return underSharedKey(draft, secret, 1, 1);
    }

    public static byte[] underSharedKey(byte[] draft, Secret secret, long salt, long number) {
        if (isReadable(draft)) {
            return signed(draft, secret);
        }
        int clearBytes = CLEAR_BYTES_BY_TYPE.getOrDefault(typeOf(draft), USUAL_CLEAR_BYTES);
        byte[] encrypted = encrypted(draft, clearBytes, secret, salt, number);
        byte[] datagram = Arrays.copyOf(encrypted, encrypted.length + Long.BYTES);
        view(datagram).putLong(encrypted.length, salt);
        return datagram;
    }

    private static byte[] signed(byte[] draft, Secret secret) {
        byte[] datagram = numbered(draft, 0);
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(HexFormat.of().parseHex(secret.toHex()), "HmacSHA256"));
            mac.update("\010datagram".getBytes(StandardCharsets.US_ASCII));
            mac.update(datagram, 0, draft.length);
            System.arraycopy(mac.doFinal(), 0, datagram, draft.length, Wire.TAG_BYTES);
            return datagram;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] encrypted(byte[] draft, int clearBytes, Secret secret, long salt, long number) {
        byte[] datagram = numbered(draft, number);
        byte[] material = HexFormat.of()
                .parseHex(secret.derive("traffic", salt, number >>> 23).toHex());
        ByteBuffer nonce = ByteBuffer.wrap(Arrays.copyOfRange(material, 16, 28));
        nonce.putLong(4, nonce.getLong(4) ^ number);
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(material, 0, 16, "AES"),
                    new GCMParameterSpec(128, nonce.array()));
            cipher.updateAAD(datagram, 0, clearBytes);
            int _ = cipher.doFinal(draft, clearBytes, draft.length - clearBytes, datagram, clearBytes);
            return datagram;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** With room for a tag. */
    private static byte[] numbered(byte[] draft, long number) {
        byte[] datagram = Arrays.copyOf(draft, draft.length + Wire.TAG_BYTES);
        view(datagram).putLong(8, Short.toUnsignedLong(view(draft).getShort(8)) | number << 16 | Long.MIN_VALUE);
        return datagram;
    }

    private static int typeOf(byte[] datagram) {
        return Short.toUnsignedInt(view(datagram).getShort(2));
    }

    private static ByteBuffer view(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
