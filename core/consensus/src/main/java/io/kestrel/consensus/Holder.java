package io.kestrel.consensus;

import io.kestrel.log.Batch;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * What a fence says of the publisher that has a client ID. A fence's payload is the new holder and then the one that it replaces,
 * so a truncated fence holds all that is needed to undo it.
 *
 * @param beganNs as {@link ClientRecord#beganNs}
 * @param opener the ID of the key that made all of the client's fences, {@link #ANY_KEY}, or 0 if several keys did
 * @param history the ID of the history in which it opened
 */
record Holder(long token, long beganNs, long opener, long history) {
    static final int BYTES = 32;

    /** Where in a fence's payload the reading of the log's clock follows the two holders. */
    static final int FENCE_READING = 2 * BYTES;

    /** As an opener: the release that wrote the fence did not note the key, so the revocation of any key frees the unused ID. */
    static final long ANY_KEY = Long.MIN_VALUE;

    /** What an ID's first fence replaces. No holder has its history, not even one that a loss has ended. */
    static final Holder NOBODY = new Holder(0, ClientRecord.LONG_AGO, 0, -1);

    /** The holder from the batch's current frame on, which is a fence. */
    static Holder after(Batch fence) {
        return read(fence, 0);
    }

    static Holder before(Batch fence) {
        return read(fence, 1);
    }

    void write(MutableDirectBuffer buffer, int at) {
        buffer.putLong(at, token);
        buffer.putLong(at + 8, beganNs);
        buffer.putLong(at + 16, opener);
        buffer.putLong(at + 24, history);
    }

    private static Holder read(Batch fence, int index) {
        if (fence.payloadBytes() < 2 * BYTES) {
            return Format1.holder(fence, index);
        }
        DirectBuffer buffer = fence.buffer();
        int at = fence.payloadOffset() + index * BYTES;
        return new Holder(buffer.getLong(at), buffer.getLong(at + 8), buffer.getLong(at + 16), buffer.getLong(at + 24));
    }
}
