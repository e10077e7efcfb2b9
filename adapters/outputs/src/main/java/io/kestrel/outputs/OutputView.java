package io.kestrel.outputs;

import io.kestrel.service.EarlyOutputs;
import io.kestrel.service.Output;
import org.agrona.DirectBuffer;

/** One output of a service. It and its bytes are valid only during the handler's call. */
public final class OutputView {
    /** The position of an output that is not known to be in the stream yet. */
    public static final long EARLY = -1;

    EarlyOutputs.Origin origin;

    private long number;
    private long position;
    private long topic;
    private DirectBuffer buffer;
    private int offset;
    private int length;

    OutputView() {}

    /** @param messageBytes with the trailer */
    OutputView wrap(long newNumber, long newPosition, long newTopic, DirectBuffer message, int at, int messageBytes) {
        number = newNumber;
        position = newPosition;
        topic = newTopic;
        buffer = message;
        offset = at;
        length = messageBytes - Output.TRAILER_BYTES;
        return this;
    }

    /** With the {@link #number}, this names the output. */
    public EarlyOutputs.Origin origin() {
        return origin;
    }

    /** Its sequence number under the service's client ID. */
    public long number() {
        return number;
    }

    /** Whether it comes from a copy, and has yet to be compared with the log. */
    public boolean isEarly() {
        return position == EARLY;
    }

    /** Its place in the stream, or {@link #EARLY}. */
    public long position() {
        return position;
    }

    public long topic() {
        return topic;
    }

    public DirectBuffer buffer() {
        return buffer;
    }

    public int offset() {
        return offset;
    }

    /** Of what the service emitted, without the trailer. */
    public int length() {
        return length;
    }

    /** A copy of what the service emitted. */
    public byte[] bytes() {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }

    /** As {@link Output#inputPosition}. */
    public long inputPosition() {
        return Output.inputPositionIn(trailer());
    }

    /** As {@link Output#isLast}. */
    public boolean isLast() {
        return (trailer() & Output.MORE) == 0;
    }

    /** As {@link Output#isLastOfTopic}. */
    public boolean isLastOfTopic() {
        return (trailer() & Output.MORE_OF_TOPIC) == 0;
    }

    private long trailer() {
        return buffer.getLong(offset + length);
    }
}
