package io.kestrel.server.retention;

import io.kestrel.consensus.LoggedExpiry;
import io.kestrel.consensus.LoggedExpiry.State;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.ClusterVersion;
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
    private final PeerArchives peers;
    private final StreamStart start;
    private final BooleanSupplier leads;
    private final AtomicReference<Proposal> proposal = new AtomicReference<>();

    /** By slot, how far each voter carries out an order that no log has. */
    private final long[] unloggedEnds = new long[Membership.SLOTS];

    private long claimedStart;
    /** Since the last review, a member with this very log has said that it holds unexpired messages from here on. */
    private long unexpiredFrom = Holdings.NO_BOUND;

    private long acceptedEnd;
    private long history;

    public ExpiryProposer(
            NodeContext node,
            ReplicatedState state,
            ExpiryOrders orders,
            PeerArchives peers,
            StreamStart start,
            BooleanSupplier leads) {
        this.node = node;
        this.state = state;
        this.orders = orders;
        this.peers = peers;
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

    /** Whether the start would fall, if that voter or standby had this log. */
    public boolean wouldMendStartFor(ArchiveStatus member) {
        return leads.getAsBoolean()
                && member.expiry().isOldestUnexpired()
                && mendedStart(member.oldest()) < orders.logged().start();
    }

    public void onProvenHolder(ArchiveStatus member) {
        unexpiredFrom = Math.min(unexpiredFrom, member.oldest());
    }

    /**
     * How far the start may fall for a member that holds unexpired messages from that position on. The start was then logged too far:
     * by release 0.3.0, or before that member took its files back. A voter that claims more, as it has found those messages too old,
     * would only have the start raised again. A leader of an earlier version would do so too.
     */
    private long mendedStart(long heldFrom) {
        long expiredEnd = Math.max(orders.ownDiskEnd(), orders.withheldEnd());
        long claimed = peers.furthest(voter -> voter.expiry().dueStart());
        return state.version().inForce() < ClusterVersion.RELEASE_0_4
                ? Holdings.NO_BOUND
                : Math.max(heldFrom, Math.max(expiredEnd, claimed));
    }

    /** @param oldest the oldest position that this node has in any tier */
    public void review(long oldest, long expirableEnd) {
        long heldFrom = Math.min(unexpiredFrom, start.unexpiredFrom());
        unexpiredFrom = Holdings.NO_BOUND;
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
        long due = start.due(oldest);
        long least = heldFrom < base.start() ? Math.min(base.start(), mendedStart(heldFrom)) : base.start();
        claimedStart = least < base.start() ? 0 : claimedStart;
        long startAt = Math.max(least, Math.min(expirableEnd, Math.max(claimedStart, due)));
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
