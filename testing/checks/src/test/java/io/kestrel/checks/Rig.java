package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.log.Memory;
import io.kestrel.server.Node;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.seeds.Seeds;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Fabric;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.TraceLogging;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real nodes, three unless it says otherwise, in a calm simulated world. If anything throws that was not said to, the test fails. */
final class Rig {
    static final int NODES = 3;
    static final int SEGMENT_BYTES = 32 << 10;

    private static final long PATIENCE_NS = 20 * World.SECOND;

    final World world = Seeds.newWorld(1);
    final Fabric fabric = new Fabric(world, 50 * World.US);
    final Key nodeKey = Key.found(42, world.random());
    final List<Machine> hosts;
    final List<Drive> drives;
    final Machine outside;
    final Program[] programs;
    final Node[] nodes;
    final Cluster cluster;

    private final List<Consumer<Datagram>> taps = new ArrayList<>();

    Rig() {
        this(Long.MAX_VALUE);
    }

    Rig(long diskBudgetBytes) {
        this(diskBudgetBytes, 16);
    }

    Rig(long diskBudgetBytes, int maxSessions) {
        this(diskBudgetBytes, maxSessions, SEGMENT_BYTES);
    }

    Rig(long diskBudgetBytes, int maxSessions, int segmentBytes) {
        this(settings(diskBudgetBytes, maxSessions, segmentBytes, 1 << 30));
    }

    Rig(Settings settings) {
        this(settings, NODES);
    }

    Rig(Settings settings, int size) {
        hosts = IntStream.range(0, size).mapToObj(_ -> fabric.addMachine()).toList();
        drives = hosts.stream().map(_ -> new Drive(world, 100 * World.US, 0)).toList();
        outside = fabric.addMachine();
        programs = new Program[size];
        nodes = new Node[size];
        TraceLogging.sendTo(world);
        fabric.tap(datagram -> taps.forEach(tap -> tap.accept(datagram)));
        List<Long> addresses = hosts.stream().map(host -> host.address(7000)).toList();
        cluster = new Cluster(nodeKey.clusterId(), addresses, List.of(), settings);
        found();
    }

    /** Formats the empty drives, and starts the nodes. */
    void found() {
        for (int id = 0; id < nodes.length; id++) {
            Program format = hosts.get(id).start("format");
            Node.format(cluster, id, drives.get(id).mount(format), format.host().memory());
            format.kill();
            start(id);
        }
        await(
                "a leader is elected",
                () -> leader() >= 0 && IntStream.range(0, nodes.length).allMatch(this::hasStanding));
    }

    void start(int id) {
        start(id, null);
    }

    /** With that memory in place of the simulated host's, unless it is null. */
    void start(int id, Memory memory) {
        start(id, memory, cluster);
    }

    /** With a cluster file of its own. */
    void start(int id, Memory memory, Cluster file) {
        start(id, memory, file, StartMode.NORMAL);
    }

    void start(int id, Memory memory, Cluster file, StartMode mode) {
        programs[id] = hosts.get(id).start("node " + id);
        Host own = programs[id].host();
        Host host = memory == null ? own : own.with(memory);
        nodes[id] = new Node(host, file, nodeKey, id, drives.get(id).mount(programs[id]), null, mode);
        nodes[id].workers().forEach(programs[id]::run);
    }

    /** Adds the first member after the founders, and runs it in that program. */
    Node addStandby(Machine host, Program program) {
        Program tool = outside.start("member");
        MemberChangeClient client = new MemberChangeClient(
                tool.host(),
                tool.host().networks().get(),
                cluster,
                key(Grant.Role.ADMIN, 0),
                MemberChange.add(Address.toString(host.address(7000))));
        await("the standby is a member", () -> client.poll() >= 0 && client.isDone());
        Drive drive = new Drive(world, 100 * World.US, 0);
        Node standby = new Node(
                program.host(), client.cluster(), nodeKey, nodes.length, drive.mount(program), null, StartMode.NORMAL);
        standby.workers().forEach(program::run);
        return standby;
    }

    /** Negative if there is none. */
    int leader() {
        return IntStream.range(0, nodes.length)
                .filter(id -> programs[id].isAlive() && nodes[id].state().role() == NodeState.Role.LEADER)
                .findFirst()
                .orElse(-1);
    }

    int follower() {
        return (leader() + 1) % NODES;
    }

    boolean hasStanding(int id) {
        return nodes[id].state().role() != NodeState.Role.RECOVERING;
    }

    Key key(Grant.Role role, int client) {
        return key(role, client, client);
    }

    Key key(Grant.Role role, int firstClient, int lastClient) {
        return nodeKey.issue(new Grant(world.random().nextLong(), role, firstClient, lastClient));
    }

    /** Waits until the revocation is committed. */
    void revoke(Key revoked) {
        Program program = outside.start("operator");
        Network network = program.host().networks().get();
        Connection operator =
                new Connection(program.host(), network, cluster, key(Grant.Role.ADMIN, 0), Connection.Options.DEFAULTS);
        run(program, network, operator::poll);
        await("it is revoked", operator.revoke(revoked.grant().keyId())::isDone);
    }

    /** Has each leader step down in favour of that node, until it leads. */
    void handLeadTo(int id) {
        Program program = outside.start("operator");
        Network network = program.host().networks().get();
        Connection operator =
                new Connection(program.host(), network, cluster, key(Grant.Role.ADMIN, 0), Connection.Options.DEFAULTS);
        run(program, network, operator::poll);
        for (int tries = 0; tries < 10 && leader() != id; tries++) {
            await("a node leads", () -> leader() >= 0);
            var _ = operator.stepDown(nodes[leader()].state().epoch(), id);
            world.runUntil(() -> leader() == id, 200 * World.MS);
        }
        program.kill();
        assertThat(leader()).isEqualTo(id);
    }

