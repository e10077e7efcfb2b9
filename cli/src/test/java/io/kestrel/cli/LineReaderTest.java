package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineReaderTest {
    @Test
    void onlyANewlineEndsALine() throws IOException {
        assertThat(lines("a\r\n\n\u00ff\0\nlast", 10)).containsExactly("a\r", "", "\u00ff\0", "last");
        assertThat(lines("a\n", 10)).containsExactly("a");
        assertThat(lines("", 10)).isEmpty();
    }

    @Test
    void aLineThatSpansManyReadsIsCutAndTheNextIsWhole() throws IOException {
        assertThat(lines("x".repeat(1 << 20) + "\nnext\n", 100_000)).containsExactly("x".repeat(100_000), "next");
    }

    private static List<String> lines(String input, int keptBytes) throws IOException {
        LineReader reader = new LineReader(new ByteArrayInputStream(input.getBytes(ISO_8859_1)), keptBytes);
        List<String> lines = new ArrayList<>();
        for (byte[] line = reader.next(); line != null; line = reader.next()) {
            lines.add(new String(line, ISO_8859_1));
        }
        return lines;
    }
}
