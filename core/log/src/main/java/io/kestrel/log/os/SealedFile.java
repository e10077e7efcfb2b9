package io.kestrel.log.os;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A file in memory that nobody can cut short, not even its maker: a memfd with {@code F_SEAL_SHRINK}. Touching a mapping beyond its
 * file's end raises SIGBUS, so no other kind is safe to map when it comes from a process that is not trusted.
 */
final class SealedFile {
    private static final int MFD_CLOEXEC_ALLOW_SEALING = 3;
    private static final int F_ADD_SEALS = 1033;
    private static final int F_GET_SEALS = 1034;
    private static final int F_SEAL_SHRINK = 2;
    private static final int F_SEAL_WRITE = 8;
    private static final int F_SEAL_FUTURE_WRITE = 0x10;
    private static final long TMPFS_MAGIC = 0x0102_1994;
    private static final int STATFS_BYTES = 128;

    private static final LibcFunction MEMFD_CREATE = LibcFunction.named("memfd_create");
    private static final LibcFunction FCNTL = LibcFunction.named("fcntl");
    private static final LibcFunction FSTATFS = LibcFunction.named("fstatfs");

    private SealedFile() {}

    /** Returns its descriptor. The name only labels it in {@code /proc}. */
    static int create(String name, int bytes) {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = MEMFD_CREATE.attempt(arena.allocateFrom(name).address(), MFD_CLOEXEC_ALLOW_SEALING);
        }
        LibcFunction.require(descriptor, "create " + name);
        int result = Descriptors.reserve(descriptor, bytes);
        result = result < 0 ? result : FCNTL.attempt(descriptor, F_ADD_SEALS, F_SEAL_SHRINK);
        if (result < 0) {
            Descriptors.close(descriptor);
            throw LibcFunction.failure("reserve " + bytes + " bytes for " + name, -result);
        }
        return descriptor;
    }

    /**
     * Maps a sender's file, or returns null if it is not of this kind and size. It then forbids all writing but through the
     * mappings that there are. That rules out punching holes, for which a fault on this mapping would have to wait.
     */
    static Mapping adopt(int descriptor, int bytes) {
        if (!is(descriptor, bytes)) {
            return null;
        }
        Mapping mapping = new Mapping(Pages.shared(descriptor, bytes, true, false));
        int result = FCNTL.attempt(descriptor, F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
        // Linux has that seal from 5.1.
        if (result < 0 && result != -Descriptors.EINVAL) {
            mapping.close();
            return null;
        }
        return mapping;
    }

    /** Whether a sender's file is of this kind and that size. */
    static boolean is(int descriptor, int bytes) {
        return isSealed(descriptor) && length(descriptor) == bytes;
    }

    /** Whether any process still has the file mapped for writing. The kernel refuses to seal it against writes for exactly that long. */
    static boolean hasWriter(int descriptor) {
        return FCNTL.attempt(descriptor, F_ADD_SEALS, F_SEAL_WRITE) == -Descriptors.EBUSY;
    }

    /** Not by seeking, which waits for a lock that the sender shares. Zero if it cannot be found. */
    private static long length(int descriptor) {
        return new File("/proc/self/fd/" + descriptor).length();
    }

    /** A memfd of huge pages is refused, as a hole that is punched in it may find no page to fill it. */
    private static boolean isSealed(int descriptor) {
        int seals = FCNTL.attempt(descriptor, F_GET_SEALS);
        if (seals < 0 || (seals & F_SEAL_SHRINK) == 0) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment system = arena.allocate(STATFS_BYTES, Long.BYTES);
            return FSTATFS.attempt(descriptor, system.address()) == 0
                    && system.get(ValueLayout.JAVA_LONG, 0) == TMPFS_MAGIC;
        }
    }
}
