package io.kestrel.bench;

import java.io.Serial;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** Counts what went wrong, and keeps the first few descriptions. For any thread. */
final class Findings implements Serializable {
    @Serial
    private static final long serialVersionUID = 1;

    private static final int KEPT = 10;

    private final ArrayList<String> first = new ArrayList<>();
    private long count;

    synchronized void add(String description) {
        if (count++ < KEPT) {
            first.add(description);
        }
    }

    /** The other's threads must have ended. */
    synchronized void addAll(Findings other) {
        other.first.forEach(this::add);
        count += other.count - other.first.size();
    }

    synchronized long count() {
        return count;
    }

    synchronized List<String> first() {
        return List.copyOf(first);
    }
}
