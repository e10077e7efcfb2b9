package io.kestrel.server.ownership;

import io.kestrel.archive.cold.HistoryObject;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.log.Counter;
import io.kestrel.log.History;
import io.kestrel.server.runtime.NodeContext;
import java.util.NavigableSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator, by the log and a gauge, for as long as the cold store waits for {@code claim-store}. For one thread. */
public final class HandOverWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HandOverWatch.class);
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(10);

    private final NodeContext node;
    private final StoreGuard guard;
    private final StoredHistories histories;

    private String lastWarning;
    private long warningDueNs;

    public HandOverWatch(NodeContext node, StoreGuard guard) {
        this.node = node;
        this.guard = guard;
        this.histories =
                new StoredHistories(guard.store(), node.geometry(), node.host().memory());
    }

    /**
     * Waits for the store.
     *
     * @param isServing this history takes messages, which makes any later one in the store its rival
     */
    public void review(boolean isServing) {
        long own = guard.history().id();
        NavigableSet<Long> rivals = histories.unsettledAfter(own, guard.identity());
        boolean owns = guard.reviewOwnership();
        if (!rivals.isEmpty()) {
            report(rivalAdvice(rivals.getLast()));
        } else if (!owns) {
            report("The cold store has not been handed to history " + own
                    + ", so nothing from before the loss is deleted or"
                    + " repaired there; unless this is a drill on the real store, run `kestrel claim-store`");
        } else if (guard.store().has(StoreClaims.LEFT, node.host().memory())) {
            report("The cold store is marked as left, so no loss could be accepted on it; finish the move, and run"
                    + " `kestrel claim-store`");
        } else {
            report(null);
        }
        if (isServing && guard.mayWrite()) {
            rivals.stream().filter(id -> !histories.isContested(id)).forEach(histories::contest);
        }
    }

    /**
     * Waits for the store. Returns whether a later history has begun there since this one last took messages. After a reboot, old
     * copies from before a true loss then look just like the real cluster after a drill.
     */
    public boolean mayHaveBeenGivenUp() {
        History own = guard.history();
        StoreIdentity identity = guard.identity();
        NavigableSet<Long> later = histories.unsettledAfter(own.id(), identity);
        later.removeIf(histories::isContested);
        long rival = later.isEmpty() ? 0 : later.getLast();
        if (identity.owner() == StoreIdentity.UNSTATED) {
            HistoryObject format1 = histories.readFormat1(own);
            if (format1.state() == HistoryObject.State.DAMAGED && mayNameAnother(own)) {
                report("The cold tier's object named " + StoredHistories.FORMAT_1_RECORD
                        + " is damaged; if no loss has been"
                        + " accepted since these folders were written, run `kestrel claim-store --history " + own.id()
                        + "`");
                return true;
            }
            rival = Math.max(
                    rival, format1.history() == null ? 0 : format1.history().id());
        }
        if (rival > own.id()) {
            report(rivalAdvice(rival));
        }
        return rival > own.id();
    }

    /** A damaged record is taken for this history's own, if this history has one and no later one has any segment. */
    private boolean mayNameAnother(History own) {
        return own.id() == 0
                || histories.firstOfHistoryAfter(own.id(), node.geometry().segmentStart(own.start())) != null;
    }

    private String rivalAdvice(long rival) {
        return "A loss has been accepted on the cold store without these nodes, which began history " + rival
                + ". If that was a drill, run `kestrel claim-store --history "
                + guard.history().id()
                + "`; otherwise these nodes were given up, and must be stopped";
    }

    private void report(String warning) {
        node.counters().set(Counter.COLD_STORE_AWAITS_CLAIM, warning == null ? 0 : 1);
        if (warning != null && (!warning.equals(lastWarning) || node.nowNs() >= warningDueNs)) {
            warningDueNs = node.nowNs() + WARNING_GAP_NS;
            LOG.warn("{}", warning);
        }
        lastWarning = warning;
    }
}
