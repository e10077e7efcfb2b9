package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Settings;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** {@code verify --cluster} on a stream whose start expires meanwhile, or that stalls. All times are virtual. */
class ExpiringAuditTest {
    private static final long SEGMENT = Rig.SEGMENT_BYTES;

    private final Rig rig = new Rig(expiringAt(24 * SEGMENT));
    private final Sender sender = new Sender(rig, rig.hosts.getFirst(), 1).awaitOpen();

    @Test
    void segmentsThatExpireAfterTheAuditBeganAreNotWaitedFor() {
        publishUntilAllHaveLetGoOf(0);
        long startNs = rig.world.nowNs();

        long[] began = new long[1];
        Audit.Result result;
        try (ClusterAudit audit = new ClusterAudit(blockingHost(), rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0))) {
            result = audit.verify(null, 0, null, (start, _, _) -> {
                began[0] = start;
                publishUntilAllHaveLetGoOf(start + 10 * SEGMENT);
            });
        }

        assertThat(result.head().position()).isGreaterThan(began[0] + 15 * SEGMENT);
        assertThat(result.start()).isGreaterThanOrEqualTo(began[0] + 10 * SEGMENT);
        assertThat(result.start()).isLessThan(result.end());
        assertThat(result.copies()).hasSize(Rig.NODES);
        assertThat(rig.world.nowNs() - startNs).isLessThan(1500 * World.MS);
    }

    @Test
    void segmentThatIsSealedAfterTheAuditBeganIsNotInTheHead() {
        sender.publish(100);
        long[] end = {0};

        Audit.Result result;
        try (ClusterAudit audit = new ClusterAudit(blockingHost(), rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0))) {
            result = audit.verify(null, 0, null, (_, _, stated) -> {
                while (rig.nodes[0].state().commit() < stated + SEGMENT) {
                    sender.publish(10);
                }
                rig.world.runFor(World.SECOND);
                end[0] = stated;
            });
        }

        assertThat(end[0] % SEGMENT).isPositive();
        assertThat(result.head().position()).isEqualTo(end[0] - end[0] % SEGMENT);
    }

    @Test
    void nothingIsCalledIntactIfAllExpiresBeforeItIsRead() {
        sender.publish(100);

        Audit.Result result;
        try (ClusterAudit audit = new ClusterAudit(blockingHost(), rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0))) {
            result = audit.verify(null, 0, null, (_, _, end) -> publishUntilAllHaveLetGoOf(end));
        }

        assertThat(result.start()).isEqualTo(result.end());
    }

    @Test
    void segmentsThatWereNotYetStoredAndExpireAfterTheAuditBeganAreNotWaitedFor() {
        Disaster cold = new Disaster(1, 3, true, 10 * World.SECOND);
        Disaster.Writer writer = cold.writer(1).publish(100);
        cold.world.runFor(World.SECOND);
        Program verify = cold.outside.start("verify");
        long[] resumedNs = {0};

        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            audit.verify(cold.bucket.connect(verify), 0, null, (_, position, end) -> {
                if (position + Disaster.SEGMENT_BYTES >= end) {
                    writer.publish(1000);
                    cold.world.runFor(15 * World.SECOND);
                    resumedNs[0] = cold.world.nowNs();
                }
            });
        }

        assertThat(cold.world.nowNs() - resumedNs[0]).isLessThan(1500 * World.MS);
    }

    @Test
    void segmentThatGoesColdAfterTheAuditBeganIsReadThroughTheNodes() {
        Disaster cold = new Disaster(1, 3, true);
        Disaster.Writer writer = cold.writer(1).publish(100);
        cold.world.runFor(World.SECOND);
        Program verify = cold.outside.start("verify");

        Audit.Result result;
        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            result = audit.verify(cold.bucket.connect(verify), 0, null, (_, position, end) -> {
                if (position + Disaster.SEGMENT_BYTES >= end) {
                    writer.publish(2000);
                }
            });
        }

        assertThat(result.start()).isZero();
    }

    @Test
    void nodeThatIsPausedWhileItIsReadIsNotCalledDamaged() {
        sender.publish(100);
        Program node = rig.programs[rig.follower()];
        boolean[] wasPaused = {false};
        rig.tap(datagram -> {
            if (!wasPaused[0] && datagram.to() == rig.cluster.feedAddress(rig.follower())) {
                wasPaused[0] = true;
                node.pause();
                rig.world.after(3500 * World.MS, node::resume);
            }
        });

        try (ClusterAudit audit = new ClusterAudit(blockingHost(), rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0))) {
            assertThat(audit.verify(null, 0, null, (_, _, _) -> {}).end()).isGreaterThan(3 * SEGMENT);
        }
        assertThat(wasPaused[0]).isTrue();
    }

    @Test
    void objectThatExpiryHasHalfDeletedIsNotCalledDamaged() {
        Disaster cold = new Disaster(1, 3, true, 10 * World.SECOND);
        Disaster.Writer writer = cold.writer(1).publish(1000);
        cold.world.runFor(8 * World.SECOND);
        NavigableMap<String, byte[]> objects = cold.bucket.objects();
        NavigableMap<String, byte[]> before = new TreeMap<>(objects);
        writer.publish(1000);
        cold.await("the oldest object expires", () -> !objects.containsKey(Index.name(0)));
        cold.world.runFor(World.SECOND);
        cold.bucket.trouble(host -> host != cold.outside, 1, 0);
        long first = objects.keySet().stream()
                .filter(Index::isName)
                .mapToLong(Index::segmentOf)
                .min()
                .orElseThrow();
        String index = Index.name(first - Disaster.SEGMENT_BYTES);
        objects.put(index, before.get(index));

        Program verify = cold.outside.start("verify");
        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            assertThat(audit.verify(cold.bucket.connect(verify), 0, null, (_, _, _) -> {})
                            .end())
                    .isGreaterThan(first);
        }
    }

    @Test
    void objectsThatExpireBeforeTheStoreFirstAnswersAreNotCalledMissing() {
        Disaster cold = new Disaster(1, 3, true, 10 * World.SECOND);
        Disaster.Writer writer = cold.writer(1).publish(1000);
        cold.world.runFor(8 * World.SECOND);
        writer.publish(1000);
        Program verify = cold.outside.start("verify");
        Store store = cold.bucket.connect(verify);
        AtomicBoolean hasAnswered = new AtomicBoolean();
        Store slowToStart = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (!hasAnswered.getAndSet(true)) {
                        cold.await(
                                "the oldest object expires",
                                () -> !cold.bucket.objects().containsKey(Index.name(0)));
                        cold.world.runFor(World.SECOND);
                    }
                    return method.invoke(store, arguments);
                });

        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            assertThat(audit.verify(slowToStart, 0, null, (_, _, _) -> {}).end())
                    .isPositive();
        }
    }

    @Test
    void storeThatHasLostAllThatOnlyItHeldIsNotTakenToHaveExpiredIt() {
        Disaster cold = new Disaster(1, 3, true);
        cold.writer(1).publish(2000);
        cold.world.runFor(5 * World.SECOND);
        long cut = cold.sites.getFirst().state().oldest() + 3L * Disaster.SEGMENT_BYTES;
        cold.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) >= 0 && Index.segmentOf(name) < cut);
        Program verify = cold.outside.start("verify");

        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            assertThatThrownBy(() -> audit.verify(cold.bucket.connect(verify), 0, null, (_, _, _) -> {}))
                    .hasMessageContaining("the cold tier cannot supply it");
        }
    }

    @Test
    void storeThatAMoveGaveUpDoesNotPassForThePresentOne() {
        Disaster cold = new Disaster(1, 3, true);
        cold.writer(1).publish(1000);
        cold.world.runFor(World.SECOND);
        Bucket givenUp = new Bucket(cold.world, 0);
        givenUp.objects().putAll(cold.bucket.objects());
        Program verify = cold.outside.start("verify");
        cold.handStoreOver();
        cold.world.runFor(11 * World.SECOND);

        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            assertThatThrownBy(() -> audit.verify(givenUp.connect(verify), 0, null, (_, _, _) -> {}))
                    .hasMessageContaining("not the one that the nodes use");
            assertThat(audit.verify(cold.bucket.connect(verify), 0, null, (_, _, _) -> {})
                            .start())
                    .isZero();
        }
    }

    @Test
    void auditThatKnowsOfNoStoreDoesNotPassNodesThatHaveOne() {
        Disaster cold = new Disaster(1, 3, true);
        cold.writer(1).publish(100);
        Program verify = cold.outside.start("verify");

        try (ClusterAudit audit =
                new ClusterAudit(blocking(verify, cold.world), cold.cluster, cold.key(Grant.Role.SUBSCRIBE, 0))) {
            assertThatThrownBy(() -> audit.verify(null, 0, null, (_, _, _) -> {}))
                    .hasMessageContaining("cold_store");
        }
    }

    private void publishUntilAllHaveLetGoOf(long segment) {
        while (Arrays.stream(rig.nodes).anyMatch(node -> node.state().oldest() <= segment)) {
            sender.publish(10);
        }
    }

    private Host blockingHost() {
        return blocking(rig.outside.start("verify"), rig.world);
    }

    /** The audit blocks, so the world goes on while it sleeps. */
    static Host blocking(Program program, World world) {
        Host host = program.host();
        return new Host(
                host.clock(),
                host.wallClock(),
                host.random(),
                host.memory(),
                () -> new Sleeper(host.networks().get(), world));
    }

    private static Settings expiringAt(long diskBudgetBytes) {
        return Settings.defaults(8).toBuilder()
                .segmentBytes(Rig.SEGMENT_BYTES)
                .electionTimeoutNs(30 * World.MS)
                .lanes(1)
                .sessionWindowBytes(Rig.SEGMENT_BYTES)
                .maxSessions(16)
                .retentionNs(Long.MAX_VALUE)
                .diskBudgetBytes(diskBudgetBytes)
                .expireBySize(true)
                .spareSegments(1)
                .replayBytesPerSecond(1 << 30)
                .scrubBytesPerSecond(8 << 20)
                .sharedMemory("")
                .build();
    }

    private record Sleeper(Network network, World world) implements Network {
        @Override
        public Socket open(long address) {
            return network.open(address);
        }

        @Override
        public void select() {
            network.select();
        }

        @Override
        public void await(long timeoutNs) {
            world.runFor(Math.min(timeoutNs, World.MS));
        }

        @Override
        public void wake() {}

        @Override
        public void close() {
            network.close();
        }
    }
}
