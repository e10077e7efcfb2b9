package io.kestrel.sim.check;

import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.Map;

/**
 * Checks that a minority's wall clocks cannot push timestamps ahead. Timestamps never go back, so each clock counts for
 * as far ahead as it has ever been. An earlier list of voters counts only as its clocks were while it was in force.
 */
public final class Clocks {
    private static final long TOLERANCE_NS = 2 * World.SECOND;

    private final World world;
    private final Map<Integer, Machine> hosts;
    private final VoterLists lists;

    /** The most by which a majority's clocks have been ahead of the world's. */
    private long leadNs = Long.MIN_VALUE;

    /** @param hosts by node ID */
    public Clocks(World world, Map<Integer, Machine> hosts, VoterLists lists) {
        this.world = world;
        this.lists = lists;
        this.hosts = hosts;
    }

    /** The batch at that position, which exists by now, has that timestamp. */
    public void requireReached(long timeNs, long position) {
        lists.since(lists.period())
                .forEach(voters -> leadNs = Math.max(leadNs, majorityTimeNs(voters) - world.nowNs()));
        if (timeNs > world.nowNs() + leadNs + TOLERANCE_NS) {
            throw new Violation("the batch at %d has a time that no majority's clocks have reached", position);
        }
    }

    private long majorityTimeNs(List<Integer> voters) {
        long[] timesNs = voters.stream()
                .mapToLong(id -> hosts.get(id).furthestWallTimeNs())
                .sorted()
                .toArray();
        return timesNs[(timesNs.length - 1) / 2];
    }
}
