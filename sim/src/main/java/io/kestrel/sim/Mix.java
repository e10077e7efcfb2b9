package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The faults that one seed uses, and how often they strike.
 *
 * @param moments those that its faults may wait for
 * @param aimedShare how readily a fault waits for a moment instead of striking at once
 */
record Mix(List<Fault> kinds, List<Moment> moments, long meanGapNs, double aimedShare) {
    /** From a tenth of all kinds to every one, aimed at any moment. */
    static Mix broad(World world) {
        double share = world.oneOf(List.of(0.1, 0.2, 0.4, 1.0));
        List<Fault> kinds = new ArrayList<>();
        while (kinds.isEmpty()) {
            Arrays.stream(Fault.values()).filter(_ -> world.chance(share)).forEach(kinds::add);
        }
        return new Mix(
                kinds, List.of(Moment.values()), world.spread(25 * MS, 250 * MS), world.oneOf(List.of(0.0, 0.5, 0.9)));
    }

    /** Swarm testing (Groce et al., 2012): two to four kinds, each many times over, aimed at the same few moments. */
    static Mix swarm(World world) {
        world.mark(Mark.SWARM_RUN);
        return new Mix(
                some(world, Fault.values(), 2 + world.random().nextInt(3)),
                some(world, Moment.values(), 1 + world.random().nextInt(3)),
                world.spread(10 * MS, 150 * MS),
                world.oneOf(List.of(0.0, 0.5, 0.9)));
    }

    boolean needsBackups() {
        return !Collections.disjoint(kinds, List.of(Fault.RESTORE, Fault.OLDER_FILE, Fault.AMBUSH, Fault.RELAPSE));
    }

    private static <T> List<T> some(World world, T[] all, int count) {
        List<T> shuffled = new ArrayList<>(List.of(all));
        Collections.shuffle(shuffled, world.random());
        return shuffled.subList(0, count);
    }
}
