package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;

/** One publisher's hold on a client ID. */
final class Tenure {
    static final long NEVER = Long.MAX_VALUE;

    final String file;
    final Event.Opening opening;
    final Queue<Attempt> unanswered = new ArrayDeque<>();
    final List<Attempt> attempts = new ArrayList<>();
    final NavigableSet<Long> welcomedNs = new TreeSet<>();
    long openedNs = NEVER;
    long lastSeqAtOpening;
    long closedNs = NEVER;

    Tenure(String file, Event.Opening opening) {
        this.file = file;
        this.opening = opening;
    }

    /** Whether the other had the ID before this one asked for it, and so has been fenced if this one has opened. */
    boolean follows(Tenure other) {
        return opening.habit() != Event.Habit.TWIN && Math.min(other.openedNs, other.closedNs) < opening.atNs();
    }

    @Override
    public String toString() {
        return file + " " + opening;
    }
}
