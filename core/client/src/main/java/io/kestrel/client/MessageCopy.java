package io.kestrel.client;

import io.kestrel.log.Ring;
import io.kestrel.log.Topic;
import io.kestrel.transport.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** All that a resend must repeat, for a message that is kept outside the outbox. */
final class MessageCopy {
    static final Comparator<MessageCopy> ORDER = Comparator.<MessageCopy>comparingLong(copy -> copy.seq)
            .thenComparingLong(copy -> copy.topic)
            .thenComparing(copy -> copy.bytes, Arrays::compare);

    final long seq;
    final long topic;
    final byte[] bytes;

    /** The outcomes that the next answer to this copy decides, and some that have timed out. */
    final List<OutcomeQueue.Entry> awaitedBy = new ArrayList<>(0);

    MessageCopy(long seq, long topic, byte[] bytes) {
        this.seq = seq;
        this.topic = topic;
        this.bytes = bytes;
    }

    /** Copies the message out of the request at that place. */
    static MessageCopy of(Ring ring, long request) {
        long topic = Request.topic(ring, request);
        byte[] bytes = new byte[Request.payloadBytes(ring, request) - Topic.bytes(topic)];
        ring.get(request + Request.HEADER_BYTES + Topic.bytes(topic), new UnsafeBuffer(bytes), 0, bytes.length);
        return new MessageCopy(Request.seq(ring, request), topic, bytes);
    }

    static MessageCopy of(long seq, long topic, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new MessageCopy(seq, topic, bytes);
    }

    /** Precedes every message with that number. */
    static MessageCopy before(long seq) {
        return new MessageCopy(seq, Long.MIN_VALUE, null);
    }

    int weightBytes() {
        return PendingMessage.weightBytes(bytes);
    }

    boolean isAwaited() {
        awaitedBy.removeIf(OutcomeQueue.Entry::isDecided);
        return !awaitedBy.isEmpty();
    }

    boolean matches(long otherTopic, DirectBuffer buffer, int offset, int length) {
        boolean isSame = topic == otherTopic && bytes.length == length;
        for (int i = 0; isSame && i < length; i++) {
            isSame = bytes[i] == buffer.getByte(offset + i);
        }
        return isSame;
    }
}
