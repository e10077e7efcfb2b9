package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Expiry;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.OfferDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that is formatted again uses the same positions for another stream, and nobody takes the one for the other. */
class StreamIdTest extends LossScenario {
    private final List<Long> delivered = new ArrayList<>();
    private final List<String> errors = new ArrayList<>();
    private Subscriber subscriber;

    @Test
    void formattingDrawsANewIdAndAnAcceptedLossKeepsIt() {
        begin(1, false);
        long first = site(0).state().streamId();
        List.of(site(1), site(2)).forEach(Site::wipe);
        site(2).start();
        flag(1);
        cluster.writer(2).publish(1);
        cluster.world.runFor(SECOND);
        assertThat(cluster.sites).allMatch(site -> site.state().streamId() == first);

        formatAgain();

        assertThat(cluster.writer(3).publish(1).acknowledged.firstKey()).isLessThan(Disaster.SEGMENT_BYTES);
        assertThat(site(0).state().streamId()).isPositive().isNotEqualTo(first);
    }

    @Test
    void publisherOfTheFirstStreamIsEndedAndGetsNothingIntoTheSecond() {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        writer.send(5, 10);

        formatAgain();

        cluster.await(
                "it is ended", () -> writer.publisher.state() == Publisher.State.LOST && writer.failures.size() == 5);
        assertThat(writer.failures).as("they may be in the first stream").noneMatch(failure -> failure.isRefusal());
        Writer next = cluster.writer(1).publish(1);
        assertThat(cluster.reader(From.START).awaitOrError(next.acknowledged.lastKey()).delivered)
                .isEqualTo(next.acknowledged);
    }

    @Test
    void publisherOfAStreamWithoutAnIdIsEndedByAFormat() {
        begin(1, false);
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(site -> flag(site.id));
        cluster.awaitHealthy();
        Writer later = cluster.writer(2).publish(5);

        formatAgain();

        cluster.await("it is ended", () -> later.publisher.state() == Publisher.State.LOST);
    }

    @Test
    void publisherOutlivesAFoundingThatWasNeverCommitted() {
        begin(1, false);
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.forgetStream();
        cluster.sites.forEach(Site::start);
        Writer early = cluster.writer(2);
        cluster.trace.clear();
        while (cluster.trace.stream().noneMatch(line -> line.contains("leads epoch"))) {
            cluster.world.runFor(SECOND / 100_000);
        }
        cluster.sites.forEach(site -> site.hold("disk-", 60 * SECOND));
        cluster.world.runFor(SECOND / 2);
        assertThat(early.publisher.state()).isEqualTo(Publisher.State.OPENING);

        formatAgain();

        cluster.await("it is answered", () -> early.publisher.state() != Publisher.State.OPENING);
        assertThat(early.publisher.state()).isEqualTo(Publisher.State.OPEN);
        assertThat(early.publish(1).acknowledged).hasSize(1);
    }

