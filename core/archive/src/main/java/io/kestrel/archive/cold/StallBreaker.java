package io.kestrel.archive.cold;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A circuit breaker for one store of a list. Once calls have waited for a while and none has returned, as on a mount that hangs,
 * further reads fail at once, so that readers turn to another store. Other calls still go through, and any that returns ends this.
 */
public final class StallBreaker implements Store {
    private static final long PATIENCE_SECONDS = 10;

    private final Store store;
    private final NanoClock clock;

    private int waitingCalls;
    private long silentSinceNs;

    private StallBreaker(Store store, NanoClock clock) {
        this.store = store;
        this.clock = clock;
    }

    /** The store's copies, each behind a breaker if there is another to turn to. */
    public static List<Store> aroundCopies(Store store, NanoClock clock) {
        List<Store> copies = store.copies();
        return copies.size() == 1
                ? copies
                : copies.stream()
                        .<Store>map(copy -> new StallBreaker(copy, clock))
                        .toList();
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        if (isStalled()) {
            throw Store.failure("the cold store " + location() + " has not answered for " + PATIENCE_SECONDS + " s");
        }
        return watch(() -> store.get(name, offset, into, length));
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        watchChange(() -> store.put(name, from, length));
    }

    @Override
    public List<String> list(String after, int limit) {
        return watch(() -> store.list(after, limit));
    }

    @Override
    public void delete(String name) {
        watchChange(() -> store.delete(name));
    }

    @Override
    public void requireUnlocked(String name) {
        watchChange(() -> store.requireUnlocked(name));
    }

    /** Not watched, since a healthy store may take longer than the breaker waits. */
    @Override
    public void deleteInOrder(List<String> names) {
        store.deleteInOrder(names);
    }

    @Override
    public String location() {
        return store.location();
    }

    @Override
    public boolean isMounted() {
        return store.isMounted();
    }

    @Override
    public <T> T pinned(Supplier<T> calls) {
        return store.pinned(calls);
    }

    private void watchChange(Runnable call) {
        Object _ = watch(() -> {
            call.run();
            return null;
        });
    }

    private <T> T watch(Supplier<T> call) {
        onCalled();
        try {
            return call.get();
        } finally {
            onReturned();
        }
    }

    @Override
    public synchronized boolean isStalled() {
        return waitingCalls > 0 && clock.nanoTime() - silentSinceNs >= TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    }

    private synchronized void onCalled() {
        silentSinceNs = waitingCalls++ == 0 ? clock.nanoTime() : silentSinceNs;
    }

    private synchronized void onReturned() {
        waitingCalls--;
        silentSinceNs = clock.nanoTime();
    }
}
