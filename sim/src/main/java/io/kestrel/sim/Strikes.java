package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;

import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Task;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** What each kind of {@link Fault} does in a random run: it draws how hard and how long, and on whom else. */
final class Strikes {
    private static final int MAX_DISK_STEPS = 60;

    private final Venue venue;
    private final World world;
    private final Crowd crowd;
    private final Faults faults;
    private final Damage damage;
    private final Weather climate;
    private final long longestNs;
    private final long[] restartDueNs;
    private int leadersToSilence;
    private boolean active = true;

    /**
     * @param climate what a storm gives way to
     * @param longestNs how long most faults last at the most
     */
    Strikes(Venue venue, Crowd crowd, Weather climate, long longestNs) {
        this.venue = venue;
        this.world = venue.world;
        this.crowd = crowd;
        this.faults = new Faults(venue);
        this.damage = new Damage(venue);
        this.climate = climate;
        this.longestNs = longestNs;
        this.restartDueNs = new long[venue.members.size()];
    }

    void strike(Fault kind, Member member) {
        if (kind.damagesStorage() && !damage.isAllowedOn(member)) {
            return;
        }
        List<Machine> alone = List.of(member.machine);
        switch (kind) {
            case KILL -> takeDown(member, member::kill);
            case KILL_MAJORITY -> someMembers(venue.majority()).forEach(one -> takeDown(one, one::kill));
            case TERMINATE -> faults.undoAfter(world.spread(MS, 100 * MS), member.retire());
            case POWER_LOSS -> takeDown(member, member::losePower);
            case POWER_LOSS_ON_ALL -> blackOut();
            case CRASH_IN_DISK_CALL -> crashInDiskCall(member);
            case PAUSE -> faults.pause(member.program(), duration());
            case HOLD_WORKER -> anyOf(member.program().tasks(), this::hold);
            case STEP_DOWN -> stepDown();
            case CLOCK_JUMP -> jumpClock(member);
            case ISOLATE -> faults.isolate(member, duration());
            case CHURN -> churn();
            case SPLIT -> split();
            case ONE_WAY -> oneWay(alone, coin() ? faults.allBut(alone) : List.of(otherThan(member)));
            case CUT_ONE_LINK -> faults.partition(alone, List.of(otherThan(member)), duration());
            case FLAP -> flap(member);
            case SLOW_LINK -> slowLink(member);
            case STORM -> faults.storm(Weather.random(world, 0.5), climate, duration());
            case ECHO -> faults.echo(member, duration());
            case SLOW_DISK -> faults.slowDisk(member, world.spread(2 * MS, 300 * MS), duration());
            case FULL_DISK -> faults.fillDisk(member, world.spread(1, 1 << 18) - 1, duration());
            case FAILING_DISK -> faults.failDisk(member, 0.3, coin() ? 0 : 0.05, duration());
            case TROUBLED_STORE -> troubleStore(alone);
            case WIPE -> takeDown(member, () -> damage.wipe(member, coin()));
            case RESTORE -> takeDown(member, () -> damage.restore(member, coin()));
            case FLIP_BIT -> flipBit(member);
            case CUT_SEGMENT -> takeDown(member, () -> cutSegment(member));
            case SPOIL_FILE -> takeDown(member, () -> damage.spoil(member, coin() ? "ballot" : "start", coin()));
            case AMBUSH -> ambush(member);
            case INTRUDE -> faults.undoAfter(2 * duration(), Intruder.start(venue, venue.anyHost())::kill);
            case KILL_RELAY -> anyOf(List.of(venue.relays), Program::kill);
            case RESTART_GATEWAY -> crowd.restartGateway();
            case PAUSE_GATEWAY -> anyOf(venue.gateways, gateway -> faults.pause(gateway.program, duration()));
            case RECONNECT_ALL -> crowd.reconnectAll();
            case SCRIBBLE -> faults.undoAfter(duration() / 2, Scribbler.start(venue, member.machine)::kill);
            case RESTART_READER -> crowd.restartReader();
            case STALL_READER -> anyOf(venue.readers, reader -> faults.pause(reader.program, 2 * duration()));
        }
    }

    /** A churn goes on from one leader to the next. */
    void onElected(Member leader) {
        if (leadersToSilence > 0) {
            leadersToSilence--;
            world.after(coin() ? 0 : world.spread(1, 2000) * US, () -> silence(leader));
        }
    }

    /** Whether it has been down for as long as the last strike on it meant. */
    boolean mayRestart(Member member) {
        return world.nowNs() >= restartDueNs[member.id];
    }

    /** Keeps a copy of its disk for a later {@link Fault#RESTORE}. */
    void backUp(Member member) {
        damage.backUp(member);
    }

    void askWhoLeads() {
        faults.undoAfter(duration(), Operator.start(venue, venue.anyHost(), OptionalInt.empty())::kill);
    }

