package io.kestrel.sim.check;

import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.Map;

/**
 * Checks that a minority's wall clocks cannot push timestamps ahead. Timestamps never go back, so each clock counts for
 * as far ahead as it has ever been.
 */
public final class Clocks {
    private static final long TOLERANCE_NS = 2 * World.SECOND;

    private final Map<Integer, Machine> hosts;
    private final VoterLists lists;

    /** @param hosts by node ID */
    public Clocks(Map<Integer, Machine> hosts, VoterLists lists) {
        this.lists = lists;
        this.hosts = hosts;
    }

    /** The batch at that position, which exists by now, has that timestamp. */
    public void requireReached(long timeNs, long position) {
        if (lists.since(0)
                .noneMatch(voters -> VoterLists.isMajority(
                        voters, id -> timeNs <= hosts.get(id).furthestWallTimeNs() + TOLERANCE_NS))) {
            throw new Violation("the batch at %d has a time that no majority's clocks have reached", position);
        }
    }
}
