package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Segments;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Failure;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Other files fill a file system such as btrfs, where space that a file has reserved does not cover a second write. Or they use up a
 * quota, which the free space does not show.
 */
class CopyOnWriteTest {
    @Test
    void nodesWaitForRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.sites.forEach(CopyOnWriteTest::fill);

        writer.send(10, 100);
        cluster.world.runFor(SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
        assertThat(writer.acknowledged).hasSize(100);
        cluster.sites.forEach(site -> site.drive.makeRoom());
        cluster.world.runFor(SECOND);
        assertThat(writer.publish(10).acknowledged).hasSize(120);
        requireAllSurvivesAPowerLoss(cluster, writer);
    }

    @Test
    void voteWaitsForRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.sites.forEach(CopyOnWriteTest::fill);
        Site leader = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();

        leader.kill();
        cluster.requireNoLeaderForAWhile();

        cluster.sites.forEach(site -> site.drive.makeRoom());
        assertThat(writer.publish(10).acknowledged).hasSize(110);
        requireAllSurvivesAPowerLoss(cluster, writer);
    }

    @Test
    void expiryWaitsForRoom() {
        Disaster cluster = new Disaster(1, 3, false, 2 * SECOND);
        cluster.writer(1).publish(500);
        cluster.sites.forEach(CopyOnWriteTest::fill);

        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.sites).allMatch(site -> site.runs() && site.state().oldest() == 0);
        cluster.sites.forEach(site -> site.drive.makeRoom());
        cluster.await(
                "all expire",
                () -> cluster.sites.stream().allMatch(site -> site.state().oldest() > 0));
    }

    /** The others recycle what it lacks, so it has to set its log aside. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void followerCatchesUpOnceItHasRoom(boolean isQuota) {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        Site full = cluster.sites.stream()
                .filter(site -> !site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        Consumer<Site> fault = isQuota ? site -> site.drive.exhaustQuota() : CopyOnWriteTest::fill;
        fault.accept(full);

        writer.publish(1500);
        cluster.world.runFor(5 * SECOND);
        full.drive.makeRoom();

        long last = writer.acknowledged.lastKey();
        cluster.await("it has the stream", () -> full.runs() && full.state().durable() > last);
        requireAllSurvivesAPowerLoss(cluster, writer);
    }

    /** There is just the room to make the file again, and none to write it. */
    @Test
    void segmentThatWasDeletedIsWrittenWholeOnceThereIsRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(25);
        cluster.world.runFor(SECOND);
        for (Site site : cluster.sites) {
            site.drive.folder().lose(Segments.name(0));
            site.drive.copyOnWrite();
            site.drive.fill(Disaster.SEGMENT_BYTES);
        }

        writer.send(1, 100);
        cluster.world.runFor(SECOND);
        assertThat(writer.acknowledged).hasSize(25);
        cluster.sites.forEach(site -> site.drive.makeRoom());

        cluster.await("it is acknowledged", () -> writer.acknowledged.size() == 26);
        requireAllSurvivesAPowerLoss(cluster, writer);
    }

    @Test
    void smallFileSparesItsLastVersionAfterAWriteThatFailed() {
        Disaster cluster = new Disaster(1, 3, false);
        Site site = cluster.sites.getFirst();
        site.kill();
        Program tool = site.host.start("tool");
        TwoSlotFile<Long> slots = site.smallFiles(tool).open(RecordType.ofLong("slots"));
        slots.write(1L);
        slots.write(2L);
        fill(site);
        assertThatThrownBy(() -> slots.write(3L)).isInstanceOf(Disk.NoRoom.class);
        site.drive.makeRoom();

        site.drive.watchFirst(write -> {
            site.drive.folder().flipBit("slots", write.offset(), 0);
            return false;
        });
        slots.write(3L);

        assertThat(slots.read()).isEqualTo(2);
    }

    /** Each disk in turn has a little room or none, while the leader changes. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void nothingIsLostWhileRoomComesAndGoes(long seed) {
        Disaster cluster = new Disaster(seed, 3, seed % 2 == 0);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.sites.forEach(site -> site.drive.copyOnWrite());

        for (int round = 0; round < 200; round++) {
            Site site = cluster.world.oneOf(cluster.sites);
            if (cluster.world.chance(0.5)) {
                site.drive.fill(512L * cluster.world.random().nextInt(4));
            } else {
                site.drive.makeRoom();
            }
            writer.send(20, 300);
            cluster.world.runFor(cluster.world.random().nextLong(SECOND / 5));
        }

        assertThat(cluster.sites).allMatch(Site::runs);
        cluster.sites.forEach(site -> site.drive.makeRoom());
        requireAllSurvivesAPowerLoss(cluster, cluster.writer(2).publish(10), writer);
    }

    @Test
    void nodesThatAreRebootedOnFullDisksWaitForRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        for (Site site : cluster.sites) {
            fill(site);
            site.host.losePower();
            site.diskMayFail = true;
        }

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
        cluster.sites.forEach(site -> site.drive.makeRoom());
        assertThat(writer.publish(10).acknowledged).hasSize(110);
        requireAllSurvivesAPowerLoss(cluster, writer);
    }

    @Test
    @KnownIssue("crash-17")
    void nodeThatMustRecordDamageAtItsStartWaitsForRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        long last = cluster.writer(1).publish(100).acknowledged.lastKey();
        Site site = cluster.sites.getFirst();
        cluster.world.runFor(SECOND);
        site.kill();
        site.drive.folder().flipBit(Segments.name(last & -Disaster.SEGMENT_BYTES), 0, 0);
        fill(site);
        site.diskMayFail = true;

        site.start();

        assertThat(site.runs()).isTrue();
    }

    @Test
    void recyclingWaitsForRoomToRename() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(1000);
        cluster.sites.forEach(site -> site.drive.fillFolder());

        for (int sent = 1000; writer.acknowledged.size() == sent; sent++) {
            writer.send(1, 600);
            cluster.world.runFor(SECOND / 10);
        }
        cluster.world.runFor(2 * SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
        int acknowledged = writer.acknowledged.size();
        cluster.sites.forEach(site -> site.drive.makeRoom());
        assertThat(writer.publish(10).acknowledged).hasSize(acknowledged + 11);
        requireAllSurvivesAPowerLoss(cluster, writer);
    }

    /** The files that it has not yet moved would pass for expired ones, were it to go on. */
    @Test
    void nodeThatHasNoRoomToSetItsLogAsideKeepsEveryFile() {
        Disaster cluster = new Disaster(1, 3, true);
        Site behind = leaveBehind(cluster);
        List<String> files = behind.drive.folder().names();

        behind.start();
        cluster.world.runFor(5 * SECOND);

        assertThat(behind.drive.folder().names())
                .containsAll(
                        files.stream().filter(name -> name.endsWith(".segment")).toList());
        behind.drive.makeRoom();
        behind.start();
        cluster.awaitHealthy();
    }

    @Test
    @KnownIssue("crash-17")
    void nodeWaitsForRoomToSetItsLogAside() {
        Disaster cluster = new Disaster(1, 3, true);
        Site behind = leaveBehind(cluster);

        behind.start();
        cluster.world.runFor(5 * SECOND);

        assertThat(behind.runs()).isTrue();
    }

    /** The simulated error is not the same, but a node does not ask why a sync has failed. */
    @Test
    @KnownIssue("crash-17")
    void nodeWaitsIfTheLackOfRoomShowsOnlyInASync() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.sites.getFirst().drive.fail(1, 0);

        writer.publish(10);

        assertThat(cluster.sites).allMatch(Site::runs);
    }

    @Test
    @KnownIssue("hang-94")
    void publishersAreToldThatThereIsNoRoom() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.sites.forEach(CopyOnWriteTest::fill);
        writer.publish(1);

        assertThat(writer.publish(1).failures).last().isEqualTo(Failure.FULL);
    }

    /** Stops a node that can rename nothing, until the others have recycled what it lacks. */
    private static Site leaveBehind(Disaster cluster) {
        Disaster.Writer writer = cluster.writer(1).publish(100);
        Site behind = cluster.sites.getFirst();
        behind.kill();
        writer.publish(1500);
        behind.drive.fillFolder();
        return behind;
    }

    private static void fill(Site site) {
        site.drive.copyOnWrite();
        site.drive.fill(0);
    }

    private static void requireAllSurvivesAPowerLoss(Disaster cluster, Disaster.Writer... writers) {
        for (Site site : cluster.sites) {
            site.host.losePower();
            site.drive.folder().losePower();
        }
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        for (Disaster.Writer writer : writers) {
            assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                    .containsAllEntriesOf(writer.acknowledged);
        }
    }
}
