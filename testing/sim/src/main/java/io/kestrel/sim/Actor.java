package io.kestrel.sim;

import io.kestrel.client.Connection;
import io.kestrel.client.Via;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;

/** A client program with one thread. */
abstract class Actor implements Worker {
    static final int OUTBOX_BYTES = 128 << 10;

    final Venue venue;
    final World world;
    final Program program;
    final RandomStream random;

    private final Network network;

    Actor(Venue venue, Machine machine, String name) {
        this.venue = venue;
        this.world = venue.world;
        this.program = machine.start(name + " on " + machine);
        this.random = world.stream(name);
        this.network = program.host().networks().get();
    }

    @Override
    public final String name() {
        return "main";
    }

    @Override
    public final Network network() {
        return network;
    }

    /** For a process that publishes little. */
    final Connection connect(Key key) {
        Connection.Options options = new Connection.Options(Via.AUTO, World.SECOND, OUTBOX_BYTES);
        return new Connection(program.host(), network, venue.forwarders.clusterFor(program.machine()), key, options);
    }

    final boolean isAlive() {
        return program.isAlive();
    }
}
