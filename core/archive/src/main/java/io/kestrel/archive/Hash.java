package io.kestrel.archive;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A SHA-256, as four big-endian words. */
public record Hash(long first, long second, long third, long fourth) {
    public static final int BYTES = 32;
    /** What the stream's first segment is chained to. */
    public static final Hash ORIGIN = new Hash(0, 0, 0, 0);

    /** @throws IllegalArgumentException unless it is 64 hex digits */
    public static Hash parse(String hex) {
        if (hex.length() != 2 * BYTES) {
            throw new IllegalArgumentException("a hash has 64 hex digits");
        }
        return read(new UnsafeBuffer(HexFormat.of().parseHex(hex)), 0);
    }

    public static Hash read(DirectBuffer buffer, int at) {
        return new Hash(
                buffer.getLong(at, ByteOrder.BIG_ENDIAN),
                buffer.getLong(at + 8, ByteOrder.BIG_ENDIAN),
                buffer.getLong(at + 16, ByteOrder.BIG_ENDIAN),
                buffer.getLong(at + 24, ByteOrder.BIG_ENDIAN));
    }

    public byte[] bytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(first)
                .putLong(second)
                .putLong(third)
                .putLong(fourth)
                .array();
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
