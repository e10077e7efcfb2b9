package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;

import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** One seed's run: a random installation, load and faults, and then recovery. */
public final class Simulation {
    /** A run lasts seconds, so the largest stands for an hour of a real crystal's drift. */
    private static final List<Double> BOOT_CLOCK_LAGS = List.of(0.0, 0.0001, 0.08, 0.08);

    /** The counters that show that a node took a rare path. */
    private static final List<Counter> RARE = List.of(
            Counter.MALFORMED_DATAGRAMS,
            Counter.STALE_DATAGRAMS,
            Counter.ELECTIONS_WON,
            Counter.UNANIMOUS_ELECTIONS,
            Counter.HANDOVERS,
            Counter.QUORUMS_LOST,
            Counter.WITNESSED_STARTS,
            Counter.RECOVERIES,
            Counter.TRUNCATIONS,
            Counter.RESETS,
            Counter.CATCH_UPS,
            Counter.NAKS_RECEIVED,
            Counter.SECOND_RECEIVER_STARTS,
            Counter.DUPLICATES,
            Counter.CONFLICTS,
            Counter.ARCHIVE_LOOKUPS,
            Counter.FENCES,
            Counter.PUBLISHERS_FENCED,
            Counter.REFUSED_FOR_ROOM,
            Counter.SESSIONS_EXPELLED,
            Counter.DAMAGED_STRIDES,
            Counter.REPAIRED_STRIDES,
            Counter.SEGMENTS_RECYCLED,
            Counter.SEGMENTS_OFFLOADED,
            Counter.COLD_READS,
            Counter.CATCH_UPS_HURRIED,
            Counter.SEGMENTS_HASHED_AHEAD);

    /**
     * @param violation null if every promise held
     * @param hash sums up every event; a seed always gives the same
     * @param paths how often each rare path was taken
     */
    public record Result(long seed, Violation violation, long hash, long virtualNs, Map<String, Long> paths) {}

    private Simulation() {}

    /** @param trace takes a line for each event of note, or is null */
    public static Result run(long seed, Consumer<String> trace) {
        return run(seed, trace, _ -> {});
    }

    /** @param addition adds to the installation before its clients and faults start */
    static Result run(long seed, Consumer<String> trace, Consumer<Venue> addition) {
        World world = new World(seed, trace);
        Venue venue = null;
        Violation violation = null;
        try {
            venue = new Venue(world, Plan.random(world.stream("plan"), world.stream("stores")), true);
            addition.accept(venue);
            play(venue);
        } catch (Violation broken) {
            violation = broken;
        } catch (RuntimeException failure) {
            violation = new Violation(failure, "the run");
        }
        Map<String, Long> paths = new LinkedHashMap<>();
        for (Counter counter : RARE) {
            paths.put(counter.name().toLowerCase(Locale.ROOT), venue == null ? 0 : venue.count(counter));
        }
        for (Mark mark : Mark.values()) {
            paths.put(mark.name().toLowerCase(Locale.ROOT), world.count(mark));
        }
        return new Result(seed, violation, world.hash(), world.nowNs(), paths);
    }

    private static void play(Venue venue) {
        World world = venue.world;
        RandomStream random = world.stream("phases");
        venue.forwarders.useInSomeRuns();
        driftInSomeRuns(venue);
        if (venue.plan.settings().mtu() == Settings.AUTO_MTU) {
            venue.fabric.setRouteMtu(9000);
            varyJumboFrames(venue, world.stream("jumbo frames"));
        }
        Nemesis nemesis = new Nemesis(venue, new Crowd(venue));
        long faultsNs = random.nextLong(1000 * MS, 2500 * MS);
        nemesis.start(faultsNs);
        slowConsensusInSomeRuns(venue, faultsNs);
        MemberChanges changes = new MemberChanges(venue);
        changes.startInSomeRuns();
        venue.keyChanges.start();
        Runnable requireSealed = Sealer.startInSomeRuns(venue);
        world.runFor(faultsNs);
        nemesis.stop();
        changes.stop();
        venue.forwarders.stopFaults();
        venue.keyChanges.stop();
        if (venue.plan.retention() == Plan.Retention.FILL_UP) {
            Cluster old = venue.cluster;
            venue.cluster = new Cluster(old.id(), old.nodes(), old.relays(), venue.plan.withoutBudget())
                    .with(old.memberList(), Address::parse);
            venue.members.forEach(Member::kill);
        }
        Aftermath aftermath = new Aftermath(venue);
        if (random.chance(0.4)) {
            aftermath.requireServiceFromBareMajority();
        }
        aftermath.requireFullRecovery();
        aftermath.requireEvents();
        requireSealed.run();
        aftermath.requireRest();
        Forks.playInSomeRuns(venue);
    }

    /** Now and then a path between two nodes silently starts or stops carrying jumbo frames. That is no fault, so it never ends. */
    private static void varyJumboFrames(Venue venue, RandomStream random) {
        int datagramBytes = random.oneOf(List.of(venue.plan.settings().datagramBytes(), 4000, Integer.MAX_VALUE));
        venue.fabric.narrow(random.oneOf(venue.members).machine, random.oneOf(venue.members).machine, datagramBytes);
        venue.world.after(random.nextLong(100 * MS), () -> varyJumboFrames(venue, random));
    }

    /** Each datagram of the log takes the founders' consensus threads some time, so that a burst makes followers call their second receivers. */
    private static void slowConsensusInSomeRuns(Venue venue, long durationNs) {
        RandomStream random = venue.world.stream("slow consensus");
        if (random.chance(0.25)) {
            for (Member member : venue.members) {
                member.setConsensusWorkNs(random.spread(50 * US, 500 * US));
                venue.world.after(durationNs, () -> member.setConsensusWorkNs(0));
            }
        }
    }

    /** No clock runs fast, so that a message's true age still bounds what a reader may be told. */
    private static void driftInSomeRuns(Venue venue) {
        RandomStream random = venue.world.stream("drift");
        if (random.chance(0.25)) {
            venue.members.forEach(member -> {
                double lag = random.oneOf(BOOT_CLOCK_LAGS);
                member.machine.slowBootClock(lag);
                venue.commits.questions.onSlowClock(lag);
            });
        }
    }
}
