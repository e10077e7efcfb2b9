package io.kestrel.sim.check;

import io.kestrel.log.TermBuffers;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** When each position truly became available to readers, by the world's own clock, and what has left any memory. */
public final class CommitHistory {
    private final World world;
    /** From a commit position to the time at which any node first published it. */
    private final NavigableMap<Long, Long> first = new TreeMap<>();
    /** The same for each life of each node. */
    private final List<NavigableMap<Long, Long>> lives = new ArrayList<>();

    private long highestFloor;

    public CommitHistory(World world) {
        this.world = world;
    }

    /** Once its workers have been started. */
    public void watchNode(Program node) {
        NavigableMap<Long, Long> life = new TreeMap<>();
        lives.add(life);
        TermBuffers terms = termsOf(node);
        long[] seen = {0};
        watch(node, () -> {
            highestFloor = Math.max(highestFloor, terms.floor());
            if (terms.commit() > seen[0]) {
                seen[0] = terms.commit();
                life.put(seen[0], world.nowNs());
                if (first.isEmpty() || seen[0] > first.lastKey()) {
                    first.put(seen[0], world.nowNs());
                }
            }
        });
    }

    /** Once its workers have been started. */
    public void watchRelay(Program relay) {
        TermBuffers terms = termsOf(relay);
        watch(relay, () -> highestFloor = Math.max(highestFloor, terms.floor()));
    }

    /** Since the first node published it. */
    long ageNs(long position) {
        return ageNs(first, position, 0);
    }

    /** Since the last node did, of those that have. A reader cannot know of more, as that node may be its source. */
    long leastAgeNs(long position) {
        return lives.stream()
                .mapToLong(life -> ageNs(life, position, Long.MAX_VALUE))
                .min()
                .orElseThrow();
    }

    boolean hasLeftSomeMemory(long position) {
        return position < highestFloor;
    }

    private long ageNs(NavigableMap<Long, Long> commits, long position, long ifAbsent) {
        Map.Entry<Long, Long> commit = commits.higherEntry(position);
        return commit == null ? ifAbsent : world.nowNs() - commit.getValue();
    }

    private static void watch(Program program, Runnable look) {
        look.run();
        program.tasks().forEach(task -> task.afterEachCycle(look));
    }

    private static TermBuffers termsOf(Program program) {
        return program.regions().stream()
                .map(TermBuffers::attach)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }
}
