package io.kestrel.consensus;

import io.kestrel.log.Counters;
import io.kestrel.log.DiskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** Real elections whose messages and disk writes wait until the test lets them through, and a transcript of both. */
final class Hall {
    static final long TIMEOUT_NS = 1000;

    final List<Seat> seats = new ArrayList<>();
    long nowNs;

    private final int size;
    private final Queue<Runnable> mail = new ArrayDeque<>();
    private final StringBuilder transcript = new StringBuilder();

    Hall(int size) {
        this.size = size;
    }

    /** Adds the next node. Those that are never added are down. */
    Seat seat(boolean standing, LogEnd log) {
        return seat(standing, log, Ballot.blank(log.epoch()), false);
    }

    Seat seat(boolean standing, LogEnd log, Ballot ballot, boolean founder) {
        DiskState disk = founder ? DiskState.FORMATTED : log.equals(LogEnd.EMPTY) ? DiskState.LOST : DiskState.INTACT;
        return seat(standing, log, HardState.blank(disk).with(ballot));
    }

    Seat seat(boolean standing, LogEnd log, HardState state) {
        return seat(standing, log, state, new Membership(size));
    }

    Seat seat(boolean standing, LogEnd log, HardState state, Membership members) {
        int id = seats.size();
        seats.add(new Seat(new Election.Start(id, members, 100 + id, state, standing, Vouching.NONE), log));
        return seats.getLast();
    }

    /** Lets that node alone time out, and returns what follows. */
    String timeOut(Seat seat) {
        nowNs = Math.max(nowNs, seat.election.dueNs());
        seat.election.tick(nowNs);
        return settle();
    }

    /** Delivers everything, and returns what has happened since the last call. */
    String settle() {
        while (!mail.isEmpty()) {
            mail.remove().run();
        }
        String lines = transcript.toString();
        transcript.setLength(0);
        return lines;
    }

    final class Seat implements Election.Member {
        final int id;
        final Election election;
        boolean diskHangs;

        private final LogEnd log;
        private HardState latest;

        private Seat(Election.Start start, LogEnd log) {
            this.id = start.id();
            this.log = log;
            this.election = new Election(start, TIMEOUT_NS, new SplittableRandom(id), this, new Counters(), nowNs);
        }

        @Override
        public LogEnd logEnd() {
            return log;
        }

        @Override
        public boolean objectsTo(LogEnd other) {
            return false;
        }

        @Override
        public boolean hasCommitted() {
            return !log.equals(LogEnd.EMPTY);
        }

        @Override
        public void onSuperseded() {
            note("is superseded");
        }

        @Override
        public void save(HardState state) {
            latest = state;
            if (!diskHangs) {
                mail.add(() -> {
                    if (state == latest) {
                        finishSaving();
                    }
                });
            }
        }

        void finishSaving() {
            Ballot ballot = latest.ballot();
            note("saves epoch " + ballot.epoch() + (ballot.votedFor() < 0 ? "" : ", vote for " + ballot.votedFor()));
            election.onSaved(nowNs);
        }

        @Override
        public void send(int to, VoteRequest voteRequest) {
            if (to < seats.size()) {
                mail.add(() -> seats.get(to).election.onVoteRequest(voteRequest, nowNs));
            }
        }

        @Override
        public void send(int to, Vote vote) {
            String trial = vote.granted() ? "would grant " : "would deny ";
            String real = vote.granted() ? "grants " : "denies ";
            String again = vote.granted() ? "still grants " : "now denies ";
            String verb = switch (vote.round()) {
                case TRIAL -> trial;
                case VOTE -> real;
                case CONFIRMATION -> again;
            };
            note(verb + to + " in epoch " + vote.askedEpoch());
            if (to < seats.size()) {
                mail.add(() -> seats.get(to).election.onVote(vote, nowNs));
            }
        }

        @Override
        public void onLeaderless() {}

        @Override
        public void onElected(long[] everyone) {
            note("leads epoch " + election.epoch() + (everyone == null ? "" : " unanimously"));
        }

        private void note(String what) {
            transcript.append(id).append(' ').append(what).append('\n');
        }
    }
}
