package io.kestrel.log.os;

import java.nio.ByteBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Linux's {@code CLOCK_REALTIME_COARSE}: the wall clock as of the kernel's last tick. It changes every 1 to 10 ms, and across any pause
 * or sleep. Reading it takes a sixth as long as reading a precise clock, so it can be asked for each message whether time has passed.
 * One thread at a time may use an instance.
 */
public final class KernelTick implements NanoClock {
    private static final int CLOCK_REALTIME_COARSE = 5;
    private static final LibcFunction CLOCK_GETTIME = LibcFunction.critical("clock_gettime");

    private final UnsafeBuffer timespec = new UnsafeBuffer(ByteBuffer.allocateDirect(2 * Long.BYTES));

    @Override
    public long nanoTime() {
        int _ = CLOCK_GETTIME.call(CLOCK_REALTIME_COARSE, timespec.addressOffset(), 0);
        return timespec.getLong(0) * 1_000_000_000 + timespec.getLong(Long.BYTES);
    }
}
