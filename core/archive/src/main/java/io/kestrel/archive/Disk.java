package io.kestrel.archive;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One node's data folder. Every call may block, may come from any thread, and fails with {@link
 * UncheckedIOException}. A call that fails never answers as if a file were absent.
 *
 * <p>What is assumed: until a file's {@code sync} returns, any of the blocks written to it may be lost or left as
 * garbage, but no others; until {@link #syncFolder} returns, any creation, rename or deletion may be.
 */
public interface Disk {
    /**
     * A write, a creation or a rename was refused for lack of space, and may be made again. Reserved space is no guard against this on a
     * copy-on-write file system, and {@link #freeBytes} knows nothing of a quota. A sync never fails so: whatever its reason,
     * it may have dropped the writes.
     */
    final class NoRoom extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        public NoRoom(UncheckedIOException failure) {
            super(failure.getMessage(), failure.getCause());
        }
    }

    /** A file could not be opened, as for want of a descriptor or a permission. That is no evidence that it is damaged or absent. */
    final class CannotOpen extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        public CannotOpen(UncheckedIOException failure) {
            super(failure.getMessage(), failure.getCause());
        }
    }

    /** Offsets and lengths of reads and writes are multiples of this, and so are their places in the buffer. */
    int blockBytes();

    /** Passes the name of each file that is wanted, in no order. A folder may have millions, so this holds none. The action must not change the folder. */
    void forEachName(Predicate<String> isWanted, Consumer<String> action);

    /** In order. */
    default List<String> list(Predicate<String> isWanted) {
        List<String> names = new ArrayList<>();
        forEachName(isWanted, names::add);
        names.sort(null);
        return names;
    }

    /** For a folder that is known to be small. */
    default List<String> list() {
        return list(_ -> true);
    }

    /** Whether it holds nothing, but for what a new file system has. */
    default boolean isEmpty() {
        return list().stream().allMatch("lost+found"::equals);
    }

    /** Whether {@link #list} would name it. */
    default boolean has(String name) {
        return !list(name::equals).isEmpty();
    }

    /** Returns null if there is no such file, and throws {@link CannotOpen} for any other failure. */
    File open(String name);

    /** Creates or replaces a file that reads as zeros, with its space reserved but not written. */
    File create(String name, long bytes);

    /** Replaces {@code to} atomically. Open files follow the rename. */
    void rename(String from, String to);

    /** Does nothing if there is no such file. */
    void delete(String name);

    void syncFolder();

    /** Makes durable what a killed process left in the file, which can be read but might not survive a power loss. */
    default void settle(String name) {
        try (File file = open(name)) {
            if (file != null) {
                file.sync();
            }
        }
    }

    long freeBytes();

    /** Whether a new file of that size can be made. It needs an inode as well as the bytes. */
    default boolean canCreate(long bytes) {
        return freeBytes() >= bytes;
    }

    /** An open file, used by one thread at a time, with buffers from {@link io.kestrel.log.Memory#allocate}. */
    interface File extends AutoCloseable {
        /** Returns how many bytes were read, which is fewer than asked only at the end of the file. */
        int read(long offset, UnsafeBuffer into, int at, int length);

        void write(long offset, UnsafeBuffer from, int at, int length);

        /**
         * As {@link #write}, for a caller that calls {@link #sync} next. It may do that sync's work, and so fail as a sync does, and
         * it may keep a core busy to finish sooner. Only one thread may call this on a disk's files.
         */
        default void writeUrgently(long offset, UnsafeBuffer from, int at, int length) {
            write(offset, from, at, length);
        }

        void sync();

        /** Whether the name that it was opened by is seen to lead to this file still. If that cannot be told, false. */
        boolean hasItsName();

        /**
         * A number that the file keeps through renames, changes of owner and reboots, and that a copy of it does not get, unless
         * its whole file system is copied block for block. Never 0.
         */
        long id();

        /** Whether the file is dated as last written before it was made, as a copy by {@code cp -a}, {@code tar} or {@code rsync -a} is. */
        boolean predatesItsBirth();

        @Override
        void close();
    }
}
