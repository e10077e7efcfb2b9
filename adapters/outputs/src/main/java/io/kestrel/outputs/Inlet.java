package io.kestrel.outputs;

import io.kestrel.log.Geometry;
import io.kestrel.service.EarlyOutputs;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Carries runs of consecutive outputs from copies' threads to a gateway's. A run that does not fit is dropped, as the log will have it, so no gateway
 * can slow a copy.
 */
final class Inlet {
    /** A run starts with these fields, and its {@link Entry entries} follow. */
    static final int FIRST_NUMBER = 0;

    static final int ENTRIES = 24;

    private static final int HISTORY = 8;
    private static final int INPUT_HISTORY = 16;
    private static final int RING_BYTES = 4 << 20;
    private static final int FULL_RUN_BYTES = 16 << 10;
    private static final int RUNS_PER_POLL = 64;
    private static final int RUN = 1;

    private final RingBuffer ring = new OneToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(RING_BYTES + RingBufferDescriptor.TRAILER_LENGTH)));
    private final UnsafeBuffer run =
            new UnsafeBuffer(new byte[FULL_RUN_BYTES + Entry.bytes(Geometry.MAX_PAYLOAD_BYTES)]);

    static boolean isFrom(EarlyOutputs.Origin origin, DirectBuffer buffer, int run) {
        return buffer.getLong(run + HISTORY) == origin.history()
                && buffer.getLong(run + INPUT_HISTORY) == origin.inputHistory();
    }

    /** Any thread. There is more than one writer only while one copy replaces another. */
    synchronized void write(EarlyOutputs outputs) {
        run.putLong(HISTORY, outputs.origin().history());
        run.putLong(INPUT_HISTORY, outputs.origin().inputHistory());
        int end = ENTRIES;
        while (outputs.next()) {
            if (end == ENTRIES) {
                run.putLong(FIRST_NUMBER, outputs.number());
            }
            int length = outputs.length();
            run.putLong(end + Entry.TOPIC, outputs.topic());
            run.putInt(end + Entry.LENGTH, length);
            outputs.buffer().getBytes(outputs.offset(), run.byteArray(), end + Entry.MESSAGE, length);
            end += Entry.bytes(length);
            if (end >= FULL_RUN_BYTES) {
                ring.write(RUN, run, 0, end);
                end = ENTRIES;
            }
        }
        if (end > ENTRIES) {
            ring.write(RUN, run, 0, end);
        }
    }

    /** For the gateway's thread. The buffer is off the heap, and the handler may write to its run. */
    int read(ControlledMessageHandler handler) {
        return ring.controlledRead(handler, RUNS_PER_POLL);
    }
}
