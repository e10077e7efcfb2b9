package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.world.RandomStream;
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
    /** Faults of several steps seldom play out among many others, so a swarm draws them four times as often. */
    private static final List<Fault> SWARM_KINDS = Arrays.stream(Fault.values())
            .flatMap(kind -> Collections.nCopies(kind.hasSeveralSteps() ? 4 : 1, kind).stream())
            .toList();

    /** From a tenth of all kinds to every one, aimed at any moment. */
    static Mix broad(RandomStream random) {
        double share = random.oneOf(List.of(0.1, 0.2, 0.4, 1.0));
        List<Fault> kinds = new ArrayList<>();
        while (kinds.isEmpty()) {
            Arrays.stream(Fault.values()).filter(_ -> random.chance(share)).forEach(kinds::add);
        }
        return new Mix(
                kinds,
                List.of(Moment.values()),
                random.spread(25 * MS, 250 * MS),
                random.oneOf(List.of(0.0, 0.5, 0.9)));
    }

    /** Swarm testing (Groce et al., 2012): one to four kinds, each many times over, aimed at the same few moments. */
    static Mix swarm(RandomStream random) {
        return new Mix(
                some(random, SWARM_KINDS, 1 + random.nextInt(4)),
                some(random, List.of(Moment.values()), 1 + random.nextInt(3)),
                random.spread(10 * MS, 150 * MS),
                random.oneOf(List.of(0.0, 0.5, 0.9)));
    }

    boolean needsBackups() {
        return !Collections.disjoint(
                kinds, List.of(Fault.RESTORE, Fault.OLDER_FILE, Fault.AMBUSH, Fault.RELAPSE, Fault.FREEZE_CANDIDATE));
    }

    private static <T> List<T> some(RandomStream random, List<T> all, int count) {
        List<T> shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
