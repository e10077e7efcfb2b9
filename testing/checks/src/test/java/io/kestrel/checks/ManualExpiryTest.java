package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Segments;
import io.kestrel.archive.SetAside;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.integrity.ArchiveStatusClient;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.replica.StartMode.Expired;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code kestrel expire} does, in a cluster whose retention is infinite. */
class ManualExpiryTest {
    private static final long CUT = 20L * SEGMENT_BYTES;

    private Disaster cluster;
    private Disaster.Writer writer;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void planChangesNothingAndItsOrderDeletesExactlyWhatItShows(boolean hasColdTier) {
        start(hasColdTier);

        ManualExpiry.Plan plan = plan(From.position(CUT + 1000));
        cluster.world.runFor(11 * SECOND);

        assertThat(List.of(plan.start(), plan.end(), plan.bytes())).containsExactly(0L, CUT, CUT);
        assertThat(plan.from().orElseThrow()).isBefore(plan.until().orElseThrow());
        requireStreamStartsAt(0);

        assertThat(carryOut(plan)).isEmpty();
        cluster.world.runFor(2 * SECOND);

        requireStreamStartsAt(CUT);
        assertThat(cluster.bucket.objects().keySet().stream().map(Index::segmentOf))
                .noneMatch(segment -> segment >= 0 && segment < CUT);
        assertThat(cluster.reader(From.number(1)).awaitOrError(0).error).contains("has expired");
    }

    @Test
    void timeExpiresOnlyWhatWasStampedBeforeIt() {
        start(true);
        long lastOld = writer.acknowledged.lastKey();
        Instant between = now().minusMillis(500);
        writer.publish(1000);

        ManualExpiry.Plan plan = plan(From.time(between));

        assertThat(plan.end()).isEqualTo(lastOld / SEGMENT_BYTES * SEGMENT_BYTES);
        assertThat(plan.until().orElseThrow()).isBefore(between);
        assertThat(plan(From.time(Instant.EPOCH)).bytes()).isZero();
    }

    @Test
    void placesThatTheStreamHasNotReachedAreRefused() {
        start(false);

        assertThatThrownBy(() -> plan(From.position(1000 * CUT))).hasMessageContaining("has no position");
        assertThatThrownBy(() -> plan(From.time(now().plusSeconds(60)))).hasMessageContaining("in the future");
    }

