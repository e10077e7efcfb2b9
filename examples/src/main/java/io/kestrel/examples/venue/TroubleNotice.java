package io.kestrel.examples.venue;

import java.util.HashSet;
import java.util.Set;

/** Tells the operator why one of the gateway's threads waits for a cluster: each reason once, until the wait ends. */
final class TroubleNotice {
    private final String subject;
    private final Set<String> told = new HashSet<>();

    TroubleNotice(String subject) {
        this.subject = subject;
    }

    /** @param reason null if nothing holds the thread up */
    void update(String reason) {
        if (reason == null && !told.isEmpty()) {
            told.clear();
            System.err.println(subject + " goes on.");
        } else if (reason != null && told.add(reason)) {
            System.err.println(subject + " is held up: " + reason);
        }
    }
}
