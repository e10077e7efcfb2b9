package io.kestrel.consensus;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.DiskState;
import java.util.random.RandomGenerator;

/**
 * Raft's elections, with a trial round first, for nodes whose disks may have forgotten. {@link Tally} says
 * which votes are enough, and {@link VoterState} whether this node's own counts.
 *
 * <p>A vote leaves, and a candidate leads, only once {@link #onSaved} has said that the ballot is on disk.
 */
public final class Election {
    /** What the election needs of its node. */
    public interface Member {
        LogEnd logEnd();

        boolean hasCommitted();

        /** Whether evidence from outside this node's log keeps that log from leading, as it may lack what is committed. */
        boolean objectsTo(LogEnd log);

        /** Starts to make the state durable; {@link #onSaved} follows when it, and no later one, is outstanding. */
        void save(HardState state);

        void send(int to, VoteRequest voteRequest);

        void send(int to, Vote vote);

        /** The node no longer leads, or follows, whomever it did. */
        void onLeaderless();

        /** Another host has been admitted as this node, so it is no longer in good standing. */
        void onSuperseded();

        /** {@code everyone} holds each voter's incarnation if the election was unanimous, and is null otherwise. */
        void onElected(long[] everyone);
    }

    /** The part that a node plays. */
    public enum Phase {
        FOLLOWER,
        TRIAL,
        CANDIDATE,
        LEADER
    }

    private final int id;
    private final Membership members;

    private final long timeoutNs;
    private final ElectionTimer timer;
    private final FailureDetector detector;
    private final Member member;
    private final Counters counters;
    private final Tally tally;
    private final VoterState voter;

    /** It stood in this epoch, and has neither won it nor heard of a winner. */
    private boolean mayStillWin;

    private int askedEveryoneIn;
    private boolean hadMajorityInStanding;
    private Phase phase = Phase.FOLLOWER;
    private int leader = Ballot.NOBODY;
    private long leaderHeardNs;
    /** When the leader last showed that it serves, and not only that it is alive. */
    private long leaderServedNs;

    private long requestDueNs;
    private VoteRequest voteOwed;

    /** What a node knows when it starts. */
    public record Start(
            int id, Membership members, long incarnation, HardState state, boolean standing, Vouching vouching) {}

    public Election(Start start, long timeoutNs, RandomGenerator random, Member member, Counters counters, long nowNs) {
        this.id = start.id;
        this.members = start.members;
        this.voter = new VoterState(start, random, member);
        this.timeoutNs = timeoutNs;
        this.detector = new FailureDetector(timeoutNs);
        this.timer = new ElectionTimer(id, members, timeoutNs, detector, random);
        this.member = member;
        this.counters = counters;
        this.tally = new Tally(id, members);
        timer.waitForLeader(nowNs);
    }

    public VoterState voter() {
        return voter;
    }

    public int epoch() {
        return voter.state().ballot().epoch();
    }

    /** Whether this node leads, or has just heard from a leader. */
    public boolean hasLiveLeader(long nowNs) {
        return phase == Phase.LEADER || isRecent(leaderHeardNs, timeoutNs, nowNs);
    }

    public Phase phase() {
        return phase;
    }

    /** The leader of this epoch, if it is known. */
    public int leader() {
        return leader;
    }

    /** For a leader: whether a majority in good standing was among its voters, even if it needed every vote. */
    public boolean hadMajorityInStanding() {
        return hadMajorityInStanding;
    }

    /** Gives up its standing and its leader, and goes on as a new incarnation with that state. */
    public void startOver(HardState next, long nowNs) {
        voter.reincarnate();
        voteOwed = null;
        resign(nowNs);
        voter.save(next);
    }

    /** When {@link #tick} next has something to do. */
    public long dueNs() {
        return switch (phase) {
            case LEADER -> Long.MAX_VALUE;
            case FOLLOWER -> timer.deadlineNs();
            case TRIAL, CANDIDATE -> Math.min(timer.deadlineNs(), requestDueNs);
        };
    }

    public void tick(long nowNs) {
        if (phase != Phase.LEADER && nowNs >= timer.deadlineNs()) {
            if (voter.isSaved() && voter.mayStand()) {
                begin(Phase.TRIAL, nowNs);
            } else {
                timer.postpone(nowNs);
            }
        }
        if ((phase == Phase.TRIAL || phase == Phase.CANDIDATE) && nowNs >= requestDueNs) {
            requestVotes(nowNs);
        }
    }

