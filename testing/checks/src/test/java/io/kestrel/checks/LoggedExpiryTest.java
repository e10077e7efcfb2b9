package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Expiry;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.replica.StartMode.Expired;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.sim.world.Bucket;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders, size limits and the stream's start as records of the log, and how those of earlier releases get there. */
class LoggedExpiryTest extends LossScenario {
    private static final long CUT = 20L * SEGMENT_BYTES;

    private Cluster grown;

    private ExpiryOperator operator;

    @Test
    void orderIsRefusedUntilTheVersionHasBeenRaised() {
        publishIn(Disaster.atEarlierVersion(false));

        assertThatThrownBy(() -> operator.expireBefore(CUT)).hasMessageContaining("kestrel raise-version");
        send(operator.orderBefore(CUT));
        new Recoveries(cluster).raiseVersion();
        requireStart(0);

        operator.expireBefore(CUT);
        requireStart(CUT);
    }

    /** Two nodes follow the third, or the third follows one of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderOfAnEarlierReleaseReachesANodeThatMissedItOnlyThroughTheLog(boolean thatNodeLeads) {
        publishIn(Disaster.atEarlierVersion(false));
        ExpiryOrder order = operator.orderBefore(CUT);
        for (Site site : List.of(site(0), site(1))) {
            operator.leaveFile(site, ExpiryOrder.TYPE, order);
            site.start();
            cluster.awaitHealthy();
        }
        while (site(2).is(NodeState.Role.LEADER) != thatNodeLeads) {
            leader().start();
            cluster.world.runFor(SECOND);
        }
        cluster.world.runFor(2 * SECOND);
        assertThat(cluster.trace).anyMatch(line -> line.contains("node 2") && line.contains("An operator has ordered"));
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == CUT);

        new Recoveries(cluster).raiseVersion();

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == CUT);
        requireStart(CUT);
    }

    /** One follower's word is all that the leader has, and a fork's node could say the same. */
    @Test
    void upgradedLeaderThatMissedAnEarlierReleasesOrderServesNothingOfItWhileOneNodeIsDown() {
        publishIn(Disaster.atEarlierVersion(false));
        ExpiryOrder order = operator.orderBefore(CUT);
        Site missed = leader();
        List<Site> others =
                cluster.sites.stream().filter(site -> site != missed).toList();
        others.getFirst().kill();
        others.forEach(site -> operator.leaveFile(site, ExpiryOrder.TYPE, order));
        do {
            others.getLast().start();
            cluster.world.runFor(2 * SECOND);
        } while (!missed.is(NodeState.Role.LEADER));

        List<Disaster.Reader> readers = cluster.readersOnEveryPath(From.position(0));
        cluster.world.runFor(5 * SECOND);

        assertThat(readers).map(reader -> reader.delivered.size()).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierReleasesOrderThatIsInNoLogWithholdsOnlyItsRangeUntilItIsGivenAgain(boolean hasColdTier) {
        leaveOrderWithOneFollower(hasColdTier);

        requireWithheld();
        Disaster.Reader rest = cluster.reader(From.position(writer.acknowledged.ceilingKey(CUT)))
                .awaitOrError(writer.acknowledged.lastKey());
        assertThat(rest.delivered).isEqualTo(writer.acknowledged.tailMap(CUT));

        new Recoveries(cluster).raiseVersion();
        requireWithheld();
        operator.expireBefore(CUT);
        cluster.world.runFor(25 * SECOND);
        requireStart(CUT);
    }

    @Test
    void earlierReleasesOrderThatIsInNoLogOutlivesRestartsAndEveryDisk() {
        Site witness = leaveOrderWithOneFollower(false);

        witness.kill();
        cluster.sites.stream().filter(site -> site != witness).forEach(Site::start);
        requireWithheld();

        witness.wipe();
        witness.start();
        cluster.awaitHealthy();
        for (Site site : cluster.sites) {
            site.wipe();
            site.start();
            cluster.awaitHealthy();
            cluster.world.runFor(SECOND);
        }
        requireWithheld();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newStandbyCatchesUpBesideWhatIsWithheldAndThenWithholdsItToo(boolean hasColdTier) {
        leaveOrderWithOneFollower(hasColdTier);
        Site standby = addStandby();
        awaitLevel(standby);
        cluster.world.runFor(SECOND);

        requireWithheldAt(standby);
    }

    @Test
    void nodeThatMissedAnEarlierReleasesOrderServesNothingOfItToReadersThatWaitForItsReturn() {
        publishIn(Disaster.atEarlierVersion(false));
        ExpiryOrder order = operator.orderBefore(CUT);
        site(2).kill();
        List.of(site(0), site(1)).forEach(site -> operator.leaveFile(site, ExpiryOrder.TYPE, order));
        List<Disaster.Reader> readers = Stream.of(From.START, From.position(0))
                .map(from -> cluster.new Reader(cluster.outside, from, List.of(cluster.cluster.feedAddress(2))))
                .toList();

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(10 * SECOND);

        assertThat(readers).map(reader -> reader.delivered.headMap(CUT).size()).containsOnly(0);
    }

    @Test
    void newStandbyWithholdsTheColdTiersCopyFromReadersThatWaitForIt() {
        leaveOrderWithOneFollower(true);

        requireWithheldAt(addStandby());
    }

    @ParameterizedTest
    @EnumSource(names = {"KEEP", "DROP"})
    void lossAsksAboutAnOrderThatIsOnlyWithheld(Expired answer) {
        Site witness = leaveOrderWithOneFollower(false);
        List.of(witness, site((witness.id + 1) % 3)).forEach(Site::wipe);

        new Recoveries(cluster).acceptLossAnswering(answer);
        cluster.world.runFor(2 * SECOND);

        requireStart(answer == Expired.KEEP ? 0 : CUT);
    }

    @Test
    void whatALegalHoldKeepsIsServedOnceAnEarlierReleasesOrderIsLogged() {
        publishIn(Disaster.atEarlierVersion(true));
        cluster.bucket.hold(name -> name.matches("[0-9a-f]+/.*"));
        ExpiryOrder order = operator.orderBefore(CUT);
        cluster.sites.forEach(site -> operator.leaveFile(site, ExpiryOrder.TYPE, order));
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(60 * SECOND);

        requireStart(0);
    }

    /** The order may be a fork's, which the earlier release has taken. */
    @Test
    void whatWasWithheldIsServedAgainOnceTheOperatorHasRemovedTheRecords() {
        Site witness = leaveOrderWithOneFollower(false);
        requireWithheld();

        witness.wipe();
        cluster.sites.stream()
                .filter(site -> site != witness)
                .forEach(site -> operator.leaveFile(site, ExpiryOrder.HEARD, ExpiryOrder.NONE));
        cluster.sites.forEach(Site::start);

        requireStart(0);
    }

    /** A new disk would copy the messages from the node that missed the order, which one follower alone would then have. */
    @Test
    void orderOfAnEarlierReleaseOutlivesADiskThatIsReplacedBeforeTheRaise() {
        publishIn(Disaster.atEarlierVersion(false));
        ExpiryOrder order = operator.orderBefore(CUT);
        for (Site site : List.of(site(0), site(1))) {
            operator.leaveFile(site, ExpiryOrder.TYPE, order);
            site.start();
            cluster.awaitHealthy();
        }
        cluster.world.runFor(2 * SECOND);

        site(1).wipe();
        site(1).start();
        cluster.awaitHealthy();
        while (site(0).is(NodeState.Role.LEADER)) {
            site(0).start();
            cluster.world.runFor(SECOND);
        }
        cluster.world.runFor(2 * SECOND);
        new Recoveries(cluster).raiseVersion();

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == CUT);
        requireStart(CUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderThatOneFollowerAloneHasIsNotLogged(boolean isRaised) {
        publishIn(isRaised ? new Disaster(1, 3, false) : Disaster.atEarlierVersion(false));
        Site follower = site((leader().id + 1) % 3);
        operator.leaveFile(follower, ExpiryOrder.TYPE, operator.orderBefore(CUT));
        follower.start();
        cluster.world.runFor(5 * SECOND);

        assertThat(leader().state().oldest()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"KEEP", "DROP"})
    void lossBeforeTheRaiseAsksAboutAnEarlierReleasesOrder(Expired answer) {
        publishIn(Disaster.atEarlierVersion(true));
        Recoveries recoveries = new Recoveries(cluster);
        recoveries.seal();
        ExpiryOrder order = operator.orderBefore(CUT);
        cluster.sites.subList(0, 2).forEach(Site::wipe);
        operator.leaveFile(site(2), ExpiryOrder.TYPE, order);

        recoveries.acceptLossAnswering(answer);
        cluster.handStoreOver();
        cluster.world.runFor(25 * SECOND);

        requireStart(answer == Expired.KEEP ? 0 : CUT);
        assertThat(cluster.bucket.objects().containsKey(Index.name(0))).isEqualTo(answer == Expired.KEEP);
    }

    @Test
    void startThatEarlierReleasesRecordedOutlivesEveryFolder() {
        publishIn(Disaster.atEarlierVersion(false));
        ExpiryOrder order = operator.orderBefore(CUT);
        cluster.sites.forEach(site -> operator.leaveFile(site, ExpiryOrder.TYPE, order));
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);

        for (Site site : cluster.sites) {
            site.wipe();
            site.start();
            cluster.awaitHealthy();
        }

        requireStart(CUT);
    }

    @ParameterizedTest
    @CsvSource({"12, true", "1000, false"})
    void limitInAnEarlierReleasesFileSaysWhetherAMemberThatIsDownIsAwaited(long segments, boolean isStartFound) {
        publishIn(Disaster.atEarlierVersion(false));
        site(2).kill();
        for (Site site : List.of(site(0), site(1))) {
            operator.leaveFile(site, StreamStart.RELEASED_LIMITS, new long[] {0, 0, segments * SEGMENT_BYTES});
        }
        List.of(site(0), site(1)).forEach(this::startWithSmallDisk);
        cluster.world.runFor(2 * SECOND);

        Disaster.Reader reader = cluster.reader(From.START);
        cluster.world.runFor(8 * SECOND);

        assertThat(reader.error).isNull();
        assertThat(reader.delivered.containsKey(writer.acknowledged.lastKey())).isEqualTo(isStartFound);
    }

    @Test
    void startDoesNotFallWhenTheNodesForgetWhatTheyHaveLetGo() {
        publishIn(new Disaster(1, 3, false));
        cluster.sites.forEach(this::startWithSmallDisk);
        cluster.world.runFor(3 * SECOND);
        long start = leader().state().oldest();

        cluster.sites.forEach(site -> operator.leaveFile(site, Expiry.TYPE, 0L));
        List.of(site(0), site(1)).forEach(this::startWithSmallDisk);

        requireStart(start);
    }

    @Test
    void leaderThatCannotExpireLogsTheStartThatItsFollowersHaveReached() {
        cluster = new Disaster(1, 3, false, 2 * SECOND);
        leader().hold("disk-housekeeping", 3600 * SECOND);
        cluster.writer(1).publish(1000);
        cluster.world.runFor(5 * SECOND);

        Map<Integer, Long> expiredEnds = new HashMap<>();
        Host host = cluster.outside.start("asker").host();
        ArchiveStatusClient asker = new ArchiveStatusClient(
                host,
                host.networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                status -> expiredEnds.put(status.node(), status.expiredEnd()));
        asker.ask(-1, -1);
        cluster.world.runFor(SECOND / 10);
        asker.poll();

        assertThat(leader().state().oldest()).isZero();
        assertThat(expiredEnds.get(leader().id))
                .isPositive()
                .isEqualTo(site((leader().id + 1) % 3).state().oldest());
    }

    @Test
    void orderOfFullDisksLeavesTheColdTierAloneUntilItIsLogged() {
        publishIn(new Disaster(1, 3, true));
        cluster.bucket.fill();
        Disaster.Writer filler = cluster.writer(2);
        while (filler.failures.isEmpty()) {
            filler.publish(20);
        }
        filler.program.kill();
        ExpiryOrder order = operator.orderBefore(filler.acknowledged.lastKey());
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() < order.end());
        cluster.sites.forEach(site -> site.hold("disk-writer", 15 * SECOND));

        send(order);
        cluster.world.runFor(12 * SECOND);

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == order.end());
        assertThat(cluster.bucket.objects()).containsKey(Index.name(0));
        cluster.bucket.heal();
        cluster.await("the store follows", () -> !cluster.bucket.objects().containsKey(Index.name(0)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderFreesANodeThatIsFullOfFilesThatItHasSetAside(boolean isRestarted) {
        publishIn(new Disaster(1, 3, false));
        site(2).kill();
        site(2).drive.fill(0);
        List.of(site(0), site(1)).forEach(this::startWithSmallDisk);
        cluster.awaitHealthy();
        writer = cluster.writer(2).publish(1000);
        site(2).start();
        cluster.world.runFor(5 * SECOND);
        if (isRestarted) {
            site(2).start();
            cluster.world.runFor(5 * SECOND);
        }
        assertThat(site(2).state().durable()).isLessThan(writer.acknowledged.lastKey());

        send(new ExpiryOrder(leader().state().streamId(), 0, leader().state().oldest()));

        cluster.await("it has caught up", () -> site(2).state().commit() > writer.acknowledged.lastKey());
    }

    @Test
    void storeLearnsOfAnOrderAtOnce() {
        publishIn(new Disaster(1, 3, true));
        Recoveries recoveries = new Recoveries(cluster);
        recoveries.seal();
        recoveries.loseEveryDiskAndGoOn();
        cluster.world.runFor(5 * SECOND);
        recoveries.seal();
        cluster.world.runFor(8 * SECOND);

        operator.expireBefore(CUT);
        cluster.world.runFor(2 * SECOND);
        cluster.sites.forEach(Site::wipe);

        recoveries.acceptLossAnswering(Expired.DROP);
    }

    @Test
    void nodeWithRoomDeletesNothingUntilTheOrderIsCommitted() {
        publishIn(new Disaster(1, 3, false));
        ExpiryOrder order = operator.orderBefore(CUT);
        cluster.sites.forEach(site -> site.hold("disk-writer", 3 * SECOND));

        send(order);

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 0);
    }

    /** Each backup adds to the folder, so that holds both the order and what it has expired. */
    @ParameterizedTest
    @CsvSource({"KEEP, 0", "KEEP, 1", "DROP, 0", "DROP, 1"})
    void restoreOfABackupThatHoldsAnOrderAndItsMessagesAsks(Expired answer, int restored) {
        publishIn(new Disaster(1, 3, false));
        Recoveries recoveries = new Recoveries(cluster);
        Bucket vault = new Bucket(cluster.world, 0);
        recoveries.backUp(vault, cluster.nodeKey(), Audit.Progress.NONE);
        operator.expireBefore(CUT);
        recoveries.backUp(vault, cluster.nodeKey(), Audit.Progress.NONE);
        cluster.sites.forEach(Site::wipe);
        recoveries.restore(site(restored), vault, null, Audit.Progress.NONE);

        recoveries.acceptLossAnswering(answer);
        cluster.world.runFor(2 * SECOND);
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);

        requireStart(answer == Expired.KEEP ? 0 : CUT);
    }

    /** The store's end has the order, and copying it sets the backup's files aside. */
    @Test
    void orderThatComesFromTheStoreDeletesNoFileOfABackupBeforeTheAnswer() {
        publishIn(new Disaster(1, 3, true));
        Recoveries recoveries = new Recoveries(cluster);
        Bucket vault = new Bucket(cluster.world, 0);
        recoveries.backUp(vault, cluster.nodeKey(), Audit.Progress.NONE);
        operator.expireBefore(cluster.writer(2).publish(1000).acknowledged.lastKey());
        cluster.world.runFor(2 * SECOND);
        cluster.sites.forEach(Site::wipe);
        recoveries.restore(site(0), vault, null, Audit.Progress.NONE);

        recoveries.acceptLossAnswering(Expired.KEEP);
        cluster.world.runFor(25 * SECOND);

        Disaster.Reader reader = cluster.reader(From.START);
        cluster.world.runFor(10 * SECOND);
        assertThat(reader.delivered).containsKey(writer.acknowledged.firstKey());
    }

    @Test
    void memberThatHasNeverRunHoldsTheStartBackAtNoNode() {
        publishIn(new Disaster(1, 3, false));
        new Recoveries(cluster)
                .changeMembers(MemberChange.add(
                        Address.toString(cluster.fabric.addMachine().address(7000))));

        cluster.sites.forEach(this::startWithSmallDisk);
        cluster.world.runFor(3 * SECOND);

        requireStart(leader().state().oldest());
    }

    @Test
    void survivorThatHasCarriedAnOrderOutIsAskedNothing() {
        publishIn(new Disaster(1, 3, false));
        operator.expireBefore(CUT);
        cluster.sites.subList(1, 3).forEach(Site::wipe);

        new Recoveries(cluster).acceptLoss();

        requireStart(CUT);
    }

    @Test
    void memberThatALossHasGivenUpIsNotAwaitedForWhatARestoreLeftOut() {
        publishIn(new Disaster(1, 3, false));
        Recoveries recoveries = new Recoveries(cluster);
        Bucket vault = new Bucket(cluster.world, 0);
        recoveries.backUp(vault, cluster.nodeKey(), cluster.cluster, OptionalLong.of(CUT), Audit.Progress.NONE);
        cluster.sites.forEach(Site::wipe);
        recoveries.restore(site(0), vault, null, Audit.Progress.NONE);
        site(1).start();
        flag(0);
        cluster.awaitHealthy();

        requireStart(CUT);
    }

    private void publishIn(Disaster founded) {
        cluster = founded;
        operator = new ExpiryOperator(cluster);
        writer = cluster.writer(1).publish(3000);
        writer.program.kill();
        cluster.world.runFor(SECOND);
    }

    private Site leaveOrderWithOneFollower(boolean hasColdTier) {
        publishIn(Disaster.atEarlierVersion(hasColdTier));
        Site witness = site((leader().id + 1) % 3);
        operator.leaveFile(witness, ExpiryOrder.TYPE, operator.orderBefore(CUT));
        witness.start();
        cluster.world.runFor(2 * SECOND);
        return witness;
    }

    private Site addStandby() {
        Site standby = cluster.new Site(3, cluster.fabric.addMachine());
        MemberChange addition = MemberChange.add(Address.toString(standby.host.address(7000)));
        grown = new Recoveries(cluster).changeMembers(addition);
        standby.start(grown, StartMode.NORMAL);
        return standby;
    }

    private void awaitLevel(Site site) {
        long last = writer.acknowledged.lastKey();
        cluster.await("the standby is level", () -> site.state().durable() > last);
    }

    private void requireWithheldAt(Site standby) {
        List<Disaster.Reader> readers = Stream.of(From.START, From.position(0))
                .map(from -> cluster.new Reader(cluster.outside, from, List.of(grown.feedAddress(standby.id))))
                .toList();
        awaitLevel(standby);
        cluster.world.runFor(5 * SECOND);
        assertThat(readers).map(reader -> reader.delivered.headMap(CUT).size()).containsOnly(0);
    }

    private void requireWithheld() {
        List<Disaster.Reader> readers = new ArrayList<>(cluster.readersOnEveryPath(From.START));
        readers.addAll(cluster.readersOnEveryPath(From.position(0)));
        readers.addAll(cluster.readersOnEveryPath(From.position(writer.acknowledged.lowerKey(CUT))));
        cluster.world.runFor(5 * SECOND);
        assertThat(readers).map(reader -> reader.delivered.headMap(CUT).size()).containsOnly(0);
        readers.forEach(reader -> reader.program.kill());
    }

    private void send(ExpiryOrder order) {
        operator.send(cluster.key(Grant.Role.ADMIN, 0), order);
    }

    private void startWithSmallDisk(Site site) {
        Cluster file = cluster.cluster;
        Settings small = file.settings().toBuilder()
                .expireBySize(true)
                .diskBudgetBytes(12L * SEGMENT_BYTES)
                .build();
        site.start(new Cluster(file.id(), file.nodes(), file.relays(), small), StartMode.NORMAL);
    }

    private void requireStart(long position) {
        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());
        assertThat(reader.error).isNull();
        assertThat(reader.delivered).isEqualTo(writer.acknowledged.tailMap(position));
        reader.program.kill();
    }
}
