package io.kestrel.checks;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** A real publisher in a {@link Rig}, which notes its outcomes. */
final class Sender implements Publisher.Listener {
    static final int PAYLOAD_BYTES = 1000;

    final Key key;
    final Program program;
    final Connection connection;
    final Publisher publisher;
    final Map<Long, Long> positions = new TreeMap<>();
    final List<Failure> failures = new ArrayList<>();
    /** Called at each acknowledgment. */
    Runnable onAcknowledged = () -> {};
    /** Called at each failure. */
    Runnable onFailure = () -> {};
    /** Told what a poll throws. */
    Consumer<Exception> onThrown = Sender::throwUndeclared;

    private final Rig rig;
    private int told;

    Sender(Rig rig, Machine machine, int client) {
        this(rig, machine, rig.key(Grant.Role.PUBLISH, client), client, false);
    }

    Sender(Rig rig, Machine machine, Key key, int client, boolean twin) {
        this(rig, rig.cluster, machine, key, client, twin);
    }

    /** With a cluster file of its own. */
    Sender(Rig rig, Cluster cluster, Machine machine, Key key, int client, boolean twin) {
        this.rig = rig;
        this.key = key;
        this.program = machine.start("publisher " + client);
        Network network = program.host().networks().get();
        Connection.Options options = new Connection.Options(Via.AUTO, 5 * World.SECOND, 128 << 10);
        this.connection = new Connection(program.host(), network, cluster, key, options);
        this.publisher = twin ? connection.twin(client, this) : connection.publisher(client, this);
        Rig.run(program, network, this::poll);
    }

    static Sender twin(Rig rig, int client) {
        return new Sender(rig, rig.outside, rig.key(Grant.Role.PUBLISH, client), client, true);
    }

    /** Its key allows the next client ID too. */
    static Sender ofTwoClients(Rig rig, int client) {
        return new Sender(rig, rig.outside, rig.key(Grant.Role.PUBLISH, client, client + 1), client, false);
    }

    /** As a listener in Kotlin may. */
    @SuppressWarnings("unchecked")
    static <T extends Exception> void throwUndeclared(Exception thrown) throws T {
        throw (T) thrown;
    }

    Sender awaitOpen() {
        rig.await("the publisher is open", () -> publisher.state() == Publisher.State.OPEN);
        return this;
    }

    boolean offer() {
        return publisher.offer(new UnsafeBuffer(new byte[PAYLOAD_BYTES]), 0, PAYLOAD_BYTES) == Publisher.Offer.ACCEPTED;
    }

    boolean offerAs(long seq) {
        return publisher.offer(seq, new UnsafeBuffer(new byte[PAYLOAD_BYTES]), 0, PAYLOAD_BYTES)
                == Publisher.Offer.ACCEPTED;
    }

    /** Offers that many messages and waits for their outcomes. */
    Sender publish(int count) {
        int expected = outcomes() + count;
        for (int i = 0; i < count; i++) {
            rig.await("a message is accepted", this::offer);
        }
        rig.await("every message has an outcome", () -> outcomes() == expected);
        return this;
    }

    /** Offers a message under that number and waits for its outcome. */
    Sender publishAs(long seq) {
        int expected = told + 1;
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[PAYLOAD_BYTES]);
        rig.await("it is accepted", () -> publisher.offer(seq, bytes, 0, PAYLOAD_BYTES) == Publisher.Offer.ACCEPTED);
        rig.await("it has its outcome", () -> told == expected);
        return this;
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        told++;
        positions.put(seq, position);
        onAcknowledged.run();
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        told++;
        failures.add(failure);
        onFailure.run();
    }

    private int outcomes() {
        return positions.size() + failures.size();
    }

    private void poll() {
        try {
            connection.poll();
        } catch (Exception thrown) {
            onThrown.accept(thrown);
        }
    }
}
