package io.kestrel.log.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.NanoClock;

/**
 * Linux's {@code CLOCK_BOOTTIME}: the time since the host was booted. Nobody can set it, and unlike {@link System#nanoTime} it goes on
 * while the host sleeps. The C library reads it without a system call. The offset of this process's time namespace is left out,
 * so that all processes with the same boot ID have the same clock.
 */
public final class BootClock implements NanoClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final long NAMESPACE_OFFSET_NS = readNamespaceOffsetNs();
    private static final LibcFunction CLOCK_GETTIME = LibcFunction.critical("clock_gettime");
    private static final ThreadLocal<MemorySegment> TIMESPEC =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

    @Override
    public long nanoTime() {
        MemorySegment timespec = TIMESPEC.get();
        if (CLOCK_GETTIME.call(CLOCK_BOOTTIME, timespec.address(), 0) != 0) {
            throw LibcFunction.failure("read CLOCK_BOOTTIME", LibcFunction.lastErrno());
        }
        return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0))
                + timespec.getAtIndex(JAVA_LONG, 1)
                - NAMESPACE_OFFSET_NS;
    }

    /** A kernel without time namespaces has no such file. */
    private static long readNamespaceOffsetNs() {
        try {
            Matcher line = Pattern.compile("boottime\\s+(-?\\d+)\\s+(\\d+)")
                    .matcher(Files.readString(Path.of("/proc/self/timens_offsets")));
            return line.find()
                    ? TimeUnit.SECONDS.toNanos(Long.parseLong(line.group(1))) + Long.parseLong(line.group(2))
                    : 0;
        } catch (IOException e) {
            return 0;
        }
    }
}
