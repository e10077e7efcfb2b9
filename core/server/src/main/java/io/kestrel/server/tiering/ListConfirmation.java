package io.kestrel.server.tiering;

import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.runtime.NodeContext;

/**
 * Confirms the stores of a list together: once after a start, so that a wrong list is soon reported, and whenever each store by itself has
 * been confirmed for a {@code seal}. It has a thread of its own, so that no store's uploads wait for another store.
 */
public final class ListConfirmation {
    private final StoreGuard guard;
    private final TailSchedule schedule;
    private final ColdJob job;
    private boolean hasConfirmed;

    public ListConfirmation(NodeContext node, TieringContext parts, TailSchedule schedule) {
        this.guard = parts.guard();
        this.schedule = schedule;
        this.job = new ColdJob(node, parts.tier(), this::confirmIfDue);
    }

    /** Returns false, as there is never more to do at once. */
    public boolean advance() {
        return job.run();
    }

    private boolean confirmIfDue() {
        if (!hasConfirmed && guard.identity() != null && guard.mayWrite()) {
            guard.confirm();
            hasConfirmed = true;
        }
        schedule.confirmList(guard);
        return false;
    }
}
