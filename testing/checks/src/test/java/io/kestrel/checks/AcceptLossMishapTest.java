package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.log.DiskState;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can go wrong around accepting a loss. An independent reader wrote these, and most failed at first. */
class AcceptLossMishapTest extends LossScenario {

    /** No disk is faulty and no clock is wrong. Nobody ever joined node 0's history. */
    @Test
    void historyThatNobodyJoinedDoesNotStopAServingMajority() {
        begin(1, false);
        site(2).kill();
        site(0).comeBackWith(site(0).backUp());
        flag(0);
        cluster.world.runFor(9 * World.SECOND);
        cluster.fabric.cut(site(0).host, site(1).host);
        cluster.await("node 0 founds", () -> site(0).state().history() != 0);
        site(0).kill();
        cluster.fabric.mend(site(0).host, site(1).host);
        site(2).start();
        assertThat(writer.publish(100).failures).isEmpty();

        site(0).start();
        cluster.world.runFor(World.SECOND);

        assertThat(List.of(site(1), site(2))).as(describe()).allMatch(Site::runs);
    }

    /** Two of five are absent, so the first history cannot begin without node 0, which misses its invitation. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void secondTryAfterAFounderWasRestartedDoesNotFallBackToTheFirst(long seed) {
        cluster = new Disaster(seed, 5, false);
        writer = cluster.writer(1).publish(100);
        List.of(0, 2, 3, 4).forEach(id -> site(id).wipe());
        site(0).start();
        site(2).start();
        flag(1);
        cluster.world.runFor(9900 * World.MS);
        site(0).kill();
        cluster.await("node 2 has joined", () -> site(2).state().history() != 0);

        site(0).start(cluster.cluster, StartMode.acceptLossIn(site(2).state().history()));

        assertThat(cluster.world.runUntil(cluster::hasLeader, 25 * SECOND))
                .as(describe())
                .isTrue();
    }

    /** Of the two that are in the new history, only the second has the log that it starts from. */
    @Test
    void founderThatMissedItsInvitationJoinsWithTheFlagWhicheverPeerHasTheLog() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(100);
        Folder old = site(0).backUp();
        writer.publish(100);
        cluster.world.runFor(SECOND / 10);
        List.of(1, 3, 4).forEach(id -> site(id).wipe());
        site(0).comeBackWith(old);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.world.runFor(9900 * World.MS);
        site(0).kill();
        cluster.await("node 1 has joined", () -> site(1).state().history() != 0);

        flag(0);

