package io.kestrel.cli.messages;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineReaderTest {
    @Test
    void lineEndsInLfOrCrlf() throws IOException {
        assertThat(lines("a\r\n\n\u00ff\0\nlast", 10)).containsExactly("a", "", "\u00ff\0", "last");
        assertThat(lines("a\n", 10)).containsExactly("a");
        assertThat(lines("", 10)).isEmpty();
    }

    @Test
    void fileAsWindowsSavesItGivesTheLinesOfTheCleanFile() throws IOException {
        String mark = "\u00ef\u00bb\u00bf";
        String clean = "four\n\na\rb\nlonger\n" + mark + "\n";

        assertThat(lines(mark + clean.replace("\n", "\r\n"), 4))
                .isEqualTo(lines(clean, 4))
                .containsExactly("four", "", "a\rb", "long", mark);
        assertThat(lines(mark, 4)).isEmpty();
    }

    @Test
    void longLineIsNotShortenedByACarriageReturnWhereItIsCut() throws IOException {
        assertThat(lines("abc" + "\r".repeat(20) + "\n", 4)).containsExactly("abc\r");
    }

    @Test
    void textWithOtherLineEndsIsRefusedByName() {
        assertThatThrownBy(() -> lines("\u00ff\u00fea\0\n\0", 10)).hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> lines("a\rb\r", 10)).hasMessageContaining("bare CR");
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
