package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.OwnObjectsStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.log.History;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code verify} checks the disks' copies of the segments that the nodes also have in memory. */
class AuditOfNewestSegmentsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void damageInTheNewestFullSegmentIsReportedAndRepaired(int node) {
        Disaster cluster = new Disaster(1, 3, false);
        Recoveries operator = new Recoveries(cluster);
        long last = cluster.writer(1).publish(300).acknowledged.lastKey();
        cluster.world.runFor(SECOND);
        operator.verify(null);

        cluster.sites
                .get(node)
                .drive
                .folder()
                .flipBit(Segments.name(last - last % SEGMENT_BYTES - SEGMENT_BYTES), SEGMENT_BYTES / 3, 0);

        assertThatThrownBy(() -> operator.verify(null))
                .hasMessageContaining("node " + node + " found the stride damaged");
        cluster.world.runFor(SECOND);
        operator.verify(null);
    }

    @Test
    void damageInTheUnfinishedStrideIsReportedAndRepaired() {
        Disaster cluster = new Disaster(1, 3, false);
        Recoveries operator = new Recoveries(cluster);
        long last = cluster.writer(1).publish(300).acknowledged.lastKey();
        cluster.world.runFor(SECOND);
        operator.verify(null);
        cluster.sites
                .getFirst()
                .drive
                .folder()
                .flipBit(Segments.name(last - last % SEGMENT_BYTES), (int) (last % SEGMENT_BYTES), 0);
        assertThatThrownBy(() -> operator.verify(null)).hasMessageContaining("node 0 found the stride damaged");
        cluster.world.runFor(SECOND);
        operator.verify(null);
    }

    @Test
    void distantAuditDoesNotTakeLateAnswersForTheNodesPresentEnd() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(10);
        Machine far = cluster.fabric.addMachine();
        cluster.sites.forEach(site -> cluster.fabric.lengthen(site.host, far, SECOND / 5));
        Program tool = far.start("verify");
        Host host = new Recoveries(cluster).toolHost(tool);
        // The store asks for its history at each call. At the first, a segment is filled and uploaded.
        Supplier<History> meanwhile = () -> {
            if (writer.acknowledged.size() == 10) {
                cluster.world.runFor(SECOND / 4);
                writer.publish(100);
                cluster.world.runFor(SECOND);
            }
            return History.ORIGINAL;
        };
        Store store = new OwnObjectsStore(
                cluster.bucket.connect(tool),
                cluster.cluster.settings().geometry(),
                host.memory(),
                meanwhile,
                () -> 0,
                () -> 0);
        try (ClusterAudit audit = new ClusterAudit(host, cluster.cluster, cluster.key(Grant.Role.ADMIN, 0))) {
            assertThat(audit.verify(store, 0, null, Audit.Progress.NONE).end()).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 300})
    void clusterFileWithAnotherSegmentSizeIsRefused(int messages) {
        Disaster cluster = new Disaster(1, 3, false);
        cluster.writer(1).publish(messages);
        cluster.world.runFor(SECOND);
        Cluster file = new Cluster(
                cluster.cluster.id(),
                cluster.cluster.nodes(),
                cluster.cluster.relays(),
                Disaster.settings(false, Long.MAX_VALUE, 2 * SEGMENT_BYTES));
        Host host = new Recoveries(cluster).toolHost(cluster.outside.start("verify"));
        try (ClusterAudit audit = new ClusterAudit(host, file, cluster.key(Grant.Role.ADMIN, 0))) {
            assertThatThrownBy(() -> audit.verify(null, 0, null, Audit.Progress.NONE))
                    .hasMessageContaining("The nodes have segments of " + SEGMENT_BYTES);
        }
    }
}
