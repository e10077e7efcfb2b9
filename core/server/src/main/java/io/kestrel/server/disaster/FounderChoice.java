package io.kestrel.server.disaster;

import io.kestrel.consensus.LogEnd;
import io.kestrel.server.peer.PeerHandshake;
import io.kestrel.server.replica.ForkCheck;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.runtime.NodeContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once it is clear that a loss must be accepted, waits for every copy that may be the longest, the cold tier's included, and says
 * whether this node has it. That node founds the new history.
 */
final class FounderChoice {
    /** An absent node may have the longest copy, and may only be slow to start. */
    static final long WAIT_FOR_ABSENT_NS = TimeUnit.SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(FounderChoice.class);
    private static final long NOT_YET = Long.MAX_VALUE;

    private final NodeContext node;
    private final Replica replica;
    private final MemberTracker members;
    private final Announcer announcer;
    private final ForkCheck forkCheck;
    private final LossRefusals refusals;
    private final StartMode mode;
    /** The part of the wait for absent nodes that follows a copy from the cold tier, as the node must then hear its peers anew. */
    private final long waitAfterImportNs;

    /** By then, every member that runs has greeted this process. */
    private final long greetedByNs;

    private long stuckSinceNs = NOT_YET;
    private boolean hasToldOfForkChecks;

    FounderChoice(
            NodeContext node,
            Replica replica,
            MemberTracker members,
            Announcer announcer,
            ForkCheck forkCheck,
            LossRefusals refusals,
            StartMode mode) {
        this.node = node;
        this.replica = replica;
        this.members = members;
        this.announcer = announcer;
        this.forkCheck = forkCheck;
        this.refusals = refusals;
        this.mode = mode;
        this.greetedByNs = node.nowNs() + 2 * PeerHandshake.renewalNs(node.settings());
        this.waitAfterImportNs = Math.min(WAIT_FOR_ABSENT_NS / 2, announcer.absentAfterNs());
    }

    /** There is no loss to accept for now, so any later wait starts afresh. */
    void cancel() {
        stuckSinceNs = NOT_YET;
        forkCheck.request(LogEnd.EMPTY);
    }

    /** Throws if the node must first copy from the cold tier, or if it accepts the loss and the longest copy is unfit. */
    boolean fallsOnThisNode(Survivors survivors, boolean accepts, Supplier<Announcement> own, long nowNs) {
        if (survivors.areBehindTheStore() || survivors.awaitForkChecks()) {
            forkCheck.request(replica.committedEnd());
            if (!accepts && forkCheck.isOwed(replica.committedEnd())) {
                return false;
            }
        }
        if (survivors.commits().anyMatch(replica::tailContradicts)) {
            // It would otherwise pass for the longest copy. The peer has whatever of it was committed.
            replica.keepCopyOfTail(node.host().memory());
            replica.truncateTo(replica.commit());
            return false;
        }
        if (stuckSinceNs == NOT_YET && !absent(survivors.nonces()).isEmpty()) {
            LOG.warn("Waiting a moment for nodes {}, which may have a longer copy", absent(survivors.nonces()));
        }
        stuckSinceNs = Math.min(stuckSinceNs, nowNs);
        long waitNs = mode.imports()
                ? waitAfterImportNs
                : WAIT_FOR_ABSENT_NS - (survivors.areBehindTheStore() ? waitAfterImportNs : 0);
        boolean isTime = hasHeardEveryMember(survivors, nowNs) || nowNs - stuckSinceNs >= waitNs;
        if (survivors.areBehindTheStore()) {
            if (isTime && survivors.seesMoreInStore(own.get())) {
                LOG.warn(
                        "No node within reach has all that the cold tier has, so node {} starts again to copy it",
                        node.id());
                throw new ImportNeededException();
            }
            return false;
        }
        if (survivors.awaitForkChecks()) {
            if (accepts && !hasToldOfForkChecks && nowNs - stuckSinceNs > announcer.absentAfterNs()) {
                hasToldOfForkChecks = true;
                LOG.warn(
                        "Waiting for a node whose log has not been found to agree with the cold tier; see the other nodes' logs");
            }
            return false;
        }
        Announcement longest = survivors.longest();
        Announcement damaged = survivors.damagedCopy().orElse(null);
        if (isTime && damaged != null && accepts) {
            throw refusals.refusalOf(damaged);
        }
        Announcement leftOut = survivors.uncountedWithMore().orElse(null);
        if (isTime && leftOut != null && accepts) {
            throw refusals.refusalToLeaveOut(leftOut);
        }
        return isTime
                && damaged == null
                && leftOut == null
                && longest.node() == node.id()
                && replica.durable() == replica.end();
    }

    /** Voters that have lost their disks know of no standby until it greets them, and it may hold all that they have lost. */
    private boolean hasHeardEveryMember(Survivors survivors, long nowNs) {
        return survivors.present().size() + survivors.others().size()
                        >= members.latest().members().size()
                && nowNs >= greetedByNs;
    }

    /** The IDs of the voters whose slots have no nonce. */
    List<Integer> absent(List<Long> nonces) {
        return IntStream.range(0, nonces.size())
                .filter(slot -> node.members().isVoter(slot) && nonces.get(slot) == 0)
                .mapToObj(node.members()::idAt)
                .toList();
    }
}
