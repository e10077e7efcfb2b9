package io.kestrel.transport;

import io.kestrel.log.Frame;
import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * The layout of what a connection writes into its pipe: a frame's header, the publisher's token, and the payload padded
 * to 8 bytes. Every request gets exactly one {@link Answer}, in order.
 */
public final class Request {
    public static final int HEADER_BYTES = 24;

    /** Where the token is. What precedes it is laid out as in a {@link Frame}. */
    public static final int TOKEN = Frame.HEADER_BYTES;

    /** Starts afresh with the leader of the epoch in {@code client}; {@code seq} numbers the attempt. */
    public static final int BEGIN = 1;

    /** A flag in the token of a {@link #BEGIN}: without it, a leader of 0.3.0 never answers {@link Answer#LOOKING_UP}. */
    public static final long TAKES_LOOKING_UP = 1;

    public static final int MESSAGE = 2;
    /** Takes over a client ID, with the ticket in {@code seq} and on the terms that {@link Open} describes. */
    public static final int OPEN = 3;
    /** Hands leadership to the node in {@code client} (any, if negative), if the epoch is still that in {@code seq}. */
    public static final int STEP_DOWN = 4;
    /** Revokes the key in {@code seq}. */
    public static final int REVOKE = 5;

    /** Asks the {@link HolderQuery} in {@code seq} about a client ID, and changes nothing. */
    public static final int ASK_HOLDER = 10;
    /** A message whose payload starts with its {@link Topic}. */
    public static final int TOPIC_MESSAGE = 16;

    /** In a revocation's {@code client}: it may use the reserve, which only a key with the nodes' ID can. */
    public static final int FROM_RESERVE = 1;

    /** The token of a message whose publisher has ended. The leader compares it with the stream, and never appends it. */
    public static final long NO_TOKEN = 0;

    /** How much a connection may have unanswered until a leader has told it its {@link Answer#CREDIT}. */
    public static final int FIRST_CREDIT_BYTES = 256 << 10;

    private static final int MIN_COST_BYTES = 32;

    /** The top bit of a request's type. */
    private static final int REPEAT = Integer.MIN_VALUE;

    private Request() {}

    public static int bytes(int payloadBytes) {
        return HEADER_BYTES + BitUtil.align(payloadBytes, Frame.ALIGNMENT);
    }

    /** What a request counts for in credit and in fair shares: its payload, but even a tiny one takes the leader's time. */
    public static int costBytes(int payloadBytes) {
        return Math.max(MIN_COST_BYTES, payloadBytes);
    }

    /** Also zeroes the request's last word, so the payload must be written afterwards. */
    public static void putHeader(Ring ring, long at, int type, int client, long seq, long token, int payloadBytes) {
        ring.putLong(at + bytes(payloadBytes) - Long.BYTES, 0);
        ring.putInt(at, Frame.word(type, payloadBytes));
        ring.putInt(at + 4, client);
        ring.putLong(at + 8, seq);
        ring.putLong(at + TOKEN, token);
    }

    public static int type(Ring ring, long at) {
        return Frame.typeOf(ring.getInt(at) & ~REPEAT);
    }

    public static boolean isMessage(int type) {
        return type == MESSAGE || type == TOPIC_MESSAGE;
    }

    /** The type of the frame that stores a message of that type. */
    public static int frameType(int type) {
        return type == MESSAGE ? Frame.MESSAGE : Frame.TOPIC_MESSAGE;
    }

    /** A message's topic, or {@link Topic#NONE}. */
    public static long topic(Ring ring, long at) {
        return type(ring, at) == TOPIC_MESSAGE ? ring.getLong(at + HEADER_BYTES) : Topic.NONE;
    }

    /**
     * Marks a message that follows an unanswered one under the same number. The leader only compares it, and never appends
     * it: if there was no room for the first, room that returns a moment later must not go to other bytes. A twin also
     * marks the messages that follow one which has yet to be compared.
     */
    public static void markRepeat(Ring ring, long at) {
        ring.putInt(at, ring.getInt(at) | REPEAT);
    }

    public static boolean isRepeat(Ring ring, long at) {
        return (ring.getInt(at) & REPEAT) != 0;
    }

    public static int payloadBytes(Ring ring, long at) {
        return Frame.payloadBytesOf(ring.getInt(at));
    }

    /** Whether the request carries the same topic and bytes as that frame. */
    public static boolean hasPayloadOf(Ring in, long request, DirectBuffer frames, int frame) {
        int bytes = payloadBytes(in, request);
        boolean same = frames.getInt(frame) == Frame.word(frameType(type(in, request)), bytes);
        for (int i = 0; same && i < bytes; i += Long.BYTES) {
            long difference = frames.getLong(frame + Frame.HEADER_BYTES + i) ^ in.getLong(request + HEADER_BYTES + i);
            same = difference << Byte.SIZE * Math.max(0, i + Long.BYTES - bytes) == 0;
        }
        return same;
    }

    public static int client(Ring ring, long at) {
        return ring.getInt(at + 4);
    }

    public static long seq(Ring ring, long at) {
        return ring.getLong(at + 8);
    }

    public static long token(Ring ring, long at) {
        return ring.getLong(at + TOKEN);
    }
}
