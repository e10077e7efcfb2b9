package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.server.Node;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Fabric;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An installation that none of a {@link Venue}'s checks watch, as its folders may all be rolled back, which breaks the
 * promises.
 */
final class BareCluster {
    private static final int PORT = 7000;
    private static final int MAX_MESSAGE_BYTES = 600;
    private static final long LIMIT_NS = 20 * SECOND;
    private static final long ASK_GAP_NS = 20 * MS;

    /** What every folder and store held at one moment. */
    record Snapshot(List<Folder> folders, List<Map<String, byte[]>> objects) {}

    /** One node's host and disk. */
    final class Site {
        final int id;
        final Machine host = fabric.addMachine();
        final Drive drive = new Drive(world, plan.diskLatencyNs(), plan.interleaving());

        private Program program;
        private Node node;

        Site(int id) {
            this.id = id;
        }

        /**
         * Kills its process first, if it has one. A node may stop with a reason, or on finding two leaders in one
         * epoch.
         */
        void start(StartMode mode) {
            kill();
            program = host.start(toString());
            program.mayDieOf(failure -> failure instanceof KestrelException
                    || String.valueOf(failure.getMessage()).contains("has two leaders"));
            program.execute(() -> {
                node = new Node(program.host(), cluster, key, id, drive.mount(program), connectStores(program), mode);
                node.workers().forEach(program::run);
            });
        }

        void kill() {
            if (program != null) {
                program.kill();
            }
        }

        void rebootOn(Folder folder) {
            host.losePower();
            drive.replace(folder.copy());
        }

        NodeState state() {
            return node.state();
        }

        long count(Counter counter) {
            return node.counters().get(counter);
        }

        private boolean is(NodeState.Role role) {
            return program.isAlive() && state().role() == role;
        }

        @Override
        public String toString() {
            return "node " + id;
        }
    }

    private record Poller(String name, Network network, Runnable poll, long patienceNs) implements Worker {
        @Override
        public int doWork() {
            poll.run();
            return 0;
        }
    }

    final Fabric fabric;
    final List<Site> sites;
    final List<Bucket> buckets;

    private final World world;
    private final Plan plan;
    private final RandomStream random;
    private final Machine clientHost;
    private final Key key;
    private final Cluster cluster;

    private int clients;

    /** Formats the nodes, and starts none. */
    BareCluster(World world, Plan plan) {
        this.world = world;
        this.plan = plan;
        this.random = world.stream("bare cluster");
        this.fabric = new Fabric(world, plan.networkLatencyNs());
        this.sites = IntStream.range(0, plan.nodes()).mapToObj(Site::new).toList();
        this.buckets = plan.settings().cold().stores().stream()
                .map(_ -> new Bucket(world, plan.interleaving()))
                .toList();
        this.clientHost = fabric.addMachine();
        this.key = Key.found(random.nextLong(), random);
        List<Long> addresses =
                sites.stream().map(site -> site.host.address(PORT)).toList();
        this.cluster = new Cluster(key.clusterId(), addresses, List.of(), plan.settings());
        for (Site site : sites) {
            Program format = site.host.start("format");
            Node.format(cluster, site.id, site.drive.mount(format), connectStores(format), format.host());
            format.kill();
        }
    }

    /** Starts every node, and waits until all are in good standing. */
    void start() {
        sites.forEach(site -> site.start(StartMode.NORMAL));
        awaitHealthy();
    }

    Snapshot snapshot() {
        return new Snapshot(
                sites.stream().map(site -> site.drive.folder().copy()).toList(),
                buckets.stream()
                        .<Map<String, byte[]>>map(bucket -> new TreeMap<>(bucket.objects()))
                        .toList());
    }

    /** Stops every node, and rolls the folders and the stores back unnoticed. */
    void rollBackTo(Snapshot snapshot) {
        sites.forEach(site -> site.rebootOn(snapshot.folders.get(site.id)));
        rollStoresBackTo(snapshot);
    }

    void rollStoresBackTo(Snapshot snapshot) {
        for (int i = 0; i < buckets.size(); i++) {
            buckets.get(i).objects().clear();
            buckets.get(i).objects().putAll(snapshot.objects.get(i));
        }
    }

    Site leader() {
        awaitHealthy();
        return sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
    }

    void holdElections(int count) {
        for (int i = 0; i < count; i++) {
            leader().start(StartMode.NORMAL);
            awaitHealthy();
        }
    }

    /** A new client publishes about that many bytes, and ends once each message has an outcome. */
    void publish(long bytes) {
        int client = ++clients;
        Program program = clientHost.start("publisher " + client);
        Network network = program.host().networks().get();
        Connection.Options options = new Connection.Options(Via.UDP, LIMIT_NS, Actor.OUTBOX_BYTES);
        Connection connection =
                new Connection(program.host(), network, cluster, issue(Grant.Role.PUBLISH, client), options);
        int[] unanswered = {0};
        Publisher publisher = connection.publisher(client, new Publisher.Listener() {
            @Override
            public void onSequenced(long seq, long position, boolean duplicate) {
                unanswered[0]--;
            }

            @Override
            public void onFailed(long seq, Failure failure) {
                unanswered[0]--;
            }
        });
        program.run(new Poller("main", network, connection::poll, MS));
        for (long left = bytes; left > 0; unanswered[0]++) {
            byte[] payload = new byte[random.nextInt(1, MAX_MESSAGE_BYTES)];
            random.nextBytes(payload);
            UnsafeBuffer message = new UnsafeBuffer(payload);
            await("a message is taken", () -> publisher.offer(message, 0, payload.length) == Publisher.Offer.ACCEPTED);
            left -= payload.length;
        }
        await("every message has an outcome", () -> unanswered[0] == 0);
        program.kill();
    }

    /** An operator orders that all before that segment expires, and waits until every disk has let it go. */
    void expireBefore(long segment) {
        Program program = clientHost.start("expire");
        Network network = program.host().networks().get();
        List<ArchiveStatus> answers = new ArrayList<>();
        ArchiveStatusClient nodes =
                new ArchiveStatusClient(program.host(), network, cluster, issue(Grant.Role.ADMIN, 0), answers::add);
        program.run(new Poller("main", network, nodes::poll, MS));
        await("the order has been carried out", () -> {
            ExpiryOrder last =
                    answers.isEmpty() ? ExpiryOrder.NONE : answers.getLast().expiryOrder();
            nodes.order(new ExpiryOrder(last.streamId(), last.history(), answers.isEmpty() ? 0 : segment));
            world.runFor(ASK_GAP_NS);
            return sites.stream().allMatch(site -> site.state().oldest() >= segment);
        });
        program.kill();
    }

    private void awaitHealthy() {
        await(
                "one leads and all others follow",
                () -> sites.stream()
                                        .filter(site -> site.is(NodeState.Role.LEADER))
                                        .count()
                                == 1
                        && sites.stream()
                                .allMatch(site -> site.is(NodeState.Role.LEADER) || site.is(NodeState.Role.FOLLOWER)));
    }

    private void await(String what, BooleanSupplier condition) {
        if (!world.runUntil(condition, LIMIT_NS)) {
            throw new Violation("no progress on the way to a fork: waited %d ms in vain until %s", LIMIT_NS / MS, what);
        }
    }

    private Key issue(Grant.Role role, int client) {
        return key.issue(new Grant(random.nextLong(), role, client, client));
    }

    /** Null without a cold tier. */
    private Store connectStores(Program program) {
        return buckets.isEmpty()
                ? null
                : MirroredStore.of(
                        buckets.stream().map(each -> each.connect(program)).toList());
    }
}
