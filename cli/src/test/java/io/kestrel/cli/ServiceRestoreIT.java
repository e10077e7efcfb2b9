package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import io.kestrel.client.Subscription;
import io.kestrel.client.UnmatchedBookmarkException;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputsLostException;
import io.kestrel.service.Context;
import io.kestrel.service.Output;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A service goes through the backup and restore of docs/recovery.md, with clusters of real processes. */
class ServiceRestoreIT {
    private static final int SERVICE = 900;
    private static final int TRADER = 1;

    private final List<String> alerts = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    /** Answers each of the trader's messages with all of them so far, so that an output shows the whole state. */
    private static final class Appending implements Service {
        private String text = "";

        @Override
        public Filter inputs() {
            return Filter.client(TRADER);
        }

        @Override
        public void onMessage(Message message, Context context) {
            text += new String(message.bytes(), UTF_8);
            context.emit(TRADER, text.getBytes(UTF_8));
        }

        @Override
        public void save(DataOutputStream out) throws IOException {
            out.writeUTF(text);
        }

        @Override
        public void load(DataInputStream in, int version) throws IOException {
            text = in.readUTF();
        }
    }

    @Test
    void serviceWhoseFirstInputsHaveExpiredGoesOnFromTheSnapshotInTheBackup() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            ServiceRunner.Builder service = builder(cluster);
            long start;
            try (ServiceRunner _ = service.start(Appending::new)) {
                awaitSnapshotAfter(cluster.publish(TRADER, "a\n"));
                FixVenue.expireAllSoFar(cluster);
                start = cluster.publish(TRADER, "b\n");
                awaitSnapshotAfter(start);
            }
            try (ServiceRunner runner =
                    builder(cluster).snapshotEvery(Duration.ZERO).start(Appending::new)) {
                awaitAnswer(runner, cluster.publish(TRADER, "c\n"));
            }
            cluster.publish(TRADER, "d\n");
            cluster.run("backup", "--to", folder.resolve("backup"), "--snapshots", snapshots())
                    .succeeds();
            leaveOnlyLaterSnapshots(service, cluster);

            restore(cluster, "backup");
            assertThatThrownBy(() -> service.start(Appending::new)).isInstanceOf(ExpiredException.class);
            assertThat(alerts.getLast()).contains("one from the backup");
            restoreSnapshots("backup");

