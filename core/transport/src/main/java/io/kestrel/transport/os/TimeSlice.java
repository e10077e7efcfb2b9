package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * From Linux 6.12, a thread that wakes takes the core from one that has asked for a longer slice. Neither gets more or less of the core in
 * all. See journal/the-core-that-finishes-writes.md.
 */
final class TimeSlice {
    static final long SHORT_NS = 100_000;
    /** Several times the default, which the kernel's worker that finishes every polled write has. */
    static final long LONG_NS = 12_000_000;

    private static final int SCHED_SETATTR = LibcFunction.AARCH64 ? 274 : 314;
    private static final int SCHED_GETATTR = SCHED_SETATTR + 1;
    private static final int SCHED_OTHER = 0;
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY = 4;
    private static final int RUNTIME = 24;
    private static final LibcFunction SYSCALL = LibcFunction.named("syscall");

    private TimeSlice() {}

    /** For the calling thread. The operator's choice of policy and priority stands, and a refusal costs only speed. */
    static void request(long sliceNs) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (SYSCALL.call(SCHED_GETATTR, 0, attributes.address(), ATTRIBUTES_BYTES, 0, 0) == 0
                    && attributes.get(ValueLayout.JAVA_INT, POLICY) == SCHED_OTHER) {
                attributes.set(ValueLayout.JAVA_LONG, RUNTIME, sliceNs);
                SYSCALL.call(SCHED_SETATTR, 0, attributes.address(), 0, 0, 0);
            }
        }
    }
}
