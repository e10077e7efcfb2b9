package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscription;
import io.kestrel.log.From;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@AsInProduction
class RunbookIT {
    private static final Pattern COMMAND = Pattern.compile("(?m)^ {7}kestrel (.+)$");
    private static final int SLOW_NODE = 1;

    private volatile boolean isOver;

    @Test
    void firstLookOfTheTarballsRunbookNamesAFloodingGatewayASlowReaderAndASlowDisk() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "segment=16MiB")) {
            Release release = new Release(Files.createDirectory(cluster.folder.resolve("release")));
            release.unpack();
            startWithASlowDisk(cluster, release);

            Map<String, String> seen;
            try (Kestrel quiet = connect(cluster, "broker-a", "--role=publish", "--client=12");
                    Kestrel flooding = connect(cluster, "broker-b", "--role=publish", "--client=77");
                    Kestrel quick = connect(cluster, "engine", "--role=subscribe");
                    Kestrel slow = connect(cluster, "surveillance", "--role=subscribe");
                    ExecutorService threads = Executors.newCachedThreadPool()) {
                Subscription level = quick.subscribe(From.LIVE);
                Subscription lagging = slow.subscribe(From.LIVE);
                Gateway orders = quiet.gateway(12);
                Gateway flood = flooding.gateway(77);
                try {
                    threads.execute(() -> repeat(() -> level.next(Duration.ofMillis(100)), 1, Duration.ZERO));
                    threads.execute(() -> repeat(() -> lagging.next(Duration.ofMillis(100)), 1, Duration.ofMillis(2)));
                    threads.execute(() -> repeat(() -> orders.publishAsync(new byte[40]), 1, Duration.ofMillis(10)));
                    threads.execute(() -> repeat(() -> flood.publishAsync(new byte[40]), 200, Duration.ofMillis(10)));
                    Run.until("the slow reader is behind", lagging::isBehind);

                    seen = takeFirstLook(cluster, release);
                } finally {
                    isOver = true;
                }
            }

            assertThat(seen.keySet()).containsExactly("status", "top", "clients", "readers");
            assertThat(seen.get("clients")).contains("Most messages: client 77 (key broker-b)");
            assertThat(seen.get("readers"))
                    .contains(": 2, of which 1 over")
                    .containsPattern("remark\nsurveillance .*(behind|silent.*)\nengine ");
            assertThat(nodeWithSlowestSyncs(seen.get("top")))
                    .as(seen.get("top"))
                    .isEqualTo(SLOW_NODE);
        }
    }

    private static void startWithASlowDisk(ProcessCluster cluster, Release release) {
        cluster.environment.put(
                "KESTREL_JAR", release.folder().resolve("lib/kestrel.jar").toString());
        for (int id : cluster.ids()) {
            cluster.run("format", "--id", id, "--data", cluster.data(id)).succeeds();
            cluster.environment.put(
                    "KESTREL_JAVA_OPTS", "-Dkestrel.slowDiskSyncNs=" + (id == SLOW_NODE ? 100_000_000 : 0));
            cluster.start(id);
        }
        cluster.awaitHealthy();
    }

    private static Kestrel connect(ProcessCluster cluster, String keyName, String... flags) {
        return Kestrel.connect(cluster.file, cluster.addKey(keyName, flags));
    }

    /** Runs each command of that section once, and returns what each verb printed. */
    private static Map<String, String> takeFirstLook(ProcessCluster cluster, Release release) {
        String section = Run.read(release.folder().resolve("docs/runbook.md")).split("\n## ", -1)[1];
        Map<String, String> printed = new LinkedHashMap<>();
        COMMAND.matcher(section).results().forEach(command -> {
            String[] words = Stream.concat(
                            Stream.of(command.group(1).split(" ", -1)), Stream.of("--cluster=" + cluster.file))
                    .toArray(String[]::new);
            printed.put(words[0], release.run(words).succeeds().stdout());
        });
        return printed;
    }

    /** By the sum of the column "sync us" over all views. */
    private static int nodeWithSlowestSyncs(String top) {
        Map<Integer, Long> syncUsByNode = new HashMap<>();
        Pattern.compile("(?m)^(\\d) +(?:leader|follower) +\\S+ +\\S+ +([\\d,]+) ")
                .matcher(top)
                .results()
                .forEach(row -> syncUsByNode.merge(
                        Integer.valueOf(row.group(1)), Long.valueOf(row.group(2).replace(",", "")), Long::sum));
        return Collections.max(syncUsByNode.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private <T> void repeat(Supplier<T> action, int times, Duration pause) {
        while (!isOver) {
            for (int i = 0; i < times; i++) {
                T _ = action.get();
            }
            LockSupport.parkNanos(pause.toNanos());
        }
    }
}
