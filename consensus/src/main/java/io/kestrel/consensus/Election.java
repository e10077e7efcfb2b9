package io.kestrel.consensus;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.random.RandomGenerator;

/**
 * Raft's elections, with a trial round first, for nodes whose disks may have forgotten. {@link Tally} says
 * which votes are enough.
 *
 * <p>A vote leaves, and a candidate leads, only once {@link #onSaved} has said that the ballot is on disk.
 */
public final class Election {
    /** What the election needs of its node. */
    public interface Member {
        LogEnd logEnd();

        /** Starts to make the ballot durable; {@link #onSaved} follows when it, and no later one, is outstanding. */
        void save(Ballot ballot);

        void send(int to, Canvass canvass);

        void send(int to, Vote vote);

        /** The node no longer leads, or follows, whomever it did. */
        void onLeaderless();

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
    private final int size;
    private final long incarnation;
    private final long timeoutNs;
    private final ElectionTimer timer;
    private final Member member;
    private final Counters counters;
    private final Tally tally;

    private Ballot ballot;
    private boolean saved = true;
    private boolean standing;
    private boolean founder;
    private boolean retired;
    private Phase phase = Phase.FOLLOWER;
    private int leader = Ballot.NOBODY;
    private long leaderHeardNs;
    private long canvassDueNs;
    private Canvass voteOwed;

    /** What a node knows when it starts. Only a founder may stand with an empty log. */
    public record Start(int id, int size, long incarnation, Ballot ballot, boolean standing, boolean founder) {}

    public Election(Start start, long timeoutNs, RandomGenerator random, Member member, Counters counters, long nowNs) {
        this.id = start.id;
        this.size = start.size;
        this.incarnation = start.incarnation;
        this.ballot = start.ballot;
        this.standing = start.standing;
        this.founder = start.founder;
        this.timeoutNs = timeoutNs;
        this.timer = new ElectionTimer(id, size, timeoutNs, random);
        this.member = member;
        this.counters = counters;
        this.tally = new Tally(size);
        timer.waitForLeader(nowNs);
    }

    public int epoch() {
        return ballot.epoch();
    }

    public Phase phase() {
        return phase;
    }

    /** The leader of this epoch, if it is known. */
    public int leader() {
        return leader;
    }

    public long incarnation() {
        return incarnation;
    }

    public void gainStanding() {
        standing = true;
    }

    /** The node is about to stop, so it should not win again. */
    public void retire() {
        retired = true;
    }

    /** When {@link #tick} next has something to do. */
    public long dueNs() {
        return switch (phase) {
            case LEADER -> Long.MAX_VALUE;
            case FOLLOWER -> timer.deadlineNs();
            case TRIAL, CANDIDATE -> Math.min(timer.deadlineNs(), canvassDueNs);
        };
    }

    public void tick(long nowNs) {
        if (phase != Phase.LEADER && nowNs >= timer.deadlineNs()) {
            if (saved && mayStand()) {
                begin(Phase.TRIAL, nowNs);
            } else {
                timer.postpone(nowNs);
            }
        }
        if ((phase == Phase.TRIAL || phase == Phase.CANDIDATE) && nowNs >= canvassDueNs) {
            canvass(nowNs);
        }
    }

    /**
     * This node was not running for that long, which says nothing about the others: the leader may have been held up
     * with it, or its heartbeats may be waiting to be read.
     */
    public void onStall(long stallNs, long nowNs) {
        timer.onStall(stallNs, nowNs);
        leaderHeardNs += stallNs;
    }

    /** Any message shows its sender's epoch. */
    public void onEpoch(int epoch, long nowNs) {
        if (epoch > ballot.epoch()) {
            enter(Ballot.blank(epoch));
            if (phase != Phase.FOLLOWER) {
                phase = Phase.FOLLOWER;
                timer.waitForLeader(nowNs);
            }
        }
    }

    /** The leader of this epoch has shown that it is alive. */
    public void onLeader(int sender, long nowNs) {
        if (phase == Phase.LEADER || (leader != Ballot.NOBODY && leader != sender)) {
            throw new IllegalStateException("epoch " + epoch() + " has two leaders: " + leader + " and " + sender);
        }
        phase = Phase.FOLLOWER;
        leader = sender;
        leaderHeardNs = nowNs;
        timer.onLeader(sender);
        timer.onEstablished();
        timer.waitForLeader(nowNs);
    }

    /** By the leader's own clock, that much time lay between its last two heartbeats to arrive. */
    public void onHeartbeatGap(long gapNs, long nowNs) {
        if (gapNs > timeoutNs / 2) {
            timer.onNearMiss(nowNs);
        }
    }

