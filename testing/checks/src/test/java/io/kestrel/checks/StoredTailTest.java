package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Hash;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.server.audit.Head;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cold tier's copy of the unfinished segment, and {@code seal}. */
class StoredTailTest {
    private Disaster cluster;
    private Recoveries operator;
    private Writer writer;

    @ParameterizedTest
    @ValueSource(ints = {1, 30, 200, 1500})
    void coldTierAloneHasEveryMessageThatIsAMinuteOld(int messages) {
        begin(messages).publish(messages);
        cluster.world.runFor(60 * SECOND);
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void retryAfterARestoreFromTheTailGetsItsFirstPosition() {
        begin(2).publish(70).send(1, 0);
        cluster.await("it is acknowledged", () -> writer.acknowledged.size() == 71);
        operator.seal();
        writer.program.kill();
        operator.loseEveryDiskAndGoOn();
        Writer again = cluster.writer(1)
                .publish(1)
                .retry(71, writer.acknowledged.lastEntry().getValue());
        assertThat(again.acknowledged).hasSize(2).contains(writer.acknowledged.lastEntry());
    }

    @Test
    void idleClusterWritesNothingAndKeepsOnePieceForEachStride() {
        begin(3);
        for (int round = 0; round < 20; round++) {
            writer.publish(4);
            operator.seal();
        }
        cluster.world.runFor(45 * SECOND);
        Map<String, byte[]> before = Map.copyOf(pieces());
        long bytes = site(0).state().commit() % SEGMENT_BYTES;
        assertThat(before).hasSize((int) Math.ceilDiv(bytes, SEGMENT_BYTES / 4));
        cluster.world.runFor(65 * SECOND);
        assertThat(pieces())
                .hasSameSizeAs(before)
                .allSatisfy((name, object) -> assertThat(object).isSameAs(before.get(name)));
    }

    @Test
    void shorterPieceThatArrivesLateTakesNothingAway() {
        begin(4).publish(1);
        operator.seal();
        Map<String, byte[]> early = Map.copyOf(pieces());
        writer.publish(2);
        operator.seal();
        pieces().putAll(early);
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void storeThatDeletesNothingStillGetsTheTail() {
        begin(5);
        cluster.bucket.hold(name -> name.startsWith(StoredTail.FOLDER));
        for (int round = 0; round < 8; round++) {
            writer.publish(9);
            operator.seal();
        }
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void otherNodeUploadsWithinAMinuteIfTheHolderOfTheLeaseIsStuck() {
        begin(6).publish(5);
        operator.seal();
        cluster.sites.stream()
                .filter(site -> site.counter(Counter.UPLOAD_LEASE_HELD) == 1)
                .findFirst()
                .orElseThrow()
                .hold("disk-cold-tail", 600 * SECOND);
        writer.publish(5);
        cluster.world.runFor(60 * SECOND);
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void sealFailsWhileOneStoreOfAListIsDownAndTheGaugeShowsTheWait() {
        begin(Disaster.withMirror(7, Long.MAX_VALUE)).publish(5);
        cluster.mirror.trouble(_ -> true, 1, 0);
        assertThatThrownBy(operator::seal).hasMessageContaining("does not yet have");
        assertThat(site(0).counter(Counter.COLD_WAIT_NS)).isGreaterThan(19 * SECOND);
        cluster.mirror.heal();
        operator.seal();
        pieces().clear();
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void verifyConfirmsASealLaterAndAfterALossButNoOtherHash() {
        begin(8).publish(70);
        Head first = operator.seal();
        assertThat(first.position()).isGreaterThan(writer.acknowledged.lastKey());
        assertThat(operator.verify(first).ranges().getFirst().end()).isGreaterThanOrEqualTo(first.position());
        assertThatThrownBy(() -> operator.verify(new Head(first.position(), Hash.ORIGIN)))
                .hasMessageContaining("not what the kept head");
        writer.publish(1200);
        operator.seal();
        operator.loseEveryDiskAndGoOn();
        long last = cluster.writer(2).publish(3).acknowledged.lastKey();
        Head second = operator.seal();
        assertThat(second.position()).isGreaterThan(last);
        operator.verify(first);
        operator.verify(second);
        assertThatThrownBy(() -> operator.verify(new Head(second.position(), first.hash())))
                .hasMessageContaining("not what the kept head");
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "flipped", "unsigned"})
    void restoreRefusesATailWithAnUnsoundPiece(String damage) {
        begin(9).publish(30);
        operator.seal();
        cluster.sites.forEach(Site::wipe);
        Map.Entry<String, byte[]> first = pieces().pollFirstEntry();
        if (!damage.equals("missing")) {
            byte[] changed = first.getValue().clone();
            changed[damage.equals("flipped") ? changed.length / 2 : changed.length - 1] ^= 1;
            pieces().put(first.getKey(), changed);
        }
        site(0).diskMayFail = true;
        operator.startAcceptingLoss();
        cluster.await("the node stops", () -> !site(0).runs() && site(0).lastWords != null);
        assertThat(site(0).lastWords).contains("position 0 is missing or damaged");
        pieces().put(first.getKey(), first.getValue());
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void sealReplacesAPieceThatTheStoreHasDamaged() {
        begin(10).publish(30);
        operator.seal();
        pieces().put(pieces().firstKey(), new byte[100]);
        assertThatThrownBy(() -> operator.verify(null)).hasMessageContaining("the cold tier cannot supply");
        writer.publish(1);
        operator.verify(operator.seal());
    }

    @Test
    void snapshotsOfEveryDiskThatAreBehindTheTailTakeNoMessageUntilTheLossIsAccepted() {
        begin(11).publish(3);
        cluster.world.runFor(SECOND);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(10);
        operator.seal();
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.sites.forEach(Site::start);
        Writer early = cluster.writer(2);
        early.sendAs(1, "early");
        cluster.await(
                "a leader stops",
                () -> cluster.sites.stream()
                        .anyMatch(site -> String.valueOf(site.lastWords).contains("cold tier")));
        cluster.world.runFor(3 * SECOND);
        assertThat(early.acknowledged).isEmpty();
        early.program.kill();
        cluster.sites.forEach(Site::kill);
        operator.acceptLoss();
        assertThat(operator.replay(3)).isEqualTo(writer.acknowledged);
    }

    @Test
    void piecesThatTheOldHistoryWritesOrDeletesAfterALossDoNotMatter() {
        begin(12).publish(20);
        operator.seal();
        Map<String, byte[]> atTheLoss = Map.copyOf(pieces());
        Map<Long, String> expected = new TreeMap<>(writer.acknowledged);
        writer.publish(15);
        operator.seal();
        Map<String, byte[]> later = Map.copyOf(pieces());
        cluster.sites.forEach(Site::wipe);
        pieces().clear();
        pieces().putAll(atTheLoss);
        operator.acceptLoss();
        expected.putAll(cluster.writer(2).publish(1).acknowledged);
        operator.seal();
        pieces().keySet().removeAll(atTheLoss.keySet());
        pieces().putAll(later);
        cluster.world.runFor(25 * SECOND);
        assertThat(pieces()).containsAllEntriesOf(later);
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(3)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatASealCoversSurvivesLossAfterLossWhileNodesAndTheStoreFail(long seed) {
        begin(seed);
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, String> sealed = new TreeMap<>();
        for (int loss = 1; loss <= 3; loss++) {
            Writer gateway = cluster.writer(10 * loss).publish(1 + random.nextInt(120));
            cluster.bucket.trouble(_ -> true, random.nextDouble(0.03), random.nextLong(20 * World.MS));
            Site victim = site(random.nextInt(3));
            cluster.world.after(random.nextLong(200 * World.MS), victim::kill);
            gateway.send(10, 100);
            sealed.putAll(gateway.acknowledged);
            Head head = operator.seal();
            gateway.send(random.nextInt(20), 300);
            cluster.world.runFor(200 * World.MS);
            cluster.bucket.heal();
            gateway.program.kill();
            operator.loseEveryDiskAndGoOn();
            assertThat(operator.replay(10 * loss + 1)).containsAllEntriesOf(sealed);
            operator.verify(head);
            if (random.nextBoolean()) {
                cluster.handStoreOver();
            }
        }
    }

    static LongStream seeds() {
        return LongStream.range(100, 100 + Long.getLong("tail.seeds", 12));
    }

    @Test
    void oldPiecesAreDeletedThoughTheStoreNeverCatchesUpWithABusyStream() {
        begin(14).publish(5);
        operator.seal();
        cluster.world.runFor(2 * SECOND);
        Map<String, byte[]> old = Map.copyOf(pieces());
        cluster.bucket.trouble(_ -> true, 0, 400 * World.MS);

        for (int round = 0; round < 160; round++) {
            writer.send(20, 1000);
            cluster.world.runFor(250 * World.MS);
        }

        assertThat(pieces().keySet()).doesNotContainAnyElementsOf(old.keySet());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void coldTierAloneHasEveryMessageAfterAnOrderlyStop(int messages) {
        begin(messages).publish(60);
        operator.seal();
        cluster.world.runFor(3 * SECOND);
        writer.publish(messages);
        cluster.world.runFor(SECOND / 2);
        Site holder = cluster.sites.stream()
                .filter(site -> site.counter(Counter.UPLOAD_LEASE_HELD) > 0)
                .findAny()
                .orElseThrow();
        cluster.sites.stream().filter(site -> !site.equals(holder)).forEach(Site::kill);
        holder.stop();
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false", "4, false"})
    void coldTierAloneHasEveryMessageAfterTheNodesStopOneByOneUnderLoad(int seed, boolean isLeaderFirst) {
        begin(seed).publish(60);
        for (int i = 0; i < 400; i++) {
            cluster.world.after(i * SECOND / 100, () -> writer.send(6, 600));
        }
        cluster.world.runFor(SECOND);
        List<Site> running = new ArrayList<>(cluster.sites);
        while (!running.isEmpty()) {
            running.sort(Comparator.comparing(site -> site.is(NodeState.Role.LEADER) != isLeaderFirst));
            running.removeFirst().stop();
        }
        cluster.world.runFor(10 * SECOND);
        writer.program.kill();
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).containsAllEntriesOf(writer.acknowledged);
    }

    @Test
    void lastNodeToStopUploadsWithoutWaitingForTheLeaseOfOneThatHasGone() {
        begin(5);
        Cluster file = cluster.cluster;
        Settings patient = file.settings().toBuilder().electionTimeoutNs(SECOND).build();
        for (Site site : cluster.sites) {
            site.start(new Cluster(file.id(), file.nodes(), file.relays(), patient), StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        cluster.world.runFor(10 * SECOND);
        Site last = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findAny()
                .orElseThrow();
        List<Site> others =
                cluster.sites.stream().filter(site -> !site.equals(last)).toList();
        others.forEach(site -> site.hold("disk-uploader", 60 * SECOND));
        writer.publish(100);
        cluster.world.runFor(SECOND);
        others.forEach(Site::kill);
        last.stop();
        writer.program.kill();
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void stopDoesNotWaitForTheCommitOfWhatALeaderThatHasGoneLeftUncommitted() {
        begin(new Disaster(6, 5, true)).publish(10);
        List<Site> sites = new ArrayList<>(cluster.sites);
        sites.sort(Comparator.comparing(site -> !site.is(NodeState.Role.LEADER)));
        sites.subList(2, 5).forEach(Site::kill);
        writer.send(1, 0);
        cluster.world.runFor(SECOND / 50);
        cluster.world.after(SECOND / 50, sites.getFirst()::kill);
        long beganNs = cluster.world.nowNs();
        sites.get(1).stop();
        assertThat(cluster.world.nowNs() - beganNs).isLessThan(5 * SECOND);
    }

    private Writer begin(long seed) {
        return begin(new Disaster(seed, 3, true));
    }

    private Writer begin(Disaster made) {
        cluster = made;
        operator = new Recoveries(cluster);
        writer = cluster.writer(1);
        return writer;
    }

    private Site site(int id) {
        return cluster.sites.get(id);
    }

    private NavigableMap<String, byte[]> pieces() {
        return cluster.bucket.objects().subMap(StoredTail.FOLDER, true, StoredTail.FOLDER + "~", true);
    }
}
