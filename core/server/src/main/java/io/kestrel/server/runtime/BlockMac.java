package io.kestrel.server.runtime;

import io.kestrel.transport.Secret;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.concurrent.UnsafeBuffer;

/** A keyed code for two words: the first half of one AES block. It belongs to one thread, and allocates nothing. */
public final class BlockMac {
    private static final int BLOCK_BYTES = 16;

    private final Cipher aes;
    private final UnsafeBuffer in = new UnsafeBuffer(new byte[BLOCK_BYTES]);
    private final UnsafeBuffer out = new UnsafeBuffer(new byte[BLOCK_BYTES]);

    public BlockMac(Secret secret) {
        try {
            aes = Cipher.getInstance("AES/ECB/NoPadding");
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(HexFormat.of().parseHex(secret.toHex()), "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES", e);
        }
    }

    public long of(long first, long second) {
        in.putLong(0, first);
        in.putLong(Long.BYTES, second);
        try {
            int _ = aes.update(in.byteArray(), 0, BLOCK_BYTES, out.byteArray(), 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return out.getLong(0);
    }
}
