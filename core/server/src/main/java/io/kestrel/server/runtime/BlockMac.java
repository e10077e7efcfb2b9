package io.kestrel.server.runtime;

import io.kestrel.log.Algorithms;
import io.kestrel.transport.Secret;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import org.agrona.concurrent.UnsafeBuffer;

/** A keyed code for two words: the first half of one AES block. It belongs to one thread, and allocates nothing. */
public final class BlockMac {
    private static final int BLOCK_BYTES = 16;

    private final Cipher aes;
    private final UnsafeBuffer in = new UnsafeBuffer(new byte[BLOCK_BYTES]);
    private final UnsafeBuffer out = new UnsafeBuffer(new byte[BLOCK_BYTES]);

    public BlockMac(Secret secret) {
        aes = Algorithms.aes("ECB", Cipher.ENCRYPT_MODE, HexFormat.of().parseHex(secret.toHex()));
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
