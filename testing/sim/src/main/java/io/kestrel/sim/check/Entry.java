package io.kestrel.sim.check;

import io.kestrel.log.Topic;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** One message of the stream. Its number counts from 1. Its payload is as stored, so it starts with the topic if there is one. */
public record Entry(long position, long number, long timeNs, int client, long seq, long topic, byte[] payload) {
    /** Simulated publishers use the topics below this number. */
    public static final int TOPICS = 8;

    /** A simulated publisher sends a payload's first 8 bytes as a topic if they are one, so a payload alone says what was offered. */
    public static long topicFor(byte[] payload) {
        long first = payload.length > Topic.BYTES ? new UnsafeBuffer(payload).getLong(0) : Topic.NONE;
        return first >= 0 && first < TOPICS ? first : Topic.NONE;
    }

    /** What a subscriber must be given. */
    public byte[] bytes() {
        return Arrays.copyOfRange(payload, Topic.bytes(topic), payload.length);
    }

    /** Where the frame after it starts. */
    public long end() {
        return position + StoredBatch.frameBytes(payload.length);
    }

    @Override
    public String toString() {
        return "message " + client + ":" + seq + " at " + position;
    }
}
