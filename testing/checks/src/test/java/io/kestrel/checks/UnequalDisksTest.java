package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members whose disks hold different parts of the stream: voters with other budgets or a bad file, and a standby. */
class UnequalDisksTest extends ColdScenario {
    @Test
    void readerWaitsWhileTheOnlyNodeThatKeepsItsPlacePauses() {
        begin(new Disaster(1, 3, false));
        limitBySize(cluster.sites.subList(0, 2));
        publish(900);
        cluster.sites.getLast().pause();
        cluster.world.after(8 * SECOND, cluster.sites.getLast()::resume);
        requireWholeStream();
    }

    @Test
    void streamStartsWithWhatOnlyAStandbyKeeps() {
        begin(new Disaster(2, 3, false));
        limitBySize(cluster.sites);
        addStandby();
        writer.send(1, 0);
        publish(900);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() > 0);
        requireWholeStream();
        var first = writer.acknowledged.pollFirstEntry();
        assertThat(writer.retry(1, first.getValue()).acknowledged).contains(first);
    }

    @Test
    void votersRepairFromAStandbyThatHasTheOnlySoundCopy() {
        begin(new Disaster(3, 3, false));
        Site standby = addStandby();
        publish(600);
        for (Site site : cluster.sites) {
            Program rot = site.host.start("rot");
            Disk disk = site.drive.mount(rot);
            try (Disk.File file = disk.open(Segments.name(2 * SEGMENT_BYTES))) {
                file.write(SEGMENT_BYTES / 2, rot.host().memory().allocate(disk.blockBytes()), 0, disk.blockBytes());
                file.sync();
            }
        }
        cluster.world.runFor(20 * SECOND);
        assertThat(cluster.sites).allMatch(site -> site.counter(Counter.DAMAGED_STRIDES) > 0);
        standby.kill();
        requireWholeStream();
    }

    @Test
    void standbyPutsBackASegmentThatNoVoterMends() {
        begin(new Disaster(4, 3, true));
        Site standby = addStandby();
        publish(300);
        cluster.sites.forEach(site -> site.hold("disk-cold-scrub", 3600 * SECOND));
        damage(cluster.bucket, 3, ObjectDamage.OBJECT_ROTS);
        cluster.world.runFor(120 * SECOND);
        assertThat(standby.counter(Counter.COLD_COPIES_MENDED)).isPositive();
        assertThat(standby.counter(Counter.COLD_DAMAGED_SEGMENTS)).isZero();
    }

    @Test
    void expiredFileThatCannotBeOpenedIsDeleted() {
        begin(new Disaster(5, 3, false));
        limitBySize(cluster.sites);
        publish(300);
        Site site = cluster.sites.getFirst();
        site.drive.refuseToOpen(Segments.name(2 * SEGMENT_BYTES));
        publish(900);
        assertThat(site.runs()).isTrue();
        assertThat(site.drive.mount(site.host.start("ls")).list()).doesNotContain(Segments.name(2 * SEGMENT_BYTES));
    }

    private void limitBySize(List<Site> sites) {
        Cluster file = cluster.cluster;
        Settings small = file.settings().toBuilder()
                .expireBySize(true)
                .diskBudgetBytes(12L * SEGMENT_BYTES)
                .build();
        for (Site site : sites) {
            site.start(new Cluster(file.id(), file.nodes(), file.relays(), small), StartMode.NORMAL);
            cluster.awaitHealthy();
        }
    }

    private Site addStandby() {
        Site standby = cluster.new Site(3, cluster.fabric.addMachine());
        Program tool = cluster.outside.start("member");
        MemberChangeClient client = new MemberChangeClient(
                tool.host(),
                tool.host().networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                MemberChange.add(Address.toString(standby.host.address(7000))));
        cluster.await("the standby is a member", () -> client.poll() >= 0 && client.isDone());
        standby.start(client.cluster(), StartMode.NORMAL);
        cluster.world.runFor(SECOND);
        return standby;
    }
}
