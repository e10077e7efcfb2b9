package io.kestrel.cli.messages;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PayloadTextTest {
    @Test
    void payloadCannotPassForATopic() {
        assertThat(PayloadText.of("topic 12 filled".getBytes(UTF_8))).isEqualTo("topic\\x2012 filled");
    }

    @Test
    void visibleTextStaysText() {
        assertThat(PayloadText.of("achète 5 € 株".getBytes(UTF_8))).isEqualTo("achète 5 € 株");
    }

    @Test
    void charactersThatSteerATerminalAreEscaped() {
        String rightToLeftOverride = Character.toString(0x202E);

        assertThat(PayloadText.of(("\033[2J\n\\\u009b" + rightToLeftOverride).getBytes(UTF_8)))
                .isEqualTo("\\x1b[2J\\x0a\\x5c\\xc2\\x9b\\xe2\\x80\\xae");
    }

    @Test
    void bytesThatAreNotUtf8AreEscaped() {
        assertThat(PayloadText.of(new byte[] {'a', (byte) 0xFF, 'b', (byte) 0xE2, (byte) 0x82}))
                .isEqualTo("a\\xffb\\xe2\\x82");
    }
}
