package io.kestrel.server.runtime;

import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import org.agrona.concurrent.NanoClock;

/** A worker for which no message waits, and which sleeps until its next task is due. */
public abstract class TimedWorker implements Worker {
    protected final NanoClock clock;

    /** Each cycle sets this to the time of the next. */
    protected long dueNs = Long.MIN_VALUE;

    private final Network network;

    protected TimedWorker(NanoClock clock, Network network) {
        this.clock = clock;
        this.network = network;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        long nowNs = clock.nanoTime();
        return dueNs <= nowNs ? 0 : dueNs - nowNs;
    }

    @Override
    public boolean worksInBulk() {
        return true;
    }
}
