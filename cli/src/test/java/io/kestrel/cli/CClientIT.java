package io.kestrel.cli;

import static io.kestrel.cli.CDriver.AFTER_GAP;
import static io.kestrel.cli.CDriver.CONFLICT;
import static io.kestrel.cli.CDriver.FENCED;
import static io.kestrel.cli.CDriver.FROM_BOOKMARK;
import static io.kestrel.cli.CDriver.FROM_LIVE;
import static io.kestrel.cli.CDriver.FROM_NUMBER;
import static io.kestrel.cli.CDriver.FROM_POSITION;
import static io.kestrel.cli.CDriver.FROM_SEQ;
import static io.kestrel.cli.CDriver.FROM_START;
import static io.kestrel.cli.CDriver.FROM_TIME;
import static io.kestrel.cli.CDriver.FULL;
import static io.kestrel.cli.CDriver.INVALID;
import static io.kestrel.cli.CDriver.OPEN_AGAIN;
import static io.kestrel.cli.CDriver.OTHER;
import static io.kestrel.cli.CDriver.REVOKED;
import static io.kestrel.cli.CDriver.SHUT_OUT;
import static io.kestrel.cli.CDriver.TIMED_OUT;
import static io.kestrel.cli.CDriver.UNMATCHED_BOOKMARK;
import static io.kestrel.cli.CDriver.untilStarted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Delivery;
import io.kestrel.client.Event;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.StreamEntry;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Key;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** C programs, built from the release with sanitizers, on one real cluster and its relay. Each test has client IDs of its own. */
@OneAtATime
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CClientIT {
    private static final long PATIENT_MS = Run.PATIENCE.toMillis();

    private final List<CDriver> drivers = new ArrayList<>();
    private CLibrary library;
    private ProcessCluster cluster;
    private Kestrel kestrel;
    private int relayPort;
    private Run relay;
    private Path socket;
    private Path key;

    @BeforeAll
    void startCluster() {
        library = CLibrary.build().withExamples();
        cluster = ProcessCluster.started(3, "gateway_timeout=1s");
        kestrel = cluster.connect(Via.UDP);
        relayPort = ProcessCluster.freePorts(2);
        socket = cluster.folder.resolve("c/relay");
        key = cluster.addKey("any", "--role=publish-subscribe", "--client=1-99", "--read=all", "--write=all");
    }

    @BeforeEach
    void startRelayUnlessItRuns() {
        if (relay == null || !relay.process.isAlive()) {
            relay = CRelay.start(cluster, relayPort, socket);
        }
    }

    @AfterEach
    void endDrivers() {
        drivers.forEach(CDriver::close);
        assertThat(drivers)
                .extracting(driver -> driver.run().stderr())
                .noneMatch(said -> said.contains("Sanitizer") || said.contains("runtime error"));
        drivers.clear();
    }

    @AfterAll
    void stopCluster() {
        CloseHelper.closeAll(kestrel, cluster);
        IoUtil.delete(library.folder().toFile(), true);
    }

    @Test
    void nothingIsLostOrDoubledThroughAFailOverAndARelaysRestart() throws Exception {
        Subscription witness = kestrel.subscribe(From.LIVE, Filter.ALL.withEvents());
        CDriver everything = subscriber(key, FROM_LIVE, 0).opened();
        CDriver filtered = subscriber(cluster.addKey("ten", "--role=subscribe", "--topic=10"), FROM_LIVE, 0, 10)
                .opened();
        CDriver gateway = gateway(10).opened().tell("send 1000000 0");
        List<CDriver> all = List.of(everything, filtered, gateway);
        awaitProgress(gateway);

        int leader = cluster.leader();
        cluster.kill(List.of(leader));
        awaitProgress(gateway);
        cluster.start(leader);
        relay.close();
        all.forEach(this::awaitInterruption);
        startRelayUnlessItRuns();
        awaitProgress(gateway);
        relay.signal("STOP");
        all.forEach(this::awaitInterruption);
        relay.signal("CONT");
        awaitProgress(gateway);
        long count = field(gateway.tell("stop").awaitLine("drained"), 1) - 1;
        gateway.finish();

        List<StreamEntry> stream =
                readUntil(witness, entry -> entry instanceof Delivery m && m.client() == 10 && m.seq() == count);
        assertThat(kestrel.holder(10).lastSequenced()).isEqualTo(count);
        List<Delivery> messages = messagesOf(stream, 10);
        assertThat(messages)
                .extracting(Delivery::seq)
                .isEqualTo(LongStream.rangeClosed(1, count).boxed().toList());
        assertThat(messages)
                .allMatch(m -> m.topic() == 10
                        && Arrays.equals(m.bytes(), CDriver.payload(m.seq(), CDriver.variedLength(m.seq()), 0)));
        assertThat(gateway.lines("sequenced", "refused", "unknown"))
                .isEqualTo(messages.stream()
                        .map(m -> "sequenced " + m.seq() + " " + m.position() + " 0")
                        .toList());
        assertThat(read(filtered, messages.getLast()))
                .isEqualTo(messages.stream().map(CClientIT::line).toList());
        // Each began at its own live end, and other tests' gateways may have fallen silent in between.
        assertThat(read(everything, stream.getLast()))
                .endsWith(stream.stream()
                        .dropWhile(entry -> !isOf(entry, 10))
                        .map(CClientIT::line)
                        .toArray(String[]::new));
        assertThat(all).noneMatch(driver -> driver.lines("resumed").isEmpty());
        List.of(everything, filtered).forEach(CDriver::finish);
        cluster.awaitHealthy();
    }

    @Test
    void gatewayResumesAsTheSameHolderButNeverFencesItsSuccessor() {
        CDriver kept = gateway(20).opened();
        CDriver replaced = gateway(21).opened();
        CDriver replacedTwin = driver("twin", socket, key, PATIENT_MS, 22).opened();
        CDriver impatient = untilStarted(() -> driver("gateway", socket, key, 1000, 23));
        List<CDriver> paused = List.of(kept, replaced, replacedTwin);
        paused.forEach(driver -> driver.tell("offer 1 -1 10 0").awaitLine("sequenced 1"));
        int resumeCode = kestrel.holder(20).resumeCode();

        relay.terminate().succeeds();
        Gateway successor = kestrel.gateway(21);
        Gateway twinsSuccessor = kestrel.gateway(22);
        assertThat(List.of(successor.lastSequenced(), twinsSuccessor.lastSequenced()))
                .containsOnly(1L);
        paused.forEach(driver -> driver.tell("offer 2 -1 10 0"));
        impatient.tell("offer 1 -1 10 0").awaitLine("unknown 1 " + TIMED_OUT);
        impatient.tell("offer 2 -1 10 0").awaitLine("unknown 2 " + TIMED_OUT);
        startRelayUnlessItRuns();

        kept.awaitLine("sequenced 2");
        assertThat(kestrel.holder(20).kind()).isEqualTo(HolderQuery.Kind.RESUMED_GATEWAY);
        assertThat(kestrel.holder(20).resumeCode()).isEqualTo(resumeCode);
        for (CDriver driver : List.of(replaced, replacedTwin)) {
            driver.awaitLine("ended " + FENCED);
            assertThat(driver.lines("unknown")).containsExactly("unknown 2 " + FENCED);
            driver.finish();
        }
        assertThat(List.of(successor.publish(2, new byte[3]), twinsSuccessor.publish(2, new byte[3])))
                .allMatch(outcome -> outcome instanceof Outcome.Sequenced);
        Run.until(
                "the unknown messages get in by themselves",
                () -> kestrel.holder(23).lastSequenced() == 2);
    }

    /** The earlier release may have freed the idle gateway's client ID, and given it to another. */
    @Test
    void gatewayFromBeforeTheRaiseResumesAfterARevocationOnlyIfItHadAMessage() {
        try (ProcessCluster old = ProcessCluster.planned(3)) {
            OtherRelease.EARLIER.in(
                    old, () -> old.foundOrClose().run("raise-version", "--yes").succeeds());
            old.upgradeTogether();
            int port = ProcessCluster.freePorts(2);
            Path at = old.folder.resolve("c/relay");
            Path broker = old.addKey("broker", "--role=publish", "--client=1-2", "--write=all");
            Run first = CRelay.start(old, port, at);
            CDriver idle = driver("gateway", at, broker, PATIENT_MS, 1).opened();
            CDriver busy = driver("gateway", at, broker, PATIENT_MS, 2).opened();
            busy.tell("offer 1 -1 10 0").awaitLine("sequenced 1");
            old.run("key", "revoke", old.addKey("other", "--role=subscribe")).succeeds();
            old.run("raise-version", "--yes").succeeds();

            first.terminate().succeeds();
            CRelay.start(old, port, at);

            idle.awaitLine("ended " + OPEN_AGAIN);
            busy.tell("offer 2 -1 10 0").awaitLine("sequenced 2");
        }
    }

    @Test
    void gatewayThatWakesDisplacesNoStandbyThatHasResumedIt() {
        CDriver once = gateway(27).opened();
        CDriver twice = gateway(28).opened();
        List<CDriver> both = List.of(once, twice);
        both.forEach(driver -> driver.tell("offer 1 -1 10 0").awaitLine("sequenced 1"));

        relay.terminate().succeeds();
        assertThat(kestrel.resume(kestrel.holder(28), 0).lastSequenced()).isOne();
        List<Gateway> standbys = List.of(kestrel.resume(kestrel.holder(27), 0), kestrel.resume(kestrel.holder(28), 0));
        assertThat(standbys).map(Gateway::lastSequenced).containsOnly(1L);
        both.forEach(driver -> driver.tell("offer 2 -1 10 0"));
        startRelayUnlessItRuns();

        for (CDriver driver : both) {
            driver.awaitLine("ended " + FENCED);
            driver.finish();
        }
        assertThat(standbys).allMatch(standby -> standby.publish(2, new byte[3]) instanceof Outcome.Sequenced);
    }

    @Test
    void gatewayIsToldOfDuplicatesConflictsMistakesAndItsSuccessor() {
        Path own = cluster.addKey("thirty", "--role=publish", "--client=30");
        CDriver gateway = driver("gateway", socket, own, PATIENT_MS, 30).opened();
        long position = field(gateway.tell("offer 1 30 65526 0").awaitLine("sequenced 1"), 2);
        gateway.tell("offer 1 30 65526 0").awaitLine("sequenced 1 " + position + " 1");
        gateway.tell("offer 1 30 65526 1").awaitLine("refused 1 " + CONFLICT);
        gateway.tell(
                "offer 3 30 1 0\noffer 2 31 1 0\noffer 2 30 65529 0\noffer 2 30 0 0\noffer 0 30 1 0\noffer 2 -1 65527 0");
        gateway.awaitLine("refused 2 2");
        gateway.tell("offer 2 -1 65526 0");
        gateway.awaitLine("sequenced 2");
        assertThat(gateway.lines("not-accepted"))
                .extracting(line -> field(line, 1))
                .containsExactly(2L, 3L, 3L, 3L, 3L);

        assertThat(gateway(30).awaitLine("")).isEqualTo("opened 2");
        gateway.tell("offer 3 30 1 0").awaitLine("ended " + FENCED);
        assertThat(gateway.lines("unknown")).containsExactly("unknown 3 " + FENCED);
        gateway.finish();
        assertThat(kestrel.holder(30).lastSequenced()).isEqualTo(2);
    }

    @Test
    void twinsShareAClientIdUntilOneDiffers() {
        CDriver one = driver("twin", socket, key, PATIENT_MS, 40).opened();
        CDriver other = driver("twin", socket, key, PATIENT_MS, 40).opened();
        List.of(one, other).forEach(twin -> twin.tell("send 500 100"));
        List<String> ones = one.awaitLines("sequenced", 500);
        List<String> others = other.awaitLines("sequenced", 500);
        assertThat(others.stream().map(line -> field(line, 2)).toList())
                .isEqualTo(ones.stream().map(line -> field(line, 2)).toList());

        // Its session is dropped while it does not poll, so it has to join its twin again.
        int generation = kestrel.holder(40).generation();
        other.tell("pause").awaitLine("paused");
        Run.until("the relay has dropped it", () -> sessions() == 1);
        other.tell("offer 501 40 9 0").awaitLine("sequenced 501");
        assertThat(kestrel.holder(40).generation()).isGreaterThan(generation);
        one.tell("offer 501 40 9 1").awaitLine("ended " + SHUT_OUT);
        assertThat(one.lines("refused")).containsExactly("refused 501 " + CONFLICT);
        other.tell("offer 502 40 9 0").awaitLine("sequenced 502");
    }

    @Test
    void presenceFollowsTheProgramsPollsWhileTheRelayLives() {
        Subscription events = kestrel.subscribe(From.LIVE, Filter.NONE.withEvents());
        CDriver paused = gateway(50).opened();
        CDriver killed = gateway(51).opened();

        paused.tell("pause").awaitLine("paused");
        assertThat(nextDeparture(events, 50)).isEqualTo(Event.Kind.SILENT);
        paused.tell("offer 1 -1 10 0").awaitLine("sequenced 1");
        killed.tell("offer 1 -1 10 0").awaitLine("sequenced 1");
        killed.close();

        assertThat(nextDeparture(
                        kestrel.subscribe(From.seq(51, 1), Filter.client(51).withEvents()), 51))
                .isEqualTo(Event.Kind.SILENT);
        paused.finish();
        // The notice of a closing is one datagram, which an election can lose.
        Run.until("a closing is reported", () -> {
            gateway(52).opened().finish();
            return nextDeparture(events, 52) == Event.Kind.CLOSED;
        });
        Run.until("the relay has freed the dead program's session", () -> sessions() == 0);
    }

    @Test
    void subscriberIsToldBeforeAMessageThatGrewStaleInItsRing() {
        CDriver reader = subscriber(key, FROM_LIVE, 0, 60).opened();
        Gateway gateway = kestrel.gateway(60).withTopic(60);
        gateway.publish(new byte[1]);
        reader.awaitLine("message");
        reader.awaitLines(CClientIT::isLevel, "fell-behind", "caught-up");
        reader.tell("pause").awaitLine("paused");

        gateway.publish(new byte[2]);
        long staleNs = System.nanoTime() + cluster.cluster.settings().behindAfterNs() * 2;
        Run.until("the message is older than behind_after", () -> System.nanoTime() > staleNs);
        reader.tell("go on");

        reader.awaitLines("message", 2);
        reader.awaitLines(CClientIT::isLevel, "fell-behind", "caught-up");
        assertThat(reader.lines("paused", "message", "fell-behind", "caught-up"))
                .extracting(line -> line.split(" ")[0])
                .containsSequence("paused", "fell-behind", "message", "caught-up");
    }

    @Test
    void subscriberStartsAnywhereAndSharesBookmarksWithJava() {
        Gateway gateway = kestrel.gateway(70).withTopic(70);
        LongStream.rangeClosed(1, 3).forEach(seq -> gateway.publish(seq, CDriver.payload(seq, 20, 0)));
        Subscription java = kestrel.subscribe(From.seq(70, 1), Filter.topic(70));
        Delivery first = java.next(Run.PATIENCE).orElseThrow();
        Bookmark mark = java.bookmark().orElseThrow();
        Delivery second = java.next(Run.PATIENCE).orElseThrow();
        Delivery third = java.next(Run.PATIENCE).orElseThrow();

        CDriver whole = subscriber(key, FROM_START, 0, 70);
        assertThat(read(whole, third)).containsExactly(line(first), line(second), line(third));
        assertThat(List.of(
                        subscriber(key, FROM_BOOKMARK, mark, 70),
                        subscriber(key, FROM_POSITION, first.nextPosition(), 70),
                        subscriber(key, FROM_TIME, first.timeNs() + 1, 70),
                        subscriber(key, FROM_NUMBER, second.number(), 70),
                        subscriber(key, FROM_SEQ, 2, 71, 70)))
                .allSatisfy(reader -> assertThat(read(reader, third)).containsExactly(line(second), line(third)));
        String ofC = whole.lines("message").get(1).replaceAll(".* ", "");
        assertThat(kestrel.subscribe(Bookmark.parse(ofC), Filter.topic(70))
                        .next(Run.PATIENCE)
                        .orElseThrow()
                        .seq())
                .isEqualTo(3);

        Bookmark forged =
                new Bookmark(mark.position(), mark.streamId(), mark.batchPosition(), mark.checksum() ^ 1L << 40);
        assertThat(subscriber(key, FROM_BOOKMARK, forged).awaitLine("")).startsWith("failed " + UNMATCHED_BOOKMARK);
        assertThat(subscriber(key, FROM_BOOKMARK, mark + "0").awaitLine("")).startsWith("failed " + INVALID);
        assertThat(subscriber(key, FROM_START, 0, -5).awaitLine("")).startsWith("failed " + INVALID);
    }

    @Test
    void eachProgramIsHeldToItsOwnKey() throws IOException {
        Path limited = cluster.addKey("eighty", "--role=publish-subscribe", "--client=80", "--read=own");
        Path madeUp = Files.writeString(
                cluster.folder.resolve("made-up.key"),
                Files.readString(key).replaceAll("write = \"\\w+\"", "write = \"" + "ab".repeat(32) + "\""));
        List<CDriver> impostors = List.of(
                driver("subscriber", socket, madeUp, 3000, FROM_LIVE, 0), driver("gateway", socket, madeUp, 3000, 80));
        assertThat(driver("gateway", socket, limited, PATIENT_MS, 81).awaitLine(""))
                .startsWith("failed " + OTHER + " This key may not");
        assertThat(subscriber(limited, FROM_START, 0, 81).awaitLine(""))
                .startsWith("failed " + OTHER + " This key may read only");
        assertThat(subscriber(cluster.folder.resolve("node.key"), FROM_START, 0).awaitLine(""))
                .startsWith("failed " + INVALID);
        assertThat(subscriber(cluster.file, FROM_START, 0).awaitLine("")).startsWith("failed " + INVALID);

        Path doomed = cluster.addKey("doomed", "--role=publish-subscribe", "--client=82", "--read=all", "--write=own");
        CDriver reader = subscriber(doomed, FROM_LIVE, 0, 83).opened();
        CDriver writer = driver("gateway", socket, doomed, PATIENT_MS, 82).opened();
        Gateway gateway = kestrel.gateway(83).withTopic(83);
        gateway.publish(new byte[1]);
        reader.awaitLine("message");
        cluster.run("key", "revoke", doomed).succeeds();
        gateway.publish(new byte[2]);

        reader.awaitLine("ended " + REVOKED);
        writer.awaitLine("ended " + REVOKED);
        assertThat(reader.lines("message")).hasSize(1);
        assertThat(impostors)
                .allSatisfy(driver -> assertThat(driver.awaitLine("")).startsWith("failed " + TIMED_OUT));
    }

    /** Its maker runs a node of its own at the address of one that is down. That node accepts the key. */
    @Test
    void homeMadeKeyReadsNothingThoughItsMakerAnswersAtANodesAddress() {
        try (ProcessCluster own = ProcessCluster.started(3)) {
            Path at = own.folder.resolve("c/relay");
            CRelay.start(own, ProcessCluster.freePorts(2), at);
            own.node(2).terminate().succeeds();
            Key root = Key.found(own.cluster.id(), new SecureRandom());
            Path rootFile = own.folder.resolve("home-made-root.key");
            Path homeMade = own.folder.resolve("home-made.key");
            KeyFile.write(rootFile, root);
            KeyFile.write(homeMade, root.issue(new Grant(0x4200, Grant.Role.SUBSCRIBE, 0, 0)));
            Run impostor = own.run("node", "--id=2", "--data", own.folder.resolve("impostor"), "--key", rootFile);
            Run.until("it runs", () -> impostor.stdout().contains("runs at"));
            subscriberAt(at, own.addKey("genuine", "--role=subscribe"), PATIENT_MS)
                    .opened();

            CDriver reader = subscriberAt(at, homeMade, 5000);

            assertThat(reader.awaitLine("")).startsWith("failed " + TIMED_OUT);

            // An admin's key that is not proved turns to UDP, where the source checks it.
            own.publish(1, "secret\n");
            KeyFile.write(homeMade, root.issue(new Grant(0x4300, Grant.Role.ADMIN, 0, Integer.MAX_VALUE)));
            assertThat(driver("subscriber", at, homeMade, 5000, FROM_START, 0).awaitLine(""))
                    .startsWith("failed");
        }
    }

    @Test
    void onlyAnAdminsKeyStartsToReadWithoutAMajority() {
        try (ProcessCluster own = ProcessCluster.started(3)) {
            Path at = own.folder.resolve("c/relay");
            CRelay.start(own, ProcessCluster.freePorts(2), at);
            Path admins = own.addKey("admin", "--role=admin");
            Path readers = own.addKey("reader", "--role=subscribe");
            own.publish(1, "committed\n");
            own.run("sub", "--json", "--from=start", "--via=udp", "--node=0").awaitJson(1);
            own.kill(List.of(1, 2));
            Run.until(
                    "no node proves a key",
                    () -> subscriberAt(at, readers, 3000)
                            .awaitLine("")
                            .contains("in touch with a leader accepts this key"));

            CDriver admin = driver("subscriber", at, admins, PATIENT_MS, FROM_START, 0);

            admin.opened().awaitLine("message");
        }
    }

    @Test
    void relayWhoseKeyIsRevokedExitsServesNobodyMoreAndDoesNotStartAgain() {
        try (ProcessCluster own = ProcessCluster.started(3)) {
            Path at = own.folder.resolve("c/relay");
            Path relayKey = own.addKey("relay", "--role=relay");
            int port = ProcessCluster.freePorts(2);
            Run revoked = CRelay.start(own, port, at);
            CDriver reader = subscriberAt(at, own.addKey("reader", "--role=subscribe"), PATIENT_MS)
                    .opened();
            own.publish(1, "before\n");
            reader.awaitLine("message");

            Run _ = own.run("key", "revoke", relayKey);

            revoked.failsWith(1, "relay's key has been revoked");
            own.publish(1, "after\n");
            awaitInterruption(reader);
            own.run("relay", "--listen=127.0.0.1:" + port, "--c-socket", at).failsWith(1, "has been revoked");
            assertThat(reader.lines("message")).hasSize(1);
        }
    }

    /** The namespace maps neither the folder's group nor the program's supplementary one, so both read as the overflow ID. */
    @Test
    void programInAUserNamespaceTrustsAnUnmappedFolderOnlyIfThatAdmitsOnlyItsGroup() throws IOException {
        List<String> namespace = List.of("setpriv", "--groups=4343", "unshare", "-r");
        assumeTrue(
                new Run(
                                        cluster.folder,
                                        new ProcessBuilder(Stream.of(List.of("env", "--"), namespace, List.of("true"))
                                                .flatMap(List::stream)
                                                .toList()))
                                .exitCode()
                        == 0,
                "needs root, and user namespaces");
        Path folder = Files.createDirectory(cluster.folder.resolve("unmapped"));
        Path at = Files.createLink(folder.resolve("relay"), socket);
        Supplier<CDriver> open = () -> {
            drivers.add(new CDriver(library.runUnder(namespace, "driver", "subscriber", at, key, 5000, FROM_LIVE, 0)));
            return drivers.getLast();
        };
        Files.setAttribute(folder, "unix:uid", 4242);
        Files.setAttribute(folder, "unix:gid", 4242);
        Files.setAttribute(folder, "unix:mode", 0b111_101_101);

        assertThat(open.get().awaitLine("")).startsWith("failed").contains("Another user could have made");

        Files.setAttribute(folder, "unix:gid", 4343);
        Files.setAttribute(folder, "unix:mode", 0b111_101_000);
        untilStarted(open).opened();
    }

    private CDriver subscriberAt(Path at, Path keyFile, long timeoutMs) {
        return driver("subscriber", at, keyFile, timeoutMs, FROM_LIVE, 0);
    }

    @Test
    void programsThatScribbleOrStallHarmNoOther() {
        CDriver stalled = subscriber(key, FROM_LIVE, 0, 90).opened().tell("pause");
        stalled.awaitLine("paused");
        CDriver neighbour = gateway(90).opened().tell("send 1000000 0");
        List<CDriver> scribblers = new ArrayList<>();
        for (int seed = 0; seed < 3; seed++) {
            scribblers.add(gateway(91 + seed).opened().tell("send 20 100\nscribble " + seed));
            scribblers.add(subscriber(key, FROM_LIVE, 0).opened().tell("scribble " + seed));
        }
        scribblers.forEach(scribbler -> scribbler.awaitLine("scribbled"));
        // These are more than a ring holds.
        neighbour.awaitLines("sequenced", 4000);

        long count = field(neighbour.tell("stop").awaitLine("drained"), 1) - 1;
        assertThat(neighbour.lines("sequenced")).hasSize((int) count);
        assertThat(stalled.tell("go on").awaitLines("message", (int) count))
                .extracting(line -> field(line, 5))
                .isEqualTo(LongStream.rangeClosed(1, count).boxed().toList());
        assertThat(relay.stderr()).contains("Ended a C client's session").doesNotContain("Exception");
    }

    /** That heap holds eight sessions, and the relay keeps an unattended gateway's for two hours. */
    @Test
    void gatewayThatKeepsCrashingLocksNobodyOutAndCostsAPausedOneNothing() throws IOException {
        Path patient = Files.writeString(
                cluster.folder.resolve("patient.toml"),
                Files.readString(cluster.file).replaceAll("(?m)^gateway_timeout.*$", "gateway_timeout = \"1h\""));
        relay.close();
        cluster.environment.putAll(
                Map.of("KESTREL_JAVA_OPTS", "-Xms64m -Xmx64m", "KESTREL_CLUSTER", patient.toString()));
        try (Run _ = CRelay.start(cluster, relayPort, socket)) {
            CDriver paused = gateway(96).opened().tell("pause");
            paused.awaitLine("paused");
            int generation = kestrel.holder(96).generation();

            for (int crash = 0; crash < 12; crash++) {
                gateway(97).opened().close();
            }

            subscriber(key, FROM_LIVE, 0).opened();
            paused.tell("offer 1 -1 10 0").awaitLine("sequenced 1");
            assertThat(kestrel.holder(96).generation()).isEqualTo(generation);
        } finally {
            cluster.environment.clear();
        }
    }

    @Test
    void subscribersBeyondTheRelaysDescriptorsAreTurnedAwayAndTheOthersGoOn() throws Exception {
        try (Run _ = relay) {
            CDriver first = subscriber(key, FROM_LIVE, 0, 98, 98).opened();
            long open = new File("/proc/" + relay.process.pid() + "/fd").list().length;
            new Run(
                            cluster.folder,
                            new ProcessBuilder("prlimit", "--pid=" + relay.process.pid(), "--nofile=" + (open + 40)))
                    .succeeds();

            List<CDriver> crowd = Stream.generate(() -> driver("subscriber", socket, key, 10_000, FROM_LIVE, 0))
                    .limit(25)
                    .toList();

            assertThat(crowd.stream().map(driver -> driver.awaitLine("")))
                    .anyMatch(line -> line.contains("as its descriptors allow"));
            cluster.publish(98, "order\n");
            first.awaitLine("message");
        }
    }

    @Test
    void fullClusterRefusesOnlyWhatIsAbsentAndATwinWaitsForRoom() {
        // A message that is resent after an election is unknown, and not refused.
        try (ProcessCluster small = ProcessCluster.started(3, Archives.SMALL_DISK, "election_timeout=2s")) {
            Path itsSocket = small.folder.resolve("c/relay");
            Path itsKey = small.folder.resolve("operator.key");
            CRelay.start(small, relayPort + 1, itsSocket);
            CDriver twin = driver("twin", itsSocket, itsKey, PATIENT_MS, 2).opened();
            CDriver gateway =
                    driver("gateway", itsSocket, itsKey, PATIENT_MS, 1).opened().tell("send 1000000 30000");
            long refused = field(gateway.awaitLine("refused"), 1);

            assertThat(gateway.tell("stop").awaitLine("drained")).isEqualTo("drained " + refused);
            assertThat(gateway.lines("sequenced")).hasSize((int) refused - 1);
            assertThat(gateway.lines("refused", "unknown"))
                    .allMatch(line -> line.matches("refused \\d+ [" + FULL + AFTER_GAP + "]"));
            double refusals = small.metric("kestrel_refused_for_room_total");
            twin.tell("send 20 30000");
            Run.until(
                    "the twin has met the full cluster",
                    () -> small.metric("kestrel_refused_for_room_total") > refusals
                            || twin.lines("sequenced").size() == 20);
            small.run("expire", "--before", field(gateway.lines("sequenced").getLast(), 2) - (1 << 20), "--yes")
                    .succeeds();

            assertThat(twin.awaitLines("sequenced", 20))
                    .extracting(line -> field(line, 1))
                    .isEqualTo(LongStream.rangeClosed(1, 20).boxed().toList());
            assertThat(twin.lines("refused", "unknown")).isEmpty();
            gateway.tell("offer " + refused + " 1 5 9").awaitLine("sequenced " + refused + " ");
        }
    }

    @Test
    void examplesPublishAndResumeFromABookmark() {
        Path own = cluster.addKey("example", "--role=publish-subscribe", "--client=7", "--read=own");
        assertThat(example("publish", socket, own, 7).run().succeeds().stdout().lines())
                .hasSize(10);
        String fifth = "client 7 #5: order 5";
        String line = example("subscribe", socket, own)
                .awaitLines(lines -> lines.stream().anyMatch(l -> l.endsWith(fifth)), "")
                .stream()
                .filter(l -> l.endsWith(fifth))
                .findFirst()
                .orElseThrow();

        assertThat(example("subscribe", socket, own, line.split(" ")[0]).awaitLine(""))
                .endsWith("client 7 #6: order 6");
    }

    @Test
    void examplePublishesAsNobodyIfItsClientIdIsNoNumber() {
        for (String slip : List.of("abc", "91x", "4294967387", "")) {
            assertThat(library.run("examples/publish", socket, key, slip).exitCode())
                    .as(slip)
                    .isEqualTo(2);
        }
    }

    @Test
    void relayLogsWhoseOpeningItRefusedAndWhy() {
        Path limited = cluster.addKey("ninety", "--role=publish", "--client=90");
        String id = HexFormat.of().toHexDigits(KeyFile.read(limited).grant().keyId());

        driver("gateway", socket, limited, PATIENT_MS, 91).awaitLine("failed");

        Run.until("the relay's line", () -> relay.stderr().contains(id));
        assertThat(relay.stderr()).contains("with the key " + id + ": This key may not publish as client 91");
    }

    @Test
    void relayAsksForAShorterNameThanASocketCanHave() {
        String listen = "--listen=127.0.0.1:" + ProcessCluster.freePorts(2);

        cluster.run("relay", "--threads=1", listen, "--c-socket", socket.resolveSibling("x".repeat(120)))
                .failsWith(1, "at most 64 bytes");
    }

    private CDriver example(String name, Object... arguments) {
        return untilStarted(() -> {
            drivers.add(new CDriver(library.run("examples/" + name, arguments)));
            return drivers.getLast();
        });
    }

    private CDriver gateway(int client) {
        return driver("gateway", socket, key, PATIENT_MS, client);
    }

    private CDriver subscriber(Path keyFile, Object... startAndFilter) {
        return driver(Stream.concat(Stream.of("subscriber", socket, keyFile, PATIENT_MS), Stream.of(startAndFilter))
                .toArray());
    }

    private CDriver driver(Object... arguments) {
        drivers.add(new CDriver(library.run("driver", arguments)));
        return drivers.getLast();
    }

    /** The regions that the relay has mapped. */
    private long sessions() {
        return Run.read(Path.of("/proc/" + relay.process.pid() + "/maps"))
                .lines()
                .filter(line -> line.contains("/memfd:kestrel "))
                .count();
    }

    private void awaitProgress(CDriver gateway) {
        gateway.awaitLines("sequenced", gateway.lines("sequenced").size() + 300);
    }

    private void awaitInterruption(CDriver driver) {
        driver.awaitLines(
                lines -> !lines.isEmpty() && lines.getLast().startsWith("interrupted"), "interrupted", "resumed");
    }

    private static boolean isLevel(List<String> notices) {
        return notices.isEmpty() || notices.getLast().equals("caught-up");
    }

    private static List<StreamEntry> readUntil(Subscription subscription, Predicate<StreamEntry> isLast) {
        List<StreamEntry> entries = new ArrayList<>();
        do {
            entries.add(subscription.nextEntry(Run.PATIENCE).orElseThrow());
        } while (!isLast.test(entries.getLast()));
        return entries;
    }

    private static Event.Kind nextDeparture(Subscription events, int client) {
        return ((Event) readUntil(
                                events,
                                entry -> entry instanceof Event event && event.isDeparture() && isOf(event, client))
                        .getLast())
                .kind();
    }

    private static boolean isOf(StreamEntry entry, int client) {
        return (entry instanceof Delivery message ? message.client() : ((Event) entry).client()) == client;
    }

    private static List<Delivery> messagesOf(List<StreamEntry> stream, int client) {
        return stream.stream()
                .filter(entry -> entry instanceof Delivery && isOf(entry, client))
                .map(Delivery.class::cast)
                .toList();
    }

    /** What that subscriber has been given up to that entry, without the bookmarks. */
    private static List<String> read(CDriver subscriber, StreamEntry last) {
        subscriber.awaitLine(line(last));
        return subscriber.lines("message", "event").stream()
                .filter(line -> field(line, 1) <= last.position())
                .map(line -> line.substring(0, line.lastIndexOf(' ')))
                .toList();
    }

    /** As the driver prints it. */
    private static String line(StreamEntry entry) {
        Stream<Object> fields = switch (entry) {
            case Delivery m ->
                Stream.of(
                        "message",
                        m.position(),
                        m.nextPosition(),
                        m.number(),
                        m.client(),
                        m.seq(),
                        m.topic(),
                        m.timeNs(),
                        m.isTimeUncertain() ? 1 : 0,
                        0,
                        m.bytes().length,
                        Arrays.hashCode(m.bytes()));
            case Event e ->
                Stream.of(
                        "event",
                        e.position(),
                        e.nextPosition(),
                        0,
                        e.client(),
                        0,
                        -1,
                        e.timeNs(),
                        0,
                        e.kind().ordinal() + 1,
                        0,
                        1);
        };
        return fields.map(String::valueOf).collect(Collectors.joining(" "));
    }

    private static long field(String line, int index) {
        return Long.parseLong(line.split(" ")[index]);
    }
}
