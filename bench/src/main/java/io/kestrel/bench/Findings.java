package io.kestrel.bench;

import java.util.ArrayList;
import java.util.List;

/** Counts what went wrong, and keeps the first few descriptions. For any thread. */
final class Findings {
    private static final int KEPT = 10;

    private final List<String> first = new ArrayList<>();
    private long count;

    synchronized void add(String description) {
        if (count++ < KEPT) {
            first.add(description);
        }
    }

    synchronized long count() {
        return count;
    }

    synchronized List<String> first() {
        return List.copyOf(first);
    }
}
