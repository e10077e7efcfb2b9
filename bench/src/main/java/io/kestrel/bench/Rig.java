package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.WorkerThread;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/**
 * What all parts of one run share.
 *
 * @param violations broken promises
 * @param mishaps whatever else spoils the run, such as a node that stopped by itself
 */
record Rig(
        Plan plan,
        Host host,
        Cluster cluster,
        Key key,
        RunClock clock,
        Payloads payloads,
        Findings violations,
        Findings mishaps) {
    /** With {@code --node-cores}, only those that the nodes leave. */
    static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Waking a thread costs tens of microseconds, but on a small machine spinning would take the nodes' cores. */
    private static final int SPINNING_CORES = 16;

    private static final long SPIN_NS = TimeUnit.MILLISECONDS.toNanos(5);

    Rig(Plan plan, Cluster cluster, Key key) {
        this(
                plan,
                Hosts.of(cluster),
                cluster,
                key,
                new RunClock(),
                new Payloads(new SecureRandom().nextLong(), plan.load().content()),
                new Findings(),
                new Findings());
    }

    Traffic traffic() {
        return plan.load().traffic();
    }

    WorkerThread start(Worker worker) {
        return start(worker, CORES >= SPINNING_CORES || plan.keepsNodesApart(), mishaps);
    }

    static WorkerThread start(Worker worker, Findings mishaps) {
        return start(worker, CORES >= SPINNING_CORES, mishaps);
    }

    private static WorkerThread start(Worker worker, boolean spins, Findings mishaps) {
        return WorkerThread.start(worker, spins ? SPIN_NS : 0, failure -> {
            StackTraceElement[] trace = failure.getStackTrace();
            mishaps.add(worker.name() + " stopped with " + failure + (trace.length > 0 ? " at " + trace[0] : ""));
        });
    }
}
