package io.kestrel.server.replica;

import io.kestrel.log.Batch;
import io.kestrel.log.MarkerMac;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Secret;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.concurrent.UnsafeBuffer;

/** The first four bytes of one AES block, under a key that only nodes have. It belongs to one thread, and allocates nothing. */
final class AesMarkerMac implements MarkerMac {
    private static final int BLOCK_BYTES = 16;

    private final Cipher aes;
    private final UnsafeBuffer in = new UnsafeBuffer(new byte[BLOCK_BYTES]);
    private final UnsafeBuffer out = new UnsafeBuffer(new byte[BLOCK_BYTES]);

    /** Null unless the nodes' key is being changed, so that leaders may use either root. */
    private final AesMarkerMac alternative;

    AesMarkerMac(NodeContext node) {
        this(node.key().roots().accepted(), node.cluster().id());
    }

    private AesMarkerMac(List<Secret> roots, long clusterId) {
        Secret secret = roots.getFirst().derive("markers", clusterId);
        alternative = roots.size() == 1 ? null : new AesMarkerMac(List.of(roots.getLast()), clusterId);
        try {
            aes = Cipher.getInstance("AES/ECB/NoPadding");
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(HexFormat.of().parseHex(secret.toHex()), "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES", e);
        }
    }

    @Override
    public boolean verifies(Batch marker) {
        return MarkerMac.super.verifies(marker) || (alternative != null && alternative.verifies(marker));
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
