package io.kestrel.consensus;

import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Where each recent epoch starts in this log. Two logs that hold the same epoch at a position agree up to it. */
public final class Epochs implements LogState {
    static final int ENTRY_BYTES = 12;

    private final int maxEntries;
    private final IntArrayList epochs = new IntArrayList();
    private final LongArrayList starts = new LongArrayList();
    private volatile EpochTable table = EpochTable.EMPTY;

    Epochs(int maxEntries) {
        this.maxEntries = maxEntries;
    }

    /** For any thread. What it says of committed positions stays true. */
    public EpochTable table() {
        return table;
    }

    /** The epoch of the last batch; 0 for an empty log. */
    public int last() {
        return epochs.isEmpty() ? 0 : epochs.getInt(epochs.size() - 1);
    }

    /** The epoch of the batch that ends at that position; 0 if that is not known. */
    public int before(long position) {
        int index = starts.size() - 1;
        while (index >= 0 && starts.getLong(index) >= position) {
            index--;
        }
        return index < 0 ? 0 : epochs.getInt(index);
    }

    /** The latest epoch of this log that is no later than the one given, and where it ends; empty if none is known. */
    public LogEnd through(int epoch, long logEnd) {
        for (int index = epochs.size() - 1; index >= 0; index--) {
            if (epochs.getInt(index) <= epoch) {
                return new LogEnd(epochs.getInt(index), index + 1 < starts.size() ? starts.getLong(index + 1) : logEnd);
            }
        }
        return LogEnd.EMPTY;
    }

    /** Forgets an old epoch only when the next is committed, so that no truncation can need it. */
    void onBatch(int epoch, long position, long commit) {
        if (epoch != last()) {
            epochs.addInt(epoch);
            starts.addLong(position);
            while (epochs.size() > maxEntries && starts.getLong(1) < commit) {
                epochs.removeAt(0);
                starts.removeAt(0);
            }
            publish();
        }
    }

    @Override
    public Section section() {
        return Section.EPOCHS;
    }

    @Override
    public void truncate(long position) {
        while (!starts.isEmpty() && starts.getLong(starts.size() - 1) >= position) {
            starts.removeAt(starts.size() - 1);
            epochs.removeAt(epochs.size() - 1);
            publish();
        }
    }

    @Override
    public void clear() {
        epochs.clear();
        starts.clear();
        publish();
    }

    int checkpointEntries() {
        return Math.min(epochs.size(), maxEntries);
    }

    @Override
    public int sectionBytes() {
        return checkpointEntries() * ENTRY_BYTES;
    }

    /** The published table is a second copy, so a bit that has flipped in either is not passed on to other nodes. */
    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        if (!table.has(epochs.toIntArray(), starts.toLongArray())) {
            throw ReplicatedState.changedInMemory("The table of epochs");
        }
        int at = offset;
        for (int index = epochs.size() - checkpointEntries(); index < epochs.size(); index++, at += ENTRY_BYTES) {
            buffer.putInt(at, epochs.getInt(index));
            buffer.putLong(at + Integer.BYTES, starts.getLong(index));
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        for (int at = offset; at < offset + bytes; at += ENTRY_BYTES) {
            epochs.addInt(buffer.getInt(at));
            starts.addLong(buffer.getLong(at + Integer.BYTES));
        }
        publish();
    }

    private void publish() {
        table = new EpochTable(epochs.toIntArray(), starts.toLongArray());
    }
}