    /**
     * This node was not running for that long, which says nothing about the others: the leader may have been held up
     * with it, or its heartbeats may be waiting to be read.
     */
    public void onStall(long stallNs, long nowNs) {
        timer.onStall(stallNs, nowNs);
        leaderHeardNs += stallNs;
        leaderServedNs += stallNs;
    }

    /** Any message shows its sender's epoch. */
    public void onEpoch(int epoch, long nowNs) {
        if (epoch > epoch()) {
            enter(Ballot.blank(epoch));
            if (phase != Phase.FOLLOWER) {
                phase = Phase.FOLLOWER;
                timer.waitForLeader(nowNs);
            }
        }
    }

    /** The leader of this epoch has shown that it is alive, and serves. */
    public void onLeader(int sender, long nowNs) {
        if (phase == Phase.LEADER || (leader != Ballot.NOBODY && leader != sender)) {
            throw new IllegalStateException("epoch " + epoch() + " has two leaders: " + leader + " and " + sender);
        }
        phase = Phase.FOLLOWER;
        leader = sender;
        mayStillWin = false;
        leaderHeardNs = nowNs;
        leaderServedNs = nowNs;
        detector.onSignOfLife(nowNs);
        timer.onLeader(sender);
        timer.onEstablished();
        timer.waitForLeader(nowNs);
    }

    /** The leader is said to be dead, and has been asked for a sign of life. Until it answers, it may be silent only for that long. */
    public void suspectLeader(long answerWithinNs, long nowNs) {
        detector.suspect(answerWithinNs, nowNs);
        if (phase == Phase.FOLLOWER) {
            leaderServedNs = nowNs;
            timer.waitForLeader(nowNs);
        }
    }

    /** The leader has answered. {@link #onLeader} follows. */
    public void clearSuspicion() {
        detector.clearSuspicion();
    }

    /** How long the leader may be silent at present. It is the election timeout at most. */
    public long silenceLimitNs(long nowNs) {
        return detector.limitNs(nowNs);
    }

    /** The leader that this node follows is alive, but does not serve. Trials, of this node or another, take that for silence. */
    public void onFailingLeader(long nowNs) {
        leaderHeardNs = nowNs;
    }

    /**
     * Takes in what the leader's heartbeat says, after {@link #onLeader}. A node without standing may have forgotten its
     * vote in this epoch, so it casts no other. A founder that first meets a leader after a commit has missed its turn.
     */
    public void onHeartbeat(CrashVector admissions, long commit, long nowNs) {
        Ballot closed = new Ballot(epoch(), leader, 0);
        if (!voter.hasStanding() && !closed.equals(voter.state().ballot())) {
            voteOwed = null;
            voter.save(voter.state().with(closed));
        }
        if (voter.state().disk() == DiskState.FORMATTED || voter.state().disk() == DiskState.RESTORED) {
            voter.markDisk(
                    voter.state().disk() == DiskState.FORMATTED && commit == 0 ? DiskState.INTACT : DiskState.LOST);
        }
        voter.onLogMayGrow();
        learn(admissions, nowNs);
    }

    /** By the leader's own clock, that much time lay between its last two heartbeats to arrive. */
    public void onHeartbeatGap(long gapNs, long nowNs) {
        if (gapNs > timeoutNs / 2) {
            timer.onNearMiss(nowNs);
        }
    }

    public void onVoteRequest(VoteRequest voteRequest, long nowNs) {
        // A standby is asked only by a candidate whose log promotes it. If its own log is ahead and lacks that record,
        // the promotion was
        // never committed. It cannot lead, so its refusal would block every unanimous election.
        boolean upToDate = voter.takesPart()
                && (!voteRequest.log().isBehind(member.logEnd()) || members.isStandby(id))
                && !voteRequest.log().isBehind(voter.state().droppedLog())
                && !member.objectsTo(voteRequest.log());
        if (voteRequest.round() == VoteRequest.Round.TRIAL) {
            onTrial(voteRequest, upToDate, nowNs);
            return;
        }
        Ballot wanted = new Ballot(voteRequest.epoch(), voteRequest.candidate(), voteRequest.incarnation());
        if (upToDate && voteRequest.epoch() > epoch()) {
            // The epoch and the vote take one write.
            enter(wanted);
            phase = Phase.FOLLOWER;
            timer.waitForLeader(nowNs);
        }
        onEpoch(voteRequest.epoch(), nowNs);
        if (!upToDate
                || voteRequest.epoch() != epoch()
                || leader != Ballot.NOBODY
                || !wanted.covers(voter.state().ballot())) {
            voter.answer(voteRequest, false);
            return;
        }
        if (!wanted.equals(voter.state().ballot())) {
            voter.save(voter.state().with(wanted));
            phase = Phase.FOLLOWER;
            timer.waitForLeader(nowNs);
        }
        if (voter.isSaved()) {
            voter.answer(voteRequest, true);
        } else {
            voteOwed = voteRequest;
        }
    }

