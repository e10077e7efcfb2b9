package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.KestrelException;
import io.kestrel.client.PlainClient;
import io.kestrel.client.Publisher;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.server.Node;
import io.kestrel.server.disaster.ImportNeededException;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.relay.Relay;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.RetentionGrace;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Fabric;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.TraceLogging;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Impairment;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A simulated cluster that may lose more than the promises cover, which the simulator's own checker would not allow.
 * One rule holds throughout: no position or message number is ever given to two different messages.
 */
final class Disaster {
    static final int SEGMENT_BYTES = 16 << 10;
    private static final Pattern LATEST_UNCLAIMED_HISTORY = Pattern.compile("(\\d+)], to which it was never handed");

    /** What the nodes have logged, among other events. */
    final List<String> trace = new ArrayList<>();

    final World world;
    final Bucket bucket;
    /** The store that a cluster file calls "mirror". Every other name stands for {@link #bucket}. */
    final Bucket mirror;

    final Fabric fabric;
    final List<Site> sites;
    final Machine outside;
    final Cluster cluster;
    final Program relay;

    /** If false, a restore's question about this cluster's own history is left to the test, as one about a drill's always is. */
    boolean operatorNamesOwnHistory = true;

    private Key nodeKey;
    final Machine relayHost;
    private final Map<Long, String> byPosition = new HashMap<>();
    private final Map<Long, String> byNumber = new HashMap<>();
    private final Set<Long> ownHistories = new HashSet<>();
    private int payloads;

    Disaster(long seed, int nodes, boolean hasColdTier) {
        this(seed, nodes, hasColdTier, Long.MAX_VALUE);
    }

    Disaster(long seed, int nodes, boolean hasColdTier, long retentionNs) {
        this(seed, nodes, settings(hasColdTier, retentionNs, SEGMENT_BYTES));
    }

    private Disaster(long seed, int nodes, Settings settings) {
        this(seed, nodes, settings, Site::start);
    }

    private Disaster(long seed, int nodes, Settings settings, Consumer<Site> firstStart) {
        world = new World(
                seed,
                Boolean.getBoolean("sim.trace")
                        ? line -> {
                            System.err.println(line);
                            trace.add(line);
                        }
                        : trace::add);
        TraceLogging.sendTo(world);
        fabric = new Fabric(world, 50 * World.US);
        bucket = new Bucket(world, 0);
        mirror = new Bucket(world, 0);
        nodeKey = Key.found(42, world.random());
        sites = IntStream.range(0, nodes)
                .mapToObj(id -> new Site(id, fabric.addMachine()))
                .toList();
        outside = fabric.addMachine();
        relayHost = fabric.addMachine();
        List<Long> addresses =
                sites.stream().map(site -> site.host.address(7000)).toList();
        cluster = new Cluster(42, addresses, List.of(relayHost.address(8000)), settings);
        sites.forEach(Site::format);
        sites.forEach(firstStart);
        relay = relayHost.start("relay");
        new Relay(
                        relay.host(),
                        cluster,
                        key(Grant.Role.RELAY, 0),
                        cluster.relays().getFirst(),
                        List.of())
                .workers()
                .forEach(relay::run);
        awaitHealthy();
    }

    /** Three nodes that expire by size from their founding on, and are each started in that way. */
    static Disaster foundedWithSizeLimit(Consumer<Site> firstStart) {
        Settings settings = settings(false, Long.MAX_VALUE, SEGMENT_BYTES).toBuilder()
                .expireBySize(true)
                .diskBudgetBytes(12L * SEGMENT_BYTES)
                .build();
        return new Disaster(6, 3, settings, firstStart);
    }

    /** Three nodes and a relay that each hold so many segments in memory. */
    static Disaster withTerms(int terms) {
        return new Disaster(
                1,
                3,
                settings(false, Long.MAX_VALUE, SEGMENT_BYTES).toBuilder()
                        .terms(terms)
                        .build());
    }

    /** Three nodes whose cluster's version has yet to be raised. */
    static Disaster atEarlierVersion(boolean hasColdTier) {
        return new Disaster(
                1,
                3,
                settings(hasColdTier, Long.MAX_VALUE, SEGMENT_BYTES).toBuilder()
                        .impairment(Impairment.foundingAt(8))
                        .build());
    }

    /** Three nodes whose cold tier is both {@link #bucket} and {@link #mirror}. */
    static Disaster withMirror(long seed, long retentionNs) {
        return new Disaster(seed, 3, withStores(settings(true, retentionNs, SEGMENT_BYTES), "bucket", "mirror"));
    }

