package io.kestrel.archive.cold;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Several stores that are meant to hold the same stream, seen as one. An object is there if any of them has it. That an object is
 * absent, written or deleted takes the word of every store, and so does a listing, as the one that is down may hold the most.
 *
 * <p>Segments are read and written through {@link #copies}, since each store has its own index for a segment.
 */
public final class MirroredStore implements Store {
    private final List<Store> stores;
    private final Failover<Store> failover;

    private MirroredStore(List<Store> stores) {
        this.stores = stores;
        this.failover = new Failover<>(stores);
    }

    /** Returns the store itself if there is only one, and null if there is none. */
    public static Store of(List<? extends Store> stores) {
        return stores.size() > 1 ? new MirroredStore(List.copyOf(stores)) : stores.isEmpty() ? null : stores.getFirst();
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        failover.each(store -> store.put(name, from, length));
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        Integer found = failover.first(store -> {
            int count = store.get(name, offset, into, length);
            return count == MISSING ? null : count;
        });
        return found == null ? MISSING : found;
    }

    @Override
    public List<String> list(String after, int limit) {
        return stores.stream()
                .flatMap(store -> store.list(after, limit).stream())
                .sorted()
                .distinct()
                .limit(limit)
                .toList();
    }

    /** Stops at the first store that refuses, so that an object under a legal hold keeps as many of its copies as it can. */
    @Override
    public void delete(String name) {
        stores.forEach(store -> store.delete(name));
    }

    @Override
    public void requireUnlocked(String name) {
        stores.forEach(store -> store.requireUnlocked(name));
    }

    @Override
    public void deleteInOrder(List<String> names) {
        stores.forEach(store -> store.deleteInOrder(names));
    }

    @Override
    public String location() {
        return stores.stream().map(Store::location).collect(Collectors.joining(", "));
    }

    @Override
    public List<Store> copies() {
        return stores;
    }

    @Override
    public void paceUploads(IntUnaryOperator pacer) {
        stores.forEach(store -> store.paceUploads(pacer));
    }

    @Override
    public boolean isMounted() {
        return stores.stream().anyMatch(Store::isMounted);
    }

    @Override
    public void close() {
        stores.forEach(Store::close);
    }
}
