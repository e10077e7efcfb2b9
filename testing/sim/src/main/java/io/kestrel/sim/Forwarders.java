package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;

import io.kestrel.client.Cluster;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The relays through which gateways publish, in the runs that have them: one on each host that has had a gateway. Only their forwarding threads run. */
final class Forwarders {
    private static final int PORT = 8100;
    private static final double SHARE_OF_RUNS = 0.4;

    private final Venue venue;
    private final RandomStream random;
    private final Faults faults;
    private final Map<Machine, Program> programs = new LinkedHashMap<>();
    private boolean areInUse;

    Forwarders(Venue venue) {
        this.venue = venue;
        this.random = venue.world.stream("forwarders");
        this.faults = new Faults(venue, random);
    }

    /** Gateways that start from now on publish through their host's relay. */
    void use() {
        areInUse = true;
    }

    /** In some runs, uses relays and strikes them at random until {@link #stopFaults}. */
    void useInSomeRuns() {
        if (random.chance(SHARE_OF_RUNS)) {
            use();
            strikeLater();
        }
    }

    /** A relay that is dead stays dead, as its gateways must do without it. */
    void stopFaults() {
        faults.heal();
    }

    /** The cluster file of a gateway that starts on that host. */
    Cluster clusterFor(Machine host) {
        if (!areInUse) {
            return venue.cluster;
        }
        startIfDead(host);
        return venue.cluster.publishingThrough(host.address(PORT));
    }

    Program on(Machine host) {
        return programs.get(host);
    }

    void startIfDead(Machine host) {
        if (on(host) == null || !on(host).isAlive()) {
            start(host, venue.nodeKey.issue(new Grant(random.nextLong(), Grant.Role.FORWARD, 0, 0)));
        }
    }

    void start(Machine machine, Key key) {
        Program program = machine.start("forwarder on " + machine);
        Host host = program.host();
        venue.world.note("%s starts", program);
        program.run(new Forwarder(host, host.networks().get(), () -> venue.cluster, key, machine.address(PORT)));
        programs.put(machine, program);
    }

    private void strikeLater() {
        faults.later(random.spread(100 * MS, 1000 * MS), () -> {
            if (!programs.isEmpty()) {
                strike(random.oneOf(List.copyOf(programs.keySet())));
            }
            strikeLater();
        });
    }

    private void strike(Machine host) {
        long durationNs = random.spread(10 * MS, 800 * MS);
        switch (random.nextInt(3)) {
            case 0 -> faults.pause(on(host), durationNs);
            case 1 -> faults.undoAfter(300 * MS + durationNs, Scribbler.start(venue, host)::kill);
            default -> {
                venue.world.note("%s is killed", on(host));
                on(host).kill();
                faults.later(durationNs, () -> startIfDead(host));
            }
        }
    }
}
