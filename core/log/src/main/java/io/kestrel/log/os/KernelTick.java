package io.kestrel.log.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Linux's {@code CLOCK_REALTIME_COARSE}: the wall clock as of the kernel's last tick. It changes every 1 to 10 ms, and across any pause
 * or sleep, so it can be asked for each message whether time has passed. One thread at a time may use an instance.
 *
 * <p>The kernel keeps that time in a read-only page of every process, {@code [vvar]}, from which {@code clock_gettime} copies it. Reading it
 * there saves a foreign call, which costs as much as the rest of a delivery. The page's layout is not an interface, so the two words are
 * found by their value. Where they are not found, as in a time namespace, the function is called.
 */
public final class KernelTick implements NanoClock {
    private static final int CLOCK_REALTIME_COARSE = 5;
    private static final LibcFunction CLOCK_GETTIME = LibcFunction.critical("clock_gettime");
    private static final int TIMESPEC_BYTES = 2 * Long.BYTES;
    /** Later pages of the mapping may have no memory behind them. */
    private static final int SEARCHED_BYTES = 4096;
    /** A tick may come between the call and the search. */
    private static final int SEARCHES = 8;

    private static final long NOT_FOUND = 0;
    private static final long MAPPED_TIMESPEC = findMappedTimespec();

    private final UnsafeBuffer timespec = new UnsafeBuffer(ByteBuffer.allocateDirect(TIMESPEC_BYTES));

    /** A reading that races with the start of a new second may be off by that second, which callers take as a step. */
    @Override
    public long nanoTime() {
        return MAPPED_TIMESPEC == NOT_FOUND ? callNs() : timespecNs(MAPPED_TIMESPEC);
    }

    long callNs() {
        int _ = CLOCK_GETTIME.call(CLOCK_REALTIME_COARSE, timespec.addressOffset(), 0);
        return timespecNs(timespec.addressOffset());
    }

    private static long timespecNs(long address) {
        return UnsafeApi.getLongOpaque(null, address) * 1_000_000_000
                + UnsafeApi.getLongOpaque(null, address + Long.BYTES);
    }

    private static long findMappedTimespec() {
        long page = kernelPage();
        KernelTick tick = new KernelTick();
        for (int search = 0; page != NOT_FOUND && search < SEARCHES; search++) {
            long timeNs = tick.callNs();
            for (long at = page; at + TIMESPEC_BYTES <= page + SEARCHED_BYTES; at += Long.BYTES) {
                if (timespecNs(at) == timeNs) {
                    return at;
                }
            }
        }
        return NOT_FOUND;
    }

    private static long kernelPage() {
        try (Stream<String> mappings = Files.lines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
            return mappings.filter(line -> line.matches("\\S+ r--p 0+ 00:00 0 +\\[vvar]"))
                    .mapToLong(line -> Long.parseUnsignedLong(line, 0, line.indexOf('-'), 16))
                    .findFirst()
                    .orElse(NOT_FOUND);
        } catch (IOException | UncheckedIOException _) {
            return NOT_FOUND;
        }
    }
}
