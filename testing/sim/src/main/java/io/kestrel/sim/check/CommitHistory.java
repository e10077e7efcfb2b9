package io.kestrel.sim.check;

import io.kestrel.log.Counter;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.Node;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** When each position was truly committed, by the world's own clock, and what has left any memory. */
public final class CommitHistory {
    public final QuestionDelays questions;

    private final World world;
    private final Set<Machine> relayHosts = new HashSet<>();
    private final Chronicle chronicle;
    private final IntSupplier nodes;
    /** From a commit position to the time at which any node first knew of it. */
    private final NavigableMap<Long, Long> first = new TreeMap<>();
    /** For each life of each node, from a commit position to when it was published there. */
    private final List<NavigableMap<Long, Long>> lives = new ArrayList<>();

    /** From a position to the time at which any node's log first reached it. */
    private final NavigableMap<Long, Long> appended = new TreeMap<>();

    private long highestFloor;
    private long highestPublished;
    private long lastStartNs;
    private long lastElectionNs;
    private long unknownAgeEnd;
    private boolean excusesEarlyNotices = true;

    public CommitHistory(World world, Chronicle chronicle, IntSupplier nodes) {
        this.nodes = nodes;
        this.chronicle = chronicle;
        this.world = world;
        this.questions = new QuestionDelays(world);
    }

    /** Once its workers have been started. */
    public void watchNode(Program program, Node node) {
        lastStartNs = world.nowNs();
        NavigableMap<Long, Long> life = new TreeMap<>();
        lives.add(life);
        TermBuffers terms = termsOf(program);
        long[] seen = {0};
        long[] electionsWon = {0};
        watch(program, () -> {
            if (node.counters().get(Counter.ELECTIONS_WON) > electionsWon[0]) {
                electionsWon[0]++;
                lastElectionNs = world.nowNs();
            }
            if (node.logCommit() > (first.isEmpty() ? 0 : first.lastKey())) {
                first.put(node.logCommit(), world.nowNs());
            }
            highestFloor = Math.max(highestFloor, terms.floor());
            unknownAgeEnd = Math.max(unknownAgeEnd, node.unknownAgeEnd());
            if (appended.isEmpty() || node.logEnd() > appended.lastKey()) {
                appended.put(node.logEnd(), world.nowNs());
            }
            if (terms.commit() > seen[0]) {
                seen[0] = terms.commit();
                life.put(seen[0], world.nowNs());
                highestPublished = Math.max(highestPublished, seen[0]);
            }
        });
    }

    /** Once its workers have been started. */
    public void watchRelay(Program relay) {
        relayHosts.add(relay.machine());
        TermBuffers terms = termsOf(relay);
        watch(relay, () -> highestFloor = Math.max(highestFloor, terms.floor()));
    }

    /** Every host has slept that long within an instant of the world's time, so all that has happened is that much older. */
    public void onTimeSkipped(long durationNs) {
        first.replaceAll((_, timeNs) -> timeNs - durationNs);
        appended.replaceAll((_, timeNs) -> timeNs - durationNs);
        lives.forEach(life -> life.replaceAll((_, timeNs) -> timeNs - durationNs));
        questions.onTimeSkipped(durationNs);
        lastStartNs -= durationNs;
        lastElectionNs -= durationNs;
    }

    /** Since it was committed. */
    long ageNs(long position) {
        return ageNs(first, position, 0);
    }

    /**
     * The most that a subscriber may be told. That is its true age, unless a later leader may have inherited it without having heard of its
     * commit. That leader counts from when it was appended. What precedes a gap in the log's clock may have any age, but only a
     * restart excuses a gap.
     */
    long greatestAgeNs(long position) {
        chronicle.claim(highestPublished, this);
        StoredBatch own = chronicle.batchAt(position);
        StoredBatch last = chronicle.batchAt(chronicle.end() - 1);
        long sinceAppendedNs = ageNs(appended, position, 0);
        boolean precedesAStart = world.nowNs() - sinceAppendedNs < lastStartNs;
        if (precedesAStart && position < unknownAgeEnd) {
            return Long.MAX_VALUE;
        }
        if (isFirstCommitSinceAStart(position) && position < unknownAgeEnd) {
            // The gap hides at most the time since the commit before.
            return sinceAppendedNs + world.nowNs() - first.floorEntry(position).getValue();
        }
        if (own == null || world.nowNs() - sinceAppendedNs > lastElectionNs) {
            return ageNs(position);
        }
        if (precedesAStart) {
            return sinceAppendedNs;
        }
        long sinceInheritedNs = own.epoch() == last.epoch()
                ? world.nowNs() - lastElectionNs
                : ageNs(appended, chronicle.endOfEpochAt(position), 0);
        long knewOfIt = lives.stream()
                .filter(life -> ageNs(life, position, 0) > sinceInheritedNs)
                .count();
        return knewOfIt == nodes.getAsInt() ? ageNs(position) : sinceAppendedNs;
    }

    /** The election that marks a restart's gap may come after an earlier leader has appended more, which it could not commit. */
    private boolean isFirstCommitSinceAStart(long position) {
        Map.Entry<Long, Long> before = first.floorEntry(position);
        boolean precedesAnElection = world.nowNs() - ageNs(appended, position, 0) < lastElectionNs;
        return precedesAnElection && before != null && before.getValue() < lastStartNs;
    }

    /** From now on, any notice that comes before {@code behind_after} is a violation, as the promise has it (wrong-870). */
    public void excuseNoEarlyNotice() {
        excusesEarlyNotices = false;
    }

    /** By how much a reader on that host may overstate that position's age: a follower's share, the relays' and its own. */
    long greatestExcessNs(long position, Machine reader) {
        long sinceNs = world.nowNs() - ageNs(appended, position, 0);
        return excusesEarlyNotices ? questions.greatestNs(reader, relayHosts, sinceNs) : 0;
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