    /** The seeds vary which nodes lead, and so the order in which the two calls are read. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void publisherOutlivesALateCallFromAFoundingThatWasNeverCommitted(int seed) {
        begin(seed, false);
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.forgetStream();
        betweenNodes(cluster.fabric::cut);
        cluster.sites.forEach(Site::start);
        Writer early = cluster.writer(2);
        cluster.world.runFor(SECOND);
        early.program.pause();
        cluster.trace.clear();
        betweenNodes(cluster.fabric::mend);
        Predicate<Site> leads =
                site -> cluster.trace.stream().anyMatch(line -> line.contains("Node " + site.id + " leads epoch"));
        while (cluster.sites.stream().noneMatch(leads)) {
            cluster.world.runFor(10 * US);
        }
        betweenNodes(cluster.fabric::cut);
        Site first = cluster.sites.stream().filter(leads).findAny().orElseThrow();
        cluster.world.runFor(10 * MS);
        first.wipe();
        first.format();
        betweenNodes(cluster.fabric::mend);
        first.start();
        cluster.awaitHealthy();

        early.program.resume();

        assertThat(early.publish(1).acknowledged).hasSize(1);
    }

    @Test
    void operatorReadsFromOneNodeWithoutAMajorityThoughALossWasOnceAccepted() {
        begin(1, false);
        writer.program.kill();
        List.of(site(1), site(2)).forEach(Site::wipe);
        site(2).start();
        flag(1);
        Writer later = cluster.writer(2).publish(1);
        cluster.world.runFor(SECOND);
        List.of(site(0), site(1)).forEach(Site::kill);
        cluster.world.runFor(5 * SECOND);

        subscribeAsOperator(0, 1, 2);
        cluster.world.runFor(5 * SECOND);

        assertThat(delivered).containsAll(writer.acknowledged.keySet()).endsWith(later.acknowledged.lastKey());
    }

    @Test
    void lossIsNotAcceptedBetweenFoldersOfTwoStreams() {
        begin(1, false);
        writer.program.kill();
        Folder longer = site(2).backUp();
        formatAgain();
        cluster.writer(2).publish(5);
        cluster.world.runFor(SECOND);
        site(0).wipe();
        site(1).comeBackWith(site(1).backUp());
        site(2).comeBackWith(longer);

        List.of(site(1), site(2)).forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.fromBackup()));
        flag(0);
        cluster.world.runFor(25 * SECOND);

        assertThat(cluster.historyId()).isZero();
        assertThat(cluster.trace).anyMatch(line -> line.contains("hold different streams"));
    }

    @Test
    void formattedNodeKeepsNoRecordOfExpiryFromANodeOfTheFirstStream() {
        cluster = new Disaster(1, 3, false, SECOND);
        writer = cluster.writer(1).publish(1000);
        cluster.world.runFor(10 * SECOND);
        assertThat(recordedExpiry(site(2))).isPositive();
        writer.program.kill();
        List<Site> early = List.of(site(0), site(1));

        early.forEach(Site::wipe);
        early.forEach(Site::format);
        early.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);
        site(2).wipe();
        site(2).format();
        site(2).start();
        cluster.awaitHealthy();
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.sites).allMatch(site -> recordedExpiry(site) == 0);
    }

    private static long recordedExpiry(Site site) {
        Program tool = site.host.start("reader");
        Long end = site.smallFiles(tool).open(Expiry.TYPE).read();
        tool.kill();
        return end == null ? 0 : end;
    }

    private void betweenNodes(BiConsumer<Machine, Machine> action) {
        cluster.sites.forEach(from -> cluster.sites.forEach(to -> action.accept(from.host, to.host)));
    }

    @Test
    void connectionThatHasAskedNothingDoesNotWaitForTheFirstStreamsEpoch() {
        begin(1, false);
        for (int election = 0; election < 4; election++) {
            cluster.sites.forEach(Site::start);
            cluster.world.runFor(SECOND);
        }
        Program program = cluster.outside.start("idle");
        Network network = program.host().networks().get();
        Connection idle = new Connection(
                program.host(),
                network,
                cluster.cluster,
                cluster.key(Grant.Role.PUBLISH, 2),
                Connection.Options.DEFAULTS);
        Rig.run(program, network, idle::poll);
        cluster.world.runFor(SECOND);

        formatAgain();
        Publisher late = idle.publisher(2, writer);

        cluster.await("it is ended", () -> late.state() == Publisher.State.LOST);
    }

    @Test
    void runningSubscribersAreToldAtOnceOnEveryPath() {
        begin(1, false);
        List<Reader> readers = cluster.readersOnEveryPath(From.LIVE);
        cluster.world.runFor(SECOND);

        formatAgain();
        cluster.world.runFor(3 * SECOND);

        assertThat(readers).allSatisfy(reader -> assertThat(reader.error).contains("formatted again"));
    }

    /** A gateway that sends messages of one size gets the same positions in both streams. */
    @Test
    void subscriberThatSavedItsStreamsIdIsNotGivenTheSecondStreamAtItsPosition() {
        begin(1, false);
        long first = site(0).state().streamId();
        formatAgain();
        long position = cluster.writer(2).publish(10).acknowledged.lastKey();

        subscribe(first, position, List.of());
        cluster.world.runFor(SECOND);

        requireOnlyTheError();
    }

    /** Such a subscriber reads the source's offer and the answer to its search in one poll. */
    @Test
    void subscriberOnABusyHostIsNotGivenTheSecondStreamAtItsSavedPosition() {
        begin(1, false);
        long first = site(0).state().streamId();
        formatAgain();
        long position = cluster.writer(2).publish(10).acknowledged.lastKey();

        Program busy = subscribe(first, position, List.of(cluster.cluster.feedAddress(0)));
        for (int turn = 0; turn < 200 && busy.isAlive(); turn++) {
            busy.pause();
            cluster.world.runFor(5 * MS);
            busy.resume();
            cluster.world.runFor(50 * US);
        }

        requireOnlyTheError();
    }

    @Test
    void subscriberThatMissesTheFirstOffersIsNotGivenTheSecondStreamAtItsSavedPosition() {
        begin(1, false);
        long first = site(0).state().streamId();
        formatAgain();
        long position = cluster.writer(2).publish(10).acknowledged.lastKey();
        loseOffersForAWhile(site(0).host, cluster.cluster.feedAddress(0));

        subscribe(first, position, List.of(cluster.cluster.feedAddress(0)));
        cluster.world.runFor(SECOND);

        requireOnlyTheError();
        assertThat(subscriber.isLocated())
                .as("Kestrel.subscribe would have returned")
                .isFalse();
    }

