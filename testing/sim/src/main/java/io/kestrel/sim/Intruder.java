package io.kestrel.sim;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Violation;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.concurrent.CompletableFuture;

/** A process that has its own key revoked, and then tries to get in with it. */
final class Intruder extends Actor implements Publisher.Listener {
    private static final int CLIENT = 998;

    private final Key key;
    private final CompletableFuture<Void> revoked;
    private Connection connection;
    private Publisher publisher;

    private Intruder(Venue venue, Machine machine) {
        super(venue, machine, "intruder");
        this.key = venue.key(Grant.Role.PUBLISH, CLIENT, CLIENT);
        this.connection = connect(venue.key(Grant.Role.ADMIN, 0, 0));
        this.revoked = connection.revoke(key.grant().keyId());
    }

    static Program start(Venue venue, Machine machine) {
        Intruder intruder = new Intruder(venue, machine);
        intruder.program.run(intruder);
        return intruder.program;
    }

    @Override
    public int doWork() {
        int work = connection.poll();
        if (publisher == null && revoked.isDone() && !revoked.isCompletedExceptionally()) {
            world.note("comes back with a revoked key");
            world.mark(Mark.KEY_REVOKED);
            connection.close();
            connection = connect(key);
            publisher = connection.publisher(CLIENT, this);
        }
        if (publisher != null && publisher.state() == Publisher.State.OPEN) {
            throw new Violation("%s got in with a key that had been revoked before it connected", program);
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return connection.patienceNs();
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {}

    @Override
    public void onFailed(long seq, Failure failure) {}
}
