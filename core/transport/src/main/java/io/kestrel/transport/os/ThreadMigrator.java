package io.kestrel.transport.os;

import io.kestrel.log.os.LibcFunction;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Moves the calling thread off a core that another thread wants. On a busy host, Linux hardly looks for an idle core when it wakes a
 * thread, and then parts the two only after one or more ticks of 4 ms. See journal/after-the-election.md.
 *
 * <p>The thread stays within the cores that the operator allows it, and has all of them again afterwards. A refusal costs only speed.
 */
final class ThreadMigrator {
    /** The kernel picks the next core without regard to its load, so the first may be busy too. */
    private static final int MAX_MOVES = 4;

    // The memory holds the allowed cores and a narrower set, each as a cpu_set_t, and then a struct rusage.
    private static final int SET_BYTES = 128;
    private static final int ALLOWED = 0;
    private static final int OTHERS = SET_BYTES;
    private static final int USAGE = 2 * SET_BYTES;
    private static final int INVOLUNTARY_SWITCHES = USAGE + 136;
    private static final int RUSAGE_THREAD = 1;

    private static final LibcFunction GETRUSAGE = LibcFunction.named("getrusage");
    private static final LibcFunction GETCPU = LibcFunction.named("sched_getcpu");
    private static final LibcFunction GETAFFINITY = LibcFunction.named("sched_getaffinity");
    private static final LibcFunction SETAFFINITY = LibcFunction.named("sched_setaffinity");

    private final UnsafeBuffer memory = new UnsafeBuffer(ByteBuffer.allocateDirect(INVOLUNTARY_SWITCHES + Long.BYTES));

    void leaveSharedCore() {
        int moves = 0;
        while (moves < MAX_MOVES && isCoreShared() && tryMove()) {
            moves++;
        }
    }

    /** Returns false if the thread may use no other core. */
    boolean tryMove() {
        int core = GETCPU.call(0);
        if (core < 0 || GETAFFINITY.call(0, SET_BYTES, memory.addressOffset() + ALLOWED) != 0) {
            return false;
        }
        memory.putBytes(OTHERS, memory, ALLOWED, SET_BYTES);
        int word = OTHERS + core / Long.SIZE * Long.BYTES;
        memory.putLong(word, memory.getLong(word) & ~(1L << core));
        boolean hasMoved = SETAFFINITY.call(0, SET_BYTES, memory.addressOffset() + OTHERS) == 0;
        if (hasMoved) {
            SETAFFINITY.call(0, SET_BYTES, memory.addressOffset() + ALLOWED);
        }
        return hasMoved;
    }

    /** The kernel counts a yield as a switch only if another thread took the core. */
    private boolean isCoreShared() {
        long before = involuntarySwitches();
        Thread.yield();
        return involuntarySwitches() != before;
    }

    private long involuntarySwitches() {
        GETRUSAGE.call(RUSAGE_THREAD, memory.addressOffset() + USAGE, 0);
        return memory.getLong(INVOLUNTARY_SWITCHES);
    }
}
