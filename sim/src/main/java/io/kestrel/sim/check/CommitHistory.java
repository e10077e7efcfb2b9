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
import java.util.function.LongSupplier;

/** When each position truly became available to readers, by the world's own clock, and what has left any memory. */
public final class CommitHistory {
    private final World world;
    private final Chronicle chronicle;
    private final int nodes;
    /** From a commit position to the time at which any node first published it. */
    private final NavigableMap<Long, Long> first = new TreeMap<>();
    /** The same for each life of each node. */
    private final List<NavigableMap<Long, Long>> lives = new ArrayList<>();

    /** From a position to the time at which any node's log first reached it. */
    private final NavigableMap<Long, Long> appended = new TreeMap<>();

    private long highestFloor;
    private long lastStartNs;

    public CommitHistory(World world, Chronicle chronicle, int nodes) {
        this.nodes = nodes;
        this.chronicle = chronicle;
        this.world = world;
    }

    /** Once its workers have been started. */
    public void watchNode(Program node, LongSupplier logEnd) {
        lastStartNs = world.nowNs();
        NavigableMap<Long, Long> life = new TreeMap<>();
        lives.add(life);
        TermBuffers terms = termsOf(node);
        long[] seen = {0};
        watch(node, () -> {
            highestFloor = Math.max(highestFloor, terms.floor());
            if (appended.isEmpty() || logEnd.getAsLong() > appended.lastKey()) {
                appended.put(logEnd.getAsLong(), world.nowNs());
            }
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

    /**
     * The most that a subscriber may be told. That is its true age, unless a later leader may have inherited it without having heard of its
     * commit. That leader counts from when it was appended; or by the timestamps, if its process has started since.
     */
    long greatestAgeNs(long position) {
        chronicle.claim(first.isEmpty() ? 0 : first.lastKey(), this);
        StoredBatch own = chronicle.batchAt(position);
        StoredBatch last = chronicle.batchAt(chronicle.end() - 1);
        if (own == null || own.epoch() == last.epoch()) {
            return ageNs(position);
        }
        long sinceAppendedNs = ageNs(appended, position, 0);
        if (world.nowNs() - sinceAppendedNs < lastStartNs) {
            long greatestNs = Math.max(sinceAppendedNs, ageByStampsNs(own, last));
            // Any later leader may have dated it, by its own clock as that was when it began.
            for (StoredBatch opening = own; opening.epoch() < last.epoch(); ) {
                opening = chronicle.batchAt(chronicle.endOfEpochAt(opening.position()));
                greatestNs = Math.max(greatestNs, ageByStampsNs(own, opening));
            }
            return greatestNs;
        }
        long sinceInheritedNs = ageNs(appended, chronicle.endOfEpochAt(position), 0);
        long knewOfIt = lives.stream()
                .filter(life -> ageNs(life, position, 0) > sinceInheritedNs)
                .count();
        return knewOfIt == nodes ? ageNs(position) : sinceAppendedNs;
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

    private long ageByStampsNs(StoredBatch own, StoredBatch later) {
        return later.timeNs() - own.timeNs() + ageNs(appended, later.position(), 0);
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
