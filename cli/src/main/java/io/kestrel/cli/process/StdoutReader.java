package io.kestrel.cli.process;

import io.kestrel.log.os.LibcFunction;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells a pipe on standard output whose reader has left, which is no failure, from output that cannot be written. */
final class StdoutReader {
    private static final int STDOUT = 1;
    /** A {@code struct pollfd}, which starts with the descriptor. */
    private static final int POLL_BYTES = 8;

    private static final LibcFunction POLL = LibcFunction.named("poll");

    private final UnsafeBuffer pollRequest = new UnsafeBuffer(ByteBuffer.allocateDirect(POLL_BYTES));

    /** Asks the system, so that it shows even with nothing to write. With no events requested, only errors count. */
    boolean hasLeft() {
        pollRequest.putInt(0, STDOUT);
        return POLL.call(pollRequest.addressOffset(), 1, 0) > 0;
    }
}