            try (ServiceRunner runner = service.start(Appending::new)) {
                long input = cluster.publish(TRADER, "e\n");
                assertThat(outputsThrough("abcde", cluster, From.position(start)))
                        .containsExactly("ab", "abc", "abcd", "abcde");
                awaitSnapshotAfter(input);
                assertThat(runner.matchedOutputs()).isEqualTo(5);
            }
            assertThat(snapshots().toFile().list())
                    .filteredOn(name -> name.endsWith(".lost"))
                    .hasSize(3);
        }
    }

    @Test
    void serviceGoesOnFromItsOwnFolderAfterARestoreAndTheNextBackupHoldsASnapshotThatCounts() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            ServiceRunner.Builder service = builder(cluster);
            long backedUp;
            try (ServiceRunner _ = service.start(Appending::new)) {
                awaitSnapshotAfter(cluster.publish(TRADER, "a\n"));
                cluster.run("backup", "--to", folder.resolve("first")).succeeds();
                backedUp = cluster.publish(TRADER, "v\n");
                List.of("w", "x", "y", "z").forEach(lost -> awaitSnapshotAfter(cluster.publish(TRADER, lost + "\n")));
            }
            restore(cluster, "first");
            Path second = folder.resolve("second");
            cluster.run("backup", "--to", second, "--snapshots", snapshots()).succeeds();
            cluster.run("backup", "--to", second).succeeds();
            cluster.run("verify", "--backup", second).succeeds();

            File[] copies = second.resolve("snapshots").toFile().listFiles((_, name) -> name.endsWith(".snapshot"));
            assertThat(copies).hasSize(1);
            try (ServiceRunner runner = service.start(Appending::new)) {
                assertThat(runner.startPosition()).isPositive().isLessThanOrEqualTo(backedUp);
                assertThat(copies[0].getName()).contains("0" + runner.startPosition() + "-");
            }
            Files.delete(copies[0].toPath());
            cluster.run("verify", "--backup", second).failsWith(1, copies[0] + " is missing");
        }
    }

    /** The stream after a rollback may have the snapshot's position, and other bytes before it. The bookmark is altered so. */
    @Test
    void serviceDoesNotStartFromASnapshotWhoseLastInputIsNotInTheStream() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            long input = cluster.publish(TRADER, "a\n");
            for (int run = 0; run < 2; run++) {
                try (ServiceRunner _ = builder(cluster).start(Appending::new)) {
                    awaitSnapshotAfter(cluster.publish(TRADER + 1, "no input\n"));
                }
            }
            assertThat(alerts).isEmpty();

            for (File file : snapshots().toFile().listFiles((_, name) -> name.endsWith(".bookmark"))) {
                Bookmark mark = Bookmark.parse(Files.readString(file.toPath()));
                assertThat(mark.position()).isGreaterThan(input);
                Bookmark other =
                        new Bookmark(mark.position(), mark.streamId(), mark.batchPosition(), mark.checksum() ^ 1);
                Files.writeString(file.toPath(), other.toString());
            }

            assertThatThrownBy(() -> builder(cluster).start(Appending::new))
                    .isInstanceOf(UnmatchedBookmarkException.class);
            assertThat(alerts.getLast()).contains("does not contain");
        }
    }

    @Test
    void serviceOfTwoClustersGoesOnFromBothBackupsButPastOutputsOfLostInputsOnlyIfToldTo() throws IOException {
        try (ProcessCluster orders = ProcessCluster.started(3);
                ProcessCluster results = ProcessCluster.started(3)) {
            ServiceRunner.Builder service =
                    builder(orders).outputsTo(results.file, results.folder.resolve(KeyFile.OPERATOR));
            try (ServiceRunner runner = service.start(Appending::new)) {
                awaitSnapshotAfter(orders.publish(TRADER, "a\n"));
                FixVenue.expireAllSoFar(orders);
                awaitSnapshotAfter(orders.publish(TRADER, "b\n"));
                results.run("backup", "--to", folder.resolve("results"), "--snapshots", snapshots())
                        .succeeds();
                awaitAnswer(runner, orders.publish(TRADER, "c\n"));
                orders.run("backup", "--to", folder.resolve("orders")).succeeds();
            }
            leaveOnlyLaterSnapshots(service, orders);
            try (OutputReader gateway = new OutputReader(service.setup(), From.START)) {
                Run.until("the gateway has all six", () -> gateway.poll(_ -> {}) == 0 && gateway.lastLogged() == 6);
                restore(orders, "orders");
                awaitLoss(gateway);
                try (OutputReader resumed =
                        new OutputReader(service.setup(), gateway.bookmark().orElseThrow())) {
                    awaitLoss(resumed);
                }
            }
            restoreSnapshots("results");
            long last = orders.publish(TRADER, "d\n");

            long history = orders.leaderState().history();
            try (ServiceRunner stopping = service.start(Appending::new)) {
                assertThat(CompletableFuture.runAsync(stopping::join, Thread.ofPlatform()::start))
                        .failsWithin(Run.PATIENCE)
                        .withThrowableThat()
                        .withMessageContainingAll("outputs from number 4 ", "keepOutputsOfLostInputs(" + history);
            }
            List<Long> early = new CopyOnWriteArrayList<>();
            service.handOutputsTo(outputs -> {
                while (outputs.next()) {
                    early.add(outputs.number());
                }
            });
            try (ServiceRunner _ = service.keepOutputsOfLostInputs(history).start(Appending::new)) {
                assertThat(outputsThrough("abcd", results, From.START))
                        .containsExactly("a", "ab", "abc", "abcx", "abcxy", "abcxyz", "abcd");
                assertThat(early).containsExactly(7L);
                awaitSnapshotAfter(last);
            }

            restore(results, "results");
            restoreSnapshots("results");
            try (ServiceRunner _ = service.keepOutputsOfLostInputs(0).start(Appending::new)) {
                assertThat(outputsThrough("abcd", results, From.START)).containsExactly("a", "ab", "abc", "abcd");
            }
        }
    }

    /** Sends x, y and z, and deletes every snapshot but theirs, as on a host that joined after the backup. */
    private void leaveOnlyLaterSnapshots(ServiceRunner.Builder service, ProcessCluster inputs) throws IOException {
        try (ServiceRunner _ = service.start(Appending::new)) {
            List.of("x", "y", "z").forEach(letter -> awaitSnapshotAfter(inputs.publish(TRADER, letter + "\n")));
        }
        Set<String> newest = positions()
                .sorted(Comparator.reverseOrder())
                .limit(3)
                .map(position -> "%019d".formatted(position))
                .collect(Collectors.toSet());
        for (File file : snapshots().toFile().listFiles((_, name) -> name.contains(".snapshot"))) {
            if (!newest.contains(file.getName().split("-", -1)[2])) {
                Files.delete(file.toPath());
            }
        }
    }

    /** The outputs' own cluster has lost nothing. */
    private static void awaitLoss(OutputReader gateway) {
        assertThatThrownBy(() -> Run.until("the gateway is told", () -> gateway.poll(_ -> {}) < 0))
                .isInstanceOf(OutputsLostException.class);
    }

    private void awaitSnapshotAfter(long input) {
        Run.until("a snapshot has it", () -> positions().anyMatch(position -> position > input));
    }

    private static void awaitAnswer(ServiceRunner runner, long input) {
        Run.until("its output is in the stream", () -> runner.agreedPosition() > input);
    }

    private Stream<Long> positions() {
        return Stream.ofNullable(snapshots().toFile().list())
                .flatMap(Stream::of)
                .filter(name -> name.endsWith(".snapshot"))
                .map(name -> Long.valueOf(name.split("-", -1)[2]));
    }

    private void restore(ProcessCluster cluster, String backup) {
        cluster.loseEveryDisk();
        BackupIT.restoreAndAcceptLoss(cluster, folder.resolve(backup), "--no-revocations");
    }

    private void restoreSnapshots(String backup) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(backup, "snapshots"))) {
            for (Path file : files.toList()) {
                Files.copy(file, snapshots().resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private static List<String> outputsThrough(String last, ProcessCluster cluster, From from) {
        List<String> outputs = new ArrayList<>();
        try (Kestrel reader = cluster.connect(Via.UDP);
                Subscription answers = reader.subscribe(from, Filter.client(SERVICE))) {
            while (!outputs.contains(last)) {
                outputs.add(new String(
                        Output.of(answers.next(Run.PATIENCE).orElseThrow()).bytes(), UTF_8));
            }
        }
        return outputs;
    }

    private ServiceRunner.Builder builder(ProcessCluster inputs) {
        return ServiceRunner.builder(inputs.file, inputs.folder.resolve(KeyFile.OPERATOR), SERVICE, snapshots())
                .snapshotEvery(Duration.ofMillis(100))
                .onAlert(alerts::add);
    }

    private Path snapshots() {
        return folder.resolve("snapshots");
    }
}