    Cluster fileWithStores(String... names) {
        return new Cluster(cluster.id(), cluster.nodes(), cluster.relays(), withStores(cluster.settings(), names));
    }

    private static Settings withStores(Settings settings, String... names) {
        var stores = Stream.of(names)
                .map(name -> new Settings.ColdStore(name, "", ""))
                .toList();
        Settings.Cold cold = settings.cold();
        return settings.toBuilder()
                .cold(new Settings.Cold(stores, cold.streams(), cold.scrubBytesPerSecond()))
                .build();
    }

    private Store connect(Cluster file, Bucket mounted, Program program) {
        return MirroredStore.of(file.settings().cold().stores().stream()
                .map(store -> (store.location().equals("mirror") ? mirror : mounted).connect(program))
                .toList());
    }

    /** One node's host and disk. */
    final class Site {
        final int id;
        final Machine host;
        final Drive drive = new Drive(world, 100 * World.US, 0);
        /** Why it last stopped by itself; null if it has not. */
        String lastWords;

        /** What this host sees as the store. */
        Bucket mounted = bucket;

        /** Whether a failed call of the disk may end its process. */
        boolean diskMayFail;

        /** Whether its process may end on finding that its epoch has two leaders, as it may beside a fork. */
        boolean mayMeetTwoLeaders;

        private Program program;
        private Node node;

        Site(int id, Machine host) {
            this.id = id;
            this.host = host;
        }

        void format() {
            Program format = host.start("format");
            var store = connect(cluster, mounted, format);
            Node.format(cluster, id, drive.mount(format), store, format.host());
            format.kill();
        }

        void start() {
            start(cluster, StartMode.NORMAL);
        }

        void start(Cluster file, StartMode mode) {
            kill();
            lastWords = null;
            sites.stream()
                    .filter(site -> site.node != null)
                    .forEach(site -> ownHistories.add(site.state().history()));
            program = host.start("node " + id);
            program.mayDieOf(failure -> {
                if (failure instanceof ImportNeededException) {
                    world.after(0, () -> start(file, mode.importing()));
                } else {
                    lastWords = failure.getMessage();
                }
                return failure instanceof KestrelException
                        || (diskMayFail && failure instanceof UncheckedIOException)
                        || (mayMeetTwoLeaders
                                && String.valueOf(failure.getMessage()).contains("has two leaders"));
            });
            program.execute(() -> {
                var store = connect(file, mounted, program);
                node = new Node(program.host(), file, nodeKey, id, drive.mount(program), store, mode);
                node.workers().forEach(program::run);
            });
            if (nameOwnHistoryIfAsked(file)) {
                start(file, mode);
            }
        }

        /**
         * A restore asks about histories that were never handed the store. If this cluster itself ran the latest of them, the
         * operator names that one, as the runbook says. Returns whether that happened.
         */
        private boolean nameOwnHistoryIfAsked(Cluster file) {
            Matcher asked = LATEST_UNCLAIMED_HISTORY.matcher(String.valueOf(lastWords));
            long latest = asked.find() ? Long.parseLong(asked.group(1)) : -1;
            if (!operatorNamesOwnHistory || !ownHistories.contains(latest)) {
                return false;
            }
            Program tool = host.start("claim-store");
            new StoreClaims(file, connect(file, mounted, tool), tool.host())
                    .claim(false, new StoreClaims.Heir(latest, true));
            tool.kill();
            return true;
        }

        void kill() {
            if (program != null) {
                program.kill();
            }
        }

        /** As on SIGTERM. */
        void stop() {
            boolean led = is(NodeState.Role.LEADER);
            node.retire();
            world.runUntil(() -> !led || (state().leader() >= 0 && state().leader() != id), World.SECOND);
            world.runUntil(node::flushToColdTier, 10 * World.SECOND);
            // Its threads run on while the process ends.
            world.runFor(50 * World.MS);
            kill();
        }

        void restartWithRetentionConfirmed() {
            kill();
            Program operator = host.start("touch");
            drive.mount(operator).create(RetentionGrace.CONFIRMATION, 0).close();
            operator.kill();
            start();
        }

        void pause() {
            program.pause();
        }

        void resume() {
            program.resume();
        }

        /** After a reboot, with that folder. */
        void comeBackWith(Folder folder) {
            host.losePower();
            drive.replace(folder.copy());
        }

        /** Keeps the threads whose names start so off the processor. */
        void hold(String thread, long durationNs) {
            program.tasks().stream()
                    .filter(task -> task.name().startsWith(thread))
                    .forEach(task -> task.hold(durationNs));
        }

        void wipe() {
            comeBackWith(new Folder(world));
        }

