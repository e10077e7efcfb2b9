package io.kestrel.consensus;

import io.kestrel.log.DiskState;
import io.kestrel.log.Invariant;
import java.util.random.RandomGenerator;

/**
 * What one node brings to an {@link Election}: its durable state, and whether its vote counts. A node that may have forgotten an
 * acknowledgment or a vote is out of good standing until a leader has admitted it again.
 */
public final class VoterState {
    private final int id;
    private final Membership members;
    private final RandomGenerator random;
    private final Election.Member member;

    private long incarnation;
    private HardState state;
    private boolean saved = true;
    private boolean standing;
    private Vouching vouching;
    private boolean abstains;
    private boolean retired;

    VoterState(Election.Start start, RandomGenerator random, Election.Member member) {
        this.id = start.id();
        this.members = start.members();
        this.random = random;
        this.member = member;
        this.incarnation = start.incarnation();
        this.state = start.state();
        this.standing = start.standing();
        this.vouching = start.vouching();
    }

    /** The latest state, which is on disk only if {@link #isSaved}. */
    public HardState state() {
        return state;
    }

    public boolean isSaved() {
        return saved;
    }

    public long incarnation() {
        return incarnation;
    }

    public Vouching vouching() {
        return vouching;
    }

    /**
     * The node has been admitted, and has caught up. The mark against its disk is cleared first, so this returns false,
     * and must be called again, until that is saved.
     */
    public boolean gainStandingOnceSaved() {
        markDisk(DiskState.INTACT);
        standing |= saved;
        return standing;
    }

    /**
     * The node is about to drop a log that has a list of members. A candidate with an earlier list counts other majorities, and only
     * the voters' longer logs stop it from winning. So the node goes on voting as if it had that log, and does not stand with a shorter
     * one. This returns false, and must be called again, until the log's end is saved.
     */
    public boolean mayDropLogOnceSaved() {
        if (state.droppedLog().isBehind(member.logEnd())) {
            save(state.withDroppedLog(member.logEnd()));
        }
        return saved;
    }

    /** The admission by which the node has just gained its standing was provisional. */
    public void onProvisionalAdmission() {
        vouching = Vouching.UNCONFIRMED;
    }

    /**
     * Before {@link Election#onHeartbeat}: the leader has heard from this incarnation, so if the node was vouched for, the number
     * that the leader has for it is its own.
     *
     * @param isConfirmed enough of the other nodes have saved that number
     */
    public void onOwnNumber(CrashVector admissions, boolean isConfirmed) {
        if (vouching != Vouching.NONE) {
            if (admissions.of(id) > state.admissions().of(id)) {
                save(state.with(state.admissions().merge(admissions)));
            }
            vouching = isConfirmed ? Vouching.NONE : Vouching.UNCONFIRMED;
        }
    }

    /** For a leader: numbers a new admission of that node, and returns the number. */
    public long admit(int node) {
        save(state.with(state.admissions().withNext(node, state.ballot().epoch())));
        return state.admissions().of(node);
    }

    /** While it abstains, the node neither stands nor votes, so that no election is unanimous. */
    public void abstain(boolean doesAbstain) {
        abstains = doesAbstain;
    }

    /** The node is about to stop, so it should not win again. */
    public void retire() {
        retired = true;
    }

    boolean hasStanding() {
        return standing;
    }

    /** Whether those admissions show that another host has been admitted as this node. */
    boolean isSupersededBy(CrashVector heard) {
        return standing
                && vouching != Vouching.UNNUMBERED
                && heard.of(id) > state.admissions().of(id);
    }

    /** Goes on as a new incarnation, which is not in good standing. */
    void reincarnate() {
        incarnation = random.nextLong() | 1;
        standing = false;
        vouching = Vouching.NONE;
    }

    boolean takesPart() {
        return !abstains && state.disk() != DiskState.RESTORED;
    }

    /** A history goes on only from the log with which it was started, which its other founders may not have yet. */
    boolean mayStand() {
        LogEnd log = member.logEnd();
        return !retired
                && members.mayLead(id)
                && takesPart()
                && !member.objectsTo(log)
                && (state.disk() != DiskState.LOST || !log.equals(LogEnd.EMPTY))
                && !log.isBehind(state.droppedLog())
                && !log.isBehind(LogEnd.founding(state.history()));
    }

    /** A log that grows past its break may still lack what the node had acknowledged, so the mark against the disk becomes final. */
    void onLogMayGrow() {
        if (state.unreadableEnd() > 0) {
            save(state.withUnreadableEnd(0));
        }
    }

    void markDisk(DiskState disk) {
        if (disk != state.disk()) {
            save(state.with(disk));
        }
    }

    /** Within a history the epoch only rises, and a vote is never changed, but to one that no incarnation can use. */
    void save(HardState next) {
        Ballot was = state.ballot();
        Ballot now = next.ballot();
        if (next.history().id() == state.history().id()) {
            Invariant.requireAtLeast(now.epoch(), was.epoch(), "a node's epoch never falls");
            boolean isVoid = now.votedFor() != Ballot.NOBODY && now.votedIncarnation() == 0;
            if (now.epoch() == was.epoch() && was.votedFor() != Ballot.NOBODY && !isVoid) {
                Invariant.requireEqual(now.votedFor(), was.votedFor(), "a node votes once in an epoch");
            }
        }
        state = next;
        saved = false;
        member.save(next);
    }

    void onSaved() {
        saved = true;
    }

    /** A grant to a log that is behind this node's counts toward no majority. */
    void answer(VoteRequest voteRequest, boolean granted) {
        boolean yields = granted && voteRequest.log().isBehind(member.logEnd());
        member.send(
                voteRequest.candidate(),
                new Vote(
                        id,
                        incarnation,
                        state.ballot().epoch(),
                        standing && !yields,
                        voteRequest.incarnation(),
                        voteRequest.epoch(),
                        voteRequest.round(),
                        granted,
                        state.admissions(),
                        state.disk()));
    }
}
