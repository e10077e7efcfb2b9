package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.SupplyEncoder;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DigestTagTest {
    private static final int OFFSET = 24;

    private final SplittableRandom random = new SplittableRandom(1);
    private final PacketMac mac = new PacketMac(Secret.random(random));
    private final Wire wire = new Wire(Wire.USUAL_DATAGRAM_BYTES);
    private final DigestTag digestTag = new DigestTag();
    private final byte[] datagram = fullDatagram();

    @Test
    void tagHoldsOnlyUnderItsOwnKeyAndOnlyAsADigestTag() {
        assertThat(isAccepted(datagram, mac)).isTrue();
        assertThat(wire.bears(mac)).isFalse();
        assertThat(isAccepted(datagram, new PacketMac(Secret.random(random)))).isFalse();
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
        int tagAt = datagram.length - PacketMac.TAG_BYTES;
        for (int kept = 0; kept < tagAt; kept++) {
            byte[] cut = Arrays.copyOf(datagram, kept + PacketMac.TAG_BYTES);
            System.arraycopy(datagram, tagAt, cut, kept, PacketMac.TAG_BYTES);
            assertThat(isAccepted(cut, mac)).as("%d bytes", kept).isFalse();
        }
    }

    private byte[] fullDatagram() {
        wire.begin(new SupplyEncoder()).session(7).position(4096).hasDigestTag(Wire.flag(true));
        byte[] bytes = new byte[wire.room()];
        random.nextBytes(bytes);
        int trailingAt = wire.extend(DigestTag.DIGEST_BYTES);
        digestTag.putDigest(bytes, bytes.length, wire.out(), trailingAt);
        int length = DigestTag.finish(wire, mac, bytes.length);
        wire.out().putBytes(trailingAt, bytes);
        byte[] whole = new byte[length];
        wire.out().getBytes(0, whole);
        return whole;
    }

    private boolean isAccepted(byte[] bytes, PacketMac key) {
        UnsafeBuffer received = new UnsafeBuffer(new byte[OFFSET + bytes.length]);
        received.putBytes(OFFSET, bytes);
        return wire.open(received, OFFSET, bytes.length) != Wire.MALFORMED
                && wire.read(new SupplyDecoder())
                && digestTag.isOn(wire, OFFSET, key);
    }
}
