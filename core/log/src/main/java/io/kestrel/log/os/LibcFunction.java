package io.kestrel.log.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * A function of the C library. On 64-bit Linux, integers and pointers travel in registers and spare ones are ignored,
 * so every function is linked as taking six words: the JVM builds one stub for all, and no argument is an object.
 *
 * <p>This is a record so that the compiler treats the handle of a {@code static final} instance as a constant.
 */
@SuppressWarnings("restricted")
public record LibcFunction(String name, MethodHandle handle) {
    public static final boolean AARCH64 = System.getProperty("os.arch").equals("aarch64");

    private static final Linker LINKER = Linker.nativeLinker();
    private static final FunctionDescriptor SIX_WORDS =
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle WITH_ERRNO =
            LINKER.downcallHandle(SIX_WORDS, Linker.Option.captureCallState("errno"));
    private static final LibcFunction STRERROR = named("strerror");
    private static final LibcFunction ERRNO_LOCATION = named("__errno_location");

    static {
        // Linking on first use would overwrite the very errno that was asked for.
        int _ = lastErrno();
    }

    public static LibcFunction named(String name) {
        return in(LINKER.defaultLookup(), name, false);
    }

    /** For a function that returns within nanoseconds and never blocks. Its caller stays a Java thread, which saves about 7 ns. */
    public static LibcFunction critical(String name) {
        return in(LINKER.defaultLookup(), name, true);
    }

    /** A function of any library. */
    public static LibcFunction in(SymbolLookup library, String name, boolean isCritical) {
        Linker.Option[] options =
                isCritical ? new Linker.Option[] {Linker.Option.critical(false)} : new Linker.Option[0];
        return new LibcFunction(name, LINKER.downcallHandle(library.findOrThrow(name), SIX_WORDS, options));
    }

    /** Calls a function that returns a {@code long} or a pointer. Allocates nothing, even when interpreted. */
    public long callLong(long a, long b, long c, long d, long e, long f) {
        try {
            return (long) handle.invokeExact(a, b, c, d, e, f);
        } catch (Throwable t) {
            throw new IllegalStateException("cannot call " + name, t);
        }
    }

    /** Calls a function that returns an {@code int}. Allocates nothing. */
    public int call(long a, long b, long c, long d, long e, long f) {
        return (int) callLong(a, b, c, d, e, f);
    }

    public int call(long a, long b, long c) {
        return call(a, b, c, 0, 0, 0);
    }

    public int call(long a) {
        return call(a, 0, 0, 0, 0, 0);
    }

    /** Off the hot path: returns a function's {@code int} result, or its exact errno negated. */
    public int attempt(long... arguments) {
        long[] w = Arrays.copyOf(arguments, 6);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
            int result = (int) (long) WITH_ERRNO.invokeExact(address(name), errno, w[0], w[1], w[2], w[3], w[4], w[5]);
            return result < 0 ? -errno.get(ValueLayout.JAVA_INT, 0) : result;
        } catch (Throwable t) {
            throw new IllegalStateException("cannot call " + name, t);
        }
    }

    /** Passes on a result of {@link #attempt}, unless it is an error. */
    public static int require(int result, String action) {
        if (result < 0) {
            throw failure(action, -result);
        }
        return result;
    }

    /** This thread's errno. The JVM may have overwritten it since the call, so it is fit only to word a message. */
    public static int lastErrno() {
        return MemorySegment.ofAddress(ERRNO_LOCATION.callLong(0, 0, 0, 0, 0, 0))
                .reinterpret(Integer.BYTES)
                .get(ValueLayout.JAVA_INT, 0);
    }

    public static UncheckedIOException failure(String action, int errno) {
        String message = "cannot " + action + ": " + describe(errno);
        return new UncheckedIOException(message, new IOException(message));
    }

    static String describe(int errno) {
        return MemorySegment.ofAddress(STRERROR.callLong(errno, 0, 0, 0, 0, 0))
                .reinterpret(Integer.MAX_VALUE)
                .getString(0);
    }

    private static MemorySegment address(String name) {
        return LINKER.defaultLookup().findOrThrow(name);
    }
}
