package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.s3.BucketSnapshots;
import io.kestrel.service.Context;
import io.kestrel.service.DivergenceException;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import io.kestrel.service.SnapshotStore;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A service's runners against a cluster of real processes. */
class ServiceIT {
    private static final int SERVICE = 900;

    /** Answers each message with the sum of the lengths so far, times a factor. */
    private static final class Summing implements Service {
        private final int factor;
        private long sum;

        Summing(int factor) {
            this.factor = factor;
        }

        @Override
        public void onMessage(Message message, Context context) {
            sum += message.length();
            context.emit(message.client(), Long.toString(sum * factor).getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public void save(DataOutputStream out) throws IOException {
            out.writeLong(sum);
        }

        @Override
        public void load(DataInputStream in, int version) throws IOException {
            sum = in.readLong();
        }
    }

    /** Keeps nothing, and runs those when it is called. */
    private record EmptyStore(Runnable onList, Runnable onUpload) implements SnapshotStore {
        @Override
        public List<String> list() {
            onList.run();
            return List.of();
        }

        @Override
        public void upload(String name, Path file) {
            onUpload.run();
        }

        @Override
        public void download(String name, Path file) {}

        @Override
        public void deleteIf(Predicate<String> isObsolete) {}
    }

    /** Repeats each message, after whatever the test does first. */
    private record Echoing(Consumer<Message> beforeEcho, Runnable onSave) implements Service {
        @Override
        public void onMessage(Message message, Context context) {
            beforeEcho.accept(message);
            context.emit(message.client(), message.bytes());
        }

        @Override
        public void save(DataOutputStream out) {
            onSave.run();
        }

        @Override
        public void load(DataInputStream in, int version) {}
    }

    @Test
    void newVersionStartsFromASnapshotComparesAndTakesOverWhileAWrongOneStops() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel reader = cluster.connect(Via.UDP);
                Subscription answers = reader.subscribe(From.START, Filter.topic(1))) {
            try (ServiceRunner _ =
                    builder(cluster).snapshotEvery(Duration.ofMillis(100)).start(() -> new Summing(1))) {
                long first = cluster.publish(1, "a\nbb\n");
                assertThat(List.of(next(answers), next(answers))).containsExactly("1", "3");
                Run.until("a snapshot has them", () -> {
                    try (ServiceRunner probe = builder(cluster).compareOnly().start(() -> new Summing(1))) {
                        return probe.startPosition() > first && probe.matchedOutputs() == 2;
                    }
                });
            }
            ServiceRunner wrong = builder(cluster).compareOnly().start(() -> new Summing(2));
            try (wrong;
                    ServiceRunner right = builder(cluster).compareOnly().start(() -> new Summing(1))) {
                long input = cluster.publish(1, "ccc\n");
                Run.until("both have handled it", () -> right.position() > input && wrong.position() > input);
                assertThat(right.agreedPosition()).isLessThanOrEqualTo(input);

                right.promote();
                assertThat(next(answers)).isEqualTo("6");
                assertThatThrownBy(wrong::join)
                        .isInstanceOf(DivergenceException.class)
                        .hasMessageContaining("input at position " + input);
            }
        }
    }

