package io.kestrel.transport;

/**
 * Lets any thread close an object that one thread at a time uses. The user brackets each call with {@link #enter} and {@link
 * #exit}, and another thread's {@link #close} never releases the object's resources in between.
 */
@FunctionalInterface
public interface CloseGuard {
    /** The result of {@link #enter}, to be passed to {@link #exit}. */
    enum Entry {
        /** The object is closed, and the call must not touch its resources. */
        REFUSED,
        OUTERMOST,
        /** The call comes from a callback of another call. */
        NESTED
    }

    default Entry enter() {
        return Entry.OUTERMOST;
    }

    default void exit(Entry entry) {}

    /** Releases the resources now, unless another thread is in a call. That thread then releases them as it leaves. */
    void close();
}
