package io.kestrel.server.retention;

import io.kestrel.consensus.LoggedExpiry;
import io.kestrel.consensus.LoggedExpiry.State;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * Works out the next {@link LoggedExpiry} record while this node leads. It takes a voter's claims only with a proof
 * that the voter has this very log, so a leader that wakes among old copies logs nothing that they say.
 *
 * <p>It belongs to the digest worker's thread, and the consensus thread takes its proposals.
 */
public final class ExpiryProposer {
    /** The cluster's version from which a leader takes orders. A leader of an earlier release could not log them. */
    public static final int ORDERS_VERSION = 9;

    private record Proposal(State base, State next) {}

    private final NodeContext node;
    private final ReplicatedState state;
    private final ExpiryOrders orders;
    private final StreamStart start;
    private final BooleanSupplier leads;
    private final AtomicReference<Proposal> proposal = new AtomicReference<>();

    /** By slot, how far each voter carries out an order that no log has. */
    private final long[] unloggedEnds = new long[Membership.SLOTS];

    private long claimedStart;
    private long acceptedEnd;
    private long history;

    public ExpiryProposer(
            NodeContext node, ReplicatedState state, ExpiryOrders orders, StreamStart start, BooleanSupplier leads) {
        this.node = node;
        this.state = state;
        this.orders = orders;
        this.start = start;
        this.leads = leads;
    }

    /** For the consensus thread: the record to append now, or null. If it is not appended, it is proposed again. */
    public State take() {
        Proposal made = proposal.get() == null || state.expiry().isChanging() ? null : proposal.getAndSet(null);
        return made != null && made.base.equals(state.expiry().inForce()) && made.next.history() == orders.history()
                ? made.next
                : null;
    }

    public boolean takesOrders() {
        return leads.getAsBoolean() && state.version().inForce() >= ORDERS_VERSION;
    }

    /** An operator's order, whose key is known to be good. */
    public void accept(ExpiryOrder order) {
        acceptedEnd = takesOrders() ? Math.max(acceptedEnd, orders.endOf(order)) : 0;
    }

    /** How far this leader has logged an order, or will; 0 on any other node. */
    public long acceptedEnd() {
        return leads.getAsBoolean() ? Math.max(orders.logged().orderedEnd(), acceptedEnd) : 0;
    }

    /** Whether that voter's claims would change the next record, if it had this log. */
    public boolean wantsProofOf(ArchiveStatus voter) {
        State logged = orders.logged();
        return leads.getAsBoolean()
                && (voter.expiry().dueStart() > Math.max(logged.start(), claimedStart)
                        || voter.expiryOrder().end() > Math.max(logged.orderedEnd(), unloggedEnds[voter.slot()]));
    }

    public void onProven(ArchiveStatus voter) {
        claimedStart = Math.max(claimedStart, voter.expiry().dueStart());
        unloggedEnds[voter.slot()] = voter.expiryOrder().end();
    }

    /** @param oldest the oldest position that this node has in any tier */
    public void review(long oldest, long expirableEnd) {
        if (!leads.getAsBoolean() || history != orders.history()) {
            history = orders.history();
            proposal.set(null);
            Arrays.fill(unloggedEnds, 0);
            claimedStart = 0;
            acceptedEnd = 0;
            return;
        }
        State base = state.expiry().inForce();
        boolean isChoiceDue = orders.isChoiceDue();
        long orderedEnd = Math.max(base.orderedEnd(), unloggedOrder());
        long startAt = Math.max(base.start(), Math.min(expirableEnd, Math.max(claimedStart, start.due(oldest))));
        if (isChoiceDue) {
            orderedEnd = orders.choice().keeps() ? 0 : orders.choice().position();
            startAt = orders.loggedStart();
        }
        if (isChoiceDue || orderedEnd != base.orderedEnd() || startAt != base.start() || haveLimitsChanged(base)) {
            proposal.set(
                    new Proposal(base, new State(history, orderedEnd, Math.max(startAt, orderedEnd), sizeLimits())));
        }
    }

    /**
     * The operator's order; one that an earlier release left in this folder; or one that a majority carries out, as
     * they had no room when it came, or ran an earlier release. Only the first waits for the raise: until an order is
     * logged, an upgraded node that missed it serves what has expired, and hands that to new disks.
     */
    private long unloggedOrder() {
        unloggedEnds[node.slot()] = orders.ownDiskEnd();
        long end = Math.max(orders.releasedEnd(), node.members().majorityAtLeast(unloggedEnds));
        return takesOrders() ? Math.max(end, acceptedEnd) : end;
    }

    private boolean haveLimitsChanged(State base) {
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            if (node.members().isMember(slot)
                    && start.sizeLimitOf(slot)
                            != base.sizeLimits().getOrDefault(node.members().idAt(slot), StreamStart.NO_LIMIT)) {
                return true;
            }
        }
        return false;
    }

    private Map<Integer, Integer> sizeLimits() {
        Map<Integer, Integer> limits = new HashMap<>();
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            int segments = start.sizeLimitOf(slot);
            if (node.members().isMember(slot) && segments != StreamStart.NO_LIMIT) {
                limits.put(node.members().idAt(slot), segments);
            }
        }
        return limits;
    }
}
