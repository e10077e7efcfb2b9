package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import java.util.ArrayList;
import java.util.List;

/** Passing trouble for processes, links, drives and the store. It ends by itself, or early by {@link #heal}. */
final class Faults {
    private final Venue venue;
    private final World world;
    private final RandomStream random;
    private final List<Runnable> undos = new ArrayList<>();
    private int heals;

    Faults(Venue venue) {
        this(venue, venue.world.stream("echoes"));
    }

    Faults(Venue venue, RandomStream random) {
        this.venue = venue;
        this.world = venue.world;
        this.random = random;
    }

    void heal() {
        while (!undos.isEmpty()) {
            undos.removeFirst().run();
        }
        heals++;
    }

    void undoAfter(long durationNs, Runnable undo) {
        undos.add(undo);
        world.after(durationNs, () -> {
            if (undos.remove(undo)) {
                undo.run();
            }
        });
    }

    /** The second half of a fault, which {@link #heal} calls off. */
    void later(long delayNs, Runnable action) {
        int healsBefore = heals;
        world.after(delayNs, () -> {
            if (heals == healsBefore) {
                action.run();
            }
        });
    }

    void pause(Program program, long durationNs) {
        world.note("%s is paused for %d ms", program, durationNs / MS);
        program.pause();
        undoAfter(durationNs, program::resume);
    }

    /** Nothing gets from the first hosts to the second. */
    void cut(List<Machine> from, List<Machine> to, long durationNs) {
        world.note("%s cannot reach %s for %d ms", from, to, durationNs / MS);
        from.forEach(one -> to.forEach(other -> venue.fabric.cut(one, other)));
        undoAfter(durationNs, () -> from.forEach(one -> to.forEach(other -> venue.fabric.mend(one, other))));
    }

    /** Only short datagrams get from the first hosts to the second. */
    void narrow(List<Machine> from, List<Machine> to, int maxBytes, long durationNs) {
        world.note("%s loses datagrams of over %d bytes to %s for %d ms", from, maxBytes, to, durationNs / MS);
        from.forEach(one -> to.forEach(other -> venue.fabric.narrow(one, other, maxBytes)));
        undoAfter(
                durationNs,
                () -> from.forEach(one -> to.forEach(other -> venue.fabric.narrow(one, other, Integer.MAX_VALUE))));
    }

    void partition(List<Machine> side, List<Machine> otherSide, long durationNs) {
        cut(side, otherSide, durationNs);
        cut(otherSide, side, durationNs);
    }

    void block(long address, long durationNs) {
        block(venue.fabric.machines(), address, durationNs);
    }

    void block(List<Machine> from, long address, long durationNs) {
        world.note("%s cannot reach %s for %d ms", from, Address.toString(address), durationNs / MS);
        from.forEach(one -> venue.fabric.setBlocked(one, address, true));
        undoAfter(durationNs, () -> from.forEach(one -> venue.fabric.setBlocked(one, address, false)));
    }

    void isolate(Member member, long durationNs) {
        partition(List.of(member.machine), allBut(List.of(member.machine)), durationNs);
    }

    /** Cut off for a period, back for a period, and so on. */
    void flap(Member member, long periodNs, int times) {
        boolean[] ended = {false};
        undoAfter(2 * periodNs * times, () -> ended[0] = true);
        for (int i = 0; i < times; i++) {
            world.after(2 * periodNs * i, () -> {
                if (!ended[0]) {
                    isolate(member, periodNs);
                }
            });
        }
    }

    void throttle(Machine from, Machine to, long bytesPerSecond, long queueBytes, long durationNs) {
        world.note("%s reaches %s at %d bytes a second for %d ms", from, to, bytesPerSecond, durationNs / MS);
        venue.fabric.throttle(from, to, bytesPerSecond, queueBytes);
        undoAfter(durationNs, () -> venue.fabric.throttle(from, to, 0, 0));
    }

    void storm(Weather weather, Weather afterwards, long durationNs) {
        world.note("%s for %d ms", weather, durationNs / MS);
        venue.fabric.setWeather(weather);
        undoAfter(durationNs, () -> venue.fabric.setWeather(afterwards));
    }

    void slowDisk(Member member, long extraNs, long durationNs) {
        world.note("the disk of %s takes up to %d ms a call for %d ms", member, extraNs / MS, durationNs / MS);
        member.drive.slowBy(extraNs);
        undoAfter(durationNs, () -> member.drive.slowBy(0));
    }

    void slowReads(Member member, long extraNs, long durationNs) {
        world.note("the disk of %s takes up to %d ms a read for %d ms", member, extraNs / MS, durationNs / MS);
        member.drive.slowReadsBy(extraNs);
        undoAfter(durationNs, () -> member.drive.slowReadsBy(0));
    }

    void troubleStore(List<Machine> hosts, double failures, long extraNs, long durationNs) {
        troubleStore(venue.bucket, hosts, failures, extraNs, durationNs);
    }

    void troubleStore(Bucket store, List<Machine> hosts, double failures, long extraNs, long durationNs) {
        world.note("the store fails %.0f%% of calls from %s for %d ms", 100 * failures, hosts, durationNs / MS);
        store.trouble(hosts::contains, failures, extraNs);
        undoAfter(durationNs, store::heal);
    }

    void unmountStore(Bucket store, List<Machine> hosts, long durationNs) {
        world.note("the store is not mounted on %s for %d ms", hosts, durationNs / MS);
        store.unmount(hosts::contains);
        undoAfter(durationNs, store::heal);
    }

    void fillDisk(Member member, long leftBytes, long durationNs) {
        world.note("the disk of %s has %d bytes left for %d ms", member, leftBytes, durationNs / MS);
        member.drive.fill(leftBytes);
        undoAfter(durationNs, member.drive::makeRoom);
    }

    void failDisk(Member member, double syncs, double others, long durationNs) {
        world.note("the disk of %s is failing for %d ms", member, durationNs / MS);
        member.drive.fail(syncs, others);
        undoAfter(durationNs, () -> member.drive.fail(0, 0));
    }

    void crashInDiskCall(Member member, int steps, Runnable crash) {
        member.drive.crashAfter(steps, crash);
        undos.add(() -> member.drive.crashAfter(0, null));
    }

    /** What a node has said so far arrives once more, spread over that time. */
    void echo(Member member, long durationNs) {
        for (Datagram datagram : venue.wiretap.tape(member)) {
            world.mark(Mark.DATAGRAM_FROM_EARLIER_LIFE);
            venue.fabric.deliver(datagram, random.nextLong(durationNs));
        }
    }

    /** What the peers have said to that node, at any time since the run began, reaches it again within that time. */
    void replayTo(Member member, long durationNs) {
        for (Datagram datagram : venue.wiretap.everSentTo(member)) {
            venue.fabric.deliver(datagram, random.nextLong(durationNs));
        }
    }

    /** One node's requests for votes, and its answers, reach the other once more within that time. */
    void echoBallots(Member from, Member to, long durationNs) {
        for (Datagram datagram : venue.wiretap.ballots(from)) {
            if (datagram.to() == to.address()) {
                venue.fabric.deliver(datagram, random.nextLong(durationNs));
            }
        }
    }

    List<Machine> allBut(List<Machine> side) {
        return venue.fabric.machines().stream()
                .filter(machine -> !side.contains(machine))
                .toList();
    }
}
