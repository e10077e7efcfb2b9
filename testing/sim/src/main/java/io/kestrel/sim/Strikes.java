package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Task;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** What each kind of {@link Fault} does in a random run: it draws how hard and how long, and on whom else. */
final class Strikes {
    private static final int MAX_READERS = 6;

    private static final int MAX_DISK_STEPS = 60;
    /** A node has about ten workers, so a strike holds one or two. */
    private static final double HELD_SHARE = 0.15;
    /** So many strikes come with a false notice of the leader's death, as from a firewall that resets connections. */
    private static final double FALSE_NOTICE_SHARE = 0.2;

    private final Venue venue;
    private final World world;
    private final Crowd crowd;
    private final Faults faults;
    private final Outages outages;
    private final StorageStrikes storage;
    private final ElectionStrikes elections;
    private final Relapses relapses;
    private final Weather climate;
    private final long longestNs;
    private final Set<Member> haveLeapt = new HashSet<>();

    /**
     * @param climate what a storm gives way to
     * @param longestNs how long most faults last at the most
     */
    Strikes(Venue venue, Crowd crowd, Weather climate, long longestNs) {
        this.venue = venue;
        this.world = venue.world;
        this.crowd = crowd;
        this.faults = new Faults(venue);
        this.outages = new Outages(venue, faults, longestNs);
        this.storage = new StorageStrikes(venue, faults, outages);
        this.elections = new ElectionStrikes(venue, faults, outages);
        this.relapses = new Relapses(venue, faults, outages);
        this.climate = climate;
        this.longestNs = longestNs;
    }

    /** @param random the stream of this one fault, so that its severity does not depend on the faults before it */
    void strike(Fault kind, Member member, RandomStream random) {
        new Strike(random).hit(kind, member);
        if (world.stream("false death notices").chance(FALSE_NOTICE_SHARE)) {
            venue.leader().ifPresent(Member::sendDeathNotices);
        }
    }

    /** Some faults go on from one moment to the next. */
    void onMoment(Moment moment, Member member) {
        elections.onMoment(moment, member);
        relapses.onMoment(moment, member);
    }

    /** Starts it if it has been down for as long as the last strike on it meant. */
    void restartIfDue(Member member) {
        outages.restartIfDue(member, relapses.follows(member) ? 1 : 0.3);
    }

    void backUp(Member member) {
        storage.backUp(member);
    }

    void askWhoLeads() {
        RandomStream random = world.stream("operator");
        faults.undoAfter(
                outages.duration(random), Operator.start(venue, venue.anyHost(random), OptionalInt.empty())::kill);
    }

    /** Ends all passing trouble, and calls off the second half of any strike. */
    void stop() {
        faults.heal();
    }

    private final class Strike {
        private final RandomStream random;

        Strike(RandomStream random) {
            this.random = random;
        }

