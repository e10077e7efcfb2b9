package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.SupplyEncoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DigestTagTest {
    private static final int OFFSET = 24;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Wire wire = new Wire(Wire.USUAL_DATAGRAM_BYTES);
    private final SessionKey mac = newKey();
    private final DigestTag digestTag = new DigestTag();
    private final byte[] datagram = fullDatagram();

    @Test
    void tagHoldsOnlyUnderItsOwnKeyAndOnlyAsADigestTag() {
        assertThat(isAccepted(datagram, mac)).isTrue();
        assertThat(wire.authenticate(mac)).isFalse();
        assertThat(isAccepted(datagram, newKey())).isFalse();
    }

    @Test
    void datagramWithAnyBitFlippedIsRefused() {
        for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
            byte[] altered = datagram.clone();
            altered[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(isAccepted(altered, mac)).as("bit %d", bit).isFalse();
        }
    }

    @Test
    void datagramThatIsCutShortButKeepsItsTagIsRefused() {
        int tagAt = datagram.length - Wire.TAG_BYTES;
        for (int kept = 0; kept < tagAt; kept++) {
            byte[] cut = Arrays.copyOf(datagram, kept + Wire.TAG_BYTES);
            System.arraycopy(datagram, tagAt, cut, kept, Wire.TAG_BYTES);
            assertThat(isAccepted(cut, mac)).as("%d bytes", kept).isFalse();
        }
    }

    private SessionKey newKey() {
        return SessionKey.ofSession(wire, Secret.random(random), 8, true);
    }

    /** As a relay of version 8 makes it. */
    private byte[] fullDatagram() {
        wire.begin(new SupplyEncoder()).session(7).position(4096).hasDigestTag(Wire.flag(true));
        byte[] bytes = new byte[wire.room()];
        random.nextBytes(bytes);
        int trailingAt = wire.extend(32);
        try {
            wire.out().putBytes(trailingAt, MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        Link link = new Link(1);
        wire.send(link, 0, mac);
        return ByteBuffer.allocate(wire.datagramBytes())
                .put(link.last, 0, trailingAt)
                .put(bytes)
                .put(link.last, trailingAt + 32, Wire.TAG_BYTES)
                .array();
    }

    private boolean isAccepted(byte[] bytes, SessionKey key) {
        UnsafeBuffer received = new UnsafeBuffer(new byte[OFFSET + bytes.length]);
        received.putBytes(OFFSET, bytes);
        return wire.open(received, OFFSET, bytes.length) != Wire.MALFORMED
                && wire.read(new SupplyDecoder())
                && digestTag.isOn(wire, OFFSET, key);
    }
}
