package io.kestrel.server.retention;

import io.kestrel.log.MemberList;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Whether some voter has greeted this process, and may yet tell it of an order that a release before 0.3.0 left in no log. A voter
 * that is recovering, or of a fork, never does, so each is awaited only for a while. For any thread.
 */
public final class FirstComparisons {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNSET = Long.MAX_VALUE;

    private final NodeContext node;
    /** Peers that run have greeted it by then. */
    private final long greetedByNs;
    /** By slot. */
    private final AtomicLongArray awaitedUntilNs = new AtomicLongArray(MemberList.SLOTS);

    FirstComparisons(NodeContext node) {
        this.node = node;
        this.greetedByNs = node.nowNs() + PATIENCE_NS / 2;
        for (int slot = 0; slot < MemberList.SLOTS; slot++) {
            awaitedUntilNs.set(slot, slot == node.slot() ? Long.MIN_VALUE : UNSET);
        }
    }

    /** That voter knows of no order beyond what this node withholds. */
    public void onCompared(int slot) {
        awaitedUntilNs.set(slot, Long.MIN_VALUE);
    }

    /** The wait for a voter begins when this first finds it to have greeted. */
    boolean areAwaited() {
        long nowNs = node.nowNs();
        boolean isAnyAwaited = false;
        for (int id : node.cluster().memberList().voterIds()) {
            int slot = MemberList.slotOf(id);
            if (node.greetedBy().contains(id)) {
                awaitedUntilNs.compareAndSet(slot, UNSET, nowNs + PATIENCE_NS);
            }
            long untilNs = awaitedUntilNs.get(slot);
            isAnyAwaited |= nowNs < (untilNs == UNSET ? greetedByNs : untilNs);
        }
        return isAnyAwaited;
    }
}
