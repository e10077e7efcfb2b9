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

    @Test
    void tagsThatAreMadeTogetherEqualThoseThatAreMadeAlone() {
        TagBatch tags = new TagBatch();
        for (int count = 1; count <= TagBatch.CAPACITY; count++) {
            PacketMac key = new PacketMac(Secret.random(random));
            byte[][] alone = new byte[count][];
            tags.begin(key);
            for (int i = 0; i < count; i++) {
                wire.begin(new SupplyEncoder());
                wire.extend(random.nextInt(wire.room() + 1) >> random.nextInt(6));
                random.nextBytes(wire.out().byteArray());
                tags.add(wire);
                int length = wire.finish(key);
                alone[i] = Arrays.copyOfRange(wire.out().byteArray(), length - PacketMac.TAG_BYTES, length);
            }
            tags.finish();

            for (int i = 0; i < count; i++) {
                byte[] together = new byte[PacketMac.TAG_BYTES];
                tags.putTag(i, new UnsafeBuffer(together), 0);
                assertThat(together).isEqualTo(alone[i]);
            }
        }
    }

    private byte[] fullDatagram() {
        wire.begin(new SupplyEncoder()).session(7).position(4096).hasDigestTag(Wire.flag(true));
        byte[] bytes = new byte[wire.room()];
        random.nextBytes(bytes);
        int trailingAt = wire.extend(DigestTag.DIGEST_BYTES);
        digestTag.putDigest(bytes, bytes.length, wire.out(), trailingAt);
        TagBatch tags = new TagBatch();
        tags.begin(mac);
        tags.add(wire);
        tags.finish();
        tags.putTag(0, wire.out(), trailingAt + bytes.length);
        wire.out().putBytes(trailingAt, bytes);
        byte[] whole = new byte[wire.datagramBytes()];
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
