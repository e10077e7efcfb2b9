package io.kestrel.moldudp64;

import io.kestrel.feeds.Feed;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The layout of MoldUDP64 1.00. A header is followed by messages, each after its length. A heartbeat and a request are only a header. */
final class Packet {
    static final int HEADER_BYTES = 20;
    static final int LENGTH_BYTES = 2;

    /** The most that a UDP datagram holds. IP cuts one that exceeds the MTU into fragments. */
    static final int MAX_BYTES = 65_507;

    static final int MAX_MESSAGE_BYTES = MAX_BYTES - HEADER_BYTES - LENGTH_BYTES;

    // In the place of a count.
    static final int HEARTBEAT = 0;
    static final int END_OF_SESSION = 0xFFFF;

    private static final int NUMBER = Feed.SESSION_CHARACTERS;
    private static final int COUNT = NUMBER + Long.BYTES;

    private Packet() {}

    static void putHeader(MutableDirectBuffer buffer, int at, byte[] session, long number, int count) {
        buffer.putBytes(at, session);
        buffer.putLong(at + NUMBER, number, ByteOrder.BIG_ENDIAN);
        buffer.putChar(at + COUNT, (char) count, ByteOrder.BIG_ENDIAN);
    }

    static boolean hasSession(DirectBuffer buffer, int at, byte[] session) {
        for (int i = 0; i < session.length; i++) {
            if (buffer.getByte(at + i) != session[i]) {
                return false;
            }
        }
        return true;
    }

    static long number(DirectBuffer buffer, int at) {
        return buffer.getLong(at + NUMBER, ByteOrder.BIG_ENDIAN);
    }

    static int count(DirectBuffer buffer, int at) {
        return buffer.getChar(at + COUNT, ByteOrder.BIG_ENDIAN);
    }

    /** Of the message that starts there, with its length field. */
    static int blockBytes(DirectBuffer buffer, int at) {
        return LENGTH_BYTES + buffer.getChar(at, ByteOrder.BIG_ENDIAN);
    }
}
