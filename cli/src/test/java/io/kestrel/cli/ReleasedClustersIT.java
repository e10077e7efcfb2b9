package io.kestrel.cli;

import static io.kestrel.cli.Archives.verify;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data folders, cold stores and keys that each release has written; {@code verification/releases/make_fixtures.py} makes
 * them. A cold store belongs to its list of members, so each cluster runs at its original loopback addresses.
 */
@OneAtATime
class ReleasedClustersIT {
    private static final ObjectMapper JSON = new ObjectMapper();

    static List<Path> releases() throws IOException {
        try (Stream<Path> archives = Files.list(Path.of("src/test/resources/releases"))) {
            return archives.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void everythingThatAReleaseHasStoredOpensWhole(Path archive) throws IOException {
        withCluster(unpack(archive), cluster -> {
            Path folder = cluster.folder;
            String head = JSON.readTree(folder.resolve("verified.json").toFile())
                    .get("head")
                    .asText();
            List<Entry> stream = recordedStream(cluster);
            requireSoundAndUnchanged(cluster, head);

            cluster.ids().forEach(cluster::start);
            if (hasFormatTwo(archive)) {
                for (int id : cluster.ids()) {
                    Run.until("it runs", () -> cluster.node(id).stdout().contains("runs at"));
                }
                cluster.kill(cluster.ids());
                cluster.ids().forEach(id -> cluster.start(id, "--moved"));
            }
            cluster.awaitHealthy();

            assertThat(inBrief(cluster.replay("--key", folder.resolve("reader.key"))))
                    .isEqualTo(inBrief(stream));
            JsonNode next = cluster.pub(
                            Archives.lines(7, 1), "--client=7", "--timeout=60s", "--key", folder.resolve("gateway.key"))
                    .succeeds()
                    .json()
                    .getFirst();
            assertThat(next.get("seq").asLong()).isEqualTo(stream.getLast().seq() + 1);
            assertThat(next.get("position").asLong() - stream.getLast().position())
                    .isBetween(1L, 1L << 20);
            cluster.pub("order\n", "--client=8", "--timeout=3s", "--key", folder.resolve("revoked.key"))
                    .failsWith(1, "revoked");
            verify(cluster, "--head", head);
            // After its loss, a release of format 2 was itself waiting for `claim-store`.
            boolean awaitedClaim = hasFormatTwo(archive) && archive.toString().endsWith("loss.zip");
            assertThat(cluster.metric("kestrel_cold_store_awaits_claim") > 0)
                    .as("an upgrade neither needs nor makes a hand-over")
                    .isEqualTo(awaitedClaim);
            cluster.kill(cluster.ids());
            requireSoundAndUnchanged(cluster, head);
        });
    }

    /** By their timestamps, the release's messages are long past this retention. Wrong clocks would make them look just the same. */
    @Test
    void upgradeExpiresNothingByTimestampsAndSaysWhatToRun() throws IOException {
        withCluster(unpackColdCluster("10min"), cluster -> {
            startWithItsRetentionConfirmed(cluster);

            Run.until(
                    "every node reports it",
                    () -> cluster.ids().stream()
                            .allMatch(id -> cluster.metric(id, "kestrel_expiry_overdue_seconds") > 0));

            Matcher command = Pattern.compile("`kestrel expire --before (\\S+)`")
                    .matcher(cluster.run("status").succeeds().stdout());
            assertThat(command.find()).isTrue();
            assertThat(cluster.node(0).stderr()).contains("kestrel expire --before");
            assertThat(verify(cluster).get("start").asLong()).isZero();

            cluster.run("expire", "--before", command.group(1), "--yes").failsWith(1, "kestrel raise-version");
            cluster.run("raise-version", "--yes", "--shut-out").succeeds();
            long end = cluster.run("expire", "--before", command.group(1), "--yes", "--json")
                    .succeeds()
                    .json()
                    .getFirst()
                    .get("end")
                    .asLong();

            assertThat(end).isPositive();
            Run.until("the store starts there", () -> cluster.metric("kestrel_cold_start") == 3.0 * end);
            assertThat(verify(cluster).get("start").asLong()).isEqualTo(end);
        });
    }

    @Test
    @AsInProduction
    void releasedStoreExpiresOnceTheRetentionHasPassedSinceTheUpgrade() throws IOException {
        withCluster(unpackColdCluster("15s"), cluster -> {
            List<Path> oldest = objectsOfTheFirstSegment(cluster);
            long startNs = System.nanoTime();

            startWithItsRetentionConfirmed(cluster);

            Run.until("the store has deleted them", () -> oldest.stream().noneMatch(Files::exists));
            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofSeconds(15));
            assertThat(verify(cluster).get("start").asLong()).isPositive();
        });
    }

    /** A release deleted a segment's objects without saying so in the object {@code start}. */
    @Test
    void restoreDoesNotMissWhatAReleaseHadExpired() throws IOException {
        withCluster(unpackColdCluster("10min"), cluster -> {
            for (Path object : objectsOfTheFirstSegment(cluster)) {
                Files.delete(object);
            }
            cluster.ids().forEach(id -> IoUtil.delete(cluster.data(id).toFile(), false));

            List.of(1, 2).forEach(cluster::start);
            cluster.run("node", "--id=0", "--data", cluster.data(0), "--accept-loss")
                    .failsWith(1, "may be forged", "--trust-unsigned");
            cluster.start(0, "--accept-loss", "--trust-unsigned");
            cluster.awaitHealthy();

            assertThat(cluster.replay().getFirst().position() / Tampering.SEGMENT)
                    .isOne();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"8b953cb-cold", "9013643-expired", "6fb37ca6-loss"})
    void whatAReleaseHasStoredCanBeBackedUpAndRestored(String name) throws IOException {
        withCluster(unpack(Path.of("src/test/resources/releases", name + ".zip")), cluster -> {
            Path backup = cluster.folder.resolve("backup");
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            List<Entry> stream = cluster.replay();
            cluster.run("backup", "--to", backup).succeeds();
            cluster.loseEveryDisk();
            BackupIT.restoreAndAcceptLoss(cluster, backup, "--no-revocations");
            assertThat(inBrief(cluster.replay())).isEqualTo(inBrief(stream));
            cluster.pub("order\n", "--client=8", "--timeout=3s", "--key", cluster.folder.resolve("revoked.key"))
                    .failsWith(1, "revoked");
        });
    }

    static List<Path> releasesWithColdTier() throws IOException {
        return releases().stream()
                .filter(archive -> archive.toString().contains("cold"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("releasesWithColdTier")
    void coldTierOfAReleaseCanBeRestoredFromAlone(Path archive) throws IOException {
        withCluster(unpack(archive), cluster -> {
            JsonNode verified =
                    JSON.readTree(cluster.folder.resolve("verified.json").toFile());
            cluster.loseEveryDisk();
            Path store = cluster.folder.resolve("cold");
            String[] flags = hasFormatTwo(archive) ? new String[0] : new String[] {"--trust-unsigned"};
            if (!hasFormatTwo(archive)) {
                BackupIT.restore(cluster, store, 0).failsWith(1, "may be forged", "--trust-unsigned");
            }
            List<Run> runs = cluster.ids().stream()
                    .map(id -> BackupIT.restore(cluster, store, id, flags))
                    .toList();
            runs.forEach(Run::succeeds);
            BackupIT.acceptLoss(cluster);
            JsonNode restored = runs.getFirst().json().getFirst();
            assertThat(inBrief(cluster.replay()))
                    .isNotEmpty()
                    .isEqualTo(inBrief(recordedStream(cluster)
                            .subList(0, restored.get("messages").asInt())));
            verify(cluster, "--head", verified.get("head").asText());
        });
    }

    /** Such a release signs its store, and its folders show that they have been unpacked elsewhere. */
    private static boolean hasFormatTwo(Path archive) {
        return archive.getFileName().toString().startsWith("2acda214");
    }

    private static List<Entry> recordedStream(ProcessCluster cluster) throws IOException {
        return Entry.all(JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(cluster.folder.resolve("stream.jsonl").toFile())
                .readAll());
    }

    private static Path unpackColdCluster(String retention) throws IOException {
        Path folder = unpack(Path.of("src/test/resources/releases/6fb37ca6-cold.zip"));
        Path file = folder.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file) + "\nretention = \"" + retention + "\"\n");
        return folder;
    }

    private static void startWithItsRetentionConfirmed(ProcessCluster cluster) throws IOException {
        for (int id : cluster.ids()) {
            Files.createFile(cluster.data(id).resolve("retention.confirmed"));
            cluster.start(id);
        }
        cluster.awaitHealthy();
    }

    private static List<Path> objectsOfTheFirstSegment(ProcessCluster cluster) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.folder.resolve("cold"))) {
            List<Path> objects = files.filter(
                            file -> file.getFileName().toString().startsWith("0".repeat(16)))
                    .toList();
            assertThat(objects).isNotEmpty();
            return objects;
        }
    }

