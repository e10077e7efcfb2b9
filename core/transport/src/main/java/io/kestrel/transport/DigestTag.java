package io.kestrel.transport;

import io.kestrel.log.Algorithms;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checks the kind of tag that a busy relay of version 8 puts on the stream. It covers the header, the block, and the SHA-256
 * of the trailing bytes in their place: see journal/sharing-a-datagrams-digest.md. An instance belongs to one thread.
 */
public final class DigestTag {
    private static final int DIGEST_BYTES = 32;

    private final MessageDigest sha256 = Algorithms.sha256();
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[0]);

    /**
     * As {@link Wire#authenticate}, for the open datagram, which starts at that offset and whose block has been read. The caller must read
     * the block again afterwards.
     */
    public boolean isOn(Wire wire, int offset, SessionKey key) {
        DirectBuffer datagram = wire.in();
        int headBytes = wire.restOffset() - offset;
        int hashedBytes = wire.restBytes();
        int length = headBytes + hashedBytes + Wire.TAG_BYTES;
        if (scratch.capacity() < length + DIGEST_BYTES) {
            scratch.wrap(new byte[length + DIGEST_BYTES]);
        }
        scratch.putBytes(0, datagram, offset + headBytes, hashedBytes);
        sha256.update(scratch.byteArray(), 0, hashedBytes);
        try {
            int _ = sha256.digest(scratch.byteArray(), headBytes, DIGEST_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        scratch.putBytes(0, datagram, offset, headBytes);
        scratch.putBytes(headBytes + DIGEST_BYTES, datagram, offset + headBytes + hashedBytes, Wire.TAG_BYTES);
        boolean isAuthentic = wire.open(scratch, 0, headBytes + DIGEST_BYTES + Wire.TAG_BYTES) != Wire.MALFORMED
                && wire.authenticate(key);
        wire.open(datagram, offset, length);
        return isAuthentic;
    }
}
