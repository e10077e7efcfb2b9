package io.kestrel.transport.os;

import io.kestrel.log.concurrent.PaddedLong;
import io.kestrel.log.os.Descriptors;
import io.kestrel.log.os.LibcFunction;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Where one thread sleeps until a descriptor is readable or another thread rings. */
final class Doorbell implements AutoCloseable {
    private static final int AWAKE = 0;
    private static final int ASLEEP = 1;
    private static final int RUNG = 2;

    // The memory holds a timespec, the eventfd's two words, and then struct pollfd[], the eventfd's first.
    private static final int ONE = 16;
    private static final int DRAINED = 24;
    private static final int POLLS = 32;
    private static final int POLL_BYTES = 8;
    private static final int POLL_EVENTS = 4;
    private static final int POLL_RESULT = 6;
    private static final short POLLIN = 1;

    private static final long SECOND_NS = 1_000_000_000;
    private static final int PR_SET_TIMERSLACK = 29;
    /** The default would make every sleep 50 microseconds too long. */
    private static final int TIMER_SLACK_NS = 1000;

    private static final LibcFunction EVENTFD = LibcFunction.named("eventfd");
    private static final LibcFunction PPOLL = LibcFunction.named("ppoll");
    private static final LibcFunction PRCTL = LibcFunction.named("prctl");
    private static final LibcFunction READ = LibcFunction.named("read");
    private static final LibcFunction WRITE = LibcFunction.named("write");

    private final PaddedLong state = new PaddedLong(AWAKE);
    private final int descriptor = LibcFunction.require(
            EVENTFD.attempt(0, Descriptors.O_NONBLOCK | Descriptors.O_CLOEXEC), "create an eventfd");
    private UnsafeBuffer memory;
    private int polls;
    private Thread sleeper;
    private boolean closed;

    Doorbell() {
        watch(new int[0]);
    }

    /** Replaces the descriptors that end a sleep. */
    synchronized void watch(int[] descriptors) {
        polls = 1 + descriptors.length;
        if (memory == null || memory.capacity() < POLLS + polls * POLL_BYTES) {
            memory = new UnsafeBuffer(ByteBuffer.allocateDirect(POLLS + 2 * polls * POLL_BYTES));
            memory.putLong(ONE, 1);
        }
        for (int i = 0; i < polls; i++) {
            memory.putInt(POLLS + i * POLL_BYTES, i == 0 ? descriptor : descriptors[i - 1]);
            memory.putShort(POLLS + i * POLL_BYTES + POLL_EVENTS, POLLIN);
        }
    }

    /** Returns false if none of the watched descriptors can be readable. */
    boolean sleep(long timeoutNs) {
        if (!state.compareAndSet(AWAKE, ASLEEP)) {
            state.set(AWAKE);
            return true;
        }
        if (sleeper != Thread.currentThread()) {
            sleeper = Thread.currentThread();
            PRCTL.call(PR_SET_TIMERSLACK, TIMER_SLACK_NS, 0);
        }
        memory.putLong(0, Math.max(0, timeoutNs) / SECOND_NS);
        memory.putLong(Long.BYTES, Math.max(0, timeoutNs) % SECOND_NS);
        int readable = PPOLL.call(memory.addressOffset() + POLLS, polls, memory.addressOffset());
        // This may swallow a ring, which is safe: the caller looks for work before it sleeps again.
        state.set(AWAKE);
        if (readable > 0 && memory.getShort(POLLS + POLL_RESULT) != 0) {
            READ.call(descriptor, memory.addressOffset() + DRAINED, Long.BYTES);
            readable--;
        }
        return readable != 0;
    }

    void ring() {
        // What the caller has published must be visible before it relies on an earlier ring,
        // which may be about to be used up.
        VarHandle.fullFence();
        if (state.get() != RUNG && state.getAndSet(RUNG) == ASLEEP) {
            signal();
        }
    }

    /** Under the lock, so that a late ring cannot write to whatever has reused the descriptor's number. */
    private synchronized void signal() {
        if (!closed) {
            WRITE.call(descriptor, memory.addressOffset() + ONE, Long.BYTES);
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            Descriptors.close(descriptor);
        }
    }
}
