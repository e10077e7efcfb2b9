package io.kestrel.log;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A view of one batch, and a cursor over its frames. A batch names its own position, so that the valid old batches of
 * a recycled segment are not mistaken for new ones, and its predecessor's checksum, so that a rewritten tail is not
 * joined to the remains of the old one. Zeros after the last frame are padding.
 */
public final class Batch {
    public static final int HEADER_BYTES = 40;

    static final int CRC = 0;
    static final int LENGTH = 4;
    static final int POSITION = 8;
    static final int PREVIOUS_CRC = 16;
    static final int EPOCH = 20;
    static final int TIME = 24;
    static final int MESSAGES_BEFORE = 32;

    private DirectBuffer buffer;
    private int offset;
    private int end;
    private long position;
    private int frame;
    private int nextFrame;
    private int word;

    /** Looks at a batch that has been verified, from before its first frame. */
    public Batch wrap(DirectBuffer newBuffer, int newOffset) {
        buffer = newBuffer;
        offset = newOffset;
        end = offset + buffer.getInt(offset + LENGTH);
        position = buffer.getLong(offset + POSITION);
        nextFrame = offset + HEADER_BYTES;
        return this;
    }

    /** Looks at the batch that holds the byte at that position, among the verified batches with which the buffer starts. */
    public Batch wrapHolding(DirectBuffer batches, long wanted) {
        wrap(batches, 0);
        while (end() <= wanted) {
            wrap(batches, end);
        }
        return this;
    }

    /** Zeroes both checksums in a copy of a header. They would give a filtered reader 64 bits of what it may not see. */
    public static void eraseChecksums(MutableDirectBuffer header, int offset) {
        header.putInt(offset + CRC, 0);
        header.putInt(offset + PREVIOUS_CRC, 0);
    }

    public long position() {
        return position;
    }

    public int length() {
        return end - offset;
    }

    public long end() {
        return position + length();
    }

    public int crc() {
        return buffer.getInt(offset + CRC);
    }

    public int previousCrc() {
        return buffer.getInt(offset + PREVIOUS_CRC);
    }

    public int epoch() {
        return buffer.getInt(offset + EPOCH);
    }

    public long timeNs() {
        return buffer.getLong(offset + TIME);
    }

    public long messagesBefore() {
        return buffer.getLong(offset + MESSAGES_BEFORE);
    }

    /** Moves to the next frame, if there is one. */
    public boolean nextFrame() {
        if (nextFrame >= end || (word = buffer.getInt(nextFrame)) == 0) {
            return false;
        }
        frame = nextFrame;
        nextFrame += Frame.bytes(payloadBytes());
        return true;
    }

    Batch moveToFrame(int frameOffset) {
        nextFrame = frameOffset;
        nextFrame();
        return this;
    }

    /** Moves on by that many frames, which the caller has seen to have the current one's type and length. */
    public void skipEqualFrames(int count) {
        int bytes = count * (nextFrame - frame);
        frame += bytes;
        nextFrame += bytes;
    }

    /** Moves to the next frame that is a message, and returns whether there is one. */
    public boolean skipToMessage() {
        while (nextFrame()) {
            if (isMessage()) {
                return true;
            }
        }
        return false;
    }

    public int type() {
        return Frame.typeOf(word);
    }

    public boolean isMessage() {
        return Frame.isMessage(type());
    }

    /** The current frame's topic, or {@link Topic#NONE}. */
    public long topic() {
        return type() == Frame.TOPIC_MESSAGE ? buffer.getLong(payloadOffset()) : Topic.NONE;
    }

    public int client() {
        return Frame.client(buffer, frame);
    }

    public long seq() {
        return Frame.seq(buffer, frame);
    }

    public long framePosition() {
        return position + frame - offset;
    }

    /** Where the current frame ends; before the first, where the header does. */
    public long frameEnd() {
        return position + nextFrame - offset;
    }

    public DirectBuffer buffer() {
        return buffer;
    }

    public int payloadOffset() {
        return frame + Frame.HEADER_BYTES;
    }

    public int payloadBytes() {
        return Frame.payloadBytesOf(word);
    }
}
