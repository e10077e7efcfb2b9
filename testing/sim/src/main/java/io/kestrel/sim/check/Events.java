package io.kestrel.sim.check;

import io.kestrel.client.Event;
import io.kestrel.sim.world.Violation;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The true stream's events, read by the format's description. Each must have a cause, and no departure may be reported twice, except that a silent gateway may yet close. */
public final class Events {
    private static final int FENCE = 3;
    private static final int DEPARTURE = 128;
    private static final int TIME = 129;

    private final NavigableMap<Long, Event> byPosition = new TreeMap<>();
    /** The clients that have had a fence or a message since their last departure. */
    private final Set<Integer> present = new TreeSet<>();

    /** Those whose last departure was a silence. */
    private final Set<Integer> silent = new HashSet<>();

    private final Set<Integer> closed = new HashSet<>();
    private long earliestRequestNs = Long.MAX_VALUE;
    private long lastTimeEventNs;

    /** A gateway of that client is closing in good order. */
    public void onClosing(int client) {
        closed.add(client);
    }

    public void onTimeRequested(long timeNs) {
        earliestRequestNs = Math.min(earliestRequestNs, timeNs);
    }

    public boolean hasTimeFrom(long timeNs) {
        return lastTimeEventNs >= timeNs;
    }

    public Set<Integer> presentClients() {
        return present;
    }

    /** Null if there is none yet. */
    Event firstFrom(long position) {
        Map.Entry<Long, Event> first = byPosition.ceilingEntry(position);
        return first == null ? null : first.getValue();
    }

    void onFrame(StoredBatch.Frame frame, long timeNs) {
        if (frame.isMessage() || frame.type() == FENCE) {
            present.add(frame.client());
        }
        Event.Kind kind = switch (frame.type()) {
            case FENCE -> Event.Kind.OPENED;
            case DEPARTURE -> frame.payload()[0] == 1 ? Event.Kind.CLOSED : Event.Kind.SILENT;
            case TIME -> Event.Kind.TIME;
            default -> null;
        };
        if (kind == null) {
            return;
        }
        long end = frame.position() + StoredBatch.frameBytes(frame.payload().length);
        Event event = new Event(
                kind, frame.position(), end, timeNs, kind == Event.Kind.TIME ? Event.NO_CLIENT : frame.client());
        if (event.isDeparture()) {
            onDeparture(event);
        }
        if ((kind == Event.Kind.CLOSED && !closed.contains(event.client()))
                || (kind == Event.Kind.TIME && timeNs < earliestRequestNs)) {
            throw new Violation("%s has no cause", event);
        }
        lastTimeEventNs = kind == Event.Kind.TIME ? timeNs : lastTimeEventNs;
        byPosition.put(event.position(), event);
    }

    private void onDeparture(Event event) {
        boolean endsSilence = silent.remove(event.client()) && event.kind() == Event.Kind.CLOSED;
        if (!present.remove(event.client()) && !endsSilence) {
            throw new Violation("%s repeats that client's last departure", event);
        }
        if (event.kind() == Event.Kind.SILENT) {
            silent.add(event.client());
        }
    }
}
