package io.kestrel.archive;

import java.util.Objects;

/**
 * A committed position up to which this disk has had the log, in a file of its own. No truncation goes below it, so a log
 * that ends earlier has been damaged, whatever is or is not left beyond the break.
 *
 * <p>It also holds the {@link TailHash}, which shows whether the unfinished segment was changed under its checksums.
 *
 * <p>From a reader's proof that the log lacks commits until the node has followed a leader, it holds the proven end too.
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
        final TailHash tail = new TailHash();
        long provenHistory;
        long provenEnd;

        static Commit read(Fields in) {
            Commit found = new Commit().set(in.nextLong(), (int) in.nextLong(), in.nextLong());
            found.tail.read(in);
            found.provenHistory = in.nextLong();
            found.provenEnd = in.nextLong();
            return found;
        }

        void write(Fields out) {
            out.putLong(history).putLong(epoch).putLong(position);
            tail.write(out);
            out.putLong(provenHistory).putLong(provenEnd);
        }

        Commit set(long newHistory, int newEpoch, long newPosition) {
            history = newHistory;
            epoch = newEpoch;
            position = newPosition;
            return this;
        }
    }

    private final Disk disk;
    private final TwoSlotFile<Commit> file;
    private final Commit commit;

    /** The last write failed, and is to be made again. */
    private boolean isUnsaved;

    private boolean isTailHashPinned;

    public CommitRecord(SmallFiles files) {
        this.disk = files.disk();
        this.file = files.open(TYPE);
        this.commit = Objects.requireNonNullElseGet(file.read(), Commit::new);
    }

    /** The ID of the history that the record is of. */
    public synchronized long history() {
        return commit.history;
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
    public synchronized boolean advance(long history, int epoch, long position, TailHash tail) {
        boolean isNews = epoch != epoch(history) ? epoch > epoch(history) : position > position(history);
        if (isNews) {
            commit.set(history, epoch, position);
            commit.provenEnd = 0;
        }
        if (position == position(history) && !isTailHashPinned) {
            isNews |= commit.tail.copyFrom(tail);
        }
        if (!isNews && !isUnsaved) {
            return false;
        }
        save();
        return true;
    }

    /** 0 if no proof is recorded of that history. */
    public synchronized long provenEnd(long history) {
        return commit.provenHistory == history ? commit.provenEnd : 0;
    }

    /** The next commit that is recorded takes it back: a leader has then decided what the stream holds. */
    public synchronized void recordProof(long history, long end) {
        commit.provenHistory = history;
        commit.provenEnd = end;
        save();
    }

    /** It has no key if nothing is recorded of that history. */
    synchronized TailHash tailHash(long history) {
        TailHash copy = new TailHash();
        if (commit.history == history) {
            copy.copyFrom(commit.tail);
        }
        return copy;
    }

    /** Records that hash, and keeps it for the next start however the log goes on. */
    synchronized void pinTailHash(long history, TailHash tail) {
        commit.set(history, epoch(history), position(history)).tail.copyFrom(tail);
        isTailHashPinned = true;
        save();
    }

    synchronized void dropTailHash() {
        if (commit.tail.copyFrom(new TailHash())) {
            save();
        }
    }

    private void save() {
        isUnsaved = true;
        file.writeAndKeepOpen(commit);
        isUnsaved = false;
    }

    /** For the start, before any other thread runs. */
    public TwoSlotFile<?> file() {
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
