package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The twins that have sent other bytes than the stream has, and from which no leader takes anything more. A twin is named by
 * its client ID and the generation of its fence.
 *
 * <p>A checkpoint's room is fixed, and an engine can be restarted without end. So in a full table, the client with the most
 * entries has its two lowest merged into a summary. That keeps out all of the client's twins up to that generation, except one
 * survivor: a twin that was publishing when the others were shut out.
 */
public final class ShutOutTwins implements LogState {
    static final int ENTRY_BYTES = 12;

    /** The top bit of an entry's generation in a checkpoint. */
    private static final int SUMMARY = Integer.MIN_VALUE;

    /** A record's payload is the survivor's generation, and then the sequence number. */
    private static final int PAYLOAD_BYTES = Integer.BYTES + Long.BYTES;

    /** A twin, and the number under which it sent other bytes. */
    public record ShutOut(int client, int generation, long seq) {}

    private record Entry(int client, int generation, int survivor, boolean isSummary) {}

    /** The table as it was before the record at that position. */
    private record Undo(long position, ShutOut twin, List<Entry> entries) {}

    private final int maxEntries;
    private final Deque<Undo> uncommitted = new ArrayDeque<>();
    private final LongHashSet names = new LongHashSet();
    private final Int2ObjectHashMap<Entry> summaries = new Int2ObjectHashMap<>();

    /** Oldest first. The list is replaced, and never changed. */
    private List<Entry> entries = List.of();

    private Consumer<ShutOut> commitListener = _ -> {};

    ShutOutTwins(int maxEntries) {
        this.maxEntries = maxEntries;
    }

    /** The listener gets each shut-out that becomes committed from now on. */
    public void setCommitListener(Consumer<ShutOut> listener) {
        commitListener = listener;
    }

    public boolean contains(int client, int generation) {
        return names.contains(name(client, generation));
    }

    /** Whether the twin is shut out, or may be for all that a summary says. */
    public boolean keepsOut(int client, int generation) {
        if (entries.isEmpty()) {
            return false;
        }
        Entry summary = summaries.get(client);
        return contains(client, generation)
                || (summary != null && generation < summary.generation && generation != summary.survivor);
    }

    /** False only if the table is full, and each entry is for a different client, none of them this one. */
    public boolean hasRoomFor(int client) {
        return entries.stream()
                        .mapToInt(Entry::client)
                        .filter(other -> other != client)
                        .distinct()
                        .count()
                < maxEntries;
    }

    /** @param survivor the generation of the twin that is most likely to carry on, or 0 */
    public void append(Appender appender, ShutOut twin, int survivor) {
        long position = appender.claim(Frame.SHUT_OUT, twin.client, twin.generation, PAYLOAD_BYTES);
        appender.buffer().putInt(appender.payloadOffset(position), survivor);
        appender.buffer().putLong(appender.payloadOffset(position) + Integer.BYTES, twin.seq);
        add(twin, survivor, position);
    }

    @Override
    public Section section() {
        return Section.SHUT_OUT_TWINS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.SHUT_OUT) {
            int survivor = record.buffer().getInt(record.payloadOffset());
            long seq = record.buffer().getLong(record.payloadOffset() + Integer.BYTES);
            add(new ShutOut(record.client(), (int) record.seq(), seq), survivor, record.framePosition());
        }
    }

    @Override
    public void truncate(long position) {
        while (!uncommitted.isEmpty() && uncommitted.getLast().position >= position) {
            setEntries(uncommitted.removeLast().entries);
        }
    }

    @Override
    public void onCommit(long commit) {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().position < commit) {
            commitListener.accept(uncommitted.removeFirst().twin);
        }
    }

    @Override
    public void clear() {
        uncommitted.clear();
        setEntries(List.of());
    }

    @Override
    public int sectionBytes() {
        return entries.size() * ENTRY_BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        for (int i = 0, at = offset; i < entries.size(); i++, at += ENTRY_BYTES) {
            Entry entry = entries.get(i);
            buffer.putInt(at, entry.client);
            buffer.putInt(at + 4, entry.generation | (entry.isSummary ? SUMMARY : 0));
            buffer.putInt(at + 8, entry.survivor);
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        List<Entry> read = new ArrayList<>();
        for (int at = offset; at < offset + bytes; at += ENTRY_BYTES) {
            int word = buffer.getInt(at + 4);
            read.add(new Entry(buffer.getInt(at), word & ~SUMMARY, buffer.getInt(at + 8), (word & SUMMARY) != 0));
        }
        setEntries(read);
    }

    private void add(ShutOut twin, int survivor, long position) {
        uncommitted.add(new Undo(position, twin, entries));
        List<Entry> longer = new ArrayList<>(entries);
        longer.add(new Entry(twin.client, twin.generation, survivor, false));
        setEntries(longer);
        if (entries.size() > maxEntries) {
            summarise();
        }
    }

    /** A client's summary is always one of its two lowest entries, as only the survivor can be shut out below it. */
    private void summarise() {
        List<Entry> ofClient = Collections.max(
                entries.stream()
                        .collect(Collectors.groupingBy(Entry::client, TreeMap::new, Collectors.toList()))
                        .values(),
                Comparator.comparingInt(List::size));
        List<Entry> merged = ofClient.stream()
                .sorted(Comparator.comparingInt(Entry::generation))
                .limit(2)
                .toList();
        Entry upper = merged.getLast();
        int survivor = ofClient.reversed().stream()
                .mapToInt(Entry::survivor)
                .filter(twin -> twin > 0 && twin < upper.generation && !keepsOut(upper.client, twin))
                .findFirst()
                .orElse(0);
        List<Entry> shorter = new ArrayList<>(entries);
        shorter.removeAll(merged);
        shorter.addFirst(new Entry(upper.client, upper.generation, survivor, true));
        setEntries(shorter);
    }

    private void setEntries(List<Entry> newEntries) {
        entries = newEntries;
        names.clear();
        summaries.clear();
        for (Entry entry : entries) {
            names.add(name(entry.client, entry.generation));
            if (entry.isSummary) {
                summaries.put(entry.client, entry);
            }
        }
    }

    private static long name(int client, int generation) {
        return (long) client << Integer.SIZE | generation;
    }
}
