package io.kestrel.client;

import io.kestrel.log.BatchRun;
import org.agrona.DirectBuffer;

/** A view of one delivered message. It and its bytes are valid only during the handler's call. */
public final class Message {
    private final BatchRun frames;
    /** From the log's offsets and counts to the positions and numbers that clients see. */
    long shift;

    long number;
    boolean isTimeUncertain;

    /** Whether {@link #decode} fills these for each frame. A lone handler is quicker if it reads only the fields that it wants. */
    private boolean isDecoded;

    private long position;
    private int client;
    private long seq;
    private long topic;
    private int offset;
    private int length;

    Message(BatchRun frames) {
        this.frames = frames;
    }

    /** A view of a copy of that message, which stays valid, for a test of a handler. Its next position follows from its length. */
    public static Message of(Delivery kept) {
        Message message = new Message(BatchRun.atMessage(
                kept.position(), kept.timeNs(), kept.client(), kept.seq(), kept.topic(), kept.bytes()));
        message.number = kept.number();
        message.isTimeUncertain = kept.isTimeUncertain();
        return message;
    }

    /** Reads the present frame's header once, for however many members of a group are handed it. */
    void decode() {
        isDecoded = true;
        position = frames.framePosition() + shift;
        client = frames.client();
        seq = frames.seq();
        topic = frames.topic();
        offset = frames.payloadOffset() + frames.topicBytes();
        length = frames.payloadBytes() - frames.topicBytes();
    }

    public long position() {
        return isDecoded ? position : frames.framePosition() + shift;
    }

    /** Where a subscriber that has handled this message resumes. */
    public long nextPosition() {
        return frames.frameEnd() + shift;
    }

    /** Its place among the stream's messages, counted from 1. Like positions, it jumps where a loss was accepted. */
    public long number() {
        return number;
    }

    public int client() {
        return isDecoded ? client : frames.client();
    }

    public long seq() {
        return isDecoded ? seq : frames.seq();
    }

    /** The topic that its publisher gave it, or {@link io.kestrel.log.Topic#NONE}. */
    public long topic() {
        return isDecoded ? topic : frames.topic();
    }

    /** When the leader sequenced it, in nanoseconds since 1970. It never goes back along the stream. */
    public long timeNs() {
        return frames.timeNs();
    }

    /** Whether {@link #timeNs} may be wrong by any amount, because no majority of the nodes' clocks was within two seconds of it. */
    public boolean isTimeUncertain() {
        return isTimeUncertain;
    }

    public DirectBuffer buffer() {
        return frames.buffer();
    }

    public int offset() {
        return isDecoded ? offset : frames.payloadOffset() + frames.topicBytes();
    }

    public int length() {
        return isDecoded ? length : frames.payloadBytes() - frames.topicBytes();
    }

    /** A copy of the payload. */
    public byte[] bytes() {
        byte[] bytes = new byte[length()];
        buffer().getBytes(offset(), bytes);
        return bytes;
    }
}
