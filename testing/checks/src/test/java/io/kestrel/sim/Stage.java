package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.seeds.Seeds;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A serving cluster under load for a scripted scenario, with all the checks of a random run. */
final class Stage {
    final World world;
    final Venue venue;
    final Faults faults;
    final Damage damage;
    final Gateway gateway;
    final Reader reader;

    Stage(int nodes) {
        this(Plan.plain(nodes));
    }

    Stage(Plan plan) {
        world = Seeds.newWorld(plan.nodes());
        venue = new Venue(world, plan);
        faults = new Faults(venue);
        damage = new Damage(venue);
        gateway = Gateway.start(venue, venue.clientHosts.getFirst(), Gateway.Load.steady(1), Via.UDP);
        reader = Reader.start(venue, venue.clientHosts.getLast(), From.START, Subscriber.Options.DEFAULTS);
        await("all are in good standing", () -> venue.members.stream().allMatch(Member::hasStanding));
        awaitService();
    }

    Member leader() {
        return venue.leader().orElseThrow();
    }

    List<Member> followers() {
        return venue.members.stream().filter(member -> member != leader()).toList();
    }

    void await(String what, BooleanSupplier condition) {
        venue.await(what, Aftermath.LIMIT_NS, condition);
    }

    /** Until messages offered from now on have been acknowledged. */
    void awaitService() {
        long target = gateway.acknowledged() + gateway.desks.getFirst().check.unanswered() + 20;
        await("messages are acknowledged", () -> gateway.acknowledged() >= target);
        long end = venue.chronicle.end();
        await(
                "the leader says so",
                () -> venue.leader().isPresent() && leader().state().commit() >= end);
    }

    void awaitSegments(int count) {
        long target =
                venue.chronicle.end() + (long) count * venue.plan.settings().segmentBytes();
        await(count + " more segments are full", () -> venue.chronicle.end() >= target);
    }

    /** Steps every wall clock, though no time has passed. */
    void jumpAllClocks(long byNs) {
        venue.fabric.machines().forEach(machine -> machine.jumpWallClock(byNs));
    }

    /** Lets that much time pass, for which every host sleeps. */
    void passTime(long durationNs) {
        venue.fabric.machines().forEach(machine -> machine.sleep(durationNs));
        venue.commits.onTimeSkipped(durationNs);
    }

    /** How many bytes are committed in that time, once what was under way has settled. */
    long committedDuring(long durationNs) {
        world.runFor(20 * MS);
        long before = venue.chronicle.end();
        world.runFor(durationNs);
        return venue.chronicle.end() - before;
    }

    /** A reader that knows no feed but this member's. */
    Reader read(Member member, From from) {
        Subscriber.Options only = new Subscriber.Options(Via.UDP, List.of(venue.cluster.feedAddress(member.id)));
        return Reader.start(venue, venue.clientHosts.getFirst(), from, only);
    }

    List<String> namesInStore(String suffix) {
        return venue.bucket.objects().keySet().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }

    /** Ends the faults, and requires that everything and everybody recovers. */
    void finish() {
        faults.heal();
        new Aftermath(venue).requireFullRecovery();
    }
}
