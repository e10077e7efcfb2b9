package io.kestrel.cli.messages;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * A payload as one line that is safe on a terminal. Visible characters in UTF-8 stay as they are. Every other byte, and
 * the backslash, becomes {@code \xNN}, so the line still determines the payload.
 */
final class PayloadText {
    private static final HexFormat ESCAPE = HexFormat.of().withPrefix("\\x");

    /** A payload that starts so would pass for one with a topic, so its first space is escaped. */
    private static final Pattern TOPIC = Pattern.compile("topic \\d+ ");

    private PayloadText() {}

    static String of(byte[] payload) {
        CharsetDecoder utf8 = StandardCharsets.UTF_8.newDecoder();
        ByteBuffer bytes = ByteBuffer.wrap(payload);
        CharBuffer decoded = CharBuffer.allocate(payload.length);
        StringBuilder text = new StringBuilder(payload.length);
        while (bytes.hasRemaining()) {
            boolean stoppedAtBadByte =
                    utf8.reset().decode(bytes, decoded.clear(), true).isError();
            decoded.flip().codePoints().forEach(character -> append(text, character));
            if (stoppedAtBadByte) {
                ESCAPE.formatHex(text, new byte[] {bytes.get()});
            }
        }
        if (TOPIC.matcher(text).lookingAt()) {
            text.replace("topic".length(), "topic ".length(), "\\x20");
        }
        return text.toString();
    }

    private static void append(StringBuilder text, int character) {
        if (isVisible(character) && character != '\\') {
            text.appendCodePoint(character);
        } else {
            ESCAPE.formatHex(text, Character.toString(character).getBytes(StandardCharsets.UTF_8));
        }
    }

    private static boolean isVisible(int character) {
        return switch (Character.getType(character)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR,
                    Character.PRIVATE_USE,
                    Character.UNASSIGNED -> false;
            default -> true;
        };
    }
}
