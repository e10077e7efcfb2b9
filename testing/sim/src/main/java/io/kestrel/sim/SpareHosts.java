package io.kestrel.sim;

import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import java.util.HashMap;
import java.util.Map;

/**
 * Moves nodes between two hosts with one address. The host that is left is not rebooted, so it keeps its disk and the
 * witness that matches that disk, and may come back with both.
 */
final class SpareHosts {
    private final Venue venue;
    private final Damage damage;
    private final Map<Member, Spare> spares = new HashMap<>();

    /**
     * @param recoveries how often the node had left recovery when this host was set aside
     * @param wasSuperseded another host had been admitted in its place already
     */
    private record Spare(Folder disk, Machine.Uptime uptime, int recoveries, boolean wasSuperseded) {}

    SpareHosts(Venue venue, Damage damage) {
        this.venue = venue;
        this.damage = damage;
    }

    boolean hasSpare(Member member) {
        return spares.containsKey(member);
    }

    /** The node is stopped, and will start on its other host: an empty one at first. */
    void swap(Member member) {
        member.kill();
        Spare leaving = new Spare(
                member.drive.folder(),
                member.machine.uptime(),
                member.standing.recoveries(),
                member.standing.isSuperseded());
        Spare returning = spares.put(member, leaving);
        damage.stop(member, false, returning == null ? "moves to a new host" : "returns to its earlier host");
        member.machine.losePower();
        member.standing.setSuperseded(
                returning != null && (returning.wasSuperseded || returning.recoveries < leaving.recoveries));
        if (returning == null) {
            member.drive.replace(new Folder(venue.world));
        } else {
            venue.world.mark(Mark.OLD_HOST_RETURNED);
            member.drive.replace(returning.disk);
            member.machine.resume(returning.uptime);
            // Until a leader has taken it back, nobody can say whether it must recover.
            member.isFaultyUntilItHoldsMore();
        }
    }
}
