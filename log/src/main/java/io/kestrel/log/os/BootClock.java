package io.kestrel.log.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Linux's {@code CLOCK_BOOTTIME}: the time since the host was booted. Nobody can set it, and unlike {@link System#nanoTime} it goes on
 * while the host sleeps. The C library reads it without a system call.
 */
public final class BootClock implements NanoClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final LibcFunction CLOCK_GETTIME = LibcFunction.critical("clock_gettime");
    private static final ThreadLocal<MemorySegment> TIMESPEC =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

    @Override
    public long nanoTime() {
        MemorySegment timespec = TIMESPEC.get();
        if (CLOCK_GETTIME.call(CLOCK_BOOTTIME, timespec.address(), 0) != 0) {
            throw LibcFunction.failure("read CLOCK_BOOTTIME", LibcFunction.lastErrno());
        }
        return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0)) + timespec.getAtIndex(JAVA_LONG, 1);
    }
}
