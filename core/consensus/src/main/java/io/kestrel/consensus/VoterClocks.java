package io.kestrel.consensus;

import static io.kestrel.consensus.LogClock.TOLERANCE_NS;
import static io.kestrel.consensus.LogClock.UNKNOWN;

import io.kestrel.consensus.LogClock.View;
import io.kestrel.log.Marker;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/** What a candidate's voters say of the {@link LogClock}, and from that, where the winner takes the clock up. */
public final class VoterClocks {
    /** @param receivedNs by the candidate's boot clock */
    private record Heard(View view, long incarnation, long receivedNs) {}

    private final int id;
    private final Membership members;
    private final LogClock clock;
    private final Heard[] votes;
    private final long maxUnconfirmedNs;

    /** By the boot clock, a time before any of the votes was asked for. */
    private long askedNs;

    public VoterClocks(int id, Membership members, LogClock clock, long electionTimeoutNs) {
        this.id = id;
        this.members = members;
        this.clock = clock;
        this.votes = new Heard[Membership.SLOTS];
        this.askedNs = clock.bootNs();
        this.maxUnconfirmedNs = LeaderClock.maxUnconfirmedNs(electionTimeoutNs);
    }

    public void forget() {
        Arrays.fill(votes, null);
        askedNs = clock.bootNs();
    }

    public void onVote(int voter, long incarnation, View view) {
        votes[voter] = members.isVoter(voter) ? new Heard(view, incarnation, clock.bootNs()) : null;
    }

    /**
     * Starts the clock of the epoch that this node has won.
     *
     * @param logEpoch the last epoch in this node's log
     */
    public LeaderClock lead(int epoch, int logEpoch, LoggedTime log, LongSupplier random) {
        long ownViewNs = clock.bootNs();
        onVote(id, 0, clock.view());
        long bootNs = clock.bootNs();
        // The clock of an earlier epoch, or from before the last gap, still counts time that the log has since left
        // out.
        List<Heard> current = Arrays.stream(votes)
                .filter(vote -> vote != null && vote.view.epoch() >= logEpoch && vote.view.gapNs() == log.gapNs())
                .filter(vote -> vote.view.timeline() == log.timeline() && log.timeline() != 0)
                .toList();
        long confirmedNs =
                current.stream().mapToLong(vote -> vote.view.confirmedNs()).reduce(0, Math::max);
        long[] lowerBounds = current.stream()
                .mapToLong(vote -> LogClock.plus(vote.view.minReadingNs(), bootNs - vote.receivedNs))
                .filter(readingNs -> readingNs != UNKNOWN)
                .sorted()
                .toArray();
        long upperBoundNs = current.stream()
                .mapToLong(vote ->
                        LogClock.plus(vote.view.maxReadingNs(), bootNs - (vote == votes[id] ? ownViewNs : askedNs)))
                .filter(readingNs -> readingNs != UNKNOWN)
                .min()
                .orElse(UNKNOWN);

        long chosenNs = choose(lowerBounds, upperBoundNs, confirmedNs);
        long readingNs = Math.max(confirmedNs, chosenNs == UNKNOWN ? log.lastNs() : chosenNs);
        long floorNs = Math.max(readingNs, log.lastNs());
        long highestNs = Arrays.stream(lowerBounds).reduce(Math.max(floorNs, upperBoundNs), Math::max);
        boolean mayLoseTime = chosenNs == UNKNOWN || upperBoundNs == UNKNOWN || highestNs - chosenNs > TOLERANCE_NS;
        // One host's clock cannot prove that time has passed, but it does bound how much can have.
        long maxGapNs = upperBoundNs == UNKNOWN ? Marker.UNBOUNDED : Math.max(1, highestNs - readingNs);
        long timeline = chosenNs == UNKNOWN ? random.getAsLong() | 1 : log.timeline();
        LeaderClock.Start start = new LeaderClock.Start(
                timeline,
                log.gapNs(),
                readingNs,
                floorNs,
                chosenNs == UNKNOWN ? floorNs : confirmedNs,
                mayLoseTime ? maxGapNs : 0);
        LeaderClock started = new LeaderClock(clock, epoch, id, members, maxUnconfirmedNs, start, bootNs);
        // So the first heartbeat bounds the clock from above too, and a successor need not mark a gap for lack of that.
        for (int voter = 0; voter < votes.length; voter++) {
            if (votes[voter] instanceof Heard(View view, long incarnation, long receivedNs)) {
                started.onVote(voter, incarnation, view.bootNs() + bootNs - receivedNs);
            }
        }
        return started;
    }

    /**
     * The highest reading that does not rest on one host's clock: one that a majority has reached, or one that is close to a confirmed
     * reading and that no voter contradicts. Returns {@link LogClock#UNKNOWN} if there is none.
     */
    private long choose(long[] lowerBounds, long upperBoundNs, long confirmedNs) {
        long chosenNs = UNKNOWN;
        for (int i = 0; i < lowerBounds.length; i++) {
            if (lowerBounds.length - i >= members.majoritySize()) {
                chosenNs = lowerBounds[i];
            } else if (lowerBounds[i] <= confirmedNs + maxUnconfirmedNs) {
                chosenNs = Math.max(chosenNs, LogClock.atMost(lowerBounds[i], upperBoundNs));
            }
        }
        return chosenNs;
    }
}
