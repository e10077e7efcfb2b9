package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.world.World;
import java.util.function.BooleanSupplier;

/** How long the faults of a random run last, and how long the nodes that they stop stay down. */
final class Outages {
    private final Venue venue;
    private final World world;
    private final Faults faults;
    private final long longestNs;
    private final BooleanSupplier[] restartIsDue;

    /** @param longestNs how long most faults last at the most */
    Outages(Venue venue, Faults faults, long longestNs) {
        this.venue = venue;
        this.world = venue.world;
        this.faults = faults;
        this.longestNs = longestNs;
        this.restartIsDue = new BooleanSupplier[venue.members.size()];
        venue.members.forEach(this::restartAtOnce);
    }

    long longestNs() {
        return longestNs;
    }

    long duration() {
        return world.spread(10 * MS, longestNs);
    }

    /** What it said just before may arrive in its next life. */
    void takeDown(Member member, Runnable how) {
        how.run();
        long downNs = world.spread(MS, longestNs);
        long dueNs = world.nowNs() + downNs;
        keepDownUntil(member, () -> world.nowNs() >= dueNs);
        if (world.chance(0.3)) {
            faults.echo(member, downNs + duration());
        }
    }

    void keepDownUntil(Member member, BooleanSupplier condition) {
        restartIsDue[member.id] = condition;
    }

    void restartAtOnce(Member member) {
        keepDownUntil(member, () -> true);
    }

    /** A node that has just started knows no leader, so old requests for its vote may then matter. */
    void restartIfDue(Member member) {
        if (!member.isRunning() && restartIsDue[member.id].getAsBoolean()) {
            member.start();
            if (world.chance(0.3)) {
                venue.members.forEach(peer -> faults.echoBallots(peer, member, MS));
            }
        }
    }
}
