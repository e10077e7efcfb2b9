package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealTest {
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
        Seal seal = new Seal(counting(16));
        Seal.Scratch scratch = new Seal.Scratch(1472);
        seal.tag(new UnsafeBuffer(counting(1400)), 0, 1400, scratch);

        seal.tag(new UnsafeBuffer(length == 1000 ? new byte[length] : counting(length)), 0, length, scratch);

        HexFormat hex = HexFormat.of();
        assertThat(hex.toHexDigits(Long.reverseBytes(scratch.tagWord(0)))
                        + hex.toHexDigits(Long.reverseBytes(scratch.tagWord(1))))
                .isEqualTo(expected);
    }

    private static byte[] counting(int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) i;
        }
        return bytes;
    }
}
