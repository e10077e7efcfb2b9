package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.util.Arrays;

/**
 * A committed position up to which this disk has had the log, in a file of its own. No truncation goes below it, so a log
 * that ends earlier has been damaged, whatever is or is not left beyond the break.
 *
 * <p>The record trails the log, and no message waits for it. Whoever advances it holds this object's lock from before it
 * looks at the log, so that nothing is recorded of a log that has been set aside meanwhile.
 */
public final class CommitRecord implements AutoCloseable {
    public static final String FILE = "committed";

    private static final int HISTORY = 0;
    private static final int EPOCH = 1;
    private static final int POSITION = 2;
    private static final int VALUES = 3;

    private final Disk disk;
    private final Slots file;
    private final long[] values;

    /** The last write failed, and is to be made again. */
    private boolean isUnsaved;

    public CommitRecord(Disk disk, Memory memory) {
        this.disk = disk;
        this.file = new Slots(disk, memory, FILE, VALUES);
        long[] found = file.read();
        this.values = found != null ? found : new long[VALUES];
    }

    /** 0 if nothing is recorded of that history. */
    public synchronized long position(long history) {
        return values[HISTORY] == history ? values[POSITION] : 0;
    }

    /** That of the batch which ends at {@link #position}. */
    public synchronized int epoch(long history) {
        return values[HISTORY] == history ? (int) values[EPOCH] : 0;
    }

    /** Returns false if as much is recorded already, and otherwise true once the new record is durable. */
    public synchronized boolean advance(long history, int epoch, long position) {
        boolean isNews = epoch != epoch(history) ? epoch > epoch(history) : position > position(history);
        if (isNews) {
            values[HISTORY] = history;
            values[EPOCH] = epoch;
            values[POSITION] = position;
        }
        if (!isNews && !isUnsaved) {
            return false;
        }
        isUnsaved = true;
        file.writeAndKeepOpen(values);
        isUnsaved = false;
        return true;
    }

    /** Before the log is set aside. That may be for want of room, and deleting takes none. */
    synchronized void clear() {
        if (values[POSITION] != 0) {
            close();
            disk.delete(FILE);
            disk.syncFolder();
            Arrays.fill(values, 0);
            isUnsaved = false;
        }
    }

    @Override
    public synchronized void close() {
        file.close();
    }
}
