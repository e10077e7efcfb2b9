package io.kestrel.outputs;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/** The layout of one early output, which is the same in an {@link Inlet}'s runs and among the {@link Unconfirmed}. */
final class Entry {
    static final int TOPIC = 0;
    /** Of the message, with its trailer. */
    static final int LENGTH = 8;
    /** This field and the next are filled in when the output is taken. */
    static final int CRC = 12;

    static final int TAKEN_NS = 16;
    static final int MESSAGE = 24;

    private Entry() {}

    static int bytes(int messageBytes) {
        return MESSAGE + BitUtil.align(messageBytes, Long.BYTES);
    }

    static int bytes(DirectBuffer buffer, int entry) {
        return bytes(buffer.getInt(entry + LENGTH));
    }
}
