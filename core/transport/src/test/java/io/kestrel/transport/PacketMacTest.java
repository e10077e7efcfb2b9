package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketMacTest {
    /** The published PMAC-AES-128 vectors: the key and the message count up from zero, but the longest is all zeros. */
    @ParameterizedTest
    @CsvSource({
        "0, 4399572cd6ea5341b8d35876a7098af7",
        "3, 256ba5193c1b991b4df0c51f388a9e27",
        "16, ebbd822fa458daf6dfdad7c27da76338",
        "20, 0412ca150bbf79058d8c75a58c993f55",
        "32, e97ac04e9e5e3399ce5355cd7407bc75",
        "34, 5cba7d5eb24f7c86ccc54604e53d5512",
        "1000, c2c9fa1d9985f6f0d2aff915a0e8d910"
    })
    void tagsMatchThePublishedVectorsWhateverTheScratchHeld(int length, String expected) {
        PacketMac mac = new PacketMac(counting(16));
        PacketMac.Scratch scratch = new PacketMac.Scratch(1472);
        mac.tag(new UnsafeBuffer(counting(1400)), 0, 1400, scratch);

        mac.tag(new UnsafeBuffer(length == 1000 ? new byte[length] : counting(length)), 0, length, scratch);

        HexFormat hex = HexFormat.of();
        assertThat(hex.toHexDigits(Long.reverseBytes(scratch.tagWord(0)))
                        + hex.toHexDigits(Long.reverseBytes(scratch.tagWord(1))))
                .isEqualTo(expected);
    }

    /** The expected checksum is of the tags that were made while each seal kept all its masks. */
    @Test
    void longDatagramsOfSealsThatShareAScratchGetTheirOwnTags() {
        PacketMac[] macs = {new PacketMac(counting(16)), new PacketMac(new byte[16])};
        PacketMac.Scratch scratch = new PacketMac.Scratch(64_972);
        UnsafeBuffer bytes = new UnsafeBuffer(counting(64_972));
        SplittableRandom random = new SplittableRandom(1);
        long checksum = 0;
        for (int i = 0; i < 500; i++) {
            macs[random.nextInt(2)].tag(bytes, 0, i < 100 ? 1500 + i : random.nextInt(64_973), scratch);
            checksum = 31 * checksum + scratch.tagWord(0);
        }

        assertThat(checksum).isEqualTo(4958954464578777396L);
    }

    @Test
    void aSealsMemoryDoesNotGrowWithTheMtu() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        PacketMac.Scratch scratch = new PacketMac.Scratch(64_972);
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[64_972]);
        List<PacketMac> macs =
                Stream.generate(() -> new PacketMac(counting(16))).limit(100).toList();

        long before = threads.getCurrentThreadAllocatedBytes();
        for (PacketMac mac : macs) {
            mac.tag(bytes, 0, 100, scratch);
            mac.tag(bytes, 0, bytes.capacity(), scratch);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(macs.size() * 8192L);
    }

    private static byte[] counting(int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) i;
        }
        return bytes;
    }
}