    /** Asks with that admin's or nodes' key, and waits for the leader's verdict. */
    AdminClient.Report administer(Key key, AdminChange change) {
        Program tool = outside.start("operator");
        AdminClient client =
                new AdminClient(tool.host(), tool.host().networks().get(), cluster, key.asClient(), change);
        await("the leader decides", () -> client.poll() >= 0 && client.ruling().isPresent());
        tool.kill();
        return client.ruling().orElseThrow();
    }

    /** Waits until the cluster's version is the newest. */
    void raiseVersion() {
        Program tool = outside.start("operator");
        AdminClient client = new AdminClient(
                tool.host(),
                tool.host().networks().get(),
                cluster,
                key(Grant.Role.ADMIN, 0),
                AdminChange.raiseVersion(ClusterVersion.NEWEST));
        await("the version is raised", () -> client.poll() >= 0 && client.isDone());
        tool.kill();
    }

    /** Restarts every node with that key. */
    void handOut(Key changed) {
        for (int id = 0; id < nodes.length; id++) {
            programs[id].kill();
            Program program = hosts.get(id).start("node " + id);
            programs[id] = program;
            nodes[id] = new Node(
                    program.host(), cluster, changed, id, drives.get(id).mount(program), null, StartMode.NORMAL);
            nodes[id].workers().forEach(program::run);
        }
        await("a node leads", () -> leader() >= 0);
    }

    void tap(Consumer<Datagram> tap) {
        taps.add(tap);
    }

    /** Puts that host so far from all the others. */
    void moveAway(Machine host, long roundTripNs) {
        int ip = Address.ip(host.address(0));
        for (Machine other : fabric.machines()) {
            fabric.cut(host, other);
            fabric.cut(other, host);
        }
        tap(datagram -> {
            if ((Address.ip(datagram.from()) == ip) != (Address.ip(datagram.to()) == ip)) {
                fabric.deliver(datagram, roundTripNs / 2);
            }
        });
    }

    void await(String what, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, PATIENCE_NS)).as(what).isTrue();
    }

    Subscriber subscribe(Program program, From from, Subscriber.Options options, Subscriber.Handler handler) {
        return subscribe(program, cluster, key(Grant.Role.SUBSCRIBE, 0), from, options, handler);
    }

    /** Keeps the leader's threads whose names start so off the processor. */
    void holdAtLeader(String thread, long durationNs) {
        programs[leader()].tasks().stream()
                .filter(task -> task.name().startsWith(thread))
                .forEach(task -> task.hold(durationNs));
    }

    /** With a thread that polls it. */
    static Subscriber subscribe(
            Program program,
            Cluster cluster,
            Key key,
            From from,
            Subscriber.Options options,
            Subscriber.Handler handler) {
        Network network = program.host().networks().get();
        Subscriber subscriber = new Subscriber(program.host(), network, cluster, key, from, options);
        run(program, network, () -> subscriber.poll(handler));
        return subscriber;
    }

    /** Gives a client a thread that polls it every millisecond, and whenever a datagram comes. */
    static void run(Program program, Network network, Runnable poll) {
        program.run(new Poller("main", network, poll));
    }

    static Settings settings(long diskBudgetBytes, int maxSessions, int segmentBytes, long replayBytesPerSecond) {
        return settings(diskBudgetBytes, maxSessions, segmentBytes, replayBytesPerSecond, Map.of());
    }

    static Settings settings(
            long diskBudgetBytes,
            int maxSessions,
            int segmentBytes,
            long replayBytesPerSecond,
            Map<Long, Long> keyBytesPerSecond) {
        return Settings.defaults(8).toBuilder()
                .segmentBytes(segmentBytes)
                .electionTimeoutNs(30 * World.MS)
                .lanes(1)
                .sessionWindowBytes(SEGMENT_BYTES)
                .maxSessions(maxSessions)
                .retentionNs(Long.MAX_VALUE)
                .diskBudgetBytes(diskBudgetBytes)
                .spareSegments(1)
                .replayBytesPerSecond(replayBytesPerSecond)
                .scrubBytesPerSecond(8 << 20)
                .sharedMemory("")
                .keyBytesPerSecond(keyBytesPerSecond)
                .build();
    }

    /** Windows and lanes as in production, and segments large enough that only flow control limits what is uncommitted. */
    static Settings realisticSettings(Map<Long, Long> keyBytesPerSecond) {
        return realisticSettings(keyBytesPerSecond, 30 * World.MS);
    }

    static Settings realisticSettings(Map<Long, Long> keyBytesPerSecond, long electionTimeoutNs) {
        return Settings.defaults(8).toBuilder()
                .segmentBytes(4 << 20)
                .electionTimeoutNs(electionTimeoutNs)
                .lanes(2)
                .maxSessions(256)
                .retentionNs(Long.MAX_VALUE)
                .spareSegments(1)
                .replayBytesPerSecond(1 << 30)
                .scrubBytesPerSecond(8 << 20)
                .sharedMemory("")
                .keyBytesPerSecond(keyBytesPerSecond)
                .build();
    }

    private record Poller(String name, Network network, Runnable poll) implements Worker {
        @Override
        public int doWork() {
            poll.run();
            return 0;
        }

        @Override
        public long patienceNs() {
            return World.MS;
        }
    }
}