    @Test
    void leaderCarriesOutAnOrderThoughAFollowerStillNeedsThoseSegments() {
        start(false);
        var slow = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.FOLLOWER))
                .findFirst()
                .orElseThrow();
        slow.hold("disk-writer", 30 * SECOND);
        long cut = writer.acknowledged.lastKey() + 2L * SEGMENT_BYTES;
        while (writer.acknowledged.lastKey() < cut + 8L * SEGMENT_BYTES) {
            writer.publish(10);
        }

        assertThat(carryOut(plan(From.position(cut)))).isSubsetOf(cluster.sites.indexOf(slow));
    }

    @Test
    void orderFreesDisksThatAreFull() {
        start(false);
        cluster.sites.forEach(site -> site.drive.fill(0));
        fillUp();

        carryOut(plan(From.time(now())));
        cluster.world.runFor(SECOND);

        assertThat(cluster.writer(3).publish(1000).acknowledged).hasSize(1000);
    }

    @Test
    void nodeThatWasDownWithAFullDiskTakesTheOrderFromPeersThatHaveRestarted() {
        start(false);
        Site absent = cluster.sites.getLast();
        absent.kill();
        long unfinished = absent.state().durable() / SEGMENT_BYTES * SEGMENT_BYTES;
        absent.drive.fill(0);
        cluster.awaitHealthy();
        writer.publish(1000);
        cluster.world.runFor(SECOND);
        ManualExpiry.Plan plan = plan(From.time(now()));
        assertThat(carryOut(plan)).containsExactly(absent.id);

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);

        assertThat(absent.state().commit()).isGreaterThan(writer.acknowledged.lastKey());
        // No seal can show that the file of its unfinished segment is of this log.
        assertThat(absent.drive.folder().names())
                .filteredOn(name -> name.endsWith(".aside"))
                .map(SetAside::segmentOf)
                .containsExactly(unfinished);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == plan.end());
        requireStreamStartsAt(plan.end());
    }

    @Test
    void nodeThatWasDownTakesTheOrderThoughItCannotSealPastDamageThatHasExpired() {
        start(false);
        Site absent = cluster.sites.getLast();
        absent.host.losePower();
        cluster.awaitHealthy();
        carryOut(plan(From.position(CUT)));
        absent.drive.folder().names().stream()
                .filter(name -> name.endsWith(".imprints"))
                .forEach(absent.drive.folder()::lose);
        absent.drive.folder().flipBit(Segments.name(2L * SEGMENT_BYTES), SEGMENT_BYTES / 2, 3);

        absent.start();
        cluster.world.runFor(15 * SECOND);

        assertThat(absent.state().oldest()).isEqualTo(CUT);
    }

    @Test
    void nodesIgnoreAnOrderFromAnotherRoleOrForAnotherStreamOrBeyondTheEnd() {
        start(false);
        ExpiryOrder order = plan(From.position(CUT)).order();

        List.of(Grant.Role.SUBSCRIBE, Grant.Role.RELAY, Grant.Role.PUBLISH).forEach(role -> send(role, order));
        send(Grant.Role.ADMIN, new ExpiryOrder(order.streamId() + 1, order.history(), CUT));
        send(Grant.Role.ADMIN, new ExpiryOrder(order.streamId(), order.history() + 1, CUT));
        send(Grant.Role.ADMIN, new ExpiryOrder(order.streamId(), order.history(), 1000 * CUT));
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 0);

        send(Grant.Role.ADMIN, order);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == CUT);
    }

    /** The order is kept from the nodes, and recorded. They get it only later, or after all have restarted. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordedOrderExpiresNothingOnceItsChallengeHasLapsed(boolean nodesRestart) {
        start(false);
        ExpiryOrder order = plan(From.position(CUT)).order();
        Host host = cluster.outside.start("operator").host();
        ArchiveStatusClient nodes = new ArchiveStatusClient(
                host, host.networks().get(), cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), _ -> {});
        nodes.ask(-1, -1);
        cluster.world.runFor(SECOND / 20);
        nodes.poll();
        List<Datagram> recording = new ArrayList<>();
        cluster.fabric.tap(recording::add);
        cluster.sites.forEach(site -> cluster.fabric.cut(cluster.outside, site.host));
        nodes.order(order);
        List<Datagram> orders = List.copyOf(recording);
        cluster.sites.forEach(site -> cluster.fabric.mend(cluster.outside, site.host));
        assertThat(orders).hasSize(3);

        if (nodesRestart) {
            cluster.sites.forEach(Site::kill);
            cluster.sites.forEach(Site::start);
            cluster.awaitHealthy();
        } else {
            cluster.world.runFor(10 * SECOND);
        }
        orders.forEach(it -> cluster.fabric.deliver(it, 0));
        cluster.world.runFor(2 * SECOND);

        requireStreamStartsAt(0);
    }

    /** The leader still believes that it leads when the order comes, and is elected again afterwards. */
    @Test
    void orderThatNoMajorityConfirmsLapses() {
        start(false);
        ExpiryOrder order = plan(From.position(CUT)).order();
        cluster.sites.forEach(site -> site.hold("core", 10 * SECOND));

        send(Grant.Role.ADMIN, order);
        cluster.world.runFor(15 * SECOND);

        requireStreamStartsAt(0);
    }

    /** The node that has the order returns only after the others have gone on from an older backup, at the same offsets. */
    @Test
    void orderFromBeforeAnAcceptedLossExpiresNothingOfTheNewHistory() {
        cluster = new Disaster(1, 3, false);
        writer = cluster.writer(1).publish(100);
        cluster.world.runFor(SECOND);
        Folder backup = cluster.sites.getFirst().backUp();
        writer.publish(3000);
        carryOut(plan(From.position(CUT)));
        cluster.sites.forEach(Site::kill);
        cluster.sites.get(0).comeBackWith(backup);
        cluster.sites.get(1).wipe();
        cluster.sites.get(0).start(cluster.cluster, StartMode.acceptLossIn(0));
        cluster.sites.get(1).start();
        cluster.awaitHealthy();
        writer = cluster.writer(2).publish(3000);

        cluster.sites.get(2).start();
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.sites.subList(0, 2)).allMatch(site -> site.state().oldest() == 0);

        long middle = writer.acknowledged.firstKey() + CUT;
        ManualExpiry.Plan plan = plan(From.position(middle));
        carryOut(plan);
        cluster.world.runFor(SECOND);

        assertThat(plan.end()).isBetween(middle - SEGMENT_BYTES, middle);
        requireStreamStartsAt(plan.end());
    }

    @Test
    void revokedKeyExpiresNothingThroughANodeThatMissedItsRevocation() {
        start(false);
        ExpiryOrder order = plan(From.position(CUT)).order();
        Site cutOff = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.FOLLOWER))
                .findFirst()
                .orElseThrow();
        cluster.sites.forEach(site -> cluster.fabric.cut(site.host, cutOff.host));
        sendWithARevokedKey(order);
        cluster.sites.forEach(site -> cluster.fabric.mend(site.host, cutOff.host));
        cluster.world.runFor(5 * SECOND);

        requireStreamStartsAt(0);
    }

    @Test
    void revokedKeyExpiresNothingThroughAFullNodeThatStillBelievesThatItLeads() {
        start(false);
        cluster.sites.forEach(site -> site.start(withBudget(70L * SEGMENT_BYTES), StartMode.NORMAL));
        cluster.awaitHealthy();
        fillUp();
        ExpiryOrder order = plan(From.position(CUT)).order();
        Site deposed = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        deposed.hold("core", 5 * SECOND);

        sendWithARevokedKey(order);
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 0);
    }

    @Test
    void backupCanBeTakenAsSoonAsALossHasBeenAccepted() {
        start(true);
        writer.program.kill();
        Recoveries operator = new Recoveries(cluster);
        operator.seal();

        operator.loseEveryDiskAndGoOn();

        var backup =
                operator.backUp(new Bucket(cluster.world, 0), cluster.key(Grant.Role.ADMIN, 0), Audit.Progress.NONE);
        assertThat(backup.manifest().start()).isZero();
    }

    @Test
    void expiryCanBePlannedAsSoonAsALossHasBeenAccepted() {
        start(true);
        writer.program.kill();
        Recoveries operator = new Recoveries(cluster);
        operator.seal();

        operator.loseEveryDiskAndGoOn();

        assertThat(plan(From.position(CUT)).end()).isEqualTo(CUT);
    }

    @Test
    void whatExpiredBeforeTheHandOverStaysExpiredAfterAnotherLoss() {
        Recoveries operator = goOnAfterALossWithNoHandOver();
        expireAndSeal(operator);
        cluster.sites.forEach(Site::wipe);
        operator.acceptLossAnswering(Expired.DROP);
        cluster.world.runFor(2 * SECOND);

        requireStreamStartsAt(CUT);
        cluster.handStoreOver();
        cluster.await("it is deleted", () -> !cluster.bucket.objects().containsKey(Index.name(CUT - SEGMENT_BYTES)));
        requireStreamStartsAt(CUT);
    }

    @Test
    void whatExpiredBeforeTheHandOverStaysExpiredAfterALossThatOneDiskSurvives() {
        Recoveries operator = goOnAfterALossWithNoHandOver();
        expireAndSeal(operator);

        cluster.sites.subList(0, 2).forEach(Site::wipe);
        operator.acceptLossAnswering(Expired.DROP);
        requireStartAfterHandOver(CUT);
    }

    @ParameterizedTest
    @CsvSource({
        "0, false, 0",
        "0, true, 0",
        "1, false, 0",
        "0, false, 300",
        "1, false, 300",
        "1, true, 0",
        "0, true, 300"
    })
    void backupUndoesAnOrderFromBeforeTheHandOver(int restored, boolean isHandedOver, int publishedSince) {
        Recoveries operator = goOnAfterALossWithNoHandOver();
        Bucket backup = new Bucket(cluster.world, 0);
        operator.backUp(backup, cluster.nodeKey(), Audit.Progress.NONE);
        cluster.writer(2).publish(publishedSince).program.kill();
        expireAndSeal(operator);
        if (isHandedOver) {
            requireStartAfterHandOver(CUT);
        }

        cluster.sites.forEach(Site::wipe);
        operator.restore(cluster.sites.get(restored), backup, null, Audit.Progress.NONE);
        operator.acceptLossAnswering(Expired.KEEP);
        requireStartAfterHandOver(0);
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void orderThatWasGivenWhileTheStoreWasOutOutlastsALossThatOneDiskSurvives(int survivor) {
        start(true);
        writer.program.kill();
        Recoveries operator = new Recoveries(cluster);
        operator.seal();
        cluster.bucket.trouble(_ -> true, 1, 0);
        carryOut(plan(From.position(CUT)));
        cluster.world.runFor(SECOND);
        cluster.sites.stream().filter(site -> site.id != survivor).forEach(Site::wipe);
        cluster.sites.forEach(Site::kill);
        cluster.bucket.heal();

        operator.acceptLossAnswering(Expired.DROP);
        requireStartAfterHandOver(CUT);
    }

    @Test
    void whatExpiredBeforeTheHandOverStaysExpiredInAFolderThatIsRestoredFromTheStore() {
        Recoveries operator = goOnAfterALossWithNoHandOver();
        expireAndSeal(operator);
        cluster.sites.forEach(Site::wipe);
        cluster.storeCommands().claim(false, new StoreClaims.Heir(cluster.historyId(), true));

        operator.restore(cluster.sites.getFirst(), cluster.bucket, null, Audit.Progress.NONE);
        operator.acceptLossAnswering(Expired.DROP);
        requireStartAfterHandOver(CUT);
    }

    @Test
    void orderThatWasCarriedOutDoesNotDeleteObjectsThatWerePutBack() {
        Recoveries operator = goOnAfterALossWithNoHandOver();
        var before = Map.copyOf(cluster.bucket.objects());
        expireAndSeal(operator);
        requireStartAfterHandOver(CUT);
        cluster.sites.forEach(Site::kill);
        before.keySet().stream()
                .filter(name -> Index.segmentOf(name) >= 0)
                .forEach(name -> cluster.bucket.objects().putIfAbsent(name, before.get(name)));
        cluster.sites.forEach(Site::wipe);
        operator.acceptLossAnswering(Expired.KEEP);

        requireStartAfterHandOver(0);
    }

    @Test
    void orderThatGivenUpHostsTookBindsNoRestartOrRestoreOfTheRealCluster() {
        Recoveries operator = goOnAfterALossWithNoHandOver();
        operator.seal();
        List<Folder> givenUp = folders();
        cluster.sites.subList(1, 3).forEach(Site::wipe);
        operator.acceptLoss();
        operator.seal();
        List<Folder> real = folders();
        cluster.relay.kill();
        rebootOn(givenUp);
        carryOut(plan(From.position(CUT)));
        operator.seal();

        rebootOn(real);
        cluster.world.runFor(15 * SECOND);
        requireStreamStartsAt(0);
        operator.loseEveryDiskAndGoOn();

        requireStartAfterHandOver(0);
    }

    @Test
    void orderOfADrillOnTheRealStoreBindsNoRestartOrRestoreOfTheRealCluster() {
        start(true);
        writer.program.kill();
        cluster.relay.kill();
        Recoveries operator = new Recoveries(cluster);
        operator.seal();
        List<Folder> real = folders();
        operator.loseEveryDiskAndGoOn();
        cluster.world.runFor(5 * SECOND);
        expireAndSeal(operator);
        cluster.sites.forEach(Site::kill);
        cluster.storeCommands().claim(false, new StoreClaims.Heir(0, true));

        rebootOn(real);
        cluster.world.runFor(15 * SECOND);
        requireStreamStartsAt(0);
        operator.loseEveryDiskAndGoOn();

        requireStartAfterHandOver(0);
    }

    private Recoveries goOnAfterALossWithNoHandOver() {
        start(true);
        writer.program.kill();
        Recoveries operator = new Recoveries(cluster);
        operator.seal();
        operator.loseEveryDiskAndGoOn();
        cluster.world.runFor(5 * SECOND);
        return operator;
    }

    private void expireAndSeal(Recoveries operator) {
        carryOut(plan(From.position(CUT)));
        cluster.world.runFor(2 * SECOND);
        requireFirstWritersMessagesFrom(CUT);
        operator.seal();
    }

    private void requireStartAfterHandOver(long position) {
        cluster.handStoreOver();
        cluster.world.runFor(25 * SECOND);
        requireFirstWritersMessagesFrom(position);
    }

    private void requireFirstWritersMessagesFrom(long position) {
        long last = writer.acknowledged.lastKey();
        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(last);
        reader.program.kill();
        assertThat(reader.error).isNull();
        assertThat(reader.delivered.firstKey()).isEqualTo(writer.acknowledged.ceilingKey(position));
        assertThat(reader.delivered.headMap(last, true)).isEqualTo(writer.acknowledged.tailMap(position));
    }

    private List<Folder> folders() {
        return cluster.sites.stream().map(Site::backUp).toList();
    }

    private void rebootOn(List<Folder> folders) {
        cluster.sites.forEach(site -> site.comeBackWith(folders.get(site.id)));
        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.skippingColdCheck()));
        cluster.awaitHealthy();
    }

    private void start(boolean hasColdTier) {
        cluster = new Disaster(1, 3, hasColdTier);
        writer = cluster.writer(1).publish(3000);
        cluster.world.runFor(SECOND);
    }

    private Cluster withBudget(long bytes) {
        Cluster file = cluster.cluster;
        return new Cluster(
                file.id(),
                file.nodes(),
                file.relays(),
                file.settings().toBuilder().diskBudgetBytes(bytes).build());
    }

    private void sendWithARevokedKey(ExpiryOrder order) {
        Key revoked = cluster.key(Grant.Role.ADMIN, 0);
        Program operator = cluster.outside.start("operator");
        Host host = operator.host();
        Network network = host.networks().get();
        Connection connection = new Connection(
                host, network, cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), Connection.Options.DEFAULTS);
        Rig.run(operator, network, connection::poll);
        CompletableFuture<Void> revocation = connection.revoke(revoked.grant().keyId());
        cluster.await("it is revoked", revocation::isDone);
        assertThat(revocation).isCompleted();

        new ExpiryOperator(cluster).send(revoked, order);
    }

    private void fillUp() {
        Disaster.Writer filler = cluster.writer(2);
        for (int i = 0; i < 100 && filler.failures.isEmpty(); i++) {
            filler.publish(20);
        }
        assertThat(filler.failures).isNotEmpty();
        filler.program.kill();
    }

    private void send(Grant.Role role, ExpiryOrder order) {
        new ExpiryOperator(cluster).send(cluster.key(role, 0), order);
    }

    private ManualExpiry.Plan plan(From before) {
        try (ManualExpiry expiry = connect()) {
            return expiry.plan(before);
        }
    }

    private List<Integer> carryOut(ManualExpiry.Plan plan) {
        try (ManualExpiry expiry = connect()) {
            return expiry.carryOut(plan);
        }
    }

    private ManualExpiry connect() {
        Host host = ExpiringAuditTest.blocking(cluster.outside.start("expire"), cluster.world);
        return new ManualExpiry(host, cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), 5 * SECOND);
    }

    private Instant now() {
        return Instant.EPOCH.plusNanos(cluster.outside.furthestWallTimeNs());
    }

    private void requireStreamStartsAt(long position) {
        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());
        assertThat(reader.error).isNull();
        assertThat(reader.delivered.firstKey()).isEqualTo(writer.acknowledged.ceilingKey(position));
        assertThat(reader.delivered).isEqualTo(writer.acknowledged.tailMap(position));
    }
}
