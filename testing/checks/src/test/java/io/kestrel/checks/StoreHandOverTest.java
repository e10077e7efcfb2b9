package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.ownership.StoreClaims.Heir;
import io.kestrel.server.ownership.StoreInUseCheck;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.TraceLogging;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new history changes only its own objects in the cold store, until an operator hands it the rest. */
class StoreHandOverTest extends LossScenario {
    private static final long SHORT_RETENTION_NS = 10 * SECOND;

    @Test
    void drillThatPublishesAndExpiresChangesNoObjectOfTheRealClusters() {
        beginAndStop();
        Map<String, byte[]> before = Map.copyOf(cluster.bucket.objects());

        Disaster drill = runDrill(SHORT_RETENTION_NS);
        String firstOwn = firstIndexOf(drill);
        publishUntilGone(drill, firstOwn);

        assertThat(cluster.bucket.objects()).containsAllEntriesOf(before);
        assertThat(cluster.bucket.objects().keySet())
                .allMatch(name ->
                        before.containsKey(name) || name.contains(hexId(drill)) || name.equals(StoreInUseCheck.NAME));
    }

    @Test
    void realClusterThatWasStoppedDuringADrillGoesOnAndSaysSo() {
        beginAndStop();
        Disaster drill = runDrill(Long.MAX_VALUE);

        returnToTheRealCluster();

        requireWholeStreamAfter(400);
        cluster.await("the gauge shows it", () -> awaitsClaim(cluster));
        assertThat(cluster.trace).anyMatch(line -> line.contains("began history " + drill.historyId()));
    }

    @Test
    void rebootedNodesTakeNoMessageBesideALaterHistoryUntilTheOperatorChooses() {
        beginAndStop();
        cluster.sites.forEach(site -> site.host.losePower());
        runDrill(Long.MAX_VALUE);

        returnToTheRealCluster();
        Disaster.Writer held = cluster.writer(7);
        cluster.world.runFor(12 * SECOND);
        held.send(1, 10);
        cluster.world.runFor(3 * SECOND);
        assertThat(held.acknowledged).isEmpty();
        assertThat(awaitsClaim(cluster)).isTrue();
        held.program.kill();

        cluster.storeCommands().claim(false, new Heir(0, true));

        cluster.await("the gauge clears", () -> !awaitsClaim(cluster));
        requireWholeStreamAfter(400);
    }

    /** With one message, the real cluster uploads no segment that would show that it went on. */
    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void restoreAfterADrillAsksWhichHistoryIsRealAndServesOnlyThat(int publishedSince) {
        beginAndStop();
        Disaster drill = runDrill(Long.MAX_VALUE);
        returnToTheRealCluster();
        requireWholeStreamAfter(publishedSince);
        cluster.world.runFor(6 * SECOND);
        cluster.sites.forEach(Site::wipe);

        flag(0);
        assertThat(site(0).lastWords).contains("claim-store --history");
        assertThatThrownBy(() -> cluster.storeCommands().claim(false, new Heir(12345, true)))
                .hasMessageContaining("no record of history 12345");
        requireRestoreOfTheFirstHistoryOnceNamed(drill);
    }

    @Test
    void restoreAfterADrillAsksWhichHistoryIsRealThoughTheRealClusterNeverRanAgain() {
        beginAndStop();
        Disaster drill = runDrill(Long.MAX_VALUE);
        TraceLogging.sendTo(cluster.world);
        cluster.sites.forEach(Site::wipe);

        flag(0);

        assertThat(site(0).lastWords).contains("claim-store --history", Long.toString(drill.historyId()));
        requireRestoreOfTheFirstHistoryOnceNamed(drill);
    }

    @Test
    void secondRestoreAsksIfTheFirstWasNeverHandedTheStoreAndThenKeepsItsMessages() {
        beginAndStop();
        cluster.operatorNamesOwnHistory = false;
        acceptTheLossOfEveryDisk();
        long history = cluster.historyId();
        Disaster.Writer later = cluster.writer(2).publish(400);
        later.program.kill();
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        Map<String, byte[]> before = Map.copyOf(cluster.bucket.objects());

        flag(0);

        assertThat(site(0).lastWords).contains("claim-store --history", Long.toString(history));
        assertThat(cluster.bucket.objects()).isEqualTo(before);
        cluster.storeCommands().claim(false, new Heir(history, true));
        acceptTheLossOfEveryDisk();
        long stored = later.acknowledged.lowerKey(later.acknowledged.lastKey() - 2 * Disaster.SEGMENT_BYTES);
        assertThat(cluster.reader(From.START).awaitOrError(stored).delivered)
                .containsAllEntriesOf(later.acknowledged.headMap(stored, true));
    }