    /** The subscriber has read no batch, so no checksum ties it to the first stream. */
    @Test
    void relayThatHasTurnedToTheSecondStreamDoesNotAnswerALateDemandForTheFirst() {
        cluster = new Disaster(1, 3, false);
        cluster.world.runFor(SECOND);
        long relay = cluster.cluster.relays().getFirst();
        Program program = subscribe(site(0).state().streamId(), 0, List.of(relay));
        List<Datagram> demands = new ArrayList<>();
        cluster.fabric.tap(datagram -> {
            if (datagram.to() == relay && subscriber.isLocated()) {
                cluster.fabric.setBlocked(cluster.outside, relay, true);
                demands.add(datagram);
            }
        });
        cluster.await("it has asked for the stream", () -> !demands.isEmpty());
        program.pause();
        assertThat(subscriber.position()).isZero();
        cluster.fabric.tap(_ -> {});
        cluster.fabric.setBlocked(cluster.outside, relay, false);

        formatAgain();
        cluster.writer(2).publish(10);
        cluster.world.runFor(SECOND);
        loseOffersForAWhile(cluster.relayHost, relay);
        demands.forEach(demand -> cluster.fabric.deliver(demand, 0));
        cluster.world.runFor(10 * MS);
        program.resume();
        cluster.world.runFor(3 * SECOND);

        requireOnlyTheError();
    }

    @Test
    void subscriberTakesNothingFromANodeWhoseLastOfferNamedNoStreamYet() {
        begin(1, false);
        long feed = cluster.cluster.feedAddress(0);
        subscribe(site(0).state().streamId(), 0, List.of(feed));
        cluster.await("it has found its place", subscriber::isLocated);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.forgetStream();
        site(0).start();
        cluster.world.runFor(SECOND);

        List.of(site(1), site(2)).forEach(Site::start);
        cluster.await("a leader is elected", cluster::hasLeader);
        loseOffersForAWhile(site(0).host, feed);
        cluster.world.runFor(SECOND);

        requireOnlyTheError();
        assertThat(subscriber.position()).as("it has read no batch").isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void folderOfTheFirstStreamNeitherLeadsNorJoinsTheSecond(boolean keepsItsWitness) {
        begin(1, false);
        for (int election = 0; election < 3; election++) {
            cluster.sites.forEach(Site::start);
            writer.publish(300);
        }
        writer.program.kill();
        cluster.world.runFor(SECOND);
        site(2).kill();
        long first = site(2).state().streamId();
        Folder old = site(2).backUp();
        Machine.Uptime host = site(2).host.uptime();
        formatAgain();
        Writer second = cluster.writer(2).publish(100);
        cluster.world.runFor(SECOND);

        site(2).comeBackWith(old);
        if (keepsItsWitness) {
            site(2).host.resume(host);
        }
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);

        assertThat(second.publish(100).failures).isEmpty();
        assertThat(cluster.reader(From.START).awaitOrError(second.acknowledged.lastKey()).delivered)
                .isEqualTo(second.acknowledged);
        List<Long> oldFolderFirst =
                Stream.of(2, 0, 1).map(cluster.cluster::feedAddress).toList();
        assertThat(cluster.new Reader(cluster.outside, From.START, oldFolderFirst)
                        .awaitOrError(second.acknowledged.lastKey())
                        .delivered)
                .isEqualTo(second.acknowledged);
        assertThat(site(2).state().streamId()).isEqualTo(first);
        assertThat(site(2).state().leader()).isNegative();
        assertThat(cluster.trace).anyMatch(line -> line.contains("Refusing node 2: its folder is of stream"));
    }

    @Test
    void newSubscriberDoesNotSettleOnAFolderOfTheFirstStreamThatAnswersBeforeTheCluster() {
        begin(1, false);
        writer.program.kill();
        cluster.world.runFor(SECOND);

        site(2).kill();
        Folder old = site(2).backUp();
        Machine.Uptime host = site(2).host.uptime();
        formatAgain();
        Writer second = cluster.writer(2).publish(100);
        site(2).comeBackWith(old);
        site(2).host.resume(host);
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);
        for (Site site : List.of(site(0), site(1))) {
            cluster.fabric.cut(site.host, cluster.outside);
            cluster.world.after(50 * MS, () -> cluster.fabric.mend(site.host, cluster.outside));
        }

        subscribeAsOperator(2, 0, 1);
        cluster.world.runFor(SECOND);