    private interface Scenario {
        void run(ProcessCluster cluster) throws IOException;
    }

    private static void withCluster(Path folder, Scenario scenario) throws IOException {
        String firstMember =
                ClusterFile.read(folder.resolve(ClusterFile.NAME)).members().getFirst();
        Path turn = Path.of(System.getProperty("java.io.tmpdir"), "kestrel-" + firstMember + ".lock");
        try (FileChannel addresses = FileChannel.open(turn, CREATE, WRITE);
                FileLock _ = addresses.lock();
                ProcessCluster cluster = ProcessCluster.in(folder)) {
            // An interrupted run leaves its witnesses, which would show these folders to be old copies.
            IoUtil.delete(Hosts.sharedMemoryFolder(cluster.cluster).toFile(), false);
            scenario.run(cluster);
        }
    }

    private static void requireSoundAndUnchanged(ProcessCluster cluster, String head) throws IOException {
        Map<Path, Integer> before = hashes(cluster.data(0));
        verify(cluster, "--data", cluster.data(0), "--head", head);
        assertThat(hashes(cluster.data(0))).isEqualTo(before);
    }

    /** The messages are long, so a failure shows their hashes. */
    private static List<Entry> inBrief(List<Entry> stream) {
        return stream.stream()
                .map(it -> new Entry(
                        it.position(),
                        it.client(),
                        it.seq(),
                        it.timeNs(),
                        "#" + it.payload().hashCode()))
                .toList();
    }

    private static Map<Path, Integer> hashes(Path folder) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    private static Path unpack(Path archive) throws IOException {
        Path folder = ProcessCluster.temporaryFolder();
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(folder + entry.toString()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        Path file = folder.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file).replace("FOLDER", folder.toString()));
        return folder;
    }
}
