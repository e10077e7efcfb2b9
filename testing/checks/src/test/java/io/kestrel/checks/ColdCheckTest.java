package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a unanimous election, only the cold tier can show whether the disks are old copies. All times are virtual. */
class ColdCheckTest extends LossScenario {
    @Test
    void nothingIsAcknowledgedWhileTheStoreIsOutThroughRestartsAndChangesOfLeader() {
        losePowerWhileTheStoreIsOut();
        int before = writer.acknowledged.size();
        writer.send(5, 10);
        cluster.world.runFor(SECOND);
        for (int i = 0; i < 3; i++) {
            Site led = leader();
            led.kill();
            cluster.awaitHealthy();
            led.start();
            cluster.world.runFor(SECOND / 2);
        }
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(SECOND);

        assertThat(writer.acknowledged).hasSize(before);
        assertThat(leader().state().counters()).containsEntry(Counter.AWAITING_COLD_CHECK, 1L);
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);

        cluster.bucket.heal();
        assertThat(cluster.writer(2).publish(10).failures).isEmpty();
    }

    @Test
    void followerComparesForALeaderThatCannotReachTheStore() {
        losePowerWhileTheStoreIsOut();
        Site cutOff = leader();

        cluster.bucket.heal();
        cluster.bucket.trouble(host -> host == cutOff.host, 1, 0);

        assertThat(cluster.writer(2).publish(10).failures).isEmpty();
        assertThat(leader()).isSameAs(cutOff);
    }

    @Test
    void operatorCanWaiveTheComparisonOnAnyNodeAndAnyDisk() {
        losePowerWhileTheStoreIsOut();
        Site follower = site((leader().id + 1) % 3);

        follower.wipe();
        follower.start(cluster.cluster, StartMode.NORMAL.skippingColdCheck());

        assertThat(cluster.writer(2).publish(10).failures).isEmpty();
    }

    @Test
    void clusterThatHasBeenComparedWaitsForNoStoreWhenOneNodeRebootsAndLeads() {
        begin(1, true);
        cluster.bucket.trouble(_ -> true, 1, 0);

        for (int i = 0; i < 4; i++) {
            Site led = leader();
            led.comeBackWith(led.backUp());
            cluster.awaitHealthy();
            led.start();
            cluster.awaitHealthy();
            assertThat(writer.publish(5).failures).isEmpty();
        }
    }

    /** The leader asks every node to vote, as it cannot get the rebooted one admitted while the third is held up. */
    @Test
    void unanimousElectionAmongAMajorityInGoodStandingWaitsForNoStore() {
        begin(1, true);
        cluster.bucket.trouble(_ -> true, 1, 0);
        Site slow = site((leader().id + 1) % 3);
        Site rebooted = site((leader().id + 2) % 3);
        slow.kill();
        writer.publish(300);
        slow.start();
        cluster.sites.forEach(site -> cluster.fabric.setBlocked(slow.host, cluster.cluster.feedAddress(site.id), true));
        rebooted.comeBackWith(rebooted.backUp());
        rebooted.start();
        cluster.await(
                "every node is asked", () -> cluster.trace.stream().anyMatch(line -> line.contains("asks every node")));

        cluster.sites.forEach(
                site -> cluster.fabric.setBlocked(slow.host, cluster.cluster.feedAddress(site.id), false));

        assertThat(cluster.writer(2).publish(10).failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebootedNodeThatWinsOwesTheComparisonOnlyIfItsVotersDo(boolean isOwed) {
        if (isOwed) {
            losePowerWhileTheStoreIsOut();
        } else {
            begin(1, true);
            cluster.bucket.trouble(_ -> true, 1, 0);
        }
        cluster.world.runFor(SECOND / 10);
        cluster.sites.forEach(Site::kill);
        site(0).comeBackWith(site(0).backUp());
        // The other two hear only the rebooted node, which stands first.
        cluster.fabric.cut(site(1).host, site(2).host);
        cluster.fabric.cut(site(2).host, site(1).host);

        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();

        assertThat(leader()).isSameAs(site(0));
        assertThat(leader().state().counters().get(Counter.AWAITING_COLD_CHECK)).isEqualTo(isOwed ? 1 : 0);
    }

    /** The winner has a witness, and has heard that the log was compared. It is behind, and its one voter is an old copy. */
    @Test
    void voteThatRestsOnTheOperatorsWordMakesTheWinnerCompare() {
        begin(1, true);
        Folder old = site(1).backUp();
        writer.publish(5);
        cluster.world.runFor(SECOND / 10);
        site(2).kill();
        writer.publish(300);
        cluster.world.runFor(SECOND);
        site(0).kill();
        cluster.stopRelayThatWouldRevealARollback();
        site(1).comeBackWith(old);
        cluster.bucket.trouble(_ -> true, 1, 0);

        site(1).start(cluster.cluster, StartMode.TRUST_DISK);
        site(2).start();
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        assertThat(site(2).state().counters()).containsEntry(Counter.AWAITING_COLD_CHECK, 1L);
        cluster.bucket.heal();
        cluster.await("a node stops", () -> cluster.sites.stream().anyMatch(site -> site.lastWords != null));
    }

    @Test
    void leaderThatWakesBesideAVouchedOldCopyIsFoundOut() {
        begin(1, true);
        Site woken = leader();
        Site vouched = site((woken.id + 1) % 3);
        List<Site> others = cluster.sites.stream().filter(site -> site != woken).toList();
        Folder old = vouched.backUp();
        others.forEach(other -> cluster.fabric.cut(other.host, woken.host));
        woken.hold("", 4 * SECOND);
        writer.publish(300).program.kill();
        cluster.world.runFor(SECOND);
        others.forEach(Site::wipe);
        cluster.stopRelayThatWouldRevealARollback();
        vouched.comeBackWith(old);
        vouched.start(cluster.cluster, StartMode.TRUST_DISK);
        others.forEach(other -> cluster.fabric.mend(other.host, woken.host));

        cluster.await("a node stops", () -> cluster.sites.stream().anyMatch(site -> site.lastWords != null));
    }

    @Test
    void vouchedNodeFollowsALeaderThatHasAMajorityWithoutItThoughTheStoreIsOut() {
        begin(1, true);
        Site led = leader();
        Site vouched = site((led.id + 1) % 3);
        cluster.bucket.trouble(_ -> true, 1, 0);
        vouched.comeBackWith(vouched.backUp());
        cluster.world.runFor(SECOND);
        vouched.start(cluster.cluster, StartMode.TRUST_DISK);
        cluster.world.runFor(SECOND / 2);

        site((led.id + 2) % 3).kill();

        assertThat(writer.publish(10).failures).isEmpty();
        assertThat(leader()).isSameAs(led);
    }

    /** For all that the follower can tell, it is looking at a bare mount point. */
    @Test
    void followerThatFindsTheStoreEmptyClearsNothingForItsLeader() {
        cluster = new Disaster(1, 3, true);
        cluster.writer(1).publish(1);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        Site cutOff = leader();

        cluster.bucket.heal();
        cluster.bucket.trouble(host -> host == cutOff.host, 1, 0);
        cluster.world.runFor(3 * SECOND);

        assertThat(cutOff.state().counters()).containsEntry(Counter.AWAITING_COLD_CHECK, 1L);
    }

    @Test
    void oldCopiesThatEndAtAWideHoleInTheStoreAreFoundOut() {
        begin(1, true);
        List<Folder> copies = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(2000);
        cluster.world.runFor(SECOND);
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(copies.get(site.id)));
        cluster.bucket.objects().keySet().removeIf(name -> {
            long segment = Index.segmentOf(name) / SEGMENT_BYTES;
            return segment >= 1 && segment < 24;
        });

        cluster.sites.forEach(Site::start);

        cluster.await("a node stops", () -> cluster.sites.stream().anyMatch(site -> site.lastWords != null));
    }

    private void losePowerWhileTheStoreIsOut() {
        begin(1, true);
        writer.publish(200);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }
}
