package io.kestrel.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The sections of a checkpoint that this release can read. A section is a tag of four ASCII letters, the length of its body,
 * and the body. As with the chunks of a PNG file, a tag that starts with a lower-case letter is optional: a reader that does
 * not know it skips it. Any other unknown tag stops the reader.
 */
public enum Section {
    CLIENTS("CLNT"),
    HOLDER_HISTORY("HIST"),
    SHUT_OUT_TWINS("SHUT"),
    EPOCHS("EPOC"),
    REVOKED_KEYS("RVOK"),
    STREAM_ID("STRM"),
    CLOCK("CLOK"),
    MEMBERS("MEMB"),
    CLUSTER_VERSION("VERS"),
    KEY_CAPS("caps"),
    EXPIRY("expi"),
    OPENING_TIMES("open"),
    DEPARTURES("evnt");

    public static final int HEADER_BYTES = 8;

    private static final int LENGTH = 4;
    private static final int LOWER_CASE_BIT = 0x20;
    private static final Section[] ALL = values();

    private final int tag;

    Section(String letters) {
        this.tag = ByteBuffer.wrap(letters.getBytes(StandardCharsets.US_ASCII))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
    }

    /** Returns where the body goes. */
    public int putHeader(MutableDirectBuffer buffer, int header, int bodyBytes) {
        buffer.putInt(header, tag);
        buffer.putInt(header + LENGTH, bodyBytes);
        return header + HEADER_BYTES;
    }

    /** Where this section's body is in the buffer of the batch, whose current frame is a checkpoint; -1 if it has none. */
    public int find(Batch checkpoint) {
        for (int body = first(checkpoint); body >= 0; body = next(checkpoint, body)) {
            if (checkpoint.buffer().getInt(body - HEADER_BYTES) == tag) {
                return body;
            }
        }
        return -1;
    }

    /** The length of the body that starts there. */
    public static int bodyBytes(DirectBuffer buffer, int body) {
        return buffer.getInt(body - HEADER_BYTES + LENGTH);
    }

    static void requireMandatoryOnesKnown(Batch checkpoint) {
        DirectBuffer buffer = checkpoint.buffer();
        for (int body = first(checkpoint); body >= 0; body = next(checkpoint, body)) {
            int tag = buffer.getInt(body - HEADER_BYTES);
            if ((tag & LOWER_CASE_BIT) == 0 && !isKnown(tag)) {
                String name = buffer.getStringWithoutLengthAscii(body - HEADER_BYTES, Integer.BYTES);
                throw new UnknownFormatException("the checkpoint section " + name, checkpoint.framePosition());
            }
        }
    }

    private static boolean isKnown(int tag) {
        for (Section section : ALL) {
            if (section.tag == tag) {
                return true;
            }
        }
        return false;
    }

    private static int first(Batch checkpoint) {
        return bodyAfter(checkpoint, checkpoint.payloadOffset() + Checkpoint.HEAD_BYTES);
    }

    private static int next(Batch checkpoint, int body) {
        return bodyAfter(checkpoint, body + bodyBytes(checkpoint.buffer(), body));
    }

    /** Returns -1 at the checkpoint's end. */
    private static int bodyAfter(Batch checkpoint, int header) {
        int end = checkpoint.payloadOffset() + checkpoint.payloadBytes();
        if (header == end) {
            return -1;
        }
        int body = header + HEADER_BYTES;
        if (body > end || Integer.compareUnsigned(bodyBytes(checkpoint.buffer(), body), end - body) > 0) {
            throw new IllegalStateException(
                    "a section runs past the end of the checkpoint at position " + checkpoint.framePosition());
        }
        return body;
    }
}
