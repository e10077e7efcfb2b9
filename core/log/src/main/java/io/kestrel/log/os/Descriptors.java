package io.kestrel.log.os;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** File descriptors, which Java's channels hide, and close whenever a thread is interrupted. */
public final class Descriptors {
    public static final int O_RDONLY = 0;
    public static final int O_RDWR = 2;
    public static final int O_CREAT = 0x40;
    public static final int O_EXCL = 0x80;
    public static final int O_NONBLOCK = 0x800;
    public static final int O_CLOEXEC = 0x80000;
    public static final int O_DIRECT = LibcFunction.AARCH64 ? 0x10000 : 0x4000;

    public static final int ENOENT = 2;
    public static final int ENXIO = 6;
    public static final int EAGAIN = 11;
    public static final int EACCES = 13;
    public static final int EBUSY = 16;
    public static final int EINVAL = 22;
    public static final int ENOSPC = 28;
    public static final int EDQUOT = 122;
    private static final int EINTR = 4;
    private static final int EOPNOTSUPP = 95;

    private static final int OWNER_ONLY = 0b110_000_000;
    private static final int SEEK_END = 2;
    private static final LibcFunction LSEEK = LibcFunction.named("lseek");
    private static final LibcFunction PREAD = LibcFunction.named("pread");
    private static final LibcFunction OPEN = LibcFunction.named("open");
    private static final LibcFunction CLOSE = LibcFunction.named("close");
    private static final LibcFunction FALLOCATE = LibcFunction.named("fallocate");
    private static final LibcFunction FTRUNCATE = LibcFunction.named("ftruncate");
    private static final LibcFunction GETDTABLESIZE = LibcFunction.named("getdtablesize");

    private Descriptors() {}

    /** How many this process may have open at present. */
    public static int limit() {
        return GETDTABLESIZE.call(0);
    }

    /** Returns a descriptor that child processes do not inherit, or the errno negated. A new file is private. */
    public static int open(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return OPEN.attempt(arena.allocateFrom(path.toString()).address(), flags | O_CLOEXEC, OWNER_ONLY);
        }
    }

    /** Gives a file its length, and its space where the file system can. Returns 0, or the errno negated. */
    public static int reserve(int descriptor, long bytes) {
        int result = bytes == 0 ? 0 : -EINTR;
        while (result == -EINTR) {
            result = FALLOCATE.attempt(descriptor, 0, 0, bytes);
        }
        return result == -EOPNOTSUPP ? resize(descriptor, bytes) : result;
    }

    /** Gives a file its length, but no space. Returns 0, or the errno negated. */
    static int resize(int descriptor, long bytes) {
        return FTRUNCATE.attempt(descriptor, bytes);
    }

    /** Negative if the file has none. */
    static long length(int descriptor) {
        return LSEEK.callLong(descriptor, 0, SEEK_END, 0, 0, 0);
    }

    /** Returns how many bytes it has read, or a negative number. */
    static long readFromStart(int descriptor, MemorySegment into) {
        return PREAD.callLong(descriptor, into.address(), into.byteSize(), 0, 0, 0);
    }

    public static void close(int descriptor) {
        CLOSE.call(descriptor);
    }
}
