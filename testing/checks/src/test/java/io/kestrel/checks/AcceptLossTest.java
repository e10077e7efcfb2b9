package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Cluster;
import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.Publisher;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.DiskState;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator will do when more than a minority is lost. All times are virtual. */
class AcceptLossTest {
    private Disaster cluster;
    private Writer writer;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staleNodeDoesNotLeadAMajorityOfEmptyDisks(boolean formatsThem) {
        loseTwoDisksWhileNodeTwoIsStale(formatsThem);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void everyoneWhoHeldSomethingThatWasLostIsToldSo() {
        begin(false);
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged);
        Folder copy = settledCopyOf(2);
        List<Reader> live = cluster.readersOnEveryPath(From.START);
        long lost = writer.publish(50).acknowledged.lastKey();
        live.forEach(reader -> reader.awaitOrError(lost));
        long lostNumber = live.getFirst().lastNumber;
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);

        long end = cluster.writer(2).publish(200).acknowledged.lastKey();
        assertThat(writer.publish(3).failures).containsOnly(Failure.LOST);
        assertThat(writer.publisher.state()).isEqualTo(Publisher.State.LOST);
        live.add(cluster.reader(From.position(lost)));
        live.add(cluster.reader(From.number(lostNumber)));
        assertThat(live)
                .allSatisfy(reader -> assertThat(reader.awaitOrError(end).error).contains("was lost"));
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered)
                .containsAllEntriesOf(kept)
                .hasSize(300);
    }

    @Test
    void lateSubscribersShareASweepAcrossALossUnlessTheyHeldSomethingThatWasLost() {
        begin(false);
        Reader early = cluster.new Reader(cluster.relayHost, From.START, List.of());
        Reader misled = cluster.new Reader(cluster.relayHost, From.START, List.of());
        early.awaitOrError(writer.acknowledged.lastKey()).program.pause();
        writer.publish(2000);
        cluster.world.runFor(100 * World.MS);
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged);
        Folder copy = settledCopyOf(2);
        misled.awaitOrError(writer.publish(50).acknowledged.lastKey()).program.pause();
        int held = misled.delivered.size();
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        acceptLossOn(0);
        kept.putAll(cluster.writer(2).publish(2000).acknowledged);
        long end = cluster.writer(3).publish(1).acknowledged.lastKey();

        early.program.resume();
        misled.program.resume();

        assertThat(early.awaitOrError(end).delivered.headMap(end)).isEqualTo(kept);
        assertThat(misled.awaitOrError(end).error).contains("was lost");
        assertThat(misled.delivered).hasSize(held);
        String sweep = Cluster.sweepName(cluster.cluster.relays().getFirst(), 0);
        assertThat(cluster.relay.host().memory().exists(sweep)).isTrue();
    }

    @Test
    void publisherThatLostOnlyItsFenceEndsAndSoDoesItsPredecessor() {
        begin(false);
        Folder copy = settledCopyOf(2);
        Writer successor = cluster.writer(writer.publisher.client());
        cluster.await("it is open", () -> successor.publisher.state() == Publisher.State.OPEN);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);
        cluster.world.runFor(World.SECOND);

        assertThat(writer.publish(1).failures).containsExactly(Failure.LOST);
        assertThat(successor.publish(1).failures).containsExactly(Failure.LOST);
        assertThat(cluster.writer(1).publish(3).publisher.lastSequenced()).isEqualTo(103);
    }

    @Test
    void publisherStaysFencedThoughThatFenceWasLostAndItsSuccessorIsAway() {
        begin(false);
        Folder copy = settledCopyOf(2);
        Writer successor = cluster.writer(writer.publisher.client());
        cluster.await("it is open", () -> successor.publisher.state() == Publisher.State.OPEN);
        successor.program.pause();
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);

        assertThat(writer.publish(1).failures).containsExactly(Failure.LOST);
    }

    @Test
    void publisherThatMissedItsFenceButHasBeenInTouchSinceStaysFencedThoughThatIsLost() {
        begin(false);
        Folder copy = settledCopyOf(2);
        writer.program.pause();
        cluster.world.runFor(11 * World.SECOND);
        Writer successor = cluster.writer(writer.publisher.client());
        cluster.await("it is open", () -> successor.publisher.state() == Publisher.State.OPEN);
        successor.program.pause();
        writer.program.resume();
        cluster.world.runFor(2 * World.SECOND);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);

        assertThat(writer.publish(1).failures).containsExactly(Failure.LOST);
    }

    @Test
    void publisherThatWasCutOffStaysFencedThoughThatFenceWasLostAndItsSuccessorIsAway() {
        begin(false);
        Folder copy = settledCopyOf(2);
        writer.program.pause();
        cluster.world.runFor(11 * World.SECOND);
        Writer successor = cluster.writer(writer.publisher.client());
        cluster.await("it is open", () -> successor.publisher.state() == Publisher.State.OPEN);
        successor.program.pause();
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);
        writer.program.resume();

        assertThat(writer.publish(1).failures).containsExactly(Failure.LOST);
    }

    @Test
    void twinFromBeforeALossDoesNotPassForTheNewTwinThatHasItsGeneration() {
        begin(false);
        Folder copy = settledCopyOf(2);
        PlainClient.Caller old =
                cluster.plainClient(cluster.outside.start("old"), 7).twin(7);
        cluster.await("it is open", old::hasOpened);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        acceptLossOn(0);
        PlainClient.Caller fresh =
                cluster.plainClient(cluster.outside.start("fresh"), 7).twin(7);
        cluster.await("it is open", fresh::hasOpened);

        assertThat(publishOne(old)).isEqualTo(new Outcome.Unknown(1, Failure.LOST.reason()));

        assertThat(old.endedBy()).contains(Failure.LOST);
        assertThat(publishOne(fresh)).matches(it -> it instanceof Outcome.Sequenced done && !done.duplicate());
    }

    @Test
    void publisherStaysEndedThroughLaterCheckpointsAndRestarts() {
        begin(false);
        writer.program.pause();
        site(2).kill();
        site(0).wipe();
        site(1).wipe();
        acceptLossOn(1);
        Writer later = cluster.writer(2).publish(1000);
        cluster.sites.forEach(Site::start);

        writer.program.resume();

        assertThat(later.publish(1).failures).isEmpty();
        assertThat(writer.publish(1).failures).containsExactly(Failure.LOST);
    }

    @Test
    void gatewayThatGoesOnFromLostNumbersIsToldOfTheLoss() {
        begin(false);
        Folder copy = settledCopyOf(2);
        long next = writer.publish(10).publisher.nextSeq();
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        acceptLossOn(0);

        PlainClient.Caller gateway =
                cluster.plainClient(cluster.outside.start("plain"), 1).gateway(1, next);
        gateway.publish(next, new byte[1]);

        cluster.await("it has its outcome", gateway.outcomes.getLast()::isDone);
        assertThat(gateway.outcomes.getLast().join().toString()).contains("skips ahead", "has lost");
    }

    /** The old leader's disk has its predecessor's messages, which nobody acknowledged, under the same numbers and more. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10})
    void publisherIsToldOfItsLostMessagesThoughOthersHaveTheirNumbers(int acknowledged) {
        begin(false);
        Site old = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        List<Site> others =
                cluster.sites.stream().filter(site -> !site.equals(old)).toList();
        others.forEach(Site::kill);
        writer.send(10, 0);
        cluster.world.runFor(20 * World.MS);
        old.kill();
        writer.program.kill();
        others.forEach(Site::start);
        Writer standby = cluster.writer(1);
        cluster.await("it is open", () -> standby.publisher.state() == Publisher.State.OPEN);
        assertThat(standby.publish(acknowledged).publisher.lastSequenced()).isEqualTo(100 + acknowledged);
        others.forEach(Site::wipe);

        acceptLossOn(old.id);
        cluster.world.runFor(World.SECOND);

        assertThat(standby.publish(1).acknowledged).hasSize(acknowledged);
        assertThat(standby.publisher.state()).isEqualTo(Publisher.State.LOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 10})
    void resumedPublisherIsToldOfItsLostMessages(int acknowledged) {
        begin(false);
        Site old = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        List<Site> others =
                cluster.sites.stream().filter(site -> !site.equals(old)).toList();
        others.forEach(Site::kill);
        writer.send(10, 0);
        cluster.world.runFor(20 * World.MS);
        old.kill();
        writer.program.kill();
        others.forEach(Site::start);
        PlainClient.Caller resumed = resume(publishAs(1, acknowledged), 1);
        assertThat(resumed.lastSequenced()).isEqualTo(100 + acknowledged);
        others.forEach(Site::wipe);

        acceptLossOn(old.id);
        cluster.world.runFor(World.SECOND);

        assertThat(publishOne(resumed))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.reason()).contains("has lost"));
    }

    @Test
    void lossIsNotHiddenOrCalledAConflictWhereAnEarlierSessionsMessagesSurvive() {
        begin(false);
        Program first = cluster.outside.start("first session");
        PlainClient.Caller original = cluster.plainClient(first, 7).gateway(7);
        cluster.await("it is open", original::hasOpened);
        Site old = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        List<Site> others =
                cluster.sites.stream().filter(site -> !site.equals(old)).toList();
        others.forEach(Site::kill);
        original.publish(new byte[] {1});
        original.publish(new byte[] {2});
        cluster.world.runFor(20 * World.MS);
        old.kill();
        first.kill();
        others.forEach(Site::start);
        PlainClient.Caller second = resume(original, 7);
        assertThat(publishOne(second).seq()).isOne();
        PlainClient.Caller third = resume(second, 7);
        others.forEach(Site::wipe);

        acceptLossOn(old.id);
        cluster.world.runFor(World.SECOND);

        assertThat(publishOne(third)).isEqualTo(new Outcome.Refused(2, Failure.LOST.reason()));
    }

    /** What survives is either its first fence and all its messages, or nothing of a client that has no messages. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publisherFromBeforeALossCannotBeResumed(boolean hasPublished) {
        begin(false);
        PlainClient.Caller original = hasPublished ? publishAs(7, 3) : null;
        cluster.world.runFor(100 * World.MS);
        Folder copy = settledCopyOf(2);
        PlainClient.Caller resumed = resume(resume(hasPublished ? original : publishAs(7, 0), 7), 7);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);
        cluster.world.runFor(World.SECOND);

        assertThat(publishOne(resumed)).isEqualTo(new Outcome.Refused(hasPublished ? 4 : 1, Failure.LOST.reason()));
        PlainClient.Caller again =
                cluster.plainClient(cluster.outside.start("again"), 7).resume(resumed);
        assertThat(publishOne(again))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.reason()).contains("has lost"));
        assertThat(again.endedBy()).isPresent();
        assertThat(publishAs(7, 1).lastSequenced()).isEqualTo(hasPublished ? 4 : 1);
    }

    @Test
    void subscribersThatHeldNothingThatWasLostCarryOnAndPublishersOpenAgain() {
        begin(false);
        long last = writer.acknowledged.lastKey();
        List<Reader> paused = cluster.readersOnEveryPath(From.START);
        paused.forEach(reader -> reader.awaitOrError(last).program.pause());
        site(2).kill();
        site(0).wipe();
        site(1).wipe();

        acceptLossOn(1);

        paused.forEach(reader -> reader.program.resume());
        assertThat(writer.publish(1).failures).containsExactly(Failure.LOST);
        Writer reopened = cluster.writer(1).publish(100);
        writer.acknowledged.putAll(reopened.acknowledged);
        long end = writer.acknowledged.lastKey();

        assertThat(reopened.failures).isEmpty();
        assertThat(reopened.publisher.lastSequenced()).isEqualTo(200);
        assertThat(end - last).isGreaterThan(1L << 44);
        assertThat(paused)
                .allSatisfy(
                        reader -> assertThat(reader.awaitOrError(end).delivered).isEqualTo(writer.acknowledged));
        assertThat(cluster.reader(From.position(end)).awaitOrError(end).delivered)
                .containsOnlyKeys(end);
    }

    @Test
    void tailThatTheLastCopyDoesNotKnowToBeCommittedIsKeptUnderNewPositions() {
        cluster = new Disaster(1, 3, false);
        writer = cluster.writer(1).publish(100);
        Folder copy = settledCopyOf(2);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);

        acceptLossOn(0);

        long end = cluster.writer(2).publish(1).acknowledged.lastKey();
        Map<Long, String> kept =
                cluster.reader(From.START).awaitOrError(end).delivered.headMap(end);
        assertThat(kept.values()).containsExactlyElementsOf(writer.acknowledged.values());
        assertThat(kept).doesNotContainKey(writer.acknowledged.lastKey());
    }

    @Test
    void diskOfTheOldHistoryCannotJoinEvenWithAHigherEpoch() {
        begin(false);
        Folder stale = settledCopyOf(2);
        for (int round = 0; round < 5; round++) {
            cluster.sites.forEach(Site::start);
            writer.publish(20);
        }
        Folder newest = settledCopyOf(0);
        site(0).wipe();
        site(1).wipe();
        site(2).comeBackWith(stale);
        site(1).start();
        site(2).start(cluster.cluster, StartMode.ACCEPT_LOSS);
        Writer later = cluster.writer(2).publish(10);

        site(0).comeBackWith(newest);
        site(0).start();
        cluster.await("it stops", () -> !site(0).runs());

        assertThat(site(0).lastWords).contains("new history", "keep this folder");
        site(0).wipe();
        site(0).start();
        cluster.awaitHealthy();
        site(2).kill();
        long end = later.publish(10).acknowledged.lastKey();
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered)
                .containsAllEntriesOf(later.acknowledged)
                .hasSize(120);
    }

    @Test
    void flagChangesNothingWhereNothingIsLost() {
        begin(true);
        site(1).start(cluster.cluster, StartMode.ACCEPT_LOSS);
        writer.publish(100);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));

        acceptLossOn(2);

        assertThat(writer.publish(10).failures).isEmpty();
        assertThat(cluster.sites).allMatch(site -> site.state().history() == 0);
    }

    @Test
    void clusterOfOldCopiesStopsBehindItsColdTierAndGoesOnFromThat() {
        restoreOldCopiesEverywhere();
        long storedEnd = (long) cluster.bucket.objects().size() / 2 * Disaster.SEGMENT_BYTES;

        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();

        assertThat(cluster.sites)
                .filteredOn(site -> !site.runs())
                .singleElement()
                .satisfies(site -> assertThat(site.lastWords).contains("cold tier", "--accept-loss"));
        cluster.sites.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();
        acceptLossOn(1);
        long end = cluster.writer(2).publish(2000).acknowledged.lastKey();
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered)
                .containsAllEntriesOf(writer.acknowledged.headMap(storedEnd));
    }

    @Test
    void lossIsNotAcceptedOverAColdTierWithAnotherSegmentSize() {
        restoreOldCopiesEverywhere();
        cluster.sites.forEach(Site::wipe);
        Cluster old = cluster.cluster;
        Settings wrong = Disaster.settings(true, Long.MAX_VALUE, 4 * Disaster.SEGMENT_BYTES);

        site(1).start(new Cluster(old.id(), old.nodes(), old.relays(), wrong), StartMode.ACCEPT_LOSS);

        assertThat(site(1).lastWords).contains("segments of " + Disaster.SEGMENT_BYTES + " bytes");
    }

    @Test
    void storeThatIsOutDelaysTheProofButNotTheElection() {
        restoreOldCopiesEverywhere();
        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();

        cluster.bucket.heal();

        cluster.await(
                "no majority is left",
                () -> cluster.sites.stream().filter(Site::runs).count() < 2);
        acceptLossOn(0);
        assertThat(cluster.writer(2).publish(10).failures).isEmpty();
    }

    @Test
    void nodesWhoseFilesListOtherMembersNeverWorkTogether() {
        begin(false);
        List<Long> five = new ArrayList<>(cluster.cluster.nodes());
        five.addAll(List.of(cluster.outside.address(7000), cluster.outside.address(7100)));
        site(1).start(fileListing(five), StartMode.NORMAL);
        assertThat(site(1).lastWords).contains("3 members", "lists 5");

        site(2).kill();
        site(1).start(fileListing(List.of(five.get(0), five.get(1), five.get(3))), StartMode.NORMAL);
        cluster.world.runFor(World.SECOND);
        cluster.requireNoLeaderForAWhile();

        site(1).start();
        assertThat(writer.publish(10).failures).isEmpty();
    }

    @Test
    void diskThatIsKnownToBeOldCannotBeVouchedFor() {
        begin(false);
        Folder old = settledCopyOf(1);
        writer.publish(10);
        settledCopyOf(1);
        site(1).kill();
        site(1).drive.replace(old);

        site(1).start(cluster.cluster, StartMode.TRUST_DISK);

        assertThat(site(1).lastWords).contains("cannot be trusted");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("loss.seeds", 40));
    }

    /** Each disaster leaves a majority of empty disks, and copies of any age and history on the rest. */
    @ParameterizedTest
    @MethodSource("seeds")
    void oneDisasterAfterAnotherUsesNoPositionTwiceAndLeavesNobodyWaiting(long seed) {
        cluster = new Disaster(seed, seed % 3 == 0 ? 5 : 3, seed % 2 == 0);
        World world = cluster.world;
        List<Reader> readers = new ArrayList<>();
        for (int client = 1; client <= 3; client++) {
            readers.addAll(cluster.readersOnEveryPath(world.oneOf(List.of(From.START, From.LIVE))));
            writer = cluster.writer(client).publish(world.random().nextInt(1, 300));
            List<Folder> copies = cluster.sites.stream().map(Site::backUp).toList();
            writer.publish((int) world.spread(1, 1500));
            readers.stream().filter(_ -> world.chance(0.2)).forEach(reader -> reader.program.pause());
            List<Site> shuffled = new ArrayList<>(cluster.sites);
            Collections.shuffle(shuffled, world.random());
            shuffled.forEach(site -> site.comeBackWith(world.chance(0.5) ? copies.get(site.id) : site.backUp()));
            shuffled.subList(0, world.random().nextInt(shuffled.size() / 2, shuffled.size()) + 1)
                    .forEach(Site::wipe);
            Site flagged = world.oneOf(shuffled);
            for (Site site : shuffled) {
                boolean hasFlag = site == flagged || world.chance(0.3);
                site.start(cluster.cluster, hasFlag ? StartMode.ACCEPT_LOSS : StartMode.NORMAL);
                world.runFor(world.spread(1, 500 * World.MS));
            }
            cluster.awaitHealthy();
            assertThat(cluster.sites)
                    .allMatch(site -> site.runs() && site.state().disk() == DiskState.INTACT);
            assertThat(writer.publish(5).failures).containsOnly(Failure.LOST);
            requireOrdinaryFaultsAreSurvived(100 + client, readers);
        }
    }

    private void requireOrdinaryFaultsAreSurvived(int client, List<Reader> readers) {
        Writer later = cluster.writer(client).publish(100);
        cluster.await(
                "all are level",
                () -> cluster.sites.stream().allMatch(site -> site.state().durable() > later.acknowledged.lastKey()));
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        cluster.world.oneOf(cluster.sites).wipe();
        cluster.sites.forEach(Site::start);
        readers.forEach(reader -> reader.program.resume());
        cluster.awaitHealthy();
        cluster.world.runFor(World.SECOND);
        long end = later.publish(1).acknowledged.lastKey();
        TreeMap<Long, String> stream = cluster.reader(From.START).awaitOrError(end).delivered;
        assertThat(stream).containsAllEntriesOf(later.acknowledged);
        for (Reader reader : readers) {
            if (reader.awaitOrError(end).error == null) {
                assertThat(reader.delivered).isEqualTo(stream.tailMap(reader.delivered.firstKey()));
            } else {
                assertThat(reader.error).contains("was lost");
            }
        }
    }

    private void begin(boolean hasColdTier) {
        cluster = new Disaster(1, 3, hasColdTier);
        writer = cluster.writer(1).publish(100);
        // Until a marker says that they are committed, a lone copy of them could not keep their positions.
        cluster.world.runFor(100 * World.MS);
    }

    private PlainClient.Caller publishAs(int client, int count) {
        PlainClient.Caller gateway =
                cluster.plainClient(cluster.outside.start("gateway"), client).gateway(client);
        cluster.await("it is open", gateway::hasOpened);
        for (int i = 0; i < count; i++) {
            assertThat(publishOne(gateway)).isInstanceOf(Outcome.Sequenced.class);
        }
        return gateway;
    }

    private PlainClient.Caller resume(PlainClient.Caller earlier, int client) {
        PlainClient.Caller resumed =
                cluster.plainClient(cluster.outside.start("resumed"), client).resume(earlier);
        cluster.await("it is open", resumed::hasOpened);
        return resumed;
    }

    private Outcome publishOne(PlainClient.Caller gateway) {
        gateway.publish(new byte[1]);
        cluster.await("it has its outcome", gateway.outcomes.getLast()::isDone);
        return gateway.outcomes.getLast().join();
    }

    private void loseTwoDisksWhileNodeTwoIsStale(boolean formatsThem) {
        begin(false);
        site(2).kill();
        writer.publish(100);
        for (Site lost : List.of(site(0), site(1))) {
            lost.wipe();
            if (formatsThem) {
                lost.format();
            }
        }
        cluster.sites.forEach(Site::start);
    }

    private void restoreOldCopiesEverywhere() {
        begin(true);
        List<Folder> copies = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(400);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(site -> site.comeBackWith(copies.get(site.id)));
    }

    private void acceptLossOn(int id) {
        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site.id == id ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        cluster.awaitHealthy();
        assertThat(cluster.sites).allMatch(Site::runs);
    }

    private Folder settledCopyOf(int id) {
        cluster.await(
                "it has all",
                () -> site(id).state().commit() > writer.acknowledged.lastKey()
                        && site(id).state().durable() > writer.acknowledged.lastKey());
        return site(id).backUp();
    }

    private Cluster fileListing(List<Long> nodes) {
        return new Cluster(cluster.cluster.id(), nodes, List.of(), cluster.cluster.settings());
    }

    private Site site(int id) {
        return cluster.sites.get(id);
    }
}
