package io.kestrel.service;

import io.kestrel.client.Delivery;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A service's output, as its readers see it. In the stream, what the service emitted is followed by a trailer of 8 little-endian bytes: the input's
 * position, with the top bit set if the input has more outputs, and the next bit set if it has more with the same topic.
 *
 * @param inputPosition the position of the message or event that caused it
 * @param isLast whether the input's outputs are complete with this one
 * @param isLastOfTopic the same, for a reader of this topic alone
 */
public record Output(byte[] bytes, long inputPosition, boolean isLast, boolean isLastOfTopic) {
    public static final int TRAILER_BYTES = Long.BYTES;

    public static final long MORE = 1L << 63;
    public static final long MORE_OF_TOPIC = 1L << 62;

    /** The message must be one of a service's client ID. */
    public static Output of(Delivery message) {
        return of(message.bytes());
    }

    /** From the bytes of a message of a service's client ID. */
    public static Output of(byte[] message) {
        int length = message.length - TRAILER_BYTES;
        long trailer = new UnsafeBuffer(message).getLong(length);
        return new Output(
                Arrays.copyOf(message, length),
                inputPositionIn(trailer),
                (trailer & MORE) == 0,
                (trailer & MORE_OF_TOPIC) == 0);
    }

    public static long inputPositionIn(long trailer) {
        return trailer & ~(MORE | MORE_OF_TOPIC);
    }
}
