package io.kestrel.checks;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;

/** One gateway's open-loop traffic in a {@link Rig}, with the bytes that it got in and how long each message took. */
final class Flow implements Publisher.Listener {
    /** A connection and its thread. */
    static final class Socket implements Worker {
        private final Rig rig;
        private final Network network;
        private final Connection connection;
        private final List<Flow> flows = new ArrayList<>();

        Socket(Rig rig, Key key) {
            this(rig, rig.cluster, key);
        }

        /** With a cluster file of its own. */
        Socket(Rig rig, Cluster cluster, Key key) {
            this(rig, rig.outside, cluster, key);
        }

        Socket(Rig rig, Machine host, Cluster cluster, Key key) {
            Program program = host.start("gateways");
            Connection.Options defaults = Connection.Options.DEFAULTS;
            this.rig = rig;
            this.network = program.host().networks().get();
            this.connection = new Connection(
                    program.host(),
                    network,
                    cluster,
                    key,
                    new Connection.Options(
                            cluster.settings().publishRelay().isEmpty() ? Via.UDP : Via.AUTO,
                            defaults.timeoutNs(),
                            defaults.outboxBytes()));
            program.run(this);
        }

        boolean isRelayed() {
            return connection.isRelayed();
        }

        void close() {
            connection.close();
        }

        /** For a test that makes its own offers, and checks them by what is read. */
        Publisher publisher(int client) {
            return connection.publisher(client, new Publisher.Listener() {
                @Override
                public void onSequenced(long seq, long position, boolean duplicate) {}

                @Override
                public void onFailed(long seq, Failure failure) {}
            });
        }

        /** It sends as fast as it is allowed to. */
        Flow runaway(int client, int payloadBytes) {
            return steady(client, payloadBytes, 0);
        }

        /** A message is due after each gap, and its latency runs from then. */
        Flow steady(int client, int payloadBytes, long gapNs) {
            return steady(client, false, payloadBytes, gapNs);
        }

        Flow steady(int client, boolean twin, int payloadBytes, long gapNs) {
            Flow flow = new Flow(rig.world, connection, client, twin, payloadBytes, gapNs);
            flows.add(flow);
            network.wake();
            return flow;
        }

        @Override
        public String name() {
            return "main";
        }

        @Override
        public Network network() {
            return network;
        }

        @Override
        public int doWork() {
            flows.forEach(Flow::offerWhatIsDue);
            return connection.poll();
        }

        @Override
        public long patienceNs() {
            return Math.min(connection.patienceNs(), 200 * World.US);
        }
    }

    private static final long RETRY_PAUSE_NS = 100 * World.MS;
    private static final long SLOW_NS = 200 * World.MS;

    private record Retry(long seq, long sinceNs, long dueNs) {}

    final List<Failure> failures = new ArrayList<>();
    final int payloadBytes;
    final Publisher publisher;

    private final World world;
    private final UnsafeBuffer payload;
    private final long gapNs;
    private final Queue<Long> unansweredSinceNs = new ArrayDeque<>();
    private final List<Long> latenciesNs = new ArrayList<>();
    private final Queue<Retry> retries = new ArrayDeque<>();
    private boolean retriesUnknown;
    private long lastSlowNs;
    private long dueNs;
    private boolean isStopped;

    private Flow(World world, Connection connection, int client, boolean twin, int payloadBytes, long gapNs) {
        this.world = world;
        this.publisher = twin ? connection.twin(client, this) : connection.publisher(client, this);
        this.payloadBytes = payloadBytes;
        this.payload = new UnsafeBuffer(new byte[payloadBytes]);
        this.gapNs = gapNs;
        this.dueNs = world.nowNs();
    }

    /** Forgets the bytes and latencies so far, but not the failures. */
    void startMeasuring() {
        latenciesNs.clear();
    }

    void stop() {
        isStopped = true;
    }

    void resume() {
        isStopped = false;
    }

    /** From now on it sends each unknown outcome again after a pause, before any new message, as the guide advises. */
    void retryUnknownOutcomes() {
        retriesUnknown = true;
    }

    /** Sends that number again, now. */
    void retry(long seq) {
        retries.add(new Retry(seq, world.nowNs(), world.nowNs()));
    }

    /** When a message was last slow: its outcome was a failure, came over 200 ms after it was due, or is still overdue. */
    long lastSlowNs() {
        Long oldestNs = unansweredSinceNs.peek();
        boolean isOverdue = !retries.isEmpty() || (oldestNs == null ? dueNs : oldestNs) < world.nowNs() - SLOW_NS;
        return isOverdue ? world.nowNs() : lastSlowNs;
    }

    long bytes() {
        return (long) latenciesNs.size() * payloadBytes;
    }

    long longestWaitNs() {
        return Collections.max(latenciesNs);
    }

    long p99Ns() {
        return p99Ns(List.of(this));
    }

    /** Of all those flows' messages together. */
    static long p99Ns(List<Flow> flows) {
        List<Long> sorted = flows.stream()
                .flatMap(flow -> flow.latenciesNs.stream())
                .sorted()
                .toList();
        return sorted.get((int) (sorted.size() * 99L / 100));
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        latenciesNs.add(world.nowNs() - unansweredSinceNs.remove());
        lastSlowNs = latenciesNs.getLast() > SLOW_NS ? world.nowNs() : lastSlowNs;
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        long sinceNs = unansweredSinceNs.remove();
        failures.add(failure);
        lastSlowNs = world.nowNs();
        if (retriesUnknown && !failure.isRefusal()) {
            retries.add(new Retry(seq, sinceNs, world.nowNs() + RETRY_PAUSE_NS));
        }
    }

    private void offerWhatIsDue() {
        dueNs = gapNs == 0 || publisher.state() == Publisher.State.OPENING ? world.nowNs() : dueNs;
        while (!retries.isEmpty() && retries.element().dueNs <= world.nowNs()) {
            if (publisher.offer(retries.element().seq, payload, 0, payloadBytes) != Publisher.Offer.ACCEPTED) {
                return;
            }
            unansweredSinceNs.add(retries.remove().sinceNs);
        }
        while (!isStopped
                && dueNs <= world.nowNs()
                && publisher.offer(payload, 0, payloadBytes) == Publisher.Offer.ACCEPTED) {
            unansweredSinceNs.add(dueNs);
            dueNs += gapNs;
        }
    }
}
