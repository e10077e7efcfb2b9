package io.kestrel.transport.os;

import io.kestrel.transport.CloseGuard;
import java.lang.foreign.Arena;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Dekker's algorithm with an asymmetric fence, as in biased locking. Each side raises its flag and then reads the other's. The
 * user does so with no fence or atomic instruction, and a closer on another thread pays for both by making every thread fence.
 */
final class BiasedCloseGuard implements CloseGuard {
    /** The wait has a limit because the user may be waiting for the closer, as when a handler calls {@code System.exit}. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    /** Bound while a thread other than the user releases the resources. */
    static final ScopedValue<Boolean> ON_OTHER_THREAD = ScopedValue.newInstance();

    private final Runnable release;
    private final AtomicBoolean isInCall = new AtomicBoolean();
    private final AtomicBoolean isReleasing = new AtomicBoolean();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private volatile Thread user;
    private volatile boolean isClosing;

    BiasedCloseGuard(Runnable release) {
        this.release = release;
    }

    @Override
    public Entry enter() {
        if (user != Thread.currentThread()) {
            if (isClosing) {
                return Entry.REFUSED;
            }
            user = Thread.currentThread();
        }
        if (isInCall.getPlain()) {
            return Entry.NESTED;
        }
        // HotSpot's compilers keep an opaque store ahead of the read. The processor may not, which close() makes up
        // for.
        isInCall.setOpaque(true);
        if (isClosing) {
            exit(Entry.OUTERMOST);
            return Entry.REFUSED;
        }
        return Entry.OUTERMOST;
    }

    @Override
    public void exit(Entry entry) {
        if (entry == Entry.OUTERMOST) {
            isInCall.setRelease(false);
            if (isClosing) {
                releaseOnce();
            }
        }
    }

    @Override
    public void close() {
        isClosing = true;
        Thread last = user;
        if (last == null || last == Thread.currentThread() || isReleasing.get()) {
            releaseOnce();
            return;
        }
        // Closing a shared arena is a handshake with every thread: the JVM's counterpart of membarrier(2).
        Arena.ofShared().close();
        if (!isInCall.get()) {
            ScopedValue.where(ON_OTHER_THREAD, true).run(this::releaseOnce);
        }
        released.completeOnTimeout(null, PATIENCE_NS, TimeUnit.NANOSECONDS).join();
    }

    private void releaseOnce() {
        if (isReleasing.compareAndSet(false, true)) {
            try {
                release.run();
            } finally {
                released.complete(null);
            }
        }
    }
}
