package io.kestrel.server.runtime;

import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.function.BooleanSupplier;

/** A thread that never spins. It takes steps while there are any, and otherwise looks again now and then. */
public record BackgroundWorker(String name, Network network, long patienceNs, boolean worksInBulk, BooleanSupplier step)
        implements Worker {
    @Override
    public int doWork() {
        return step.getAsBoolean() ? 1 : 0;
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }
}