        assertThat(subscriber.streamId()).isEqualTo(site(0).state().streamId());
        assertThat(delivered).containsExactlyElementsOf(second.acknowledged.keySet());
    }

    @Test
    void newSubscriberTakesNothingFromAnOldFolderThatHasMetNoPeerUnlessItNamesOnlyThatNode() {
        begin(1, false);
        writer.program.kill();
        cluster.world.runFor(SECOND);
        site(2).kill();
        Folder old = site(2).backUp();
        Machine.Uptime host = site(2).host.uptime();
        formatAgain();
        Writer second = cluster.writer(2).publish(100);
        site(2).comeBackWith(old);
        site(2).host.resume(host);
        List.of(site(0), site(1)).forEach(Site::pause);
        site(2).start();

        subscribeAsOperator(2, 0, 1);
        cluster.world.runFor(5 * SECOND);
        assertThat(delivered).isEmpty();

        List.of(site(0), site(1)).forEach(Site::resume);
        cluster.world.runFor(5 * SECOND);
        assertThat(delivered).containsExactlyElementsOf(second.acknowledged.keySet());

        delivered.clear();
        subscribeAsOperator(2);
        cluster.world.runFor(SECOND);
        assertThat(delivered).containsExactlyElementsOf(writer.acknowledged.keySet());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publisherThatOnlyAsksForTheTimeIsEndedByAnAcceptedLoss(boolean asksFirst) {
        begin(1, false);
        writer.publisher.requestTime(asksFirst ? Long.MAX_VALUE / 2 : Publisher.NO_TIME);
        List.of(site(1), site(2)).forEach(Site::wipe);
        site(2).start();
        flag(1);
        cluster.writer(2).publish(1);
        cluster.world.runFor(5 * SECOND);

        if (!asksFirst) {
            writer.publisher.requestTime(1);
        }

        cluster.await("it is ended", () -> writer.publisher.state() == Publisher.State.LOST);
    }

    @Test
    void newSubscriberThatNamesItsStreamTakesNoHistoryThatWasGivenUp() {
        begin(1, false);
        cluster.world.runFor(SECOND);
        Folder backup = site(0).backUp();
        List<Long> expected = new ArrayList<>(writer.acknowledged.keySet());
        writer.publish(10).program.kill();
        cluster.world.runFor(SECOND);
        site(2).kill();
        site(1).wipe();
        site(0).comeBackWith(backup);
        site(1).start();
        site(0).start(cluster.cluster, StartMode.ACCEPT_LOSS.fromBackup());
        cluster.awaitHealthy();
        expected.addAll(cluster.writer(2).publish(2).acknowledged.keySet());
        cluster.world.runFor(SECOND);
        site(1).kill();
        cluster.world.runFor(2 * SECOND);
        site(2).start();
        cluster.world.runFor(3 * SECOND);

        subscribeAsOperator(2, 0, 1);
        subscriber.keepToStream(site(0).state().streamId());
        cluster.world.runFor(5 * SECOND);

        assertThat(delivered).isEqualTo(expected);
    }

    /** A node that has no leader lets in no lesser key. */
    private void subscribeAsOperator(Integer... nodes) {
        subscriber = Rig.subscribe(
                cluster.outside.start("subscriber"),
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                From.START,
                new Subscriber.Options(
                        Via.UDP,
                        Stream.of(nodes).map(cluster.cluster::feedAddress).toList()),
                message -> delivered.add(message.position()));
    }

    private Program subscribe(long stream, long position, List<Long> feeds) {
        Program program = cluster.outside.start("subscriber");
        program.mayDieOf(failure -> errors.add(failure.getMessage()) && failure instanceof KestrelException);
        subscriber = Rig.subscribe(
                program,
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                From.position(position),
                new Subscriber.Options(Via.AUTO, feeds, !feeds.isEmpty()),
                message -> delivered.add(message.position()));
        subscriber.keepToStream(stream);
        return program;
    }

    private void requireOnlyTheError() {
        assertThat(delivered).isEmpty();
        assertThat(errors).singleElement().asString().contains("formatted again");
    }

    /** Everything else that this feed sends reaches the subscriber. */
    private void loseOffersForAWhile(Machine host, long feed) {
        cluster.fabric.cut(host, cluster.outside);
        cluster.fabric.tap(datagram -> {
            if (datagram.from() == feed && typeOf(datagram) != OfferDecoder.TEMPLATE_ID) {
                cluster.fabric.deliver(datagram, 50 * US);
            }
        });
        cluster.world.after(50 * MS, () -> {
            cluster.fabric.tap(_ -> {});
            cluster.fabric.mend(host, cluster.outside);
        });
    }

    private static int typeOf(Datagram datagram) {
        return new MessageHeaderDecoder()
                .wrap(new UnsafeBuffer(datagram.bytes()), 0)
                .templateId();
    }

    private void formatAgain() {
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.forgetStream();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }
}
