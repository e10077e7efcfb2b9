package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The twins that have sent other bytes than the stream has, and from which no leader takes anything more. A twin is named by
 * its client ID and the generation of its fence.
 *
 * <p>Only the latest are kept, since a checkpoint's room is fixed and an engine can be restarted without end. A twin that is
 * forgotten still gets nothing in: either it has been told and has ended, or it first resends the message that conflicts.
 */
public final class ShutOutTwins implements LogState {
    private final int maxEntries;

    /** Oldest first, each with the client ID in its upper half. */
    private final LongArrayList twins = new LongArrayList();

    /** Beside {@link #twins}, the position of each one's record; 0 if it was read from a checkpoint. */
    private final LongArrayList positions = new LongArrayList();

    private final LongHashSet index = new LongHashSet();

    ShutOutTwins(int maxEntries) {
        this.maxEntries = maxEntries;
    }

    public boolean contains(int client, int generation) {
        return !index.isEmpty() && index.contains(name(client, generation));
    }

    /** Returns the record's position. */
    public long append(Appender appender, int client, int generation) {
        long position = appender.claim(Frame.SHUT_OUT, client, generation, 0);
        add(name(client, generation), position);
        return position;
    }

    @Override
    public Section section() {
        return Section.SHUT_OUT_TWINS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.SHUT_OUT) {
            add(name(record.client(), (int) record.seq()), record.framePosition());
        }
    }

    @Override
    public void truncate(long position) {
        while (!twins.isEmpty() && positions.getLong(twins.size() - 1) >= position) {
            remove(twins.size() - 1);
        }
    }

    @Override
    public void onCommit(long commit) {
        while (twins.size() > maxEntries && positions.getLong(maxEntries) < commit) {
            remove(0);
        }
    }

    @Override
    public void clear() {
        twins.clear();
        positions.clear();
        index.clear();
    }

    @Override
    public int sectionBytes() {
        return Math.min(twins.size(), maxEntries) * Long.BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        for (int i = Math.max(0, twins.size() - maxEntries), at = offset; i < twins.size(); i++, at += Long.BYTES) {
            buffer.putLong(at, twins.getLong(i));
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        for (int at = offset; at < offset + bytes; at += Long.BYTES) {
            add(buffer.getLong(at), 0);
        }
    }

    private void add(long twin, long position) {
        twins.addLong(twin);
        positions.addLong(position);
        index.add(twin);
    }

    /** A twin that one leader had forgotten may be in the list twice. */
    private void remove(int place) {
        long twin = twins.removeAt(place);
        positions.removeAt(place);
        if (!twins.containsLong(twin)) {
            index.remove(twin);
        }
    }

    private static long name(int client, int generation) {
        return (long) client << Integer.SIZE | generation;
    }
}
