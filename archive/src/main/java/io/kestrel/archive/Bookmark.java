package io.kestrel.archive;

import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few numbers that are worth keeping across a restart, but not worth stopping a running node for. They are zeros if there is no
 * record, or bad sectors have taken it. Any other error in reading it fails the start, as the next one may find the record.
 */
public final class Bookmark {
    private static final Logger LOG = LoggerFactory.getLogger(Bookmark.class);

    private final Slots file;
    private final String name;

    private long[] values;
    private boolean isFailing;

    Bookmark(Slots file, String name, int count) {
        this.file = file;
        this.name = name;
        try {
            values = file.read();
        } catch (Slots.Unreadable e) {
            complain(e);
        }
        values = values == null ? new long[count] : values;
    }

    public long get(int index) {
        return values[index];
    }

    /** Returns whether they are on disk. */
    public boolean save(long... newValues) {
        try {
            if (!file.writeIfRoom(newValues)) {
                return false;
            }
            values = newValues;
            isFailing = false;
        } catch (UncheckedIOException e) {
            complain(e);
        }
        return !isFailing;
    }

    private void complain(UncheckedIOException e) {
        if (!isFailing) {
            LOG.warn("Going on without the file {}: {}", name, e.getMessage());
        }
        isFailing = true;
    }
}
