package io.kestrel.server.ownership;

import io.kestrel.archive.cold.Failover;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a clone of a running cluster from changing that cluster's store. A clone is what a drill on block-level snapshots makes,
 * on hosts with the same names. It looks just like the cluster after a power loss, so it stays in the same history, and only the
 * first cluster can tell it off. The call also keeps a loss from being accepted beside a majority that still runs.
 *
 * <p>A process that starts may only read the store. It is <i>cleared</i> to write by its witness, by a peer that is cleared, or by a roll call that
 * nobody answers. The call is a small object with a random number, and a cleared node that has a leader answers by deleting it.
 * So a running cluster writes nothing to show that it lives. A cluster that cannot reach the store for the whole call is not noticed.
 *
 * <p>A cleared node without a leader may only be cut off from the caller, so it leaves the call, and signs it: see {@link RollCallSignatures}.
 */
public final class StoreInUseCheck {
    public static final String NAME = "roll-call";

    private static final Logger LOG = LoggerFactory.getLogger(StoreInUseCheck.class);

    /** The same in every cluster, whatever its settings. */
    private static final long LOOK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long LEAST_SILENCE_NS = 6 * LOOK_GAP_NS;
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    /** An object that so many looks in a row cannot read, as one with another owner, is answered or replaced unread. */
    private static final int LOOKS_UNTIL_UNREADABLE = 3;

    private static final long NONE = 0;
    private static final long NEVER = Long.MAX_VALUE;

    private final NodeContext node;
    private final Store store;
    private final Failover<GuardedStore> stores;
    private final String name;
    private final UnsafeBuffer buffer;
    private final RollCallSignatures signatures = new RollCallSignatures();

    private volatile boolean isCleared;
    private volatile boolean isUnopposed;
    private long dueNs = Long.MIN_VALUE;
    /** The number of the call that this node is watching, which may be a peer's. */
    private long call = NONE;
    /** Counted in looks that reached the store, as nobody can answer while that is down. */
    private long silenceNs;

    /** Likewise, since the last signature that shows another copy of the cluster. */
    private long unsignedNs;

    private long firstAnswerNs = NEVER;
    /** Silence must last as long as answers have kept coming, so that a forgotten drill does not take over in a short outage. */
    private long answeredForNs;

    private long warningDueNs = Long.MIN_VALUE;
    private int failedLooks;

    StoreInUseCheck(NodeContext node, List<GuardedStore> guarded, long history) {
        this.name = HistoryStore.nameIn(history, NAME);
        this.node = node;
        this.store = MirroredStore.of(List.copyOf(guarded));
        this.stores = new Failover<>(guarded);
        this.buffer = node.host().memory().allocate(RollCallSignatures.CALL_BYTES);
    }

    /** For any thread. */
    boolean isCleared() {
        return isCleared;
    }

    /** For any thread: it is cleared, or has never been answered and cannot write its call, as in a store that is full. */
    boolean isUnopposed() {
        return isCleared || isUnopposed;
    }

    /** For any thread. */
    void clear() {
        isCleared = true;
    }

    /** For any thread: the peer in that slot has said that it is not cleared. */
    void onUnclearedPeer(int slot) {
        signatures.onUnclearedPeer(slot, node.nowNs());
    }

    /** For one thread, which may wait for the store. Failures are left to the cold tier's upkeep to report. */
    void review(boolean hasLeader) {
        if (node.nowNs() < dueNs) {
            return;
        }
        long gapNs = LOOK_GAP_NS;
        try {
            boolean isUnreadable = failedLooks >= LOOKS_UNTIL_UNREADABLE;
            failedLooks = isUnreadable ? 0 : failedLooks;
            if (!isCleared && isUnreadable) {
                makeCall();
            } else if (!isCleared) {
                gapNs = Math.max(gapNs, listen(hasLeader));
            } else if (hasLeader && node.isVoter()) {
                // Voters do not ask standbys whether they are cleared, so a standby's answer would shut its own cluster
                // out.

                answer(isUnreadable);
            } else if (node.isVoter()) {
                stores.each(copy -> copy.store.runPinned(() -> sign(copy.forRollCall())));
            }
        } catch (UncheckedIOException e) {
            LOG.debug("The object {} will be tried again: {}", name, e.getMessage());
        }
        dueNs = node.nowNs() + gapNs;
    }

