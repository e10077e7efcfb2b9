package io.kestrel.server;

import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;

/** One thread that sends every lane's answers. */
@SuppressWarnings("ArrayRecordComponent")
record Acker(Lane[] lanes, Network network) implements Worker {
    @Override
    public String name() {
        return "acker";
    }

    @Override
    public int doWork() {
        int work = 0;
        for (Lane lane : lanes) {
            work += lane.acknowledge();
        }
        return work;
    }

    @Override
    public long patienceNs() {
        return 200_000;
    }
}