    public void onVote(Vote vote, long nowNs) {
        onEpoch(vote.epoch(), nowNs);
        if (phase != Phase.LEADER) {
            learn(vote.admissions(), nowNs);
        }
        boolean isLate = phase == Phase.TRIAL
                && mayStillWin
                && vote.round() == VoteRequest.Round.VOTE
                && vote.askedEpoch() == epoch();
        if (isLate && vote.granted() && vote.candidateIncarnation() == voter.incarnation() && voter.mayStand()) {
            // The voter's disk is slow. Another epoch would only cost it another write, so this one is taken up again.
            startRound(Phase.CANDIDATE, nowNs);
            if (askedEveryoneIn == epoch()) {
                tally.insistOnEveryone();
            }
        }
        boolean current = (phase == Phase.TRIAL || phase == Phase.CANDIDATE)
                && vote.round() == round()
                && vote.askedEpoch() == askedEpoch()
                && vote.candidateIncarnation() == voter.incarnation();
        if (current && vote.granted()) {
            tally.add(vote);
            advanceIfWon(nowNs);
        }
    }

    /** The leader has asked this node to succeed it, so there is no need for a trial. */
    public void onTakeOver(long nowNs) {
        if (voter.hasStanding() && voter.isSaved() && voter.mayStand()) {
            begin(Phase.CANDIDATE, nowNs);
        }
    }

    /** The state last handed to {@link Member#save} is on disk. The time that this took counts against nobody. */
    public void onSaved(long nowNs) {
        voter.onSaved();
        if (voteOwed != null) {
            voter.answer(voteOwed, true);
            voteOwed = null;
            timer.waitForLeader(nowNs);
        } else if (phase == Phase.CANDIDATE) {
            timer.waitForVotes(nowNs);
            advanceIfWon(nowNs);
        }
    }

    /** The leader stands again and waits for every vote, so that all nodes gain good standing without a commit. */
    public void askEveryone(long nowNs) {
        begin(Phase.CANDIDATE, nowNs);
        askedEveryoneIn = epoch();
        tally.insistOnEveryone();
    }

    /** How long things may take at present. */
    public long patienceNs() {
        return timer.patienceNs();
    }

    /** The leader has been confirmed by a majority. */
    public void onEstablished() {
        timer.onEstablished();
    }

    /** The leader has lost touch with its majority. */
    public void resign(long nowNs) {
        phase = Phase.FOLLOWER;
        leader = Ballot.NOBODY;
        mayStillWin = false;
        member.onLeaderless();
        timer.waitForLeader(nowNs);
    }

    private void onTrial(VoteRequest voteRequest, boolean upToDate, long nowNs) {
        boolean leaderLives = phase == Phase.LEADER || isRecent(leaderServedNs, detector.limitNs(nowNs), nowNs);
        boolean grants = voter.isSaved() && upToDate && !leaderLives && voteRequest.epoch() > epoch();
        voter.answer(voteRequest, grants);
        if (phase == Phase.FOLLOWER && !leaderLives && leader != Ballot.NOBODY) {
            timer.onRival(upToDate, nowNs);
        } else if (phase == Phase.TRIAL && grants && isOutrankedBy(voteRequest) && timer.withdraw(nowNs)) {
            // Two trials have crossed. If both went on, they would split the vote.
            phase = Phase.FOLLOWER;
        } else if (phase == Phase.TRIAL
                && voteRequest.log().isBehind(member.logEnd())
                && !tally.has(voteRequest.candidate())) {
            // The rival cannot have this vote, but it misses the leader too, so by now it would grant its own.
            requestDueNs = nowNs;
        }
    }

