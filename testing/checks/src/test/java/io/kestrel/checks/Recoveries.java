package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Store;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.server.audit.Head;
import io.kestrel.server.backup.Backup;
import io.kestrel.server.backup.BackupStore;
import io.kestrel.server.backup.Restore;
import io.kestrel.server.backup.RestoreSource;
import io.kestrel.server.backup.Sealing;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;

/** What an operator does to a {@link Disaster} to seal, back up and restore it, and the checks that follow. */
record Recoveries(Disaster cluster) {
    static final long TIMEOUT_NS = 20 * SECOND;

    Host toolHost(Program tool) {
        return ExpiringAuditTest.blocking(tool, cluster.world);
    }

    Head seal() {
        return Sealing.seal(
                        toolHost(cluster.outside.start("seal")),
                        cluster.cluster,
                        cluster.key(Grant.Role.ADMIN, 0),
                        TIMEOUT_NS)
                .head();
    }

    Audit.Result verify(Head kept) {
        Program tool = cluster.outside.start("verify");
        try (ClusterAudit audit = new ClusterAudit(toolHost(tool), cluster.cluster, cluster.key(Grant.Role.ADMIN, 0))) {
            return audit.verify(coldTier(tool), 0, kept, Audit.Progress.NONE);
        }
    }

    Backup.Result backUp(Bucket to, Key key, Audit.Progress progress) {
        return backUp(to, key, cluster.cluster, OptionalLong.empty(), progress);
    }

    /** With the operator's own cluster file. */
    Backup.Result backUp(Bucket to, Key key, Cluster file, OptionalLong from, Audit.Progress progress) {
        Program tool = cluster.outside.start("backup");
        Host host = toolHost(tool);
        BackupStore target = new BackupStore(to.connect(tool), file, host.memory());
        return new Backup(() -> host, key, target, file.settings().cold().exists() ? coldTier(tool) : null, TIMEOUT_NS)
                .run(from, Runnable::run, progress);
    }

    /** As {@code kestrel restore} does by default. The kept head may be null. */
    Restore.Result restore(Site site, Bucket from, Head kept, Audit.Progress copying) {
        Program tool = site.host.start("restore");
        try {
            RestoreSource source = RestoreSource.open(
                    tool.host(), cluster.cluster, from.connect(tool), false, () -> List.of(cluster.nodeKey()));
            source.requireProof(kept);
            long start = from.equals(cluster.bucket) ? Long.MAX_VALUE : 0;
            return new Restore(cluster.cluster, source, site.smallFiles(tool))
                    .run(start, kept, copying, Audit.Progress.NONE);
        } finally {
            tool.kill();
        }
    }

    /** Null if the cluster has none. */
    Store coldTier(Program tool) {
        return cluster.cluster.settings().cold().exists() ? cluster.bucket.connect(tool) : null;
    }

    /** Starts every node, and node 0 with the flag. */
    void startAcceptingLoss() {
        cluster.sites.stream().skip(1).forEach(Site::start);
        cluster.sites.getFirst().start(cluster.cluster, StartMode.ACCEPT_LOSS);
    }

    void acceptLoss() {
        startAcceptingLoss();
        awaitNewHistory();
    }

    /** Requires that node 0 asks about messages that were ordered to expire, and then gives it that answer. */
    void acceptLossAnswering(StartMode.Expired answer) {
        startAcceptingLoss();
        Site flagged = cluster.sites.getFirst();
        cluster.await("it asks", () -> flagged.lastWords != null);
        assertThat(flagged.lastWords).contains("--expired=keep", "--expired=drop");
        cluster.requireNoLeaderForAWhile();
        flagged.start(cluster.cluster, StartMode.ACCEPT_LOSS.withExpired(answer));
        awaitNewHistory();
    }

    private void awaitNewHistory() {
        cluster.world.runUntil(cluster::hasLeader, TIMEOUT_NS);
        assertThat(cluster.sites).extracting(site -> site.lastWords).containsOnlyNulls();
        cluster.awaitHealthy();
    }

    void loseEveryDiskAndGoOn() {
        cluster.sites.forEach(Site::wipe);
        acceptLoss();
    }

    /** Publishes one more message as that new client, and returns all before it, which every node must deliver alike. */
    NavigableMap<Long, String> replay(int client) {
        long last = cluster.writer(client).publish(1).acknowledged.lastKey();
        List<Reader> readers = cluster.sites.stream()
                .map(site -> cluster
                        .new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(site.id)))
                        .awaitOrError(last))
                .toList();
        for (Reader reader : readers) {
            reader.program.kill();
            assertThat(reader.error).isNull();
            assertThat(reader.delivered).isEqualTo(readers.getFirst().delivered);
        }
        return readers.getFirst().delivered.headMap(last, false);
    }

    /** Returns the new cluster file. */
    Cluster changeMembers(MemberChange change) {
        Host tool = cluster.outside.start("member").host();
        MemberChangeClient client = new MemberChangeClient(
                tool, tool.networks().get(), cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), change);
        cluster.await("the members have changed", () -> client.poll() >= 0 && client.isDone());
        return client.cluster();
    }

    void raiseVersion() {
        Host host = cluster.outside.start("raise-version").host();
        AdminClient client = new AdminClient(
                host,
                host.networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                AdminChange.raiseVersion(ClusterVersion.NEWEST));
        cluster.await("the version is raised", () -> client.poll() >= 0 && client.isDone());
        cluster.world.runFor(2 * World.SECOND);
    }
}
