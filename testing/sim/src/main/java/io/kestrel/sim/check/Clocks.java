package io.kestrel.sim.check;

import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.List;

/**
 * Checks that a minority's wall clocks cannot push timestamps ahead. Timestamps never go back, so each clock counts for
 * as far ahead as it has ever been.
 */
public final class Clocks {
    private static final long TOLERANCE_NS = 2 * World.SECOND;

    private final List<Machine> hosts;

    /** @param hosts those of the nodes */
    public Clocks(List<Machine> hosts) {
        this.hosts = hosts;
    }

    /** The batch at that position, which exists by now, has that timestamp. */
    public void requireReached(long timeNs, long position) {
        int reached = 0;
        for (Machine host : hosts) {
            reached += timeNs <= host.furthestWallTimeNs() + TOLERANCE_NS ? 1 : 0;
        }
        if (reached <= hosts.size() / 2) {
            throw new Violation("the batch at %d has a time that no majority's clocks have reached", position);
        }
    }
}
