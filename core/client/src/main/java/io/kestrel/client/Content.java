package io.kestrel.client;

import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import io.kestrel.transport.Request;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** A kept copy of all that a retry must repeat: a message's topic and its bytes. */
final class Content implements Comparable<Content> {
    final long topic;
    final byte[] bytes;

    Content(long topic, byte[] bytes) {
        this.topic = topic;
        this.bytes = bytes;
    }

    /** Copies the message out of the request at that place. */
    static Content of(Ring ring, long request) {
        long topic = Request.topic(ring, request);
        byte[] bytes = new byte[Request.payloadBytes(ring, request) - Topic.bytes(topic)];
        ring.get(request + Request.HEADER_BYTES + Topic.bytes(topic), new UnsafeBuffer(bytes), 0, bytes.length);
        return new Content(topic, bytes);
    }

    int weightBytes() {
        return PendingMessage.weightBytes(bytes);
    }

    @Override
    public int compareTo(Content other) {
        return topic != other.topic ? Long.compare(topic, other.topic) : Arrays.compare(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Content content && compareTo(content) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(topic) + Arrays.hashCode(bytes);
    }
}
