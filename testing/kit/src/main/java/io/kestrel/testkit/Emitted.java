package io.kestrel.testkit;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;

/**
 * One output of a service under test, as {@link io.kestrel.service.Output} describes it. Two are equal if their bytes and all else are.
 *
 * @param bytes what the service emitted, without the trailer
 */
public record Emitted(long topic, byte[] bytes, long inputPosition, boolean isLast, boolean isLastOfTopic) {
    /** The bytes, read as UTF-8. */
    public String text() {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Emitted that
                && topic == that.topic
                && Arrays.equals(bytes, that.bytes)
                && inputPosition == that.inputPosition
                && isLast == that.isLast
                && isLastOfTopic == that.isLastOfTopic;
    }

    @Override
    public int hashCode() {
        return Objects.hash(topic, Arrays.hashCode(bytes), inputPosition);
    }

    /** Its topic, and its bytes as text if they are printable, and otherwise in hexadecimal. */
    @Override
    public String toString() {
        boolean isText = text().chars().noneMatch(c -> Character.isISOControl(c) || c == '\uFFFD');
        return "topic " + topic + ": "
                + (isText ? text() : "0x" + HexFormat.of().formatHex(bytes));
    }
}
