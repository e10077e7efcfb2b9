package io.kestrel.archive;

import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record that is worth keeping across a restart, but not worth stopping a running node for. Its fields are zeros if there is no
 * file, or bad sectors have taken it. Any other error in reading it fails the start, as the next one may find the record.
 */
public final class HintFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(HintFile.class);

    private final TwoSlotFile<T> file;
    private final String name;

    private T value;
    private boolean isFailing;

    HintFile(TwoSlotFile<T> file, RecordType<T> type) {
        this.file = file;
        this.name = type.name();
        try {
            value = file.read();
        } catch (TwoSlotFile.Unreadable e) {
            complain(e);
        }
        value = value == null ? type.reader().apply(new Fields(new UnsafeBuffer(new byte[0]))) : value;
    }

    public T get() {
        return value;
    }

    /** Returns whether the record is on disk. */
    public boolean save(T newValue) {
        try {
            if (!file.writeIfRoom(newValue)) {
                return false;
            }
            value = newValue;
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