        void hit(Fault kind, Member member) {
            List<Machine> alone = List.of(member.machine);
            switch (kind) {
                case KILL -> takeDown(member, member::kill);
                case KILL_MAJORITY -> someMembers(venue.majority()).forEach(one -> takeDown(one, one::kill));
                case TERMINATE -> faults.undoAfter(random.spread(MS, 100 * MS), member.retire());
                case POWER_LOSS -> takeDown(member, member::losePower);
                case POWER_LOSS_ON_ALL -> blackOut();
                case CRASH_IN_DISK_CALL -> crashInDiskCall(member);
                case PAUSE -> faults.pause(member.program(), duration());
                case HOLD_WORKER -> member.program().tasks().forEach(this::mayHold);
                case STEP_DOWN -> stepDown();
                case CLOCK_JUMP -> jumpClock(member);
                case CLOCK_LEAP -> leapClock(venue.leader().orElse(member));
                case UNLINK_WITNESS -> member.unlinkWitness();
                case ISOLATE -> faults.isolate(member, duration());
                case CHURN -> elections.churn();
                case FREEZE_CANDIDATE -> freezeCandidate();
                case SPLIT -> split();
                case ONE_WAY -> oneWay(alone, coin() ? faults.allBut(alone) : List.of(otherThan(member)));
                case CUT_ONE_LINK -> faults.partition(alone, List.of(otherThan(member)), duration());
                case FLAP -> flap(member);
                case SLOW_LINK -> slowLink(member);
                case STORM -> faults.storm(Weather.random(random, 0.5), climate, duration());
                case ECHO -> {
                    faults.echo(member, duration());
                    faults.replayTo(member, duration());
                }
                case SLOW_DISK -> faults.slowDisk(member, random.spread(2 * MS, 300 * MS), duration());
                case FULL_DISK -> faults.fillDisk(member, random.spread(1, 1 << 18) - 1, duration());
                case FAILING_DISK -> faults.failDisk(member, 0.3, coin() ? 0 : 0.05, duration());
                case TROUBLED_STORE -> troubleStore(alone);
                case WIPE,
                        RESTORE,
                        SWAP_HOST,
                        OLDER_FILE,
                        LOST_WRITES,
                        MISDIRECTED_WRITES,
                        FLIP_BIT,
                        FLIP_MEMORY_BIT,
                        CUT_SEGMENT,
                        SPOIL_FILE -> storage.strike(kind, member);
                case RELAPSE -> relapse(member);
                case AMBUSH -> ambush(member);
                case INTRUDE -> intrude(2 * duration(), venue.anyHost(random));
                case KILL_RELAY -> anyOf(List.of(venue.relays), Program::kill);
                case RESTART_GATEWAY -> crowd.restartGateway();
                case PAUSE_GATEWAY -> anyOf(venue.gateways, gateway -> faults.pause(gateway.program, duration()));
                case RECONNECT_ALL -> crowd.reconnectAll();
                case SCRIBBLE -> faults.undoAfter(duration() / 2, Scribbler.start(venue, member.machine)::kill);
                case RESTART_READER -> restartReader();
                case STALL_READER -> anyOf(venue.readers, reader -> faults.pause(reader.program, 2 * duration()));
            }
        }

        private void takeDown(Member member, Runnable how) {
            outages.takeDown(random, member, how);
        }

        /** A bare majority carries on; then one of it forgets, and is left alone with those that missed it all. */
        private void ambush(Member member) {
            List<Machine> others = othersFrozenFirst(member);
            List<Machine> ignorant = others.subList(0, others.size() / 2);
            long leadNs = duration();
            faults.partition(ignorant, faults.allBut(ignorant), leadNs);
            faults.later(leadNs, () -> strand(member, others));
        }

        /** The node forgets, the second half of the others are cut off, and frozen candidates thaw. */
        private void strand(Member member, List<Machine> others) {
            List<Machine> knowing = others.subList(others.size() / 2, others.size());
            faults.partition(knowing, faults.allBut(knowing), longestNs);
            storage.strikeAnyhow(member);
            outages.restartAtOnce(member);
            elections.thawAll();
        }

        private List<Machine> othersFrozenFirst(Member member) {
            List<Member> others = new ArrayList<>(venue.members);
            others.remove(member);
            Collections.shuffle(others, random);
            others.sort(
                    Comparator.comparing(other -> !elections.frozenCandidates().contains(other)));
            return others.stream().map(other -> other.machine).toList();
        }

        /** A frozen candidate has missed it all too, so half the time its thaw is the second half of an ambush. */
        private void freezeCandidate() {
            elections.freezeNextCandidate(candidate -> {
                if (coin()) {
                    Member victim = anotherMember(candidate);
                    strand(victim, othersFrozenFirst(victim));
                }
            });
        }

        /** Some of a late crowd stall in mid-sweep, so that the others lap them. */
        private void restartReader() {
            crowd.restartReader();
            for (Reader reader :
                    venue.readers.size() < MAX_READERS ? Reader.startLateCrowd(venue) : List.<Reader>of()) {
                if (coin()) {
                    long durationNs = duration();
                    faults.later(random.spread(MS, 100 * MS), () -> faults.pause(reader.program, durationNs));
                }
            }
        }

        private void intrude(long durationNs, Machine host) {
            faults.undoAfter(durationNs, Intruder.start(venue, host)::kill);
            faults.undoAfter(4 * durationNs, LimitedReader.start(venue, host)::kill);
        }

        /** Half the time an election with a frozen candidate comes first, so that the node has a contested vote to forget. */
        private void relapse(Member member) {
            if (!relapses.reserve()) {
                return;
            }
            if (coin()) {
                relapses.follow(member);
                storage.strikeAnyhow(member);
                return;
            }
            elections.freezeNextCandidate(_ -> {});
            faults.later(5 * venue.plan.settings().electionTimeoutNs(), () -> {
                Member leader = venue.leader().orElse(member);
                Member victim = venue.members.stream()
                        .filter(other ->
                                other != leader && !elections.frozenCandidates().contains(other))
                        .findFirst()
                        .orElse(member);
                relapses.follow(victim);
                storage.strikeAnyhow(victim);
            });
        }

