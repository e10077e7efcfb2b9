package io.kestrel.log.os;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Memory mapped by hand: closing a shared {@link Arena} would stop every thread of the process for a handshake. */
@SuppressWarnings("restricted")
public final class Pages {
    static final int PAGE_BYTES = 4096;
    static final int HUGE_PAGE_BYTES = 2 << 20;

    private static final int PROT_NONE = 0;
    private static final int PROT_READ = 1;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MAP_POPULATE = 0x8000;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_REMOVE = 9;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final LibcFunction MMAP = LibcFunction.named("mmap");
    private static final LibcFunction MUNMAP = LibcFunction.named("munmap");
    private static final LibcFunction MADVISE = LibcFunction.named("madvise");

    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;
    private static final int POPULATE_BYTES = 32 << 20;
    private static final int MAX_POPULATE_THREADS = 8;

    private Pages() {}

    /** Zeroed memory that takes up only the pages that get used, and is freed by the collector. */
    public static UnsafeBuffer sparse(int bytes) {
        return anonymous(bytes, PAGE_BYTES, MADV_NOHUGEPAGE);
    }

    /** Gives the pages of a {@link #sparse} buffer back now. It reads as zeros from then on. */
    public static void discard(UnsafeBuffer sparse) {
        try {
            MADVISE.call(sparse.addressOffset(), sparse.capacity(), MADV_DONTNEED);
        } finally {
            Reference.reachabilityFence(sparse);
        }
    }

    /** Direct I/O pins a buffer page by page, so it is cheaper from huge pages. */
    static UnsafeBuffer huge(int bytes) {
        return anonymous(bytes, HUGE_PAGE_BYTES, MADV_HUGEPAGE);
    }

    /** The caller must {@link #unmap} it. */
    static UnsafeBuffer shared(int descriptor, int bytes, boolean writable, boolean populate) {
        int flags = MAP_SHARED | (populate ? MAP_POPULATE : 0);
        long hint = bytes >= POPULATE_BYTES ? freeHugePagesAddress(bytes) : 0;
        long address = map(hint, bytes, writable ? PROT_READ_WRITE : PROT_READ, flags, descriptor);
        return new UnsafeBuffer(
                MemorySegment.ofAddress(address).reinterpret(bytes).asByteBuffer());
    }

    /** Frees the pages of a shared file that are mapped there. It does nothing if the file system cannot. */
    static void punchHole(long address, long bytes) {
        // The kernel refuses a start inside a page, and its pages may have 16 or 64 KiB.
        long start =
                BitUtil.align(address, (long) LibcFunction.named("getpagesize").call(0));
        MADVISE.call(start, Math.max(0, address + bytes - start), MADV_REMOVE);
    }

    static void unmap(long address, long bytes) {
        MUNMAP.call(address, bytes, 0);
    }

    /**
     * Has a mapping's pages made, by several threads if it is large, as one needs a second for 256 MiB on a busy host. It is only
     * a head start: it does nothing before Linux 5.14, and stops quietly where the file system is full.
     */
    static void populate(UnsafeBuffer fresh) {
        if (fresh.capacity() >= POPULATE_BYTES) {
            collapse(fresh);
        }
        int threads = Math.min(MAX_POPULATE_THREADS, fresh.capacity() / POPULATE_BYTES);
        if (threads < 2) {
            MADVISE.call(fresh.addressOffset(), fresh.capacity(), MADV_POPULATE_WRITE);
            return;
        }
        long share = fresh.capacity() / threads & -PAGE_BYTES;
        try (ExecutorService pool = Executors.newThreadPerTaskExecutor(Thread::new)) {
            for (int i = 0; i < threads; i++) {
                long address = fresh.addressOffset() + i * share;
                pool.execute(() -> MADVISE.call(address, share, MADV_POPULATE_WRITE));
            }
        }
    }

    /** Takes the page faults of fresh memory now, and not on the message path. */
    static UnsafeBuffer touch(UnsafeBuffer fresh) {
        for (long at = 0; at < fresh.capacity(); at += PAGE_BYTES) {
            fresh.putByteVolatile((int) at, (byte) 0);
        }
        return fresh;
    }

    /**
     * Puts a shared mapping on huge pages, as far as the kernel (from Linux 6.1) can. They are made ten times faster than small
     * ones, and a disk takes a write from them as one piece. The kernel collapses only a range that has a page already.
     */
    private static void collapse(UnsafeBuffer fresh) {
        for (long at = 0; at < fresh.capacity(); at += HUGE_PAGE_BYTES) {
            MADVISE.call(fresh.addressOffset() + at, PAGE_BYTES, MADV_POPULATE_WRITE);
        }
        MADVISE.call(fresh.addressOffset(), fresh.capacity(), MADV_COLLAPSE);
    }

    /** Where that many bytes can be mapped from a huge page's start, unless another thread takes the place first. */
    private static long freeHugePagesAddress(int bytes) {
        long roomBytes = (long) bytes + HUGE_PAGE_BYTES;
        long room = MMAP.callLong(0, roomBytes, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0);
        if (room == -1) {
            return 0;
        }
        unmap(room, roomBytes);
        return BitUtil.align(room, HUGE_PAGE_BYTES);
    }

    private static UnsafeBuffer anonymous(int bytes, int alignment, int advice) {
        long mappedBytes = (long) bytes + alignment;
        long mapped = map(0, mappedBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1);
        MADVISE.call(mapped, mappedBytes, advice);
        return new UnsafeBuffer(MemorySegment.ofAddress((mapped + alignment - 1) & -alignment)
                .reinterpret(bytes, Arena.ofAuto(), _ -> unmap(mapped, mappedBytes))
                .asByteBuffer());
    }

    private static long map(long hint, long bytes, int protection, int flags, int descriptor) {
        long address;
        while ((address = MMAP.callLong(hint, bytes, protection, flags, descriptor, 0)) == -1) {
            int errno = LibcFunction.lastErrno();
            // Whoever cannot map a shared file uses UDP instead.
            if (descriptor >= 0 || !Shortage.waitsAfter(errno)) {
                throw LibcFunction.failure("map " + bytes + " bytes of memory", errno);
            }
        }
        return address;
    }
}