        /** As that process on this host sees them. */
        SmallFiles smallFiles(Program tool) {
            return new SmallFiles(drive.mount(tool), tool.host().memory(), cluster.id(), id);
        }

        Folder backUp() {
            return drive.folder().copy();
        }

        long allocatedBytes() {
            return program.allocatedBytes();
        }

        boolean runs() {
            return program.isAlive();
        }

        /** What the command line would note in the file last-loss. */
        History begunHistory() {
            return node.begunHistory();
        }

        NodeState state() {
            return node.state();
        }

        long counter(Counter counter) {
            return node.counters().get(counter);
        }

        boolean is(NodeState.Role role) {
            return runs() && state().role() == role;
        }
    }

    /** A publisher, and what it was told. */
    final class Writer implements Publisher.Listener {
        final TreeMap<Long, String> acknowledged = new TreeMap<>();
        final List<Failure> failures = new ArrayList<>();
        final Publisher publisher;

        private final Map<Long, String> offered = new HashMap<>();
        private int unanswered;

        final Program program;

        /** Offers without waiting. */
        void send(int count, int padding) {
            for (int i = 0; i < count; i++) {
                offer(++payloads + " ".repeat(padding));
            }
        }

        /** Offers that text under a number that has been used, without waiting. */
        void sendAs(long seq, String payload) {
            UnsafeBuffer bytes = new UnsafeBuffer(payload.getBytes(StandardCharsets.US_ASCII));
            offered.put(seq, payload);
            unanswered += publisher.offer(seq, bytes, 0, bytes.capacity()) == Publisher.Offer.ACCEPTED ? 1 : 0;
        }

        Writer(int client) {
            program = outside.start("publisher " + client);
            Network network = program.host().networks().get();
            Connection.Options options = new Connection.Options(Via.UDP, 5 * World.SECOND, 128 << 10);
            Connection connection =
                    new Connection(program.host(), network, cluster, key(Grant.Role.PUBLISH, client), options);
            publisher = connection.publisher(client, this);
            Rig.run(program, network, connection::poll);
        }

        /** Offers that many new messages, unless it is ended first, and waits for their outcomes. */
        Writer publish(int count) {
            for (int i = 0; i < count; i++) {
                String payload = ++payloads + " ".repeat(world.random().nextInt(600));
                await("a message is taken", () -> offer(payload));
            }
            await("every message has an outcome", () -> unanswered == 0);
            return this;
        }

        /** Offers that text under a number that has been used, and waits for the outcome. */
        Writer retry(long seq, String payload) {
            offered.put(seq, payload.strip());
            UnsafeBuffer bytes = new UnsafeBuffer(payload.getBytes(StandardCharsets.US_ASCII));
            await(
                    "a retry is taken",
                    () -> publisher.offer(seq, bytes, 0, bytes.capacity()) == Publisher.Offer.ACCEPTED);
            unanswered++;
            await("it has an outcome", () -> unanswered == 0);
            return this;
        }

        @Override
        public void onSequenced(long seq, long position, boolean duplicate) {
            unanswered--;
            acknowledged.put(position, offered.get(seq));
            requireUnique(byPosition, position, offered.get(seq));
        }

        @Override
        public void onFailed(long seq, Failure failure) {
            unanswered--;
            failures.add(failure);
        }

        boolean offer(String payload) {
            offered.put(publisher.nextSeq(), payload.strip());
            byte[] bytes = payload.getBytes(StandardCharsets.US_ASCII);
            Publisher.Offer offer = publisher.offer(new UnsafeBuffer(bytes), 0, bytes.length);
            unanswered += offer == Publisher.Offer.ACCEPTED ? 1 : 0;
            return offer == Publisher.Offer.ACCEPTED || offer == Publisher.Offer.ENDED;
        }
    }

    /** A subscriber, and what it was given. */
    final class Reader {
        final TreeMap<Long, String> delivered = new TreeMap<>();
        final Program program;
        long lastNumber;
        long lastTimeNs;
        String error;

        /** With no feeds it reads from the relay, or through shared memory if its host has any. */
        Reader(Machine host, From from, List<Long> feeds) {
            program = host.start("subscriber");
            program.mayDieOf(failure -> {
                error = failure.getMessage();
                return failure instanceof KestrelException;
            });
            Subscriber.Options options = new Subscriber.Options(Via.AUTO, feeds);
            Rig.subscribe(program, cluster, key(Grant.Role.SUBSCRIBE, 0), from, options, message -> {
                String payload = new String(message.bytes(), StandardCharsets.US_ASCII).strip();
                lastNumber = message.number();
                lastTimeNs = message.timeNs();
                delivered.put(message.position(), payload);
                requireUnique(byPosition, message.position(), payload);
                requireUnique(byNumber, message.number(), payload);
            });
        }

