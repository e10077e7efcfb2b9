package io.kestrel.archive;

import java.util.Objects;

/**
 * A committed position up to which this disk has had the log, in a file of its own. No truncation goes below it, so a log
 * that ends earlier has been damaged, whatever is or is not left beyond the break.
 *
 * <p>The record trails the log, and no message waits for it. Whoever advances it holds this object's lock from before it
 * looks at the log, so that nothing is recorded of a log that has been set aside meanwhile.
 */
public final class CommitRecord implements AutoCloseable {
    public static final String FILE = "committed";

    private static final RecordType<Commit> TYPE = new RecordType<>(FILE, Commit::read, Commit::write);

    /** Within a history, epoch and position only rise. It is mutable, as a hundred are written each second. */
    private static final class Commit {
        long history;
        int epoch;
        long position;

        static Commit read(Fields in) {
            return new Commit().set(in.nextLong(), (int) in.nextLong(), in.nextLong());
        }

        void write(Fields out) {
            out.putLong(history).putLong(epoch).putLong(position);
        }

        Commit set(long newHistory, int newEpoch, long newPosition) {
            history = newHistory;
            epoch = newEpoch;
            position = newPosition;
            return this;
        }
    }

    private final Disk disk;
    private final Slots<Commit> file;
    private final Commit commit;

    /** The last write failed, and is to be made again. */
    private boolean isUnsaved;

    public CommitRecord(SmallFiles files) {
        this.disk = files.disk();
        this.file = files.open(TYPE);
        this.commit = Objects.requireNonNullElseGet(file.read(), Commit::new);
    }

    /** 0 if nothing is recorded of that history. */
    public synchronized long position(long history) {
        return commit.history == history ? commit.position : 0;
    }

    /** That of the batch which ends at {@link #position}. */
    public synchronized int epoch(long history) {
        return commit.history == history ? commit.epoch : 0;
    }

    /** Returns false if as much is recorded already, and otherwise true once the new record is durable. */
    public synchronized boolean advance(long history, int epoch, long position) {
        boolean isNews = epoch != epoch(history) ? epoch > epoch(history) : position > position(history);
        if (isNews) {
            commit.set(history, epoch, position);
        }
        if (!isNews && !isUnsaved) {
            return false;
        }
        isUnsaved = true;
        file.writeAndKeepOpen(commit);
        isUnsaved = false;
        return true;
    }

    /** For the start, before any other thread runs. */
    public Slots<?> file() {
        return file;
    }

    /** Before the log is set aside. That may be for want of room, and deleting takes none. */
    synchronized void clear() {
        if (commit.position != 0) {
            close();
            disk.delete(FILE);
            disk.syncFolder();
            commit.set(0, 0, 0);
            isUnsaved = false;
        }
    }

    @Override
    public synchronized void close() {
        file.close();
    }
}
