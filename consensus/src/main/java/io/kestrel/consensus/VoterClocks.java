package io.kestrel.consensus;

import static io.kestrel.consensus.LogClock.TOLERANCE_NS;
import static io.kestrel.consensus.LogClock.UNKNOWN;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/** What a candidate's voters say of the {@link LogClock}, and from that, where the winner takes the clock up. */
public final class VoterClocks {
    /** @param offsetNs the voter's reading less the candidate's boot clock, or {@link LogClock#UNKNOWN} */
    private record View(long timeline, long gapNs, long offsetNs, long confirmedNs) {}

    private final int id;
    private final Membership members;
    private final LogClock clock;
    private final View[] views;
    private final long maxUnconfirmedNs;

    public VoterClocks(int id, Membership members, LogClock clock, long electionTimeoutNs) {
        this.id = id;
        this.members = members;
        this.clock = clock;
        this.views = new View[members.size()];
        this.maxUnconfirmedNs = LeaderClock.maxUnconfirmedNs(electionTimeoutNs);
    }

    public void forget() {
        Arrays.fill(views, null);
    }

    public void onVote(int voter, long timeline, long gapNs, long readingNs, long confirmedNs) {
        views[voter] =
                new View(timeline, gapNs, readingNs == UNKNOWN ? UNKNOWN : readingNs - clock.bootNs(), confirmedNs);
    }

    /**
     * Starts the clock of the epoch that this node has won. It goes on from the highest reading that does not rest on one host's clock:
     * one that a majority has reached, or that is close to a confirmed one. If there is none, a new timeline begins.
     */
    public LeaderClock lead(int epoch, LoggedTime log, LongSupplier random) {
        onVote(id, clock.timeline(), clock.gapNs(), clock.readingForVoteNs(), clock.confirmedNs());
        long bootNs = clock.bootNs();
        List<View> sameTimeline = Arrays.stream(views)
                .filter(view -> view != null && view.timeline == log.timeline() && view.timeline != 0)
                .filter(view -> view.gapNs == log.gapNs())
                .toList();
        long confirmedNs = sameTimeline.stream().mapToLong(View::confirmedNs).reduce(0, Math::max);
        long[] readings = sameTimeline.stream()
                .filter(view -> view.offsetNs != UNKNOWN)
                .mapToLong(view -> bootNs + view.offsetNs)
                .sorted()
                .toArray();

        long floorNs = Math.max(confirmedNs, log.lastNs());
        LeaderClock.Start start = null;
        for (int i = readings.length - 1; i >= 0 && start == null; i--) {

            if (readings.length - i >= members.majoritySize() || readings[i] <= confirmedNs + maxUnconfirmedNs) {
                boolean losesTime = Math.max(floorNs, readings[readings.length - 1]) - readings[i] > TOLERANCE_NS;
                start = new LeaderClock.Start(
                        log.timeline(), log.gapNs(), Math.max(floorNs, readings[i]), confirmedNs, losesTime);
            }
        }
        if (start == null) {
            start = new LeaderClock.Start(random.getAsLong() | 1, log.gapNs(), floorNs, floorNs, true);
        }

        return new LeaderClock(clock, epoch, id, members, maxUnconfirmedNs, start, bootNs);
    }
}
