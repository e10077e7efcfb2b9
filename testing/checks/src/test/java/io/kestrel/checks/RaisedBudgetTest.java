package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Fields;
import io.kestrel.archive.RecordType;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.From;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter speaks for a silent member only as far as it has filled its budget, whatever it remembers of earlier ones. */
class RaisedBudgetTest extends UnequalDisksScenario {
    @Test
    void budgetsThatGrewBeforeTheirRecordWasLostDoNotSpeakForASilentStandby() {
        Site standby = publishBesideAStandbyThatKeepsAll();
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);
        standby.pause();

        for (Site site : cluster.sites) {
            site.kill();
            site.drive.folder().lose(StreamStart.RELEASED_LIMITS.name());
            site.start();
            cluster.world.runFor(2 * SECOND);
        }

        requireReaderToWaitFor(5, standby::resume);
    }

    @Test
    void voterThatIsDownHoldsUpNoReplayFromNodesThatHaveLostTheirRecord() {
        begin(new Disaster(6, 3, false));
        limitBySize(cluster.sites);
        publish(900);
        cluster.sites.getLast().kill();

        for (Site site : cluster.sites.subList(0, 2)) {
            site.kill();
            site.drive.folder().lose(StreamStart.RELEASED_LIMITS.name());
            limitBySize(List.of(site));
            cluster.world.runFor(2 * SECOND);
        }

        requireReplayOfWhatIsKept();
    }

    @Test
    void voterWhoseBudgetHasJustGrownDoesNotSpeakForASilentStandby() {
        requireReaderToWaitAfterEnlarging(1);
    }

    @Test
    void votersWhoseBudgetsHaveAllGrownDoNotSpeakForASilentStandby() {
        requireReaderToWaitAfterEnlarging(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grownBudgetsDoNotSpeakForASilentStandbyAfterARestartOrOnNewDisks(boolean areDisksNew) {
        Site standby = publishBesideAStandbyThatKeepsAll();
        standby.hold("disk-reader", 20 * SECOND);
        for (Site site : cluster.sites) {
            if (areDisksNew) {
                site.wipe();
            }
            site.start();
            cluster.awaitHealthy();
            standby.pause();
        }
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);

        requireReaderToWaitFor(20, standby::resume);
    }

    @Test
    void voterThatIsDownHoldsUpNoReplayAfterAllBudgetsHaveGrownAlike() {
        begin(new Disaster(6, 3, false));
        limitBySize(cluster.sites);
        publish(900);
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);

        cluster.sites.getLast().kill();
        cluster.sites.subList(0, 2).forEach(Site::start);

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void expireCountsWhatASilentStandbyKeepsAfterBudgetsHaveGrown(int voters) {
        Site standby = publishBesideAStandbyThatKeepsAll();
        cluster.sites.subList(0, voters).forEach(Site::start);
        cluster.awaitHealthy();
        standby.kill();
        cluster.world.runFor(2 * SECOND);
        Host tool = new Recoveries(cluster).toolHost(cluster.outside.start("expire"));
        try (ManualExpiry expiry = new ManualExpiry(tool, members, cluster.key(Grant.Role.ADMIN, 0), SECOND)) {
            assertThat(expiry.plan(From.position(3 * SEGMENT_BYTES)).bytes()).isEqualTo(3 * SEGMENT_BYTES);
        }
    }

    @Test
    void budgetsThatGrewUnderAnEarlierReleaseDoNotSpeakForASilentStandby() {
        Site standby = publishBesideAStandbyThatKeepsAll();
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * SECOND);
        upgradeSizeLimits();
        standby.pause();
        cluster.world.runFor(2 * SECOND);

        requireReaderToWaitFor(5, standby::resume);
    }

    @Test
    void standbyThatHasBeenSilentSinceBeforeAnUpgradeIsAwaited() {
        begin(new Disaster(6, 3, false));
        limitBySize(cluster.sites);
        Site standby = addStandby();
        publish(900);
        standby.pause();

        upgradeWithSmallDisks(cluster.sites);

        requireReaderToWaitFor(8, standby::resume);
    }

    @Test
    void silentStandbyOfWhichNoVoterHasARecordIsAwaited() {
        begin(new Disaster(6, 3, false));
        limitBySize(cluster.sites);
        Site standby = addStandby();
        publish(900);
        standby.pause();

        cluster.sites.forEach(Site::kill);
        for (Site site : cluster.sites) {
            site.drive.folder().lose(StreamStart.RELEASED_LIMITS.name());
            startWithSmallDisk(site);
        }

        requireReaderToWaitFor(8, standby::resume);
    }

    @Test
    void voterThatIsDownHoldsUpNoReplayAfterAnUpgrade() {
        begin(new Disaster(6, 3, false));
        limitBySize(cluster.sites);
        publish(900);

        upgradeWithSmallDisks(cluster.sites.subList(0, 2));

        requireReplayOfWhatIsKept();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voterThatIsDownHoldsUpNoReplayAfterAnUpgradeIfTheStartHasGoneForItsAge(boolean hasColdTier) {
        begin(new Disaster(6, 3, hasColdTier, 60 * SECOND));
        publish(600);
        cluster.world.runFor(65 * SECOND);
        publish(hasColdTier ? 2000 : 300);
        cluster.world.runFor(11 * SECOND);
        cluster.sites.forEach(Site::kill);

        for (Site site : cluster.sites.subList(0, 2)) {
            downgradeSizeLimits(site);
            site.start();
        }

        requireReplayOfWhatIsKept();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void founderThatDiesBeforeItHasToldItsLimitHoldsUpNoReplay(int founder) {
        foundWithOneThatTellsNoLimit(founder);

        cluster.sites.get(founder).kill();
        publish(900);

        requireReplayOfWhatIsKept();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void founderThatHasCopiedTheStreamWithoutTellingItsLimitIsAwaited(int founder) {
        foundWithOneThatTellsNoLimit(founder);
        publish(300);
        cluster.world.runFor(2 * SECOND);

        cluster.sites.get(founder).kill();
        publish(600);
        Disaster.Reader reader = cluster.reader(From.START);
        cluster.world.runFor(8 * SECOND);

        assertThat(reader.delivered).isEmpty();
        cluster.sites.get(founder).start();
        assertThat(reader.awaitOrError(writer.acknowledged.lastKey()).error).isNull();
    }

    private void foundWithOneThatTellsNoLimit(int founder) {
        begin(Disaster.foundedWithSizeLimit(site -> {
            site.start();
            if (site.id == founder) {
                site.hold("disk-notary", 60 * SECOND);
            }
        }));
    }

    private void requireReplayOfWhatIsKept() {
        Disaster.Reader reader = cluster.reader(From.START);
        // The cold tier's start is reviewed every 10 s.
        cluster.world.runFor(15 * SECOND);

        assertThat(reader.delivered.keySet())
                .contains(writer.acknowledged.lastKey())
                .doesNotContain(writer.acknowledged.firstKey());
    }

    private void upgradeWithSmallDisks(List<Site> started) {
        cluster.sites.forEach(Site::kill);
        for (Site site : started) {
            downgradeSizeLimits(site);
            startWithSmallDisk(site);
        }
    }

    private void startWithSmallDisk(Site site) {
        Cluster file = cluster.cluster;
        site.start(new Cluster(file.id(), file.nodes(), file.relays(), smallDisk()), StartMode.NORMAL);
    }

    private void upgradeSizeLimits() {
        for (Site site : cluster.sites) {
            site.kill();
            downgradeSizeLimits(site);
            site.start();
            cluster.awaitHealthy();
        }
    }

    private void requireReaderToWaitAfterEnlarging(int voters) {
        Site standby = publishBesideAStandbyThatKeepsAll();
        cluster.sites.subList(0, voters).forEach(Site::start);
        cluster.awaitHealthy();
        standby.pause();
        cluster.world.runFor(2 * SECOND);
        requireReaderToWaitFor(5, standby::resume);
    }

    /** Release 0.2.0 recorded only the voters' limits. */
    private static void downgradeSizeLimits(Site site) {
        Program tool = site.host.start("earlier release");
        var file = site.smallFiles(tool)
                .hintFile(new RecordType<long[]>(
                        StreamStart.RELEASED_LIMITS.name(), Fields::nextLongs, (limits, out) -> out.putLongs(limits)));
        assertThat(file.save(Arrays.copyOf(file.get(), 3))).isTrue();
        tool.kill();
    }
}