        assertThat(cluster.world.runUntil(cluster::hasLeader, 25 * SECOND))
                .as(describe())
                .isTrue();
    }

    /** The second history's log is longer, and of a later epoch, but has none of the absent node's last messages. */
    @Test
    void flagDoesNotTakeAnAbsentNodesMessagesIntoAHistoryThatLacksThem() {
        begin(1, false);
        Folder old = site(1).backUp();
        writer.publish(100);
        cluster.world.runFor(SECOND / 10);
        site(0).kill();
        site(1).comeBackWith(old);
        site(2).wipe();
        site(2).start();
        flag(1);
        cluster.awaitHealthy();
        cluster.writer(2).publish(300);
        long first = site(1).state().history();
        site(1).kill();
        site(2).wipe();
        site(2).start();
        site(1).start(cluster.cluster, StartMode.acceptLossIn(first));
        cluster.await("a second history is founded", () -> site(1).state().history() > first);
        site(2).kill();

        flag(0);
        cluster.world.runFor(15 * SECOND);

        assertThat(site(0).state().history()).as(describe()).isZero();
    }

    /** The founder is empty, so the old leader draws it back, and it forgets the new history's ballot. */
    @Test
    void founderThatHasLeftItsHistoryIsNotInGoodStandingThereAgainUnadmitted() {
        begin(1, false);
        Site old = leader();
        Site empty = site((old.id + 1) % 3);
        Site survivor = site((old.id + 2) % 3);
        old.pause();
        empty.wipe();
        flag(empty.id);
        cluster.await(
                "both have joined, and neither leads yet",
                () -> cluster.trace.stream()
                                .filter(line -> line.contains("The loss is accepted"))
                                .count()
                        == 2);
        cluster.fabric.cut(survivor.host, empty.host);
        cluster.fabric.cut(survivor.host, old.host);
        old.resume();
        cluster.world.runFor(60 * World.MS);
        old.pause();
        cluster.world.runFor(SECOND);
        old.resume();
        cluster.world.runFor(World.MS);
        old.kill();
        cluster.await("it has gone back", () -> empty.state().history() == 0);
        cluster.world.runFor(SECOND);

        cluster.fabric.mend(survivor.host, empty.host);
        cluster.await("it has joined again", () -> empty.state().history() != 0);

        assertThat(empty.state().disk()).isEqualTo(DiskState.LOST);
    }

    /** Two accepted losses; the clock of the first one's founder was an hour fast. */
    @Test
    void diskOfAnEarlierHistoryWithAHigherIdDoesNotOverrule() {
        begin(1, false);
        site(0).wipe();
        site(1).wipe();
        site(2).host.jumpWallClock(3600 * World.SECOND);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.awaitHealthy();
        cluster.writer(2).publish(10);
        Folder earlier = site(2).backUp();
        acceptTheLossOfEveryDisk();
        assertThat(cluster.writer(3).publish(100).failures).isEmpty();

        site(2).comeBackWith(earlier);
        site(2).start();
        cluster.world.runFor(World.SECOND);

        assertThat(List.of(site(0), site(1))).as(describe()).allMatch(Site::runs);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void flagWorksOnANodeThatWasFormattedAgain(long seed) {
        begin(seed, false);
        for (Site lost : List.of(site(0), site(1))) {
            lost.wipe();
            lost.format();
            lost.start();
        }
        cluster.world.runFor(World.SECOND);
        cluster.requireNoLeaderForAWhile();

        flag(0);

        cluster.awaitHealthy();
    }

    /** As in a copy of the store that was taken while it was written. */
    @Test
    void lastIndexWithoutItsObjectIsNoStreamThatWasOverlooked() {
        begin(1, true);
        writer.publish(3000);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Site::wipe);
        List<String> objects = cluster.bucket.objects().keySet().stream()
                .filter(name -> name.endsWith(".zst"))
                .toList();
        cluster.bucket.objects().remove(objects.getLast());
        site(1).start();
        site(2).start();

        flag(0);

        cluster.awaitHealthy();
        cluster.world.runFor(15 * World.SECOND);
        assertThat(cluster.sites).allMatch(Site::runs);
    }

    /** Every disk is gone, and the store lacks one object, that many from its end. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 16, 17, 19, 20, 21})
    void oneMissingObjectLosesNothingElse(int fromTheEnd) {
        begin(1, true);
        writer.publish(3000);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Site::wipe);
        List<String> indexes = cluster.bucket.objects().keySet().stream()
                .filter(name -> name.endsWith(".index"))
                .toList();
        int hole = indexes.size() - fromTheEnd;
        cluster.bucket.objects().remove(indexes.get(hole));
        site(1).start();
        site(2).start();
        flag(0);
        cluster.awaitHealthy();
        long end = cluster.writer(2).publish(1).acknowledged.lastKey();
        TreeMap<Long, String> acknowledged = writer.acknowledged;
        SortedMap<Long, String> before = acknowledged.headMap((long) hole * Disaster.SEGMENT_BYTES);
        assertThat(cluster.reader(From.START).awaitOrError(before.lastKey()).delivered)
                .containsAllEntriesOf(before);
        SortedMap<Long, String> after = acknowledged.subMap(
                (hole + 1L) * Disaster.SEGMENT_BYTES, (long) indexes.size() * Disaster.SEGMENT_BYTES);
        assertThat(cluster.reader(From.position(after.firstKey())).awaitOrError(end).delivered)
                .containsAllEntriesOf(after)
                .containsKey(end);
        assertThat(cluster.trace)
                .as("the import names the hole")
                .anyMatch(line -> line.contains("lacks " + indexes.get(hole)));
        Reader waiting = cluster.reader(From.START);
        cluster.world.runFor(World.SECOND);
        assertThat(waiting.delivered).as("nothing is skipped").isEqualTo(before);
    }

    @Test
    void oneFlippedBitInTheLastCopyDoesNotBlockEveryWayOn() {
        begin(1, false);
        writer.publish(1000);
        Folder copy = site(2).backUp();
        String second = copy.names().stream()
                .filter(name -> Segments.positionOf(name) == Disaster.SEGMENT_BYTES)
                .findFirst()
                .orElseThrow();
        copy.flipBit(second, 1000, 3);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.world.runFor(30 * World.SECOND);
        flag(0);
        cluster.world.runFor(30 * World.SECOND);

        boolean refusedWithAReason = cluster.sites.stream().anyMatch(site -> site.lastWords != null);
        boolean serves = cluster.sites.stream()
                        .filter(site -> site.state().durable() > writer.acknowledged.lastKey() / 2)
                        .count()
                > 1;
        assertThat(refusedWithAReason || serves).as(describe()).isTrue();
    }

    /** The flag of an earlier disaster is still in node 0's unit. One disk dies, and one host is slow to return. */
    @Test
    void flagThatHasBeenUsedAcceptsNoFurtherLoss() {
        begin(1, false);
        site(0).wipe();
        site(1).wipe();
        site(1).start();
        flag(0);
        cluster.awaitHealthy();
        Writer later = cluster.writer(2).publish(10);
        cluster.world.runFor(World.SECOND);
        site(2).kill();
        later.publish(100);
        site(1).kill();
        site(0).wipe();
        site(2).start();
        flag(0);
        cluster.world.runFor(11 * World.SECOND);

        site(1).start();
        cluster.world.runFor(World.SECOND);

        assertThat(site(1).runs()).as(describe()).isTrue();
    }

    /** Nothing is lost, every node is present, and one had been off for a while. */
    @Test
    void flagOnAStaleNodeChangesNothingAfterAPowerCut() {
        begin(1, true);
        site(2).kill();
        writer.publish(500);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        site(0).start();
        site(1).start();
        flag(2);
        cluster.awaitHealthy();

        assertThat(site(0).state().history()).isZero();
    }

    @Test
    void survivorThatLostItsBallotFileUsesNoLostPositionAgain() {
        begin(1, false);
        Folder old = site(2).backUp();

        Reader before = cluster.reader(From.START)
                .awaitOrError(writer.publish(100).acknowledged.lastKey());
        before.program.kill();
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(old);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.awaitHealthy();
        cluster.writer(2).publish(100);
        cluster.world.runFor(World.SECOND);
        Folder copy = site(2).backUp();
        copy.lose("ballot");
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.world.runFor(World.SECOND);
        if (site(2).runs()) {
            long end = cluster.writer(3).publish(1).acknowledged.lastKey();
            cluster.reader(From.START).awaitOrError(end); // Disaster objects to a position or number used twice
        }
    }

    @Test
    void readerThatResumesAtTheFirstLostNumberIsTold() {
        begin(1, false);
        Folder old = site(2).backUp();
        cluster.reader(From.START).awaitOrError(writer.publish(50).acknowledged.lastKey());
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(old);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.awaitHealthy();
        long end = cluster.writer(2).publish(5).acknowledged.lastKey();

        cluster.world.runFor(World.SECOND);
        Reader reader = cluster.reader(From.number(101)).awaitOrError(end);

        assertThat(reader.error).as("was given %s", reader.delivered).isNotNull();
    }

    /** The survivor is a deposed leader. Its tail was never committed, and other messages were, at those positions. */
    @Test
    void survivorsUncommittedTailDoesNotTakePositionsThatWereAcknowledged() {
        begin(1, false);
        Site deposed = leader();
        List<Site> others =
                cluster.sites.stream().filter(site -> site != deposed).toList();
        others.forEach(other -> cluster.fabric.cut(deposed.host, other.host));
        writer.publish(100);
        others.forEach(Site::wipe);
        others.forEach(other -> cluster.fabric.mend(deposed.host, other.host));
        others.getFirst().start();
        flag(others.getLast().id);
        cluster.awaitHealthy();
        long end = cluster.writer(2).publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);

        // Disaster objects to a position that is given to two messages.
        Reader reader = cluster.reader(From.START).awaitOrError(end);

        assertThat(writer.acknowledged.keySet())
                .as("what a reader gets from before the jump was acknowledged at that position")
                .containsAll(
                        reader.delivered.headMap(writer.acknowledged.lastKey()).keySet());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void flagThatWasNeedlessDoesNotAcceptALaterLoss(long seed) {
        begin(seed, false);
        Site flagged = site((leader().id + 1) % 3);
        flag(flagged.id);
        writer.publish(100);
        cluster.world.runFor(10 * SECOND);

        cluster.sites.stream().filter(site -> site != flagged).forEach(Site::wipe);
        cluster.sites.stream().filter(site -> site != flagged).forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
    }
}
