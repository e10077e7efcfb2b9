package io.kestrel.client;

import io.kestrel.log.Batch;
import org.agrona.DirectBuffer;

/** A view of one delivered message. It and its bytes are valid only during the handler's call. */
public final class Message {
    private final Batch batch;
    /** From the log's offsets and counts to the positions and numbers that clients see. */
    long shift;

    long number;
    boolean isTimeUncertain;

    Message(Batch batch) {
        this.batch = batch;
    }

    public long position() {
        return batch.framePosition() + shift;
    }

    /** Where a subscriber that has handled this message resumes. */
    public long nextPosition() {
        return batch.frameEnd() + shift;
    }

    /** Its place among the stream's messages, counted from 1. Like positions, it jumps where a loss was accepted. */
    public long number() {
        return number;
    }

    public int client() {
        return batch.client();
    }

    public long seq() {
        return batch.seq();
    }

    /** The topic that its publisher gave it, or {@link io.kestrel.log.Topic#NONE}. */
    public long topic() {
        return batch.topic();
    }

    /** When the leader sequenced it, in nanoseconds since 1970. It never goes back along the stream. */
    public long timeNs() {
        return batch.timeNs();
    }

    /** Whether {@link #timeNs} may be wrong by any amount, because no majority of the nodes' clocks was within two seconds of it. */
    public boolean isTimeUncertain() {
        return isTimeUncertain;
    }

    public DirectBuffer buffer() {
        return batch.buffer();
    }

    public int offset() {
        return batch.payloadOffset() + batch.topicBytes();
    }

    public int length() {
        return batch.payloadBytes() - batch.topicBytes();
    }

    /** A copy of the payload. */
    public byte[] bytes() {
        byte[] bytes = new byte[length()];
        buffer().getBytes(offset(), bytes);
        return bytes;
    }
}
