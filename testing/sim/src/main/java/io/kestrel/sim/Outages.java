package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import java.util.Arrays;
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
        this.restartIsDue = new BooleanSupplier[Venue.MAX_IDS];
        Arrays.setAll(restartIsDue, _ -> () -> true);
    }

    long longestNs() {
        return longestNs;
    }

    long duration(RandomStream random) {
        return random.spread(10 * MS, longestNs);
    }

    /** What it said just before may arrive in its next life. */
    void takeDown(RandomStream random, Member member, Runnable how) {
        how.run();
        long downNs = random.spread(MS, longestNs);
        long dueNs = world.nowNs() + downNs;
        keepDownUntil(member, () -> world.nowNs() >= dueNs);
        if (random.chance(0.3)) {
            faults.echo(member, downNs + duration(random));
        }
    }

    void keepDownUntil(Member member, BooleanSupplier condition) {
        restartIsDue[member.id] = condition;
    }

    void restartAtOnce(Member member) {
        keepDownUntil(member, () -> true);
    }

    /** A node that has just started knows no leader, so in that share of starts it hears old requests for its vote from those that lost. */
    void restartIfDue(Member member, double echoes) {
        if (!member.isRunning() && restartIsDue[member.id].getAsBoolean()) {
            member.start();
            if (world.stream("restart of " + member).chance(echoes)) {
                venue.members.stream()
                        .filter(peer -> !peer.leads())
                        .forEach(peer -> faults.echoBallots(peer, member, MS));
            }
        }
    }
}