        /** Until it has been given the message at that position, or an error. */
        Reader awaitOrError(long position) {
            await("a subscriber gets to " + position, () -> error != null || delivered.containsKey(position));
            return this;
        }
    }

    /** For a test of what happens when no reader can prove that the nodes lack commits. */
    void stopRelayThatWouldRevealARollback() {
        relay.kill();
    }

    /** A cluster that is formatted again uses positions again. */
    void forgetStream() {
        byPosition.clear();
        byNumber.clear();
    }

    /** What an operator's commands do to the store. */
    StoreClaims storeCommands() {
        return storeCommands(cluster);
    }

    StoreClaims storeCommands(Cluster file) {
        Program tool = outside.start("claim-store");
        return new StoreClaims(file, connect(file, bucket, tool), tool.host());
    }

    /** As {@code claim-store} does while the cluster runs. */
    void handStoreOver() {
        storeCommands().claim(false, new StoreClaims.Heir(historyId(), false));
    }

    /** The latest that any node has, or had when it stopped. */
    long historyId() {
        return sites.stream().mapToLong(site -> site.state().history()).max().orElseThrow();
    }

    /** The name of the store's record of that history. */
    String historyRecord() {
        return StoredHistories.recordName(historyId());
    }

    Writer writer(int client) {
        return new Writer(client);
    }

    PlainClient plainClient(Program program, int client) {
        return new PlainClient(program, cluster, key(Grant.Role.PUBLISH, client), 5 * World.SECOND);
    }

    Reader reader(From from) {
        return new Reader(outside, from, List.of());
    }

    /** One through the relay, one through its shared memory, and one for each node. */
    List<Reader> readersOnEveryPath(From from) {
        List<Reader> readers = new ArrayList<>(List.of(reader(from), new Reader(relayHost, from, List.of())));
        sites.forEach(site -> readers.add(new Reader(outside, from, List.of(cluster.feedAddress(site.id)))));
        return readers;
    }

    /** Runs this cluster and a drill side by side. They have at most their stores in common. */
    void runBeside(Disaster drill, int seconds) {
        for (int step = 0; step < 100 * seconds; step++) {
            for (Disaster each : List.of(this, drill)) {
                TraceLogging.sendTo(each.world);
                each.world.runFor(World.SECOND / 100);
            }
        }
    }

    boolean hasLeader() {
        return sites.stream().anyMatch(site -> site.is(NodeState.Role.LEADER));
    }

    void awaitHealthy() {
        await(
                "all that run are in good standing",
                () -> hasLeader() && sites.stream().noneMatch(site -> site.is(NodeState.Role.RECOVERING)));
    }

    void requireNoLeaderForAWhile() {
        assertThat(world.runUntil(this::hasLeader, 3 * World.SECOND))
                .as("somebody leads")
                .isFalse();
    }

    void await(String what, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 20 * World.SECOND)).as(what).isTrue();
    }

    /** For the nodes and clients that start from now on. */
    void replaceNodeKey() {
        nodeKey = Key.found(cluster.id(), world.random());
        relay.kill();
    }

    /** As after {@code key rotate switch}, for the nodes and clients that start from now on. */
    void switchNodeKey() {
        nodeKey = nodeKey.with(new Roots(Secret.random(world.random()), null, nodeKey.root()));
    }

    Key nodeKey() {
        return nodeKey;
    }

    Key key(Grant grant) {
        return nodeKey.issue(grant);
    }

    Key key(Grant.Role role, int client) {
        return nodeKey.issue(new Grant(world.random().nextLong(), role, client, client));
    }

    private static void requireUnique(Map<Long, String> seen, long place, String payload) {
        assertThat(seen.computeIfAbsent(place, _ -> payload))
                .as("the message at %d", place)
                .isEqualTo(payload);
    }

    static Settings settings(boolean hasColdTier, long retentionNs, int segmentBytes) {
        return Settings.defaults(8).toBuilder()
                .segmentBytes(segmentBytes)
                .electionTimeoutNs(30 * World.MS)
                .lanes(1)
                .sessionWindowBytes(SEGMENT_BYTES)
                .maxSessions(256)
                .retentionNs(retentionNs)
                .diskBudgetBytes(hasColdTier ? 16L * SEGMENT_BYTES : Long.MAX_VALUE)
                .spareSegments(1)
                .replayBytesPerSecond(1 << 30)
                .scrubBytesPerSecond(1 << 20)
                .cold(hasColdTier ? new Settings.Cold("bucket", "", 2) : Settings.Cold.NONE)
                .sharedMemory("")
                .build();
    }
}
