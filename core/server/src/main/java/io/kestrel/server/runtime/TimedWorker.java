package io.kestrel.server.runtime;

import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Network;
import org.agrona.concurrent.NanoClock;

/** A worker for which no message waits, and which sleeps until its next task is due. */
public abstract class TimedWorker extends AbstractWorker {
    protected final NanoClock clock;

    /** Each cycle sets this to the time of the next. */
    protected long dueNs = Long.MIN_VALUE;

    protected TimedWorker(String name, NanoClock clock, Network network) {
        super(name, network);
        this.clock = clock;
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
