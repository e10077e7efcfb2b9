package io.kestrel.log;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The layout of one message or record: type and payload length, client, sequence number, payload, and zeros up to a
 * multiple of 8 bytes.
 *
 * <p>A type from {@link #FIRST_OPTIONAL} on is optional: a reader that does not know it skips it. Any other unknown type stops
 * the reader. A record's payload may grow at its end, by fields that a reader may ignore.
 */
public final class Frame {
    public static final int HEADER_BYTES = 16;
    public static final int ALIGNMENT = 8;

    /** A client's message without a topic. */
    public static final int MESSAGE = 1;
    /** Its number is a committed position. Its own commit shows that a majority followed this leader after it was appended. */
    public static final int MARKER = 2;
    /** Hands a client ID to a new publisher. */
    public static final int FENCE = 3;
    /** All that is derived from the log before this segment. The log's clock is in the sequence number's place, or a negative number. */
    public static final int CHECKPOINT = 4;
    /** Withdraws the key whose ID is in the sequence number's place. */
    public static final int REVOCATION = 5;
    /** Its client's next messages are the copies of the twin whose token is in the sequence number's place. */
    public static final int TWIN = 6;

    /** Nothing more is taken from its client's twin whose generation is in the sequence number's place. */
    public static final int SHUT_OUT = 7;

    /** A message whose payload starts with 8 bytes for its topic. A message without a topic pays nothing for it. */
    public static final int TOPIC_MESSAGE = 16;

    /** Its payload is the next {@link MemberList}. */
    public static final int MEMBERS = 17;

    /** Raises the {@link ClusterVersion} to its number. A reader of an older version stops here. */
    public static final int CLUSTER_VERSION = 19;

    public static final int FIRST_OPTIONAL = 128;

    /** Its client's gateway has closed or fallen silent. Its number is that of the client's last message. See {@link Departure}. */
    public static final int GATEWAY_EVENT = FIRST_OPTIONAL;

    /** Written when a publisher has asked to see a time pass. Only its batch's timestamp matters. */
    public static final int TIME_EVENT = FIRST_OPTIONAL + 1;

    /** Begins a batch of messages if the last reading of the log's clock is 20 ms old, or in another segment. Its number is a new reading. */
    public static final int TIME = FIRST_OPTIONAL + 2;

    /** Precedes the messages of a batch whose timestamp no majority of wall clocks bore out. */
    public static final int UNCERTAIN_TIMESTAMP = FIRST_OPTIONAL + 3;

    /** Caps the key whose ID is in the sequence number's place. The client field has the bytes a second, or 0 to remove the cap. */
    public static final int KEY_CAP = FIRST_OPTIONAL + 4;

    /** Its payload says what an operator has ordered to expire, where the stream starts, and how much members keep. */
    public static final int EXPIRY = FIRST_OPTIONAL + 5;

    /**
     * Never in the log. In a filtered reader's copy of a batch it stands for frames that the source left out. Its client field counts the messages
     * among them, and its number is 1 if the batch's timestamp is uncertain.
     */
    public static final int SKIPPED = 255;

    /** Where a fence's payload has 8 bytes of flags, if it is that long. */
    public static final int FENCE_FLAGS = 72;

    /** A fence's flag, from the cluster's version 10: the program that had the client ID goes on, so this is no event. */
    public static final long QUIET_FENCE = 1;

    public static final int CLIENT = 4;
    public static final int SEQ = 8;
    private static final int LENGTH_BITS = 24;

    private Frame() {}

    /**
     * Whoever acts on the log calls this for each frame that is not a message.
     *
     * @throws UnknownFormatException if the batch's current frame is mandatory and unknown, or a checkpoint with such a section
     */
    public static void requireReadable(Batch frame) {
        switch (frame.type()) {
            case MESSAGE, TOPIC_MESSAGE, MARKER, FENCE, REVOCATION, TWIN, SHUT_OUT, MEMBERS -> {}
            case CLUSTER_VERSION -> ClusterVersion.requireReadable(frame.seq());
            case CHECKPOINT -> Checkpoint.requireReadable(frame);
            default -> {
                if (frame.type() < FIRST_OPTIONAL) {
                    throw new UnknownFormatException("a record of type " + frame.type(), frame.framePosition());
                }
            }
        }
    }

    public static boolean isMessage(int type) {
        return type == MESSAGE || type == TOPIC_MESSAGE;
    }

    /** Whether a frame of that type may be an event. */
    public static boolean isEvent(int type) {
        return type == FENCE || type == GATEWAY_EVENT || type == TIME_EVENT;
    }

    /** Whether subscribers that ask for events are shown the batch's current frame. */
    public static boolean isEvent(Batch frame) {
        return isEvent(frame.type()) && !(frame.type() == FENCE && isQuietFence(frame));
    }

    private static boolean isQuietFence(Batch fence) {
        return fence.payloadBytes() > FENCE_FLAGS
                && (fence.buffer().getLong(fence.payloadOffset() + FENCE_FLAGS) & QUIET_FENCE) != 0;
    }

    /** How much of the stream a frame with that payload takes. */
    public static int bytes(int payloadBytes) {
        return HEADER_BYTES + BitUtil.align(payloadBytes, ALIGNMENT);
    }

    public static int word(int type, int payloadBytes) {
        return type << LENGTH_BITS | payloadBytes;
    }

    public static int typeOf(int word) {
        return word >>> LENGTH_BITS;
    }

    public static int payloadBytesOf(int word) {
        return word & (1 << LENGTH_BITS) - 1;
    }

    public static int payloadBytes(DirectBuffer buffer, int offset) {
        return payloadBytesOf(buffer.getInt(offset));
    }

    public static int client(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset + CLIENT);
    }

    public static long seq(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + SEQ);
    }

    /** Writes the header of a {@link #SKIPPED} frame that takes that many bytes of the stream. */
    public static void putSkipped(
            MutableDirectBuffer buffer, int offset, int bytes, int messages, boolean isTimeUncertain) {
        buffer.putInt(offset, word(SKIPPED, bytes - HEADER_BYTES));
        buffer.putInt(offset + CLIENT, messages);
        buffer.putLong(offset + SEQ, isTimeUncertain ? 1 : 0);
    }

    /** Also zeroes the frame's last word, so the payload must be written afterwards. */
    public static void putHeader(
            MutableDirectBuffer buffer, int offset, int type, int client, long seq, int payloadBytes) {
        buffer.putLong(offset + bytes(payloadBytes) - Long.BYTES, 0);
        buffer.putInt(offset, word(type, payloadBytes));
        buffer.putInt(offset + CLIENT, client);
        buffer.putLong(offset + SEQ, seq);
    }
}