    /** The longer log ranks higher, and of two equal logs the one whose turn is earlier. A vote that may still be won is not given up. */
    private boolean isOutrankedBy(VoteRequest rival) {
        return !mayStillWin
                && (member.logEnd().isBehind(rival.log()) || timer.turnOf(rival.candidate()) < timer.turnOf(id));
    }

    /** A voter gives up on the leader a little sooner than a candidate does, as the two did not hear it at the same moment. */
    private boolean isRecent(long signNs, long limitNs, long nowNs) {
        return leader != Ballot.NOBODY && nowNs - signNs < limitNs * 3 / 4 + timer.leniencyNs(nowNs);
    }

    private void learn(CrashVector heard, long nowNs) {
        if (voter.state().admissions().covers(heard)) {
            return;
        }
        HardState merged = voter.state().with(voter.state().admissions().merge(heard));
        if (voter.isSupersededBy(heard)) {
            member.onSuperseded();
            // A number that a later leader did not know of was never completed, and says nothing against this disk.
            boolean mayBeCompleted = heard.epochOf(id) >= member.logEnd().epoch();
            startOver(mayBeCompleted ? merged.with(DiskState.LOST) : merged, nowNs);
        } else {
            voter.save(merged);
        }
    }

    private void begin(Phase next, long nowNs) {
        if (epoch() == Integer.MAX_VALUE) {
            // Only a faulty peer can have named the last epoch, and none follows it.
            timer.postpone(nowNs);
            return;
        }
        if (next == Phase.CANDIDATE) {
            counters.increment(Counter.ELECTIONS_STARTED);
            voter.onLogMayGrow();
            enter(new Ballot(epoch() + 1, id, voter.incarnation()));
            mayStillWin = true;
        }
        startRound(next, nowNs);
    }

    private void startRound(Phase next, long nowNs) {
        phase = next;
        tally.clear();
        timer.waitForVotes(nowNs);
        requestVotes(nowNs);
    }

    private void requestVotes(long nowNs) {
        requestDueNs = nowNs + timeoutNs / 8;
        VoteRequest voteRequest = new VoteRequest(id, voter.incarnation(), askedEpoch(), member.logEnd(), round());
        for (int node = 0; node < Membership.SLOTS; node++) {
            if (node != id && Membership.contains(members.electorate(), node) && !tally.has(node)) {
                member.send(node, voteRequest);
            }
        }
    }

    private VoteRequest.Round round() {
        if (phase == Phase.TRIAL) {
            return VoteRequest.Round.TRIAL;
        }
        return tally.isConfirming() ? VoteRequest.Round.CONFIRMATION : VoteRequest.Round.VOTE;
    }

    private int askedEpoch() {
        return phase == Phase.TRIAL ? epoch() + 1 : epoch();
    }

    private void advanceIfWon(long nowNs) {
        boolean byMajority =
                tally.hasMajority(voter.hasStanding(), voter.state().admissions());
        boolean unanimous = tally.isUnanimous(voter.state().disk(), member.hasCommitted());
        if ((!byMajority && !unanimous) || !members.mayLead(id)) {
            return;
        }
        if (phase == Phase.TRIAL) {
            begin(Phase.CANDIDATE, nowNs);
        } else if (!byMajority && !tally.isConfirming()) {
            tally.beginConfirming();
            timer.waitForVotes(nowNs);
            requestVotes(nowNs);
        } else if (voter.isSaved() && (byMajority || tally.isConfirmed())) {
            phase = Phase.LEADER;
            leader = id;
            mayStillWin = false;
            hadMajorityInStanding =
                    tally.isVouchedFor(voter.hasStanding(), voter.state().admissions());
            timer.onLeader(id);
            counters.increment(Counter.ELECTIONS_WON);
            counters.add(Counter.UNANIMOUS_ELECTIONS, byMajority ? 0 : 1);
            voter.markDisk(
                    voter.state().disk() == DiskState.FORMATTED
                            ? DiskState.INTACT
                            : voter.state().disk());
            member.onElected(unanimous ? tally.incarnations() : null);
        }
    }

    private void enter(Ballot next) {
        timer.onNewEpoch();
        mayStillWin = false;
        leader = Ballot.NOBODY;
        voteOwed = null;
        member.onLeaderless();
        voter.save(voter.state().with(next));
    }
}