    public void onCanvass(Canvass canvass, long nowNs) {
        boolean upToDate = !canvass.log().isBehind(member.logEnd());
        if (canvass.trial()) {
            onTrial(canvass, upToDate, nowNs);
            return;
        }
        onEpoch(canvass.epoch(), nowNs);
        Ballot wanted = new Ballot(canvass.epoch(), canvass.candidate(), canvass.incarnation());
        if (!upToDate || canvass.epoch() != epoch() || leader != Ballot.NOBODY || !wanted.covers(ballot)) {
            answer(canvass, false);
            return;
        }
        if (!wanted.equals(ballot)) {
            save(wanted);
            phase = Phase.FOLLOWER;
            timer.waitForLeader(nowNs);
        }
        if (saved) {
            answer(canvass, true);
        } else {
            voteOwed = canvass;
        }
    }

    public void onVote(Vote vote, long nowNs) {
        boolean trial = phase == Phase.TRIAL;
        boolean current = (trial || phase == Phase.CANDIDATE)
                && vote.trial() == trial
                && vote.askedEpoch() == askedEpoch()
                && vote.candidateIncarnation() == incarnation;
        if (current && vote.granted()) {
            tally.add(vote);
            advanceIfWon(nowNs);
        } else {
            onEpoch(vote.epoch(), nowNs);
        }
    }

    /** The leader has asked this node to succeed it, so there is no need for a trial. */
    public void onTakeOver(long nowNs) {
        if (standing && saved && mayStand()) {
            begin(Phase.CANDIDATE, nowNs);
        }
    }

    /** The ballot last handed to {@link Member#save} is on disk. The time that this took counts against nobody. */
    public void onSaved(long nowNs) {
        saved = true;
        if (voteOwed != null) {
            answer(voteOwed, true);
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
        member.onLeaderless();
        timer.waitForLeader(nowNs);
    }

    private void onTrial(Canvass canvass, boolean upToDate, long nowNs) {
        long toleratedNs = timeoutNs * 3 / 4 + timer.leniencyNs(nowNs);
        boolean leaderLives = phase == Phase.LEADER || (leader != Ballot.NOBODY && nowNs - leaderHeardNs < toleratedNs);
        answer(canvass, upToDate && !leaderLives && canvass.epoch() > epoch());
        if (phase == Phase.FOLLOWER && !leaderLives && leader != Ballot.NOBODY) {
            timer.onRival(upToDate, nowNs);
        }
    }

    private boolean mayStand() {
        return !retired && (founder || !member.logEnd().equals(LogEnd.EMPTY));
    }

    private void begin(Phase next, long nowNs) {
        if (next == Phase.CANDIDATE) {
            counters.increment(Counter.ELECTIONS_STARTED);
            enter(new Ballot(epoch() + 1, id, incarnation));
        }
        phase = next;
        tally.clear();
        timer.waitForVotes(nowNs);
        canvass(nowNs);
    }

    private void canvass(long nowNs) {
        canvassDueNs = nowNs + timeoutNs / 8;
        Canvass canvass = new Canvass(id, incarnation, askedEpoch(), member.logEnd(), phase == Phase.TRIAL);
        for (int node = 0; node < size; node++) {
            if (node != id && !tally.has(node)) {
                member.send(node, canvass);
            }
        }
    }

    private int askedEpoch() {
        return phase == Phase.TRIAL ? epoch() + 1 : epoch();
    }

    private void advanceIfWon(long nowNs) {
        boolean byMajority = tally.hasMajority(standing);
        if (!byMajority && !tally.hasEveryone()) {
            return;
        }
        if (phase == Phase.TRIAL) {
            begin(Phase.CANDIDATE, nowNs);
        } else if (saved) {
            phase = Phase.LEADER;
            leader = id;
            timer.onLeader(id);
            counters.increment(Counter.ELECTIONS_WON);
            counters.add(Counter.UNANIMOUS_ELECTIONS, byMajority ? 0 : 1);
            member.onElected(tally.everyone());
        }
    }

    private void enter(Ballot next) {
        timer.onNewEpoch();
        leader = Ballot.NOBODY;
        voteOwed = null;
        member.onLeaderless();
        save(next);
    }

    private void save(Ballot next) {
        ballot = next;
        saved = false;
        member.save(next);
    }

    private void answer(Canvass canvass, boolean granted) {
        member.send(
                canvass.candidate(),
                new Vote(
                        id,
                        incarnation,
                        epoch(),
                        standing,
                        canvass.incarnation(),
                        canvass.epoch(),
                        canvass.trial(),
                        granted));
    }
}
