package io.kestrel.log;

import org.agrona.MutableDirectBuffer;

/** The layout of a {@link Frame#GATEWAY_EVENT}'s payload. It also names the client's previous departure, so that it can be undone. */
public final class Departure {
    public static final int PAYLOAD_BYTES = 16;

    private static final int IS_CLOSED = 0;
    private static final int PREVIOUS_GENERATION = 4;
    private static final int PREVIOUS_SEQ = 8;

    private Departure() {}

    public static void write(
            MutableDirectBuffer buffer, int payload, boolean isClosed, int previousGeneration, long previousSeq) {
        buffer.putInt(payload + IS_CLOSED, isClosed ? 1 : 0);
        buffer.putInt(payload + PREVIOUS_GENERATION, previousGeneration);
        buffer.putLong(payload + PREVIOUS_SEQ, previousSeq);
    }

    /** Whether the gateway said that it was closing. Otherwise it fell silent. */
    public static boolean isClosed(Batch record) {
        return record.buffer().getInt(record.payloadOffset() + IS_CLOSED) != 0;
    }

    public static int previousGeneration(Batch record) {
        return record.buffer().getInt(record.payloadOffset() + PREVIOUS_GENERATION);
    }

    public static long previousSeq(Batch record) {
        return record.buffer().getLong(record.payloadOffset() + PREVIOUS_SEQ);
    }
}
