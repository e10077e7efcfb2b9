package io.kestrel.sim;

import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Follows one node on its way back into the cluster, and kills it again at several of the steps. */
final class Relapses {
    private static final int MAX_KILLS = 4;
    private static final long LONGEST_ABSENCE_NS = 3 * SECOND / 2;
    private static final Set<Moment> STEPS =
            EnumSet.of(Moment.TRUNCATED, Moment.DROPPED_LOG, Moment.BEGAN_CATCH_UP, Moment.GAINED_STANDING);

    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final Faults faults;
    private final Outages outages;
    private Member victim;
    private List<Moment> steps = List.of();
    private int killsLeft;

    Relapses(Venue venue, Faults faults, Outages outages) {
        this.venue = venue;
        this.world = venue.world;
        this.random = world.stream("relapses");
        this.faults = faults;
        this.outages = outages;
    }

    /** Returns false if a node is being followed already, or is about to be. */
    boolean reserve() {
        if (killsLeft > 0) {
            return false;
        }
        victim = null;
        killsLeft = 1 + random.nextInt(MAX_KILLS);
        faults.undoAfter(2 * LONGEST_ABSENCE_NS, () -> killsLeft = 0);
        return true;
    }

    void follow(Member member) {
        victim = member;
        steps = STEPS.stream().filter(_ -> random.chance(0.6)).toList();
    }

    boolean follows(Member member) {
        return member == victim;
    }

    void onMoment(Moment moment, Member member) {
        if (member == victim && killsLeft > 0 && steps.contains(moment)) {
            killsLeft--;
            faults.later(random.spread(10, 10_000) * US, () -> kill(member, moment));
        }
    }

    /** One that was level may stay away until the leader has recycled what it needs next. */
    private void kill(Member member, Moment moment) {
        world.mark(Mark.KILLED_AGAIN_ON_ITS_WAY_BACK);
        outages.takeDown(random, member, member::kill);
        if (moment == Moment.GAINED_STANDING && random.chance(0.7)) {
            long end = venue.chronicle.end();
            long deadlineNs = world.nowNs() + LONGEST_ABSENCE_NS;
            outages.keepDownUntil(member, () -> world.nowNs() >= deadlineNs || isRecycled(end));
        }
    }

    private boolean isRecycled(long position) {
        return venue.leader()
                .filter(leader -> leader.state().oldest() > position)
                .isPresent();
    }
}