    @Test
    void copyStartsFromItsSnapshotWhileTheColdStoreIsAway(@TempDir Path folder) throws IOException {
        Path store = Files.createDirectory(folder.resolve("cold"));
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + store, "disk_budget=12MiB")) {
            try (ServiceRunner _ =
                    builder(cluster).snapshotEvery(Duration.ofMillis(100)).start(() -> new Summing(1))) {
                Path first;
                try (Stream<Path> files = Files.list(cluster.data(0))) {
                    first = files.filter(file -> file.toString().endsWith(".segment"))
                            .sorted()
                            .findFirst()
                            .orElseThrow()
                            .getFileName();
                }
                Run.until("only the store has the first segment", () -> {
                    cluster.pub(("x".repeat(32_000) + "\n").repeat(64), "--client=1")
                            .exitCode();
                    return cluster.ids().stream()
                            .noneMatch(id -> Files.exists(cluster.data(id).resolve(first)));
                });
                awaitSnapshotAfter(cluster, cluster.publish(1, "a\n"));
            }
            Files.move(store, folder.resolve("away"));

            try (ServiceRunner again = builder(cluster).start(() -> new Summing(1))) {
                long input = cluster.publish(1, "b\n");
                Run.until("its output is in the stream", () -> again.agreedPosition() > input);
            }
        }
    }

    @Test
    void runnerAlertsWhenTheSnapshotsAreAQuarterOfTheRetentionBehind() {
        List<String> alerts = new CopyOnWriteArrayList<>();
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=8s");
                ServiceRunner _ = builder(cluster)
                        .snapshotEvery(Duration.ZERO)
                        .onAlert(alerts::add)
                        .start(() -> new Summing(1))) {
            Run.until("an alert", () -> !alerts.isEmpty());
            assertThat(alerts.getFirst()).contains("has no snapshot of the last", "retention of 8s");
        }
    }

    @Test
    @AsInProduction
    void freshHostStartsFromTheNewestSoundSnapshotInABucketWhoseOutageIsAnAlert() throws IOException {
        List<String> alerts = new CopyOnWriteArrayList<>();
        try (ProcessCluster cluster = ProcessCluster.started(3);
                S3Proxy server = new S3Proxy(cluster.folder);
                BucketSnapshots bucket = new BucketSnapshots("s3://archive/snapshots", server.endpoint());
                Kestrel reader = cluster.connect(Via.UDP);
                Subscription answers = reader.subscribe(From.START, Filter.topic(1))) {
            long input = cluster.publish(1, "aa\n");
            try (ServiceRunner _ = builder(cluster)
                    .snapshotStore(bucket)
                    .snapshotEvery(Duration.ofMillis(200))
                    .start(() -> new Summing(1))) {
                assertThat(next(answers)).isEqualTo("2");
                Set<String> seen = new HashSet<>();
                Run.until("ten uploads", () -> seen.addAll(bucket.list()) && seen.size() >= 10);
                Run.until("one is pruned", () -> !bucket.list().containsAll(seen));
            }
            assertThat(bucket.list()).hasSizeGreaterThanOrEqualTo(3);
            String newer = bucket.list().getLast().replaceFirst("-0", "-1");
            bucket.upload(newer, Files.write(cluster.folder.resolve("damaged"), new byte[200]));

            try (ServiceRunner fresh = builder(cluster, "fresh")
                    .snapshotStore(bucket)
                    .snapshotEvery(Duration.ofMillis(200))
                    .onAlert(alerts::add)
                    .start(() -> new Summing(1))) {
                assertThat(fresh.startPosition()).isGreaterThan(input);
                assertThat(alerts).singleElement().asString().contains(newer, "is damaged");

                server.kill();
                Run.until(
                        "an alert",
                        () -> alerts.getLast().contains("cannot keep its snapshots in s3://archive/snapshots"));
                cluster.publish(1, "bbb\n");
                assertThat(next(answers)).isEqualTo("5");
            }
            try (ServiceRunner again = builder(cluster, "fresh")
                    .snapshotStore(bucket)
                    .onAlert(alerts::add)
                    .start(() -> new Summing(1))) {
                assertThat(again.startPosition()).isGreaterThan(input);
                assertThat(alerts).anyMatch(alert -> alert.contains("cannot fetch"));
            }
        }
    }

    @Test
    void uploadThatHangsRaisesTheAlertOnTheAgeOfSnapshots() {
        List<String> alerts = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> testHasEnded = new CompletableFuture<>();
        SnapshotStore hanging = new EmptyStore(() -> {}, testHasEnded::join);
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=8s");
                ServiceRunner _ = builder(cluster)
                        .snapshotStore(hanging)
                        .snapshotEvery(Duration.ofMillis(200))
                        .onAlert(alerts::add)
                        .start(() -> new Summing(1))) {
            cluster.publish(1, "aa\n");
            Run.until("an alert", () -> alerts.stream().anyMatch(alert -> alert.contains(" s in " + hanging)));
        } finally {
            testHasEnded.complete(null);
        }
    }

    @Test
    void alertThatBlocksWithholdsNoOutput() {
        CompletableFuture<Void> pager = new CompletableFuture<>();
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel reader = cluster.connect(Via.UDP);
                Subscription answers = reader.subscribe(From.START, Filter.topic(1))) {
            cluster.publish(1, "a\nb\n");
            try (ServiceRunner _ = builder(cluster)
                    .onAlert(_ -> pager.join())
                    .start(() -> new Echoing(ServiceIT::failOnTheSecond, () -> {}))) {
                try {
                    assertThat(next(answers)).isEqualTo("a");
                } finally {
                    pager.complete(null);
                }
            }
        }
    }

    @Test
    void outputMayFillAMessageThoughAGatewaysMayNot() {
        String longest = "x".repeat((64 << 10) - 2 * Long.BYTES);
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel reader = cluster.connect(Via.UDP);
                Subscription answers = reader.subscribe(From.START, Filter.topic(1));
                ServiceRunner _ = builder(cluster).start(() -> new Echoing(_ -> {}, () -> {}))) {
            cluster.publish(1, longest + "\nafter\n");

            assertThat(List.of(next(answers), next(answers))).containsExactly(longest, "after");
        }
    }

    /** That thread keeps a program alive whose {@code main} has returned. */
    @Test
    void threadOfACopyThatStopsOutlastsItsLastAlert() {
        CompletableFuture<Thread> copy = new CompletableFuture<>();
        CompletableFuture<Boolean> wasAlive = new CompletableFuture<>();
        Consumer<Message> poison = _ -> {
            copy.complete(Thread.currentThread());
            throw new IllegalStateException("poison");
        };
        Consumer<String> slowPager = _ -> {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            wasAlive.complete(copy.join().isAlive());
        };
        try (ProcessCluster cluster = ProcessCluster.started(3);
                ServiceRunner _ = builder(cluster)
                        .snapshotEvery(Duration.ZERO)
                        .onAlert(slowPager)
                        .start(() -> new Echoing(poison, () -> {}))) {
            cluster.publish(1, "a\n");
            Run.until("an alert", wasAlive::isDone);
            assertThat(wasAlive.join()).isTrue();
        }
    }

    @Test
    void runnerThatTakesNoSnapshotsJudgesThoseInTheStore() throws IOException {
        List<String> alerts = new CopyOnWriteArrayList<>();
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=8s");
                S3Proxy server = new S3Proxy(cluster.folder);
                BucketSnapshots bucket = new BucketSnapshots("s3://archive/snapshots", server.endpoint());
                ServiceRunner _ = builder(cluster)
                        .snapshotStore(bucket)
                        .snapshotEvery(Duration.ZERO)
                        .onAlert(alerts::add)
                        .start(() -> new Summing(1))) {
            Run.until("an alert", () -> !alerts.isEmpty());
            assertThat(alerts.getFirst()).contains(" s in s3://archive/snapshots");
        }
    }

    @Test
    void slowServicePublishesWhileItWorksThroughABatch() {
        AtomicInteger handled = new AtomicInteger();
        Consumer<Message> work = _ -> {
            handled.incrementAndGet();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        };
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel reader = cluster.connect(Via.UDP);
                Subscription answers = reader.subscribe(From.START, Filter.topic(1))) {
            cluster.publish(1, "a\n".repeat(5000));
            try (ServiceRunner _ =
                    builder(cluster).snapshotEvery(Duration.ZERO).start(() -> new Echoing(work, () -> {}))) {
                assertThat(next(answers)).isEqualTo("a");
                assertThat(handled).hasValueLessThan(300);
            }
        }
    }

    @Test
    void joinThrowsThoughASnapshotHangs() {
        CompletableFuture<Void> saving = new CompletableFuture<>();
        CompletableFuture<Void> mount = new CompletableFuture<>();
        Runnable hang = () -> {
            saving.complete(null);
            mount.join();
        };
        try (ProcessCluster cluster = ProcessCluster.started(3);
                ServiceRunner runner = builder(cluster)
                        .snapshotEvery(Duration.ofMillis(100))
                        .start(() -> new Echoing(ServiceIT::failOnTheSecond, hang))) {
            Run.until("a snapshot has begun", saving::isDone);
            cluster.publish(1, "a\nb\n");
            var _ = mount.completeOnTimeout(null, Run.PATIENCE.toSeconds(), TimeUnit.SECONDS);

            assertThatThrownBy(runner::join).hasMessage("poison");

            assertThat(mount.complete(null)).as("the snapshot still hung").isTrue();
        }
    }

    @Test
    void lookAtTheSnapshotsThatHangsIsAnAlert() {
        List<String> alerts = new CopyOnWriteArrayList<>();
        AtomicInteger listings = new AtomicInteger();
        CompletableFuture<Void> testHasEnded = new CompletableFuture<>();
        Runnable hangAfterTheStart = () -> {
            if (listings.incrementAndGet() > 1) {
                testHasEnded.join();
            }
        };
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=8s");
                ServiceRunner _ = builder(cluster)
                        .snapshotStore(new EmptyStore(hangAfterTheStart, () -> {}))
                        .snapshotEvery(Duration.ZERO)
                        .onAlert(alerts::add)
                        .start(() -> new Summing(1))) {
            Run.until("an alert", () -> alerts.stream().anyMatch(alert -> alert.contains("cannot tell how old")));
        } finally {
            testHasEnded.complete(null);
        }
    }

    @Test
    void promotedCopyFetchesFromTheStoreAgain() {
        AtomicInteger listings = new AtomicInteger();
        try (ProcessCluster cluster = ProcessCluster.started(3);
                ServiceRunner runner = builder(cluster)
                        .snapshotStore(new EmptyStore(listings::incrementAndGet, () -> {}))
                        .compareOnly()
                        .start(() -> new Summing(1))) {
            runner.promote();

            assertThat(listings).hasValue(2);
        }
    }

    @Test
    void uploadsGoOnAfterAnAlertHasThrown() {
        AtomicInteger uploads = new AtomicInteger();
        SnapshotStore failing = new EmptyStore(() -> {}, () -> {
            throw new IllegalStateException("upload " + uploads.incrementAndGet());
        });
        try (ProcessCluster cluster = ProcessCluster.started(3);
                ServiceRunner _ = builder(cluster)
                        .snapshotStore(failing)
                        .snapshotEvery(Duration.ofMillis(200))
                        .onAlert(_ -> {
                            throw new IllegalStateException("the pager is down");
                        })
                        .start(() -> new Summing(1))) {
            Run.until("a second upload", () -> uploads.get() > 1);
        }
    }

    @Test
    void copyStartsFromItsFolderWhileTheStoreHangs() {
        List<String> alerts = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> listing = new CompletableFuture<>();
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            try (ServiceRunner _ =
                    builder(cluster).snapshotEvery(Duration.ofMillis(100)).start(() -> new Summing(1))) {
                awaitSnapshotAfter(cluster, cluster.publish(1, "a\n"));
            }
            var _ = listing.completeOnTimeout(null, Run.PATIENCE.toSeconds(), TimeUnit.SECONDS);

            builder(cluster)
                    .snapshotStore(new EmptyStore(listing::join, () -> {}))
                    .onAlert(alerts::add)
                    .start(() -> new Summing(1))
                    .close();

            assertThat(listing.complete(null)).as("the store still hung").isTrue();
            assertThat(alerts).singleElement().asString().contains("starts from its folder");
        }
    }

    @Test
    void copyWhoseKeyMayNotWriteAnOutputsTopicStopsAndSaysSo() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = cluster.addKey(
                    "service", "--role=publish-subscribe", "--client=" + SERVICE, "--read=all", "--write=own");
            cluster.publish(1, "a\n");

            try (ServiceRunner runner =
                    builder(cluster).outputsTo(cluster.file, key).start(() -> new Summing(1))) {
                assertThatThrownBy(runner::join).hasMessageContaining("not topic 1; make one that may");
            }
        }
    }

    @Test
    @AsInProduction
    void copyStartsWhileItsOutputsClusterHasOneNodeUp() {
        List<String> alerts = new CopyOnWriteArrayList<>();
        try (ProcessCluster inputs = ProcessCluster.started(3);
                ProcessCluster outputs = ProcessCluster.started(3)) {
            Path key = outputs.folder.resolve("service.key");
            outputs.run(
                            "key",
                            "add",
                            "--role=publish-subscribe",
                            "--read=all",
                            "--write=all",
                            "--client",
                            SERVICE,
                            "--out",
                            key)
                    .succeeds();
            outputs.kill(outputs.ids());
            outputs.start(0);
            long input = inputs.publish(1, "a\n");

            try (ServiceRunner runner = builder(inputs)
                    .outputsTo(outputs.file, key)
                    .onAlert(alerts::add)
                    .start(() -> new Summing(1))) {
                assertThat(alerts).singleElement().asString().contains("publishes nothing until");
                List.of(1, 2).forEach(outputs::start);
                Run.until("its output is in the stream", () -> runner.agreedPosition() > input);
            }
        }
    }

    @Test
    void bucketReturnsSnapshotsOfSeveralPartsWhole(@TempDir Path folder) throws IOException {
        try (S3Proxy server = new S3Proxy(folder);
                BucketSnapshots bucket = new BucketSnapshots("s3://archive/snapshots", server.endpoint())) {
            for (int length : List.of(16 << 20, (32 << 20) + 1)) {
                byte[] bytes = new byte[length];
                new SplittableRandom(length).nextBytes(bytes);
                bucket.upload("of-" + length, Files.write(folder.resolve("sent"), bytes));

                bucket.download("of-" + length, folder.resolve("fetched"));

                assertThat(Files.mismatch(folder.resolve("sent"), folder.resolve("fetched")))
                        .isEqualTo(-1);
                assertThat(bucket.list()).containsExactly("of-" + length);
                bucket.deleteIf(("of-" + length)::equals);
            }
        }
    }

    private static void awaitSnapshotAfter(ProcessCluster cluster, long last) {
        Run.until("a snapshot has it", () -> {
            try (ServiceRunner probe = builder(cluster).compareOnly().start(() -> new Summing(1))) {
                return probe.startPosition() > last;
            }
        });
    }

    private static ServiceRunner.Builder builder(ProcessCluster cluster) {
        return builder(cluster, "snapshots");
    }

    private static ServiceRunner.Builder builder(ProcessCluster cluster, String snapshots) {
        return ServiceRunner.builder(
                cluster.file, cluster.folder.resolve(KeyFile.OPERATOR), SERVICE, cluster.folder.resolve(snapshots));
    }

    private static void failOnTheSecond(Message message) {
        if (message.seq() == 2) {
            throw new IllegalStateException("poison");
        }
    }

    private static String next(Subscription answers) {
        return new String(
                io.kestrel.service.Output.of(answers.next(Run.PATIENCE).orElseThrow())
                        .bytes(),
                StandardCharsets.UTF_8);
    }
}
