package io.kestrel.archive.cold;

import io.kestrel.log.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One cluster's objects in a folder or a bucket. Every call may block for long, may come from any thread, and fails with
 * {@link UncheckedIOException}; one that failed may still take effect. Buffers come from {@link
 * Memory#allocate}.
 */
public interface Store extends AutoCloseable {
    /** What {@link #get} returns for an object that is not there. */
    int MISSING = -1;

    /** For a refusal that callers should take as they take an outage. */
    static UncheckedIOException failure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }

    /** Creates or replaces an object, whole or not at all. It is durable when this returns. */
    void put(String name, UnsafeBuffer from, int length);

    /** Reads into the start of the buffer. Returns how many bytes, which is fewer than asked only at the object's end. */
    int get(String name, long offset, UnsafeBuffer into, int length);

    /** Creates an object that says something just by being there. */
    default void putMark(String name, Memory memory) {
        put(name, memory.allocate(Long.BYTES), 1);
    }

    default boolean has(String name, Memory memory) {
        return get(name, 0, memory.allocate(Long.BYTES), 1) != MISSING;
    }

    /** The first names in their natural order. */
    default List<String> list(int limit) {
        return list("", limit);
    }

    /**
     * The first names that sort after that text, in their natural order. Expiry and a restore rest on this, so an implementation
     * sorts the names itself, and does not rely on the order in which a server or a file system gives them.
     */
    List<String> list(String after, int limit);

    /** Does nothing if there is no such object. Fails if it is a segment's, and is under a legal hold or another lock. */
    void delete(String name);

    /** Fails if {@link #delete} would find a lock, and changes nothing. A folder has no locks to ask about. */
    default void requireUnlocked(String name) {}

    /**
     * Deletes the objects of successive segments, and stops at the first that fails. A store may delete an index at the same time as
     * the next segment's data. Either way, the segments that can still be read have no gap.
     */
    default void deleteInOrder(List<String> names) {
        names.forEach(this::delete);
    }

    /** Where it is, for a message. */
    default String location() {
        return "the cold store";
    }

    /** Each of the stores that this one stands for, by itself. */
    default List<Store> copies() {
        return List.of(this);
    }

    /**
     * Has uploads to another host ask before they send, if the store can. The pacer is told how many bytes are waiting, and returns
     * at once how many of them may go, which may be none.
     */
    default void paceUploads(IntUnaryOperator pacer) {}

    /** Whether another store can take this one's place between two calls, as the folder under a mount does when the mount goes. */
    default boolean isMounted() {
        return false;
    }

    /**
     * Runs those calls, and has all that this thread makes to this store meanwhile reach one folder, or fail. So a write cannot land in
     * a bare mount point after a check that the mount had passed. It does not block by itself, and may be nested.
     */
    default <T> T pinned(Supplier<T> calls) {
        return calls.get();
    }

    /** As {@link #pinned}, with no result. */
    default void runPinned(Runnable calls) {
        Object _ = pinned(() -> {
            calls.run();
            return null;
        });
    }

    /** Whether calls have lately only hung. It does not block, and only a {@link StallBreaker} can tell. */
    default boolean isStalled() {
        return false;
    }

    /** Makes the calls that are waiting fail, if it can. */
    @Override
    default void close() {}
}
