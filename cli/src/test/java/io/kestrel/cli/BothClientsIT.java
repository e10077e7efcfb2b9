package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One set of scenarios for a Java gateway and a C gateway, which must have the same outcomes. */
class BothClientsIT {
    private static final int CLIENT = 12;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static CLibrary library;

    enum Language {
        JAVA,
        C
    }

    /** An open gateway of {@link #CLIENT}. */
    private interface Sender extends AutoCloseable {
        /** Returns once the gateway has the message. */
        void offer(long seq, int length, int salt);

        /** Returns "sequenced", "refused" or "unknown", for the last offer. */
        String awaitOutcome();

        default String publish(long seq, int length, int salt) {
            offer(seq, length, salt);
            return awaitOutcome();
        }

        /** Sends new messages of 100 bytes as fast as it may, until so many are sequenced. Returns how many it has accepted by then. */
        long floodUntil(int count);

        /** The processes without which it gets no answer. */
        List<Run> path();

        @Override
        void close();
    }

    @BeforeAll
    static void build() {
        library = CLibrary.build();
    }

    @AfterAll
    static void clean() {
        IoUtil.delete(library.folder().toFile(), true);
    }

    @ParameterizedTest
    @EnumSource
    void messageThatTimesOutOnAFullClusterKeepsItsNumberAndGetsInOnceThereIsRoom(Language language) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3, Archives.SMALL_DISK);
                CRelay relay = new CRelay(library, cluster);
                Sender sender = open(language, cluster, relay, TIMEOUT);
                Kestrel witness = cluster.connect(Via.UDP)) {
            long end = Archives.fill(cluster, 1);
            double refusals = cluster.metric("kestrel_refused_for_room_total");
            signal(sender.path(), "STOP");
            assertThat(sender.publish(1, 60_000, 0)).isEqualTo("unknown");
            signal(sender.path(), "CONT");
            Run.until(
                    "it is resent by itself",
                    () -> cluster.metric("kestrel_refused_for_room_total") > refusals + 5
                            || witness.holder(CLIENT).lastSequenced() == 1);
            assertThat(sender.publish(1, 60_000, 0)).isIn("unknown", "sequenced");

            cluster.awaitHealthy();
            cluster.run("expire", "--before", end, "--yes").succeeds();

            Run.until("it gets in by itself", () -> witness.holder(CLIENT).lastSequenced() == 1);
            Run.until("the next follows it", () -> sender.publish(2, 10, 0).equals("sequenced"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void retryThatCannotBeLookedUpHoldsBackNoOutcomeBeyondItsTimeout(Language language, @TempDir Path folder)
            throws IOException {
        Path cold = Files.createDirectory(folder.resolve("cold"));
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, Archives.SMALL_DISK);
                CRelay relay = new CRelay(library, cluster);
                Sender sender = open(language, cluster, relay, TIMEOUT)) {
            Run.until("the first is in", () -> sender.publish(1, 10, 0).equals("sequenced"));
            Archives.publish(cluster, 1, 20);
            Run.until(
                    "the start has left every disk",
                    () -> cluster.ids().stream().noneMatch(id -> Files.exists(Tampering.segment(cluster.data(id), 0))));
            Files.move(cold, folder.resolve("away"));
            Files.createFile(cold);
            // The leader must not have it at hand, and the gateway no late answer.
            assertThat(sender.publish(1, 10, 1)).isEqualTo("unknown");

            Run.until(
                    "a new message has its position",
                    () -> sender.publish(2, 10, 0).equals("sequenced"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void cappedGatewayIsPushedBackLongBeforeItsBufferIsFull(Language language) {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                CRelay relay = new CRelay(library, cluster)) {
            cluster.run("key", "cap", relay.key, "50KB").succeeds();
            try (Sender sender = open(language, cluster, relay, Run.PATIENCE)) {
                // A buffer holds over 30,000, which is a minute of the cap.
                assertThat(sender.floodUntil(1000)).isLessThan(15_000);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void retryIsSequencedOtherBytesAreRefusedAndAStandbysResumeEndsIt(Language language) {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                CRelay relay = new CRelay(library, cluster);
                Sender sender = open(language, cluster, relay, Run.PATIENCE);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            assertThat(List.of(sender.publish(1, 10, 0), sender.publish(1, 10, 0), sender.publish(1, 10, 1)))
                    .containsExactly("sequenced", "sequenced", "refused");
            relay.run.terminate().succeeds();
            Gateway standby = kestrel.resume(kestrel.holder(CLIENT), 2);
            assertThat(standby.lastSequenced()).isOne();

            sender.offer(2, 10, 0);
            relay.start();

            assertThat(sender.awaitOutcome()).isEqualTo("unknown");
            assertThat(standby.publish(2, new byte[1])).isInstanceOf(Outcome.Sequenced.class);
        }
    }

    private static void signal(List<Run> programs, String name) throws IOException, InterruptedException {
        for (Run program : programs) {
            program.signal(name);
        }
    }

    /** A loaded host may not let a gateway open within a short timeout. */
    private static Sender open(Language language, ProcessCluster cluster, CRelay relay, Duration timeout) {
        if (language == Language.C) {
            return new InC(CDriver.untilStarted(() -> relay.driver("gateway", timeout.toMillis(), CLIENT)), relay);
        }
        Kestrel kestrel =
                Kestrel.connect(cluster.cluster, KeyFile.read(relay.key), new Kestrel.Options(Via.UDP, timeout));
        Gateway gateway = kestrel.gateway(CLIENT);
        Run.until("an opening in time", () -> {
            try {
                return gateway.lastSequenced() == 0;
            } catch (KestrelException _) {
                return false;
            }
        });
        return new InJava(kestrel, gateway, cluster, new ArrayList<>());
    }

    private record InJava(
            Kestrel kestrel, Gateway gateway, ProcessCluster cluster, List<CompletableFuture<Outcome>> outcomes)
            implements Sender {
        @Override
        public void offer(long seq, int length, int salt) {
            outcomes.add(gateway.publishAsync(seq, CDriver.payload(seq, length, salt)));
        }

        @Override
        public String awaitOutcome() {
            return outcomes.getLast().join().getClass().getSimpleName().toLowerCase(Locale.ROOT);
        }

        @Override
        public long floodUntil(int count) {
            while (outcomes.size() < count || !outcomes.get(count - 1).isDone()) {
                outcomes.add(gateway.publishAsync(new byte[100]));
            }
            assertThat(outcomes.get(count - 1).join()).isInstanceOf(Outcome.Sequenced.class);
            return outcomes.size();
        }

        @Override
        public List<Run> path() {
            return cluster.ids().stream().map(cluster::node).toList();
        }

        @Override
        public void close() {
            kestrel.close();
        }
    }

    private record InC(CDriver driver, CRelay relay) implements Sender {
        /** The driver answers each "next" once it has made the offer, so those lines count the offers. */
        @Override
        public void offer(long seq, int length, int salt) {
            int before = driver.lines("next").size();
            driver.tell("offer " + seq + " -1 " + length + " " + salt + "\nnext")
                    .awaitLines("next", before + 1);
            assertThat(driver.lines("not-accepted")).isEmpty();
        }

        @Override
        public String awaitOutcome() {
            int offers = driver.lines("next").size();
            return driver.awaitLines(lines -> lines.size() == offers, "sequenced", "refused", "unknown")
                    .getLast()
                    .split(" ", 2)[0];
        }

        @Override
        public long floodUntil(int count) {
            driver.tell("send 1000000 100").awaitLines("sequenced", count);
            return Long.parseLong(driver.tell("next").awaitLine("next").split(" ", 2)[1]) - 1;
        }

        @Override
        public List<Run> path() {
            return List.of(relay.run);
        }

        @Override
        public void close() {
            driver.close();
        }
    }
}
