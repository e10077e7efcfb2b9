package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.os.LibcFunction;
import io.kestrel.transport.AesGcm;
import io.kestrel.transport.JdkAesGcm;
import io.kestrel.transport.os.Libcrypto.Library;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The JDK's cipher, and each C library's that this host has. */
class AesGcmTest {
    private static final String KEY = "feffe9928665731c6d6a8f9467308308";
    private static final String PLAIN = "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a72"
            + "1c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39";
    private static final String ENCRYPTED = "42831ec2217774244b7221b784d0d49ce3aa212f2c02a4e035c17e2329aca12e"
            + "21d514b25466931c7d8f6a5aac84aa051ba30b396a0aac973d58e091";
    private static final String ZERO_KEY_AND_NONCE = "00000000000000000000000000000000, 000000000000000000000000";

    private final UnsafeBuffer in = direct(1 << 16);
    private final UnsafeBuffer out = direct(1 << 16);

    /** Test cases 1 to 4 of McGrew and Viega's specification of GCM: key, nonce, associated data, plain text, result. */
    @ParameterizedTest
    @CsvSource({
        ZERO_KEY_AND_NONCE + ", '', '', 58e2fccefa7e3061367f1d57a4e7455a",
        ZERO_KEY_AND_NONCE + ", '', 00000000000000000000000000000000,"
                + "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf",
        KEY + ", cafebabefacedbaddecaf888, ''," + PLAIN + "1aafd255," + ENCRYPTED
                + "473f59854d5c2af327cd64a62cf35abd2ba6fab4",
        KEY + ", cafebabefacedbaddecaf888, feedfacedeadbeeffeedfacedeadbeefabaddad2," + PLAIN + "," + ENCRYPTED
                + "5bc94fbc3221a5db94fae95ae7121a47"
    })
    void publishedVectorsHoldAndNoneWithABitChangedIsAccepted(
            String key, String nonceHex, String clear, String plain, String result) {
        ByteBuffer nonce = ByteBuffer.wrap(hex(nonceHex));
        int clearBytes = hex(clear).length;
        int length = hex(clear + plain).length;
        for (AesGcm cipher : everyCipher()) {
            cipher.setKey(hex(key));
            in.putBytes(0, hex(clear + plain));

            cipher.encrypt(nonce.getInt(0), nonce.getLong(4), in, clearBytes, length, out);
            assertThat(bytesOf(out, clearBytes, length + AesGcm.TAG_BYTES)).isEqualTo(hex(result));

            for (int bit = 0; bit < hex(clear + result).length * Byte.SIZE; bit++) {
                byte[] altered = hex(clear + result);
                altered[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
                assertThat(cipher.decrypt(
                                nonce.getInt(0),
                                nonce.getLong(4),
                                new UnsafeBuffer(altered),
                                0,
                                clearBytes,
                                length,
                                out))
                        .isFalse();
            }
            in.putBytes(3, hex(clear + result));
            assertThat(cipher.decrypt(nonce.getInt(0), nonce.getLong(4), in, 3, clearBytes, length, out))
                    .isTrue();
            assertThat(bytesOf(out, clearBytes, length)).isEqualTo(hex(plain));
        }
    }

    @ParameterizedTest
    @EnumSource
    void libraryAgreesWithTheJdkAtEveryLengthAndAfterEveryChangeOfKeyAndEveryForgery(Library library) {
        assumeTrue(isInstalled(library));
        SplittableRandom random = new SplittableRandom(1);
        AesGcm jdk = new JdkAesGcm();
        AesGcm cipher = library.newCipher();
        for (int i = 0; i < 1600; i++) {
            byte[] message = new byte[24 + (i < 1550 ? i : random.nextInt(65_000))];
            random.nextBytes(message);
            if (i % 7 == 0) {
                jdk.setKey(Arrays.copyOf(message, AesGcm.KEY_BYTES));
                cipher.setKey(Arrays.copyOf(message, AesGcm.KEY_BYTES));
            }
            in.putBytes(0, message);
            int end = message.length + AesGcm.TAG_BYTES;

            jdk.encrypt(i, -i, in, 24, message.length, out);
            byte[] expected = bytesOf(out, 24, end);
            out.setMemory(0, end, (byte) 0);
            cipher.encrypt(i, -i, in, 24, message.length, out);

            assertThat(bytesOf(out, 24, end)).isEqualTo(expected);

            out.putBytes(0, message, 0, 24);
            for (DirectBuffer from : List.of(out, new UnsafeBuffer(bytesOf(out, 0, end)))) {
                assertThat(cipher.decrypt(i, 1 - i, from, 0, 24, message.length, in))
                        .isFalse();
                assertThat(cipher.decrypt(i, -i, from, 0, 24, message.length, in))
                        .isTrue();
                assertThat(bytesOf(in, 24, message.length)).isEqualTo(Arrays.copyOfRange(message, 24, message.length));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void libraryAllocatesNothingForAMessage(Library library) {
        assumeTrue(isInstalled(library));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AesGcm cipher = library.newCipher();
        cipher.setKey(hex(KEY));
        long allocatedBytes = 0;
        for (int round = 0; round < 2; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 10_000; i++) {
                cipher.encrypt(round, i, in, 24, 1400, out);
                boolean _ = cipher.decrypt(round, i, out, 0, 24, 1400, in);
            }
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;
        }

        assertThat(allocatedBytes).isLessThan(10_000);
    }

    @ParameterizedTest
    @CsvSource({"-1, 24, 24", "0, 25, 24", "0, -1, 24", "0, 24, 49", "25, 24, 24", "0, 24, 2147483647"})
    void rangeOutsideABufferNeverReachesTheLibrary(int offset, int clearBytes, int length) {
        assumeTrue(Libcrypto.versionInUse().isPresent());
        AesGcm cipher = Libcrypto.newCipher();
        cipher.setKey(hex(KEY));

        assertThatIndexOutOfBoundsException()
                .isThrownBy(() -> cipher.decrypt(0, 0, direct(64), offset, clearBytes, length, direct(64)));
    }

    @Test
    void libgcryptIsChosenOverOpenSsl30AndOverNoLaterOne() {
        assumeTrue(isInstalled(Library.OPEN_SSL) && isInstalled(Library.LIBGCRYPT));
        boolean isSlow = Library.OPEN_SSL.version().startsWith("OpenSSL 3.0.");

        assertThat(Libcrypto.versionInUse()).contains((isSlow ? Library.LIBGCRYPT : Library.OPEN_SSL).version());
    }

    /** This does not ask whether it passes its test, or a broken binding would only be skipped. */
    private static boolean isInstalled(Library library) {
        if (library == Library.OPEN_SSL) {
            return Libcrypto.OPENSSL != null;
        }
        return Libcrypto.GCRYPT != null
                && LibcFunction.in(Libcrypto.GCRYPT, "gcry_check_version", false)
                                .callLong(Libcrypto.text("1.10.0"), 0, 0, 0, 0, 0)
                        != 0;
    }

    private static List<AesGcm> everyCipher() {
        Stream<AesGcm> libraries =
                Stream.of(Library.values()).filter(AesGcmTest::isInstalled).map(Library::newCipher);
        return Stream.concat(Stream.of(new JdkAesGcm()), libraries).toList();
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }

    private static UnsafeBuffer direct(int bytes) {
        return new UnsafeBuffer(ByteBuffer.allocateDirect(bytes));
    }

    private static byte[] bytesOf(UnsafeBuffer buffer, int from, int to) {
        byte[] bytes = new byte[to - from];
        buffer.getBytes(from, bytes);
        return bytes;
    }
}
