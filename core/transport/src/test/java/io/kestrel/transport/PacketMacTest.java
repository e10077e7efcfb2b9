package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketMacTest {
    /** An independent check computed these from docs/internals/security.md, with Python's integers and OpenSSL's AES. */
    @ParameterizedTest
    @CsvSource({
        "0, a837c53901d3395020358fe89df30958",
        "1, c1afa6daaaefc323eca7a4d78cf0ba41",
        "128, 847098e5016f513e5822bce635d5f530",
        "129, 87bee7e1db275420aa80b62a3213c46a",
        "136, cf4ef39f36545833f068fd810ddeae34",
        "137, 6663ccde25130b5e829347e34b4ee971",
        "1456, aa2af32f32117aa8749d7da4c0c503fa",
        "1536, 9beae1bb0c247c3625efb46ba71f0ec6",
        "1537, 2cebda39931cf3b9515224794bf3d2e5",
        "8956, 0b79fa0f2fbf18e6b76705b6a0cb1814"
    })
    void tagsOfCountingBytesUnderACountingKeyMatchAnotherImplementation(int length, String expected) {
        PacketMac.Scratch scratch = new PacketMac.Scratch();

        new PacketMac(counting(16)).tag(new UnsafeBuffer(counting(length)), 0, length, scratch);

        ByteBuffer tag = littleEndian(HexFormat.of().parseHex(expected));
        assertThat(tagIn(scratch)).containsExactly(tag.getLong(), tag.getLong());
    }

    @ParameterizedTest
    @CsvSource({"-1, 8", "0, -1", "0, 65", "57, 8", "8, 2147483647"})
    void rangeOutsideTheBufferIsRefusedBeforeAnyUncheckedRead(int offset, int length) {
        PacketMac mac = new PacketMac(counting(16));

        assertThatIndexOutOfBoundsException()
                .isThrownBy(() -> mac.tag(new UnsafeBuffer(new byte[64]), offset, length, new PacketMac.Scratch()));
    }

    @Test
    void tagsOfEveryLengthMatchTheDefinitionInTheManualWhicheverKeyUsedTheScratchLast() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        byte[][] keys = {counting(16), new byte[16]};
        PacketMac[] macs = {new PacketMac(keys[0]), new PacketMac(keys[1])};
        PacketMac.Scratch scratch = new PacketMac.Scratch();
        UnsafeBuffer[] buffers = {
            new UnsafeBuffer(new byte[65_000]), new UnsafeBuffer(ByteBuffer.allocateDirect(65_000))
        };
        for (int i = 0; i < 3130; i++) {
            byte[] datagram = new byte[i < 3100 ? i : random.nextInt(64_973)];
            random.nextBytes(datagram);
            int key = random.nextInt(2);
            int offset = random.nextInt(16);
            UnsafeBuffer buffer = buffers[random.nextInt(2)];
            buffer.putBytes(offset, datagram);

            macs[key].tag(buffer, offset, datagram.length, scratch);

            assertThat(tagIn(scratch)).as("%d bytes", datagram.length).isEqualTo(definedTag(keys[key], datagram));
        }
    }

    @Test
    void everyChangedBitAndEveryAppendedZeroChangesTheTag() {
        PacketMac mac = new PacketMac(counting(16));
        PacketMac.Scratch scratch = new PacketMac.Scratch();
        UnsafeBuffer zeros = new UnsafeBuffer(new byte[3100]);
        Set<List<Long>> tags = new HashSet<>();
        for (int length = 0; length <= zeros.capacity(); length++) {
            mac.tag(zeros, 0, length, scratch);
            tags.add(tagIn(scratch));
        }
        for (int bit = 0; bit < 8 * zeros.capacity(); bit++) {
            zeros.putByte(bit / 8, (byte) (1 << bit % 8));
            mac.tag(zeros, 0, zeros.capacity(), scratch);
            tags.add(tagIn(scratch));
            zeros.putByte(bit / 8, (byte) 0);
        }

        assertThat(tags).hasSize(9 * zeros.capacity() + 1);
    }

    @Test
    void aSealsMemoryDoesNotGrowWithTheMtu() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        PacketMac.Scratch scratch = new PacketMac.Scratch();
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

    private static List<Long> tagIn(PacketMac.Scratch scratch) {
        return List.of(scratch.tagWord(0), scratch.tagWord(1));
    }

    /** The steps of docs/internals/security.md, with no thought of speed. */
    private static List<Long> definedTag(byte[] key, byte[] datagram) throws GeneralSecurityException {
        Cipher aes = Cipher.getInstance("AES/ECB/NoPadding");
        aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
        List<Long> state = List.of(0L, 0L);
        for (int start = 0; start == 0 || start < datagram.length; start += 1536) {
            int bytes = Math.min(1536, datagram.length - start);
            ByteBuffer chunk = littleEndian(Arrays.copyOfRange(datagram, start, start + 1536));
            long[] sums = {bytes, bytes, bytes, bytes};
            for (int pass = 0; pass < 4; pass++) {
                for (int word = 0; word == 0 || 8 * word < bytes; word++) {
                    long keyed = chunk.getLong(8 * word)
                            + encrypt(aes, (word + pass) / 2, 0, 2).get((word + pass) % 2);
                    sums[pass] += Long.remainderUnsigned(keyed, 1L << 32) * Long.divideUnsigned(keyed, 1L << 32);
                }
            }
            state = encrypt(aes, state.get(0) ^ sums[0], state.get(1) ^ sums[1], 0);
            state = encrypt(
                    aes, state.get(0) ^ sums[2], state.get(1) ^ sums[3], start + bytes == datagram.length ? 1 : 0);
        }
        return state;
    }

    private static List<Long> encrypt(Cipher aes, long low, long high, long topBits) throws GeneralSecurityException {
        byte[] in = new byte[16];
        littleEndian(in).putLong(low).putLong((high << 2 >>> 2) | topBits << 62);
        ByteBuffer out = littleEndian(aes.doFinal(in));
        return List.of(out.getLong(), out.getLong());
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static byte[] counting(int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) i;
        }
        return bytes;
    }
}
