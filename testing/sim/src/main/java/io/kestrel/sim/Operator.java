package io.kestrel.sim;

import io.kestrel.client.Connection;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Violation;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** A process that asks who leads, checks the answer, and may then ask that leader to step down. */
final class Operator extends Actor {
    private final Key key;
    private final StatusClient statusClient;
    private final long committedBefore;
    private final OptionalInt successor;
    private Connection connection;
    private CompletableFuture<Void> steppedDown;

    private Operator(Venue venue, Machine machine, OptionalInt successor) {
        super(venue, machine, "operator");
        this.key = venue.key(Grant.Role.ADMIN, 0, Integer.MAX_VALUE);
        this.statusClient = new StatusClient(program.host(), network(), venue.cluster, key);
        this.committedBefore = venue.chronicle.end();
        this.successor = successor;
    }

    /** It exits once it has its answer. A negative successor is any node; with none, it only asks. */
    static Program start(Venue venue, Machine machine, OptionalInt successor) {
        Operator operator = new Operator(venue, machine, successor);
        operator.program.run(operator);
        return operator.program;
    }

    @Override
    public int doWork() {
        if (connection == null) {
            int work = statusClient.poll();
            statusClient.confirmedLeader().ifPresent(this::onConfirmed);
            return work;
        }
        int work = connection.poll();
        if (steppedDown.isDone()) {
            connection.close();
            program.kill();
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return connection == null ? StatusClient.PATIENCE_NS : connection.patienceNs();
    }

    private void onConfirmed(NodeState leader) {
        world.mark(Mark.LEADER_CONFIRMED);
        if (leader.commit() < committedBefore) {
            throw new Violation(
                    "node %d was confirmed as leader with commit %d, but %d was committed before it was asked",
                    leader.node(), leader.commit(), committedBefore);
        }
        venue.chronicle.claim(leader.commit(), program);
        statusClient.close();
        if (successor.isEmpty()) {
            program.kill();
            return;
        }
        world.note("asks node %d to hand over to %d", leader.node(), successor.getAsInt());
        connection = connect(key);
        steppedDown = connection.stepDown(leader.epoch(), successor.getAsInt());
    }
}