    @Test
    void inheritedObjectsAreAnnouncedUntilTheHandOverAndExpireAfterIt() {
        cluster = new Disaster(1, 3, true, SHORT_RETENTION_NS);
        cluster.writer(1).publish(1000).program.kill();
        cluster.world.runFor(SECOND);
        acceptTheLossOfEveryDisk();
        cluster.writer(2).publish(1000).program.kill();
        publishUntilGone(cluster, firstIndexOf(cluster));
        assertThat(cluster.bucket.objects()).containsKey(Index.name(0));
        assertThat(awaitsClaim(cluster)).isTrue();
        assertThat(cluster.trace).anyMatch(line -> line.contains("has not been handed to history"));
        // A replay that starts in the very moment of an expiry may rightly be overtaken by it.
        Disaster.Writer latest = cluster.writer(8).publish(1);
        latest.program.kill();
        Disaster.Reader early = cluster.reader(From.START).awaitOrError(latest.acknowledged.lastKey());
        assertThat(early.error)
                .matches(error -> error == null || (error.contains("has expired") && !early.delivered.isEmpty()));
        cluster.await(
                "every node has heard of the expiry",
                () -> cluster.sites.stream().allMatch(site -> site.counter(Counter.COLD_START) > 0));
        requireReplayFromTheStart();

        cluster.handStoreOver();
        cluster.world.runFor(20 * SECOND);

        assertThat(cluster.bucket.objects().keySet()).noneMatch(name -> Index.segmentOf(name) >= 0);
        assertThat(awaitsClaim(cluster)).isFalse();
        requireReplayFromTheStart();
    }

    @Test
    void hostsThatWereGivenUpChangeNothingAndStopOnceTheStoreIsHandedOver() {
        beginAndStop();
        Disaster restored = runDrill(Long.MAX_VALUE);
        restored.handStoreOver();
        restored.world.runFor(11 * SECOND);
        Map<String, byte[]> before = Map.copyOf(cluster.bucket.objects());

        TraceLogging.sendTo(cluster.world);
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(20 * SECOND);

        assertThat(cluster.hasLeader()).isFalse();
        assertThat(cluster.bucket.objects()).isEqualTo(before);
    }

    private void requireRestoreOfTheFirstHistoryOnceNamed(Disaster drill) {
        cluster.storeCommands().claim(false, new Heir(0, true));
        acceptTheLossOfEveryDisk();

        long next = cluster.writer(8).publish(1).acknowledged.firstKey();
        SortedMap<Long, String> restored =
                cluster.reader(From.START).awaitOrError(next).delivered.headMap(next);
        assertThat(restored).isEqualTo(writer.acknowledged.headMap(restored.lastKey(), true));
        assertThat(restored.lastKey()).isGreaterThan(writer.acknowledged.lastKey() - 2 * Disaster.SEGMENT_BYTES);
        assertThat(next)
                .as("far beyond the drill, whatever the clocks say")
                .isGreaterThan(drill.historyId() + (1L << 49));
    }

    private void beginAndStop() {
        begin(1, true);
        writer.publish(1000).program.kill();
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::kill);
    }

    /** Restores on spare hosts that have the real ones' names, and publishes there. The two have only the store in common. */
    private Disaster runDrill(long retentionNs) {
        Disaster drill = new Disaster(1, 3, true, retentionNs);
        drill.sites.forEach(Site::wipe);
        drill.world.runFor(cluster.world.nowNs());
        drill.bucket.shareObjectsOf(cluster.bucket);
        drill.sites.forEach(site -> site.start(drill.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        drill.awaitHealthy();
        drill.writer(5).publish(1000).program.kill();
        drill.world.runFor(SECOND);
        return drill;
    }

    private void returnToTheRealCluster() {
        TraceLogging.sendTo(cluster.world);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }

    private void requireWholeStreamAfter(int messages) {
        Disaster.Writer later = cluster.writer(2).publish(messages);
        later.program.kill();
        assertThat(later.acknowledged).hasSize(messages);
        writer.acknowledged.putAll(later.acknowledged);
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
    }

    private void requireReplayFromTheStart() {
        Disaster.Writer latest = cluster.writer(9).publish(1);
        latest.program.kill();
        assertThat(cluster.reader(From.START).awaitOrError(latest.acknowledged.lastKey()).error)
                .isNull();
    }

    private static void publishUntilGone(Disaster from, String name) {
        from.sites.forEach(Site::restartWithRetentionConfirmed);
        Disaster.Writer gateway = from.writer(6);
        for (int second = 0; second < 60 && from.bucket.objects().containsKey(name); second++) {
            gateway.publish(50);
            from.world.runFor(SECOND);
        }
        gateway.program.kill();
        assertThat(from.bucket.objects()).doesNotContainKey(name);
    }

    private static String firstIndexOf(Disaster history) {
        return history.bucket.objects().keySet().stream()
                .filter(name -> name.endsWith(hexId(history) + ".index"))
                .sorted()
                .findFirst()
                .orElseThrow();
    }

    private static String hexId(Disaster history) {
        return HexFormat.of().toHexDigits(history.historyId());
    }

    private static boolean awaitsClaim(Disaster nodes) {
        return nodes.sites.stream().anyMatch(site -> site.state().counters().get(Counter.COLD_STORE_AWAITS_CLAIM) == 1);
    }
}