    /**
     * The caller may share only one store of a list, so a store that is down keeps no other from being answered. A caller on other
     * hosts has claimed the store for those, so the answer is the one change that a node makes to a store which names other founders.
     */
    private void answer(boolean isUnreadable) {
        failedLooks++;
        stores.each(copy -> {
            Store answered = copy.forRollCall();
            if (isUnreadable || readFrom(answered) != NONE) {
                answered.delete(name);
            }
        });
        failedLooks = 0;
    }

    private void sign(Store copy) {
        if (readFrom(copy) != NONE) {
            RollCallSignatures.sign(buffer, node.slot());
            copy.put(name, buffer, RollCallSignatures.CALL_BYTES);
        }
    }

    /** Returns how long to pause. */
    private long listen(boolean hasLeader) {
        long found = read();
        boolean isAnswered = found == NONE && call != NONE;
        silenceNs = found == call ? silenceNs + LOOK_GAP_NS : 0;
        unsignedNs = signatures.takeObjection(node.slot(), hasLeader, node.nowNs()) ? 0 : unsignedNs + LOOK_GAP_NS;
        call = found;
        if (isAnswered) {
            onAnswer();
            return answeredForNs / 2;
        }
        boolean isSilent = silenceNs >= Math.max(LEAST_SILENCE_NS, answeredForNs);
        isUnopposed = isSilent && firstAnswerNs == NEVER;
        if (isSilent && found != NONE) {
            if (unsignedNs >= LEAST_SILENCE_NS) {
                clear();
            } else if (hasLeader && unsignedNs == 0) {
                warnOfUse("");
            }
        } else if (found == NONE) {
            if (isUnopposed && isWarningDue()) {
                LOG.warn(
                        "The cold store {} takes no writes, so node {} cannot ask whether another copy of the cluster uses it, and expires"
                                + " nothing there; if the store is full, make a little room in it",
                        store.location(),
                        node.id());
            }
            makeCall();
        }
        return 0;
    }

    private void makeCall() {
        long number = node.host().random().nextLong() | 1;
        buffer.putLong(0, number);
        store.put(name, buffer, Long.BYTES);
        call = number;
        silenceNs = 0;
    }

    private void onAnswer() {
        long nowNs = node.nowNs();
        firstAnswerNs = Math.min(firstAnswerNs, nowNs);
        answeredForNs = nowNs - firstAnswerNs;
        // A node that has just started may be answered by its own peers before it hears from them.
        if (answeredForNs >= LEAST_SILENCE_NS) {
            warnOfUse(", and accepts no loss");
        }
    }

    private void warnOfUse(String furtherEffect) {
        if (isWarningDue()) {
            LOG.warn(
                    "The cold store {} is in use by nodes of this cluster that node {} does not hear, so it only reads there{};"
                            + " give a drill a copy of the store, or, after a restore, stop the old hosts and restart this node",
                    store.location(),
                    node.id(),
                    furtherEffect);
        }
    }

    private boolean isWarningDue() {
        boolean isDue = node.nowNs() >= warningDueNs;
        warningDueNs = isDue ? node.nowNs() + WARNING_GAP_NS : warningDueNs;
        return isDue;
    }

    /** A call stands only while every store has it, as a drill may have copies of some stores and share the others. */
    private long read() {
        failedLooks++;
        List<Long> calls = new ArrayList<>();
        for (Store copy : store.copies()) {
            long number = readFrom(copy);
            signatures.onRead(calls.size(), buffer);
            calls.add(number);
        }
        failedLooks = 0;
        return calls.contains(NONE) ? NONE : calls.getFirst();
    }

    private long readFrom(Store copy) {
        buffer.setMemory(0, RollCallSignatures.CALL_BYTES, (byte) 0);
        return copy.get(name, 0, buffer, RollCallSignatures.CALL_BYTES) == Store.MISSING ? NONE : buffer.getLong(0) | 1;
    }
}
