package io.kestrel.consensus;

import org.agrona.DirectBuffer;

/**
 * An immutable value that each record of some type replaces. A leader appends such a record only once the one before is committed, so at
 * most one is ever in doubt, and a truncation undoes that one. Until the first record there is no value, and no section in a checkpoint.
 */
public abstract class LoggedValue<T> implements LogState {
    private static final long NONE_PENDING = Long.MAX_VALUE;

    private T latest;
    private volatile T committed;
    private long pendingPosition = NONE_PENDING;
    private long commit;

    LoggedValue() {}

    /** Null if the log has none. */
    public final T latest() {
        return latest;
    }

    /** For any thread: null if none is known to be committed. */
    public final T committed() {
        return committed;
    }

    /** Whether the log holds a value that is not known to be committed. */
    public final boolean isChanging() {
        return pendingPosition != NONE_PENDING;
    }

    @Override
    public final void truncate(long position) {
        if (position <= pendingPosition) {
            latest = committed;
            pendingPosition = NONE_PENDING;
        }
    }

    @Override
    public final void onCommit(long position) {
        commit = position;
        if (commit > pendingPosition) {
            committed = latest;
            pendingPosition = NONE_PENDING;
        }
    }

    @Override
    public final void clear() {
        latest = null;
        committed = null;
        pendingPosition = NONE_PENDING;
    }

    @Override
    public final boolean hasSection() {
        return latest != null;
    }

    @Override
    public final void readSection(DirectBuffer buffer, int offset, int bytes) {
        latest = read(buffer, offset, bytes);
        committed = latest;
    }

    /** Reads what {@link #writeSection} wrote. */
    abstract T read(DirectBuffer buffer, int offset, int bytes);

    /** The record at that position has brought a new value. */
    final void onValue(T value, long position) {
        committed = latest;
        latest = value;
        pendingPosition = position;
        onCommit(commit);
    }
}
