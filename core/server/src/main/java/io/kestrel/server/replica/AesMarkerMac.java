package io.kestrel.server.replica;

import io.kestrel.log.MarkerMac;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Secret;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.concurrent.UnsafeBuffer;

/** The first four bytes of one AES block, under a key that only nodes have. It belongs to one thread, and allocates nothing. */
final class AesMarkerMac implements MarkerMac {
    private static final int BLOCK_BYTES = 16;

    private final Cipher aes;
    private final UnsafeBuffer in = new UnsafeBuffer(new byte[BLOCK_BYTES]);
    private final UnsafeBuffer out = new UnsafeBuffer(new byte[BLOCK_BYTES]);

    AesMarkerMac(NodeContext node) {
        Secret secret = node.key().root().derive("markers", node.cluster().id());
        try {
            aes = Cipher.getInstance("AES/ECB/NoPadding");
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(HexFormat.of().parseHex(secret.toHex()), "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES", e);
        }
    }

    @Override
    public int of(int epoch, long commit) {
        in.putLong(0, commit);
        in.putInt(Long.BYTES, epoch);
        try {
            int _ = aes.update(in.byteArray(), 0, BLOCK_BYTES, out.byteArray(), 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return out.getInt(0);
    }
}