        private void blackOut() {
            venue.members.forEach(member -> takeDown(member, member::losePower));
        }

        /** After a kill, the coming disk calls are those of the next start. */
        private void crashInDiskCall(Member member) {
            Runnable crash = random.oneOf(List.of(
                    () -> takeDown(member, member::kill), () -> takeDown(member, member::losePower), this::blackOut));
            if (random.chance(0.3)) {
                takeDown(member, member::kill);
            }
            faults.crashInDiskCall(member, (int) random.spread(1, MAX_DISK_STEPS), crash);
        }

        /** Each worker draws for itself. If one were picked from the list, a new worker would change which. */
        private void mayHold(Task task) {
            RandomStream own = world.stream("hold of " + task);
            if (own.chance(HELD_SHARE)) {
                long durationNs = outages.duration(own) / 2;
                world.note("%s is held for %d ms", task, durationNs / MS);
                task.hold(durationNs);
            }
        }

        private void stepDown() {
            OptionalInt successor =
                    OptionalInt.of(random.nextInt(-1, venue.lists.committed().nextId()));
            faults.undoAfter(longestNs, Operator.start(venue, venue.anyHost(random), successor)::kill);
        }

        private void jumpClock(Member member) {
            member.machine.jumpWallClock(random.spread(MS, 7200 * SECOND) * random.oneOf(List.of(-1, 1)));
        }

        private void leapClock(Member member) {
            if (haveLeapt.contains(member) || haveLeapt.size() < venue.toleratedFaults()) {
                haveLeapt.add(member);
                long byNs = random.spread(10 * SECOND, TimeUnit.DAYS.toNanos(40));
                world.note("the clock of %s leaps %d s ahead", member, byNs / SECOND);
                if (member.leads()) {
                    world.mark(Mark.LEADERS_CLOCK_LEAPT);
                }
                member.machine.jumpWallClock(byNs);
                faults.undoAfter(duration(), () -> member.machine.jumpWallClock(-byNs));
            }
        }

        private void flap(Member member) {
            faults.flap(member, random.spread(5 * MS, 150 * MS), 2 + random.nextInt(5));
        }

        private void split() {
            List<Machine> side =
                    venue.fabric.machines().stream().filter(machine -> coin()).toList();
            faults.partition(side, faults.allBut(side), duration());
        }

        private void oneWay(List<Machine> side, List<Machine> otherSide) {
            boolean outward = coin();
            faults.cut(outward ? side : otherSide, outward ? otherSide : side, duration());
        }

        private void slowLink(Member member) {
            Machine to = coin() ? otherThan(member) : venue.anyHost(random);
            faults.throttle(
                    member.machine, to, random.spread(20_000, 2_000_000), random.spread(2_000, 60_000), duration());
        }

        private void troubleStore(List<Machine> alone) {
            Bucket store = venue.buckets.size() > 1 ? random.oneOf(venue.buckets) : venue.bucket;
            if (venue.plan.settings().cold().exists() && random.chance(0.25)) {
                faults.unmountStore(store, coin() ? alone : venue.fabric.machines(), duration());
                return;
            }
            store.damageUploads(coin() ? 0.7 : 0);
            faults.troubleStore(
                    store,
                    coin() ? alone : venue.fabric.machines(),
                    random.oneOf(List.of(0.0, 0.2, 1.0)),
                    random.spread(MS, 500 * MS),
                    duration());
        }

        private List<Member> someMembers(int atLeast) {
            List<Member> some = new ArrayList<>(venue.members);
            Collections.shuffle(some, random);
            return some.subList(0, random.nextInt(atLeast, some.size() + 1));
        }

        private Machine otherThan(Member member) {
            return anotherMember(member).machine;
        }

        private Member anotherMember(Member member) {
            int size = venue.members.size();
            return venue.members.get((venue.members.indexOf(member) + random.nextInt(1, size)) % size);
        }

        private <T> void anyOf(List<T> choices, Consumer<T> action) {
            if (!choices.isEmpty()) {
                action.accept(random.oneOf(choices));
            }
        }

        private long duration() {
            return outages.duration(random);
        }

        private boolean coin() {
            return random.chance(0.5);
        }
    }
}
