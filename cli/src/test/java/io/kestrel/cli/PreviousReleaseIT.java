package io.kestrel.cli;

import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.OtherRelease.EARLIER;
import static io.kestrel.cli.OtherRelease.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.cold.Index;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.log.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades of a cluster that the previous release has founded and runs. */
@AsInProduction
class PreviousReleaseIT {
    private static final String SHUT_OUT = "upgrade this program";

    @BeforeAll
    static void build() {
        PREVIOUS.jar();
        EARLIER.jar();
    }

    @Test
    void clusterIsUpgradedANodeAtATimeUnderLoadAndCanGoBackUntilTheRaise() {
        try (ProcessCluster cluster = foundedByPreviousRelease();
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Traffic traffic = Traffic.steady(kestrel);
            traffic.awaitMoreAcknowledged(2000);

            for (boolean isUpgrade : List.of(true, false, true)) {
                for (int id : cluster.ids()) {
                    cluster.node(id).terminate().succeeds();
                    Run _ = isUpgrade ? cluster.start(id) : PREVIOUS.in(cluster, () -> cluster.start(id));
                    cluster.awaitReady(id);
                    traffic.awaitMoreAcknowledged(2000);
                }
            }
            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST - 1);
            cluster.run("raise-version", "--yes").succeeds();
            traffic.awaitMoreAcknowledged(2000);
            traffic.stop();

            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST);
            traffic.assertAllSequenced();
            traffic.assertHonouredBy(cluster.replay());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeStaysOutOfAnEarlierReleasesUnraisedClusterWhichOpensWholeWhenUpgradedTogether(boolean runsPrevious)
            throws IOException {
        ProcessCluster planned = ProcessCluster.planned(3);
        try (ProcessCluster cluster = EARLIER.in(planned, planned::foundOrClose)) {
            List<Entry> stream = EARLIER.in(cluster, () -> {
                cluster.publish(1, "one\ntwo\n");
                return cluster.replay();
            });
            if (runsPrevious) {
                EARLIER.in(cluster, () -> cluster.run("raise-version", "--yes")).succeeds();
                cluster.kill(cluster.ids());
                cluster.ids().forEach(id -> PREVIOUS.in(cluster, () -> cluster.start(id)));
                cluster.awaitHealthy();
            }
            cluster.node(0).terminate().succeeds();
            Map<Path, Integer> files = cluster.hashesOfFiles(0);

            cluster.start(0).failsWith(1, "raise-version");

            assertThat(cluster.hashesOfFiles(0)).isEqualTo(files);
            cluster.upgradeTogether();
            KeyChangesIT.restart(cluster, 0);
            assertThat(version(cluster)).isEqualTo(runsPrevious ? 8 : ClusterVersion.FIRST);
            cluster.run("raise-version", "--yes", "--shut-out").succeeds();
            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST);
            assertThat(cluster.replay()).hasSize(2).isEqualTo(stream);
        }
    }

    /** The node sees nobody at its start. The previous release must not take its datagrams for a raise. */
    @Test
    void nodeThatStartedCutOffMakesNoUnraisedNodeRefuseVersionEight() throws IOException {
        ProcessCluster planned = ProcessCluster.planned(3, "founding_version=8");
        try (ProcessCluster cluster = PREVIOUS.in(planned, planned::foundOrClose)) {
            cluster.publish(1, "one\n");
            cluster.kill(cluster.ids());
            cluster.start(0);
            Run.until("it runs", () -> cluster.node(0).stdout().contains("runs at"));
            List.of(1, 2).forEach(id -> PREVIOUS.in(cluster, () -> cluster.start(id)));
            cluster.awaitHealthy();
            forgetFoundingVersion(cluster);

            Run older =
                    EARLIER.in(cluster, () -> cluster.run("sub", "--json", "--from=start", "--via=udp", "--node=1"));

            assertThat(older.awaitJson(1)).hasSize(1);
        }
    }

    @Test
    void nodeWhoseLogIsRaisedStartsThoughAnEarlierReleaseAnswersAtItsPeersAddress() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.publish(1, "one\n");
            cluster.kill(cluster.ids());
            Run impostor =
                    EARLIER.in(cluster, () -> cluster.run("node", "--id=1", "--data", cluster.folder.resolve("other")));
            Run.until("it runs", () -> impostor.stdout().contains("runs at"));

            cluster.start(0);

            Run.until(
                    "it runs or exits",
                    () -> cluster.node(0).stdout().contains("runs at")
                            || !cluster.node(0).process.isAlive());
            assertThat(cluster.node(0).process.isAlive())
                    .as(cluster.node(0)::stderr)
                    .isTrue();
        }
    }

    @Test
    void olderProgramsWorkThroughTheUpgradeAreListedAndReadersThenStopWithASentence() {
        try (ProcessCluster cluster = foundedByPreviousRelease()) {
            String oldRelay = "127.0.0.1:" + ProcessCluster.freePorts(1);
            String newRelay = "127.0.0.1:" + ProcessCluster.freePorts(1);
            Path gatewayKey = PREVIOUS.in(cluster, () -> cluster.addKey("old-gateway", "--role=publish", "--client=1"));
            Path relayKey = PREVIOUS.in(cluster, () -> cluster.addKey("relay", "--role=relay"));
            Run relay =
                    PREVIOUS.in(cluster, () -> cluster.run("relay", "--json", "--listen", oldRelay, "--key", relayKey));
            relay.awaitJson(1);
            cluster.run("relay", "--json", "--listen", newRelay, "--key", relayKey)
                    .awaitJson(1);
            Run gateway = PREVIOUS.in(
                    cluster, () -> cluster.run("pub", "--json", "--client=1", "--via=udp", "--key", gatewayKey));
            Run oldReader = PREVIOUS.in(cluster, () -> read(cluster, "--events=false"));
            Run oldAtNewRelay = PREVIOUS.in(cluster, () -> read(cluster, "--relay=" + newRelay));
            Run newAtOldRelay = read(cluster, "--relay=" + oldRelay);
            Run newAtNewRelay = read(cluster, "--relay=" + newRelay);
            for (int id : cluster.ids()) {
                gateway.type("an order\n").awaitJson(id + 1);
                List.of(oldReader, oldAtNewRelay, newAtOldRelay, newAtNewRelay).forEach(it -> it.awaitJson(id + 1));
                cluster.run("verify", "--cluster", cluster.file).succeeds();
                KeyChangesIT.restart(cluster, id);
            }
            assertThat(cluster.run("raise-version").succeeds().stdout()).contains("old-gateway", "relay");
            cluster.run("raise-version", "--yes").failsWith(1, "--shut-out");

            cluster.run("raise-version", "--yes", "--shut-out").succeeds();
            cluster.publish(2, "after the raise\n");

            newAtNewRelay.awaitJson(4);
            gateway.type("a gateway reads no record, and so may go on\n").awaitJson(4);
            for (Run older : List.of(relay, oldReader, oldAtNewRelay)) {
                Run.until("it says why", () -> older.stderr().contains(SHUT_OUT));
            }
            assertThat(List.of(oldReader, oldAtNewRelay, newAtOldRelay))
                    .allMatch(it -> it.json().size() == 3);
            assertThat(cluster.replay()).hasSize(5);
        }
    }

    @Test
    void oldRetriesOfEitherReleasesClientAreFoundByEitherReleasesNodes() {
        try (ProcessCluster cluster = foundedByPreviousRelease()) {
            String lines = Archives.lines(1, 8);
            Supplier<List<JsonNode>> send =
                    () -> cluster.pub(lines, "--client=1", "--seq=1", "--via=udp").succeeds().json().stream()
                            .map(line -> line.get("position"))
                            .toList();
            List<JsonNode> positions = send.get();

            assertThat(send.get()).isEqualTo(positions);
            KeyChangesIT.restart(cluster, 0);
            Run reader = cluster.run("sub", "--json", "--via=udp", "--client=1", "--seq=2", "--to-end");
            assertThat(reader.succeeds().json().getFirst().get("position")).isEqualTo(positions.get(1));
            List.of(1, 2).forEach(id -> KeyChangesIT.restart(cluster, id));
            assertThat(PREVIOUS.in(cluster, send)).isEqualTo(positions);
            assertThat(send.get()).isEqualTo(positions);
            assertThat(cluster.metric(cluster.leader(), "kestrel_archive_lookups_total"))
                    .isPositive();
        }
    }

    @Test
    void filteredReadersOfEitherReleaseAreServedByEitherReleasesNodes() {
        try (ProcessCluster cluster = foundedByPreviousRelease()) {
            Path oldKey = PREVIOUS.in(cluster, () -> cluster.addKey("range", "--role=subscribe", "--topic=0-99"));
            Path setKey = cluster.addKey("set", "--role=subscribe", "--topic=2,38");
            String lines = ("x".repeat(1000) + "\n").repeat(1500);
            for (int topic : List.of(2, 37, 38)) {
                cluster.pub(lines, "--client=1", "--topic=" + topic, "--via=udp")
                        .succeeds();
            }
            KeyChangesIT.restart(cluster, 0);
            Stream<String> topics = IntStream.range(0, 20).mapToObj(half -> "--topic=" + 2 * half);
            List<String> flags = Stream.concat(topics, Stream.of("--via=udp", "--key=" + oldKey))
                    .toList();
            IntFunction<List<Entry>> read = node -> cluster.replay(
                    Stream.concat(flags.stream(), Stream.of("--node=" + node)).toArray());

            List<Entry> wanted = read.apply(0);
            assertThat(wanted).hasSize(3000).isEqualTo(read.apply(1));
            assertThat(PREVIOUS.in(cluster, () -> read.apply(0))).isEqualTo(wanted);
            assertThat(cluster.replay("--node=1", "--key", setKey)).isEqualTo(wanted);
        }
    }

    /** Node 0 is upgraded, and comes back with that folder. Node 1 is upgraded too, and node 2 is not. */
    @ParameterizedTest
    @ValueSource(strings = {"restored", "wiped", "old"})
    void followerThatComesBackInTheMiddleOfTheUpgradeHarmsNobody(String folder, @TempDir Path backup)
            throws IOException {
        try (ProcessCluster cluster = foundedByPreviousRelease()) {
            Run gateway = PREVIOUS.in(
                    cluster, () -> cluster.run("pub", "--json", "--client=1", "--via=udp", "--timeout=60s"));
            gateway.type("before\n").awaitJson(1);
            KeyChangesIT.restart(cluster, 0, 1);
            cluster.run("backup", "--to", backup).succeeds();
            cluster.node(0).terminate().succeeds();
            Path copy = cluster.folder.resolve("copy");
            Files.move(cluster.data(0), copy);
            cluster.forgetWitness(0);
            gateway.type("meanwhile\n").awaitJson(2);

            switch (folder) {
                case "restored" -> BackupIT.restore(cluster, backup, 0).succeeds();
                case "old" -> Files.move(copy, cluster.data(0));
                default -> {}
            }
            cluster.start(0, folder.equals("old") ? new String[] {"--from-backup"} : new String[0]);
            cluster.awaitHealthy();

            cluster.node(1).terminate().succeeds();
            gateway.type("after\n").awaitJson(3);
            Run _ = PREVIOUS.in(cluster, () -> cluster.start(1));
            cluster.awaitHealthy();
            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST - 1);
            assertThat(PREVIOUS.in(cluster, () -> cluster.replay("--via=udp")))
                    .map(Entry::payload)
                    .containsExactly("before", "meanwhile", "after");
        }
    }

    @Test
    void restoredClusterWhoseLogWasNeverRaisedRefusesProgramsThatDoNotEncrypt(@TempDir Path backup) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "founding_version=8")) {
            cluster.publish(1, "one\n");
            cluster.run("backup", "--to", backup).succeeds();
            cluster.loseEveryDisk();
            BackupIT.restoreAndAcceptLoss(cluster, backup);
            forgetFoundingVersion(cluster);

            Run refused = EARLIER.in(cluster, () -> cluster.pub("two\n", "--client=1", "--via=udp"));

            assertThat(refused.exitCode()).isOne();
            assertThat(refused.stdout() + refused.stderr()).contains(SHUT_OUT);
            assertThat(version(cluster)).isEqualTo(8);
        }
    }

    @Test
    void eitherReleaseReadsAndExpiresTheOthersColdObjects(@TempDir Path cold) {
        ProcessCluster planned = ProcessCluster.planned(3, "cold_store=" + cold, SMALL_DISK);
        try (ProcessCluster cluster = PREVIOUS.in(planned, planned::foundOrClose)) {
            publish(cluster, 1, 6);
            KeyChangesIT.restart(cluster, 0, 1, 2);
            publish(cluster, 2, 20);
            List<Entry> stream = cluster.replay();

            for (int id : cluster.ids()) {
                cluster.node(id).terminate().succeeds();
                Run _ = PREVIOUS.in(cluster, () -> cluster.start(id));
                cluster.awaitReady(id);
            }

            assertThat(cluster.replay()).isEqualTo(stream);
            PREVIOUS.in(cluster, () -> cluster.run("verify")).succeeds();
            Path _ = PREVIOUS.in(cluster, () -> expireFromStore(cluster, cold, 9));

            publish(cluster, 3, 14);
            KeyChangesIT.restart(cluster, 0, 1, 2);
            cluster.run("raise-version", "--yes", "--shut-out").succeeds();
            expireFromStore(cluster, cold, 30);
        }
    }

    private static Path expireFromStore(ProcessCluster cluster, Path cold, long segments) {
        Path last = cold.resolve("%016x".formatted(cluster.cluster.id())).resolve(Index.name((segments - 1) << 20));
        assertThat(last).exists();
        cluster.run("expire", "--before", segments << 20, "--yes").succeeds();
        Run.until("the store has expired that", () -> !Files.exists(last));
        return last;
    }

    /** Release 0.2.0 does not know that setting. */
    private static void forgetFoundingVersion(ProcessCluster cluster) throws IOException {
        Files.writeString(cluster.file, Files.readString(cluster.file).replaceAll("founding_version.*", ""));
    }

    private static Run read(ProcessCluster cluster, String choice) {
        return cluster.run("sub", "--json", "--via=udp", "--from=start", choice);
    }

    private static int version(ProcessCluster cluster) {
        return cluster.status().get("version").asInt();
    }

    private static ProcessCluster foundedByPreviousRelease() {
        ProcessCluster cluster = ProcessCluster.planned(3);
        return PREVIOUS.in(cluster, cluster::foundOrClose);
    }
}