    /** Ends all passing trouble, and calls off the second half of any strike. */
    void stop() {
        active = false;
        faults.heal();
    }

    /** What it said just before may arrive in its next life. */
    private void takeDown(Member member, Runnable how) {
        how.run();
        long downNs = world.spread(MS, longestNs);
        restartDueNs[member.id] = world.nowNs() + downNs;
        if (world.chance(0.3)) {
            faults.echo(member, downNs + duration());
        }
    }

    /** A bare majority carries on; then one of it forgets, and is left alone with those that missed it all. */
    private void ambush(Member member) {
        List<Machine> others = new ArrayList<>(venue.members.stream()
                .filter(other -> other != member)
                .map(other -> other.machine)
                .toList());
        Collections.shuffle(others, world.random());
        List<Machine> ignorant = others.subList(0, others.size() / 2);
        List<Machine> knowing = others.subList(others.size() / 2, others.size());
        long leadNs = duration();
        faults.partition(ignorant, faults.allBut(ignorant), leadNs);
        world.after(leadNs, () -> {
            if (active) {
                faults.partition(knowing, faults.allBut(knowing), longestNs);
                strike(
                        world.oneOf(Arrays.stream(Fault.values())
                                .filter(Fault::damagesStorage)
                                .toList()),
                        member);
                restartDueNs[member.id] = 0;
            }
        });
    }

    private void churn() {
        leadersToSilence = 1 + world.random().nextInt(6);
        venue.leader().ifPresent(this::silence);
    }

    /** Publishers still reach it, so its log grows. */
    private void silence(Member leader) {
        if (active) {
            List<Machine> peers = venue.members.stream()
                    .map(peer -> peer.machine)
                    .filter(_ -> world.chance(0.9))
                    .toList();
            long timeoutNs = venue.plan.settings().electionTimeoutNs();
            faults.partition(List.of(leader.machine), peers, world.spread(timeoutNs, 3 * timeoutNs));
        }
    }

    private void blackOut() {
        venue.members.forEach(member -> takeDown(member, member::losePower));
    }

    /** After a kill, the coming disk calls are those of the next start. */
    private void crashInDiskCall(Member member) {
        Runnable crash = world.oneOf(List.of(
                () -> takeDown(member, member::kill), () -> takeDown(member, member::losePower), this::blackOut));
        if (world.chance(0.3)) {
            takeDown(member, member::kill);
        }
        faults.crashInDiskCall(member, (int) world.spread(1, MAX_DISK_STEPS), crash);
    }

    private void hold(Task task) {
        long durationNs = duration() / 2;
        world.note("%s is held for %d ms", task, durationNs / MS);
        task.hold(durationNs);
    }

    private void stepDown() {
        OptionalInt successor = OptionalInt.of(world.random().nextInt(-1, venue.members.size()));
        faults.undoAfter(longestNs, Operator.start(venue, venue.anyHost(), successor)::kill);
    }

    private void jumpClock(Member member) {
        member.machine.jumpWallClock(world.spread(MS, 7200 * SECOND) * world.oneOf(List.of(-1, 1)));
    }

    private void flap(Member member) {
        faults.flap(member, world.spread(5 * MS, 150 * MS), 2 + world.random().nextInt(5));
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
        Machine to = coin() ? otherThan(member) : venue.anyHost();
        faults.throttle(member.machine, to, world.spread(20_000, 2_000_000), world.spread(2_000, 60_000), duration());
    }

    private void troubleStore(List<Machine> alone) {
        venue.bucket.damageUploads(coin() ? 0.7 : 0);
        faults.troubleStore(
                coin() ? alone : venue.fabric.machines(),
                world.oneOf(List.of(0.0, 0.2, 1.0)),
                world.spread(MS, 500 * MS),
                duration());
    }

    private void cutSegment(Member member) {
        damage.cutSegment(member, damage.anyPosition(member), coin(), coin());
    }

    private void flipBit(Member member) {
        damage.flipBit(member, damage.anyPosition(member));
        if (coin()) {
            takeDown(member, coin() ? member::kill : member::losePower);
        }
    }

    private List<Member> someMembers(int atLeast) {
        List<Member> some = new ArrayList<>(venue.members);
        Collections.shuffle(some, world.random());
        return some.subList(0, world.random().nextInt(atLeast, some.size() + 1));
    }

    private Machine otherThan(Member member) {
        int size = venue.members.size();
        return venue.members.get((member.id + world.random().nextInt(1, size)) % size).machine;
    }

    private <T> void anyOf(List<T> choices, Consumer<T> action) {
        if (!choices.isEmpty()) {
            action.accept(world.oneOf(choices));
        }
    }

    private long duration() {
        return world.spread(10 * MS, longestNs);
    }

    private boolean coin() {
        return world.chance(0.5);
    }
}
