package io.kestrel.transport;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A text as the values of several {@link Answer}s: its UTF-8, padded with zeros. */
public final class TextWords {
    private TextWords() {}

    public static long[] of(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        long[] words = new long[Math.ceilDiv(bytes.length, Long.BYTES)];
        ByteBuffer.wrap(Arrays.copyOf(bytes, words.length * Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words);
        return words;
    }

    public static String toText(long[] words) {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(words);
        return StandardCharsets.UTF_8.decode(bytes).toString().replace("\0", "");
    }
}
