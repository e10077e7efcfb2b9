package io.kestrel.server.replication;

import io.kestrel.consensus.Election;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberChange.Verdict;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.status.StatusService;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's part in changing the members: Raft's single-server changes. It also measures how far each member trails.
 *
 * <p>A leader appends a list only once its own marker and the previous list are committed. Otherwise two leaders could each change
 * one voter of the same list, and their majorities might share no node.
 */
final class LeaderMembers implements StatusService.MemberAdmin {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMembers.class);
    private static final int TIMEOUTS_UNTIL_SILENT = 4;

    /** A member is level if it trails by no more than this beyond its round trip, so that no commit waits longer for it. */
    private static final long LEVEL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final NodeContext node;
    private final MemberTracker tracker;
    private final Election election;
    private final Quorum quorum;
    private final Leadership leadership;
    private final Predicate<MemberList> log;
    private final CommitAges ages = new CommitAges();

    /** @param log appends a list, or returns false if the log can take none just now */
    LeaderMembers(
            NodeContext node,
            MemberTracker tracker,
            Election election,
            Quorum quorum,
            Leadership leadership,
            Predicate<MemberList> log) {
        this.node = node;
        this.tracker = tracker;
        this.election = election;
        this.quorum = quorum;
        this.leadership = leadership;
        this.log = log;
    }

    /** With each heartbeat. After an accepted loss the list is recorded again, so that it outranks any that was given up. */
    void review(long nowNs) {
        if (!tracker.isRecorded() && mayChange()) {
            append(tracker.firstOfHistory());
        }
        ages.sample(leadership.commit(), nowNs);
        long worstNs = 0;
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            worstNs = node.members().isStandby(slot) ? Math.max(worstNs, lagNs(slot, nowNs)) : worstNs;
        }
        node.counters().set(Counter.STANDBY_LAG_MILLISECONDS, TimeUnit.NANOSECONDS.toMillis(worstNs));
    }

    @Override
    public long lagNs(int slot, long nowNs) {
        return node.members().isMember(slot) ? ages.ageNs(quorum.durable(slot), nowNs) : 0;
    }

    @Override
    public Verdict change(MemberChange change, long keyId, long nowNs) {
        if (!mayChange() || !tracker.isRecorded()) {
            return Verdict.NONE;
        }
        // Standbys that only the cluster file names are in no log.
        MemberList list = tracker.latest().version() == 0
                ? MemberList.ofFounders(node.cluster().size())
                : tracker.latest();
        int slots = Math.min(node.cluster().usableSlots(), node.members().commonSlots());
        Optional<Verdict> objection =
                change.objectionIn(list, slots).or(() -> objectionNow(change, change.applyTo(list, slots), nowNs));
        if (objection.isPresent() || !append(change.applyTo(list, slots))) {
            return objection.orElse(Verdict.NONE);
        }
        int subject = change.subjectIn(tracker.latest());
        quorum.onMembersChanged(MemberList.slotOf(subject), change.kind() == MemberChange.Kind.ADD, nowNs);
        LOG.info("Key {} changes the members: {} node {}", HexFormat.of().toHexDigits(keyId), change.kind(), subject);
        return Verdict.APPENDED;
    }

    private boolean mayChange() {
        return leadership.commit() >= 0 && !tracker.isChanging();
    }

    private Optional<Verdict> objectionNow(MemberChange change, MemberList next, long nowNs) {
        if (next.voterIds().equals(tracker.latest().voterIds())) {
            return Optional.empty();
        }
        if (!next.isVoter(node.id())) {
            return Optional.of(Verdict.IS_LEADER);
        }
        if (change.kind() == MemberChange.Kind.PROMOTE && !isReady(MemberList.slotOf(change.id()), nowNs)) {
            return Optional.of(Verdict.NOT_LEVEL);
        }
        if (quorum.anyIsUnconfirmed(next)) {
            return Optional.of(Verdict.UNCONFIRMED_DISK);
        }
        return Quorum.areEnoughReady(next, slot -> isReady(slot, nowNs))
                ? Optional.empty()
                : Optional.of(Verdict.NO_MAJORITY);
    }

    private boolean isReady(int slot, long nowNs) {
        long heardSinceNs = nowNs - TIMEOUTS_UNTIL_SILENT * node.settings().electionTimeoutNs();
        return quorum.isAdmittedAndHasSaved(
                        slot, election.voter().state().admissions().latest())
                && (slot == node.slot()
                        || (quorum.isHeardSince(slot, heardSinceNs)
                                && ages.ageNs(
                                                quorum.durable(slot),
                                                quorum.progress(slot).echoNs())
                                        <= LEVEL_NS));
    }

    private boolean append(MemberList list) {
        boolean isAppended = log.test(list.nextVersionIn(leadership.history.id()));
        tracker.poll();
        return isAppended;
    }
}
