package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second fault strikes while a loss is being accepted. */
class InterruptedLossTest {
    private final Disaster cluster = new Disaster(1, 3, false);
    private final Writer writer = cluster.writer(1).publish(2000);

    @Test
    void restoreGoesOnIfTheOnlyCopyIsLostWhileOthersCopyItAndIsRestoredAgain() {
        Folder backup = backUp();
        restoreUntilTheOthersHaveAPart(backup);

        restore(backup);

        cluster.awaitHealthy();
        long next = cluster.writer(2).publish(1).acknowledged.lastKey();
        assertThat(cluster.readersOnEveryPath(From.START))
                .allSatisfy(reader ->
                        assertThat(reader.awaitOrError(next).delivered).containsAllEntriesOf(writer.acknowledged));
    }

    @Test
    void secondRestoreWaitsForAnAbsentNodeThatMayHaveGoneOn() {
        Folder backup = backUp();
        cluster.sites.forEach(Site::wipe);
        site(1).start();
        site(2).start();
        restore(backup);
        cluster.await("node 2 has a part", () -> site(2).state().durable() > 0);

        goOnWithoutNodeTwoAndRestoreBesideIt(backup);
    }

    @Test
    void secondRestoreWaitsForAnAbsentFounderThoughTheOtherNeverSawALeader() {
        Folder backup = backUp();
        Folder ofNodeTwo = site(2).backUp();
        cluster.sites.forEach(Site::wipe);
        site(1).start();
        site(2).comeBackWith(ofNodeTwo);
        site(2).start(cluster.cluster, StartMode.NORMAL.fromBackup());
        restore(backup);
        cluster.await(
                "node 2 is a founder in good standing",
                () -> site(2).state().history() > 0 && !site(2).is(NodeState.Role.RECOVERING));

        goOnWithoutNodeTwoAndRestoreBesideIt(backup);
    }

    @Test
    void secondRestoreOfFiveWaitsForAnAbsentNodeThatJoinedAfterTheFounding() {
        Disaster five = new Disaster(1, 5, false);
        List<Site> sites = five.sites;
        five.writer(1).publish(2000).program.kill();
        five.world.runFor(SECOND);
        List<Folder> backups = sites.stream().map(Site::backUp).toList();
        Runnable restore = () -> {
            sites.subList(1, 3).forEach(Site::wipe);
            sites.subList(1, 3).forEach(Site::start);
            sites.get(0).comeBackWith(backups.get(0));
            sites.get(0).start(five.cluster, StartMode.ACCEPT_LOSS);
        };
        Site founder = sites.get(3);
        Site latecomer = sites.get(4);
        sites.forEach(Site::wipe);
        founder.comeBackWith(backups.get(3));
        founder.start(five.cluster, StartMode.NORMAL.fromBackup());
        restore.run();
        five.await("it is a founder", () -> founder.state().history() > 0 && !founder.is(NodeState.Role.RECOVERING));
        founder.kill();
        five.awaitHealthy();
        latecomer.start();
        five.awaitHealthy();
        Writer later = five.writer(2).publish(10);
        five.world.runFor(SECOND);
        latecomer.kill();
        five.relay.kill();

        restore.run();
        founder.start();

        assertThat(five.world.runUntil(five::hasLeader, 25 * SECOND)).isFalse();
        latecomer.start();
        five.awaitHealthy();
        assertThat(five.reader(From.START).awaitOrError(later.acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(later.acknowledged);
    }

    private void goOnWithoutNodeTwoAndRestoreBesideIt(Folder backup) {
        site(2).kill();
        cluster.awaitHealthy();
        cluster.world.runFor(2 * SECOND);
        Writer later = cluster.writer(2).publish(10);
        site(1).kill();
        site(0).wipe();
        site(2).start();

        restore(backup);

        assertThat(cluster.world.runUntil(cluster::hasLeader, 25 * SECOND)).isFalse();
        site(1).start();
        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(later.acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(later.acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherBackupDoesNotPassForTheOneThatOthersHadBegunToCopy(boolean isLonger) {
        Folder shorter = backUp();
        writer.publish(10);
        Folder longer = backUp();
        restoreUntilTheOthersHaveAPart(isLonger ? shorter : longer);

        restore(isLonger ? longer : shorter);

        assertThat(cluster.world.runUntil(cluster::hasLeader, 15 * SECOND)).isFalse();
        assertThat(site(0).state().history()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {9000, 9600, 9900})
    void noLossIsAcceptedOnceTheNodeWithTheFlagHasBeenKilled(int afterMs) {
        cluster.sites.forEach(site -> site.host.losePower());
        site(1).wipe();
        site(0).start();
        site(1).start(cluster.cluster, StartMode.ACCEPT_LOSS);
        cluster.world.runFor(afterMs * MS);

        site(1).kill();
        cluster.world.runFor(3 * SECOND);

        assertThat(site(0).state().history()).isZero();
    }

    private Folder backUp() {
        cluster.world.runFor(SECOND);
        return site(0).backUp();
    }

    private void restoreUntilTheOthersHaveAPart(Folder backup) {
        cluster.sites.forEach(Site::wipe);
        site(1).start();
        site(2).start();
        restore(backup);
        cluster.await(
                "both have a part",
                () -> site(1).state().durable() > 0 && site(2).state().durable() > 0);
        site(0).wipe();
        cluster.world.runFor(SECOND);
        assertThat(cluster.sites.subList(1, 3))
                .allMatch(site -> site.state().durable() < writer.acknowledged.lastKey() / 2);
    }

    private void restore(Folder backup) {
        site(0).comeBackWith(backup);
        site(0).start(cluster.cluster, StartMode.ACCEPT_LOSS);
    }

    private Site site(int id) {
        return cluster.sites.get(id);
    }
}
