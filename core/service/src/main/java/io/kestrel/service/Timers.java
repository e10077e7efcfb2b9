package io.kestrel.service;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;

/** A service's timers, in the order in which they fire. They are a part of its state. */
final class Timers {
    static final long NONE = Long.MAX_VALUE;

    private record Timer(long timeNs, long id) {}

    private final NavigableSet<Timer> inOrder =
            new TreeSet<>(Comparator.comparingLong(Timer::timeNs).thenComparingLong(Timer::id));
    private final Long2ObjectHashMap<Timer> byId = new Long2ObjectHashMap<>();

    /** The time of the first timer, or {@link #NONE}. */
    long firstNs() {
        return inOrder.isEmpty() ? NONE : inOrder.first().timeNs;
    }

    /** Returns the first timer's ID. */
    long removeFirst() {
        long id = inOrder.first().id;
        cancel(id);
        return id;
    }

    void schedule(long id, long timeNs) {
        cancel(id);
        Timer timer = new Timer(timeNs, id);
        byId.put(id, timer);
        inOrder.add(timer);
    }

    void cancel(long id) {
        Timer timer = byId.remove(id);
        if (timer != null) {
            inOrder.remove(timer);
        }
    }

    void save(DataOutputStream out) throws IOException {
        out.writeInt(inOrder.size());
        for (Timer timer : inOrder) {
            out.writeLong(timer.id);
            out.writeLong(timer.timeNs);
        }
    }

    void load(DataInputStream in) throws IOException {
        for (int left = in.readInt(); left > 0; left--) {
            schedule(in.readLong(), in.readLong());
        }
    }
}
