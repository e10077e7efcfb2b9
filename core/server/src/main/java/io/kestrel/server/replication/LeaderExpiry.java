package io.kestrel.server.replication;

import io.kestrel.consensus.FollowerProgress;
import io.kestrel.consensus.LoggedExpiry;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.MemberList;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A leader's part in expiry: it logs what the {@link ExpiryProposer} proposes, and how much each new member keeps. */
final class LeaderExpiry {
    /** Several rounds of the questions by which a member's size limit is learned. */
    private static final long LIMIT_OVERDUE_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext node;
    private final ReplicatedState state;
    private final ExpiryProposer proposer;
    private final Quorum quorum;
    private final Predicate<Consumer<Appender>> log;
    private final long electedNs;

    /** @param log appends a record, or returns false if the log can take none just now */
    LeaderExpiry(NodeContext node, ConsensusWorker.Parts parts, Quorum quorum, Predicate<Consumer<Appender>> log) {
        this.node = node;
        this.state = parts.replica().replicatedState;
        this.proposer = parts.expiry();
        this.quorum = quorum;
        this.log = log;
        this.electedNs = node.nowNs();
    }

    /** A new member keeps nothing until it says otherwise, so no reader waits for one that has never run. */
    boolean appendMembers(MemberList list) {
        LoggedExpiry logged = state.expiry();
        int newest = list.nextId() - 1;
        boolean adds = list.contains(newest) && node.members().slotOfId(newest) < 0;
        return !(adds && logged.isChanging())
                && log.test(appender -> {
                    if (adds) {
                        logged.append(appender, logged.inForce().withSizeLimit(newest, 0));
                    }
                    state.members().append(appender, list);
                });
    }

    /** With each heartbeat, once this leader has committed. */
    void appendIfDue(long nowNs) {
        LoggedExpiry logged = state.expiry();
        if (logged.isChanging()) {
            return;
        }
        LoggedExpiry.State proposed = proposer.take();
        LoggedExpiry.State next = proposed != null ? proposed : withoutOverdueLimit(logged.inForce(), nowNs);
        if (next != null) {
            boolean _ = log.test(appender -> logged.append(appender, next));
        }
    }

    /** A new member that goes on taking the log, and does not say how much it keeps, may keep it all. Null if none does. */
    private LoggedExpiry.State withoutOverdueLimit(LoggedExpiry.State logged, long nowNs) {
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            if (node.members().isMember(slot)
                    && logged.keepsNothing(node.members().idAt(slot))) {
                FollowerProgress progress = quorum.progress(slot);
                long ranNs = slot == node.slot() ? nowNs - electedNs : progress.reportedForNs();
                if (progress.durable() > 0 && ranNs > LIMIT_OVERDUE_NS) {
                    return logged.withoutSizeLimit(node.members().idAt(slot));
                }
            }
        }
        return null;
    }
}
