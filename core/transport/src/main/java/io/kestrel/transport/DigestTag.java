package io.kestrel.transport;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Hash-then-MAC, for trailing bytes that go to many readers: the session's tag covers the header, the block, and the SHA-256 of the trailing
 * bytes in their place. The sender hashes those bytes once for all readers. The hash has no key and resists collisions, so a reader knows nothing that
 * would help it to forge another's datagram. The block must say which kind of tag it has, so that neither kind can pass for the other.
 * A sender tags the datagram with the digest as its only trailing bytes, and then puts the hashed bytes in their place. An instance belongs to one thread.
 */
public final class DigestTag {
    public static final int DIGEST_BYTES = 32;

    private final MessageDigest sha256;
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[0]);
    private final byte[] digest = new byte[DIGEST_BYTES];

    public DigestTag() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks SHA-256", e);
        }
    }

    /** Writes the digest of the array's first {@code length} bytes. */
    public void putDigest(byte[] bytes, int length, MutableDirectBuffer into, int offset) {
        sha256.update(bytes, 0, length);
        try {
            int _ = sha256.digest(digest, 0, DIGEST_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        into.putBytes(offset, digest);
    }

    /**
     * As {@link Wire#bears}, for the open datagram, which starts at that offset and whose block has been read. The caller must read
     * the block again afterwards.
     */
    public boolean isOn(Wire wire, int offset, PacketMac mac) {
        DirectBuffer datagram = wire.in();
        int headBytes = wire.restOffset() - offset;
        int hashedBytes = wire.restBytes();
        int length = headBytes + hashedBytes + PacketMac.TAG_BYTES;
        if (scratch.capacity() < length + DIGEST_BYTES) {
            scratch.wrap(new byte[length + DIGEST_BYTES]);
        }
        scratch.putBytes(0, datagram, offset + headBytes, hashedBytes);
        putDigest(scratch.byteArray(), hashedBytes, scratch, headBytes);
        scratch.putBytes(0, datagram, offset, headBytes);
        scratch.putBytes(headBytes + DIGEST_BYTES, datagram, offset + headBytes + hashedBytes, PacketMac.TAG_BYTES);
        boolean isAuthentic = wire.open(scratch, 0, headBytes + DIGEST_BYTES + PacketMac.TAG_BYTES) != Wire.MALFORMED
                && wire.bears(mac);
        wire.open(datagram, offset, length);
        return isAuthentic;
    }
}
