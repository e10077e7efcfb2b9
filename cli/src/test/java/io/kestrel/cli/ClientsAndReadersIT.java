package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.From;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code clients} and {@code readers} against real processes. */
class ClientsAndReadersIT {
    @Test
    @AsInProduction
    void readersThatHangAreNamedFirstOnSharedMemoryAndBehindAnUnlistedRelay() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            String parent = "127.0.0.1:" + ProcessCluster.freePorts(1);
            String child = "127.0.0.1:" + ProcessCluster.freePorts(1);
            cluster.run("relay", "--json", "--listen", parent, "--key", cluster.addKey("parent", "--role=relay"))
                    .awaitJson(1);
            cluster.run(
                            "relay",
                            "--json",
                            "--listen",
                            child,
                            "--upstream",
                            parent,
                            "--key",
                            cluster.addKey("child", "--role=relay"))
                    .awaitJson(1);
            Run engine = reader(cluster, "engine", "--via=shm");
            Run dropCopy = reader(cluster, "drop-copy", "--via=udp", "--relay=" + child);
            reader(cluster, "quick-shm", "--via=shm");
            reader(cluster, "quick-udp", "--via=udp");
            Run.until("all six read from their sources", () -> {
                Map<String, JsonNode> readers = readers(cluster);
                return readers.size() == 6
                        && readers.get("drop-copy").get("source").asText().equals("relay " + child)
                        && readers.get("child").get("source").asText().equals("relay " + parent);
            });
            assertThat(readers(cluster).values())
                    .noneMatch(row -> row.get("behind").asBoolean());

            engine.signal("STOP");
            dropCopy.signal("STOP");
            long position = cluster.publish(1, "an order\n".repeat(100));
            Run.until(
                    "the relay has ended the silent reader's session",
                    () -> readers(cluster).get("drop-copy").get("lag_ms").asLong() > 11_000);

            Map<String, JsonNode> readers = readers(cluster);
            assertThat(readers.keySet().stream().limit(2)).containsExactlyInAnyOrder("engine", "drop-copy");
            assertThat(readers.values())
                    .filteredOn(row -> row.get("behind").asBoolean())
                    .hasSize(2);
            assertThat(readers.get("engine").get("pid").asLong()).isEqualTo(engine.process.pid());
            assertThat(readers.get("engine").get("position").asLong()).isLessThanOrEqualTo(position);
            assertThat(readers.get("drop-copy").get("silent_ms").asLong()).isGreaterThan(10_000);
            assertThat(cluster.metric("kestrel_slowest_reader_lag_seconds")).isGreaterThan(10);

            engine.close();
            dropCopy.signal("CONT");
            Run.until("the dead reader is gone, and the other is listed once and level", () -> {
                List<JsonNode> rows =
                        cluster.run("readers", "--json").succeeds().json();
                return rows.size() == 5
                        && rows.stream().noneMatch(row -> row.get("behind").asBoolean());
            });

            cluster.kill(List.of(0, 1));
            assertThat(cluster.run("readers").succeeds().stderr())
                    .contains("no list from node 0", "no list from node 1");
        }
    }

    @Test
    void cappedGatewayIsNamedAmongFourThousandByANewLeaderToo() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "segment=16MiB")) {
            Path key = cluster.addKey("flood", "--role=publish", "--client=7000");
            String keyId = HexFormat.of().toHexDigits(KeyFile.read(key).grant().keyId());
            Files.writeString(cluster.file, "key_rates = \"" + keyId + "=1MB\"\n", StandardOpenOption.APPEND);
            cluster.found();
            try (Kestrel quiet = cluster.connect(Via.UDP);
                    Kestrel flooding = Kestrel.connect(
                            cluster.cluster, KeyFile.read(key), new Kestrel.Options(Via.SHM, Run.PATIENCE))) {
                IntStream.range(0, 4000)
                        .parallel()
                        .forEach(id -> assertThat(quiet.gateway(id).publish(new byte[8]))
                                .isInstanceOf(Outcome.Sequenced.class));
                Gateway flood = flooding.gateway(7000);
                Thread.ofPlatform().daemon().start(() -> publishUntilClosed(flood));

                for (int leaders = 0; leaders < 2; leaders++) {
                    Run.until(
                            "the flood is held back",
                            () -> cluster.run("clients")
                                    .succeeds()
                                    .stdout()
                                    .contains("Most held back: client 7000 (key flood)"));
                    List<JsonNode> clients = cluster.run("clients", "--json", "--interval=2s")
                            .succeeds()
                            .json();

                    JsonNode first = clients.getFirst();
                    assertThat(first.get("key").asText()).isEqualTo(keyId);
                    assertThat(first.get("via").asText()).isEqualTo("shm");
                    assertThat(first.get("messages_per_s").asLong()).isBetween(700L, 1300L);
                    assertThat(first.get("bytes_per_s").asLong()).isBetween(700_000L, 1_300_000L);
                    assertThat(clients.stream().skip(1)).hasSize(4000).allSatisfy(row -> {
                        assertThat(row.get("key_name").asText()).isEqualTo("operator");
                        assertThat(row.get("last_seq").asLong()).isOne();
                        assertThat(row.get("messages_per_s").asLong()).isZero();
                        assertThat(row.get("held_back_percent").asLong()).isZero();
                    });
                    assertThat(first.get("key_cap_bytes_per_s").asLong()).isEqualTo(1_000_000);
                    cluster.run("step-down").succeeds();
                }
                cluster.run("key", "cap", "flood", "2MB").succeeds();
                assertThat(cluster.run("clients").succeeds().stdout()).contains("key capped at 2MB/s");
            }
            cluster.run("clients", "--key", key).failsWith(1, "admin key");
        }
    }

    @Test
    void slowReaderOfSharedMemoryIsListedOnceThoughItAlsoReportsOverUdp() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "segment=16MiB");
                Kestrel kestrel = cluster.connect(Via.AUTO);
                Subscription slow = kestrel.subscribe(From.LIVE)) {
            Gateway gateway = kestrel.gateway(1);
            for (int i = 0; i < 200; i++) {
                assertThat(gateway.publish(new byte[60_000])).isInstanceOf(Outcome.Sequenced.class);
            }
            Run.until("the messages are stale", () -> cluster.metric("kestrel_slowest_reader_lag_seconds") > 1.5);
            Run.until(
                    "the reader has reported over UDP",
                    () -> slow.next(Run.PATIENCE).isPresent() && cluster.metric("kestrel_subscribers_behind") > 0);

            assertThat(cluster.run("readers", "--json").succeeds().json())
                    .map(row -> row.get("via").asText())
                    .containsExactly("shm");
        }
    }

    @Test
    void relayThatWasStoppedInOrderIsNotListedAsASilentReader() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            String address = "127.0.0.1:" + ProcessCluster.freePorts(1);
            Run relay = cluster.run("relay", "--listen", address, "--key", cluster.addKey("edge", "--role=relay"));
            Run.until("the relay is listed", () -> readers(cluster).containsKey("edge"));

            relay.terminate().succeeds();

            assertThat(readers(cluster)).isEmpty();
        }
    }

    private static void publishUntilClosed(Gateway gateway) {
        try {
            while (!gateway.hasEnded()) {
                CompletableFuture<Outcome> _ = gateway.publishAsync(new byte[1000]);
            }
        } catch (KestrelException _) {
            // The test has ended.
        }
    }

    private static Run reader(ProcessCluster cluster, String name, String... flags) {
        return cluster.run("sub", "--from=live", "--key", cluster.addKey(name, "--role=subscribe"), flags);
    }

    /** By their keys' names, the slowest first. */
    private static Map<String, JsonNode> readers(ProcessCluster cluster) {
        Map<String, JsonNode> byName = new LinkedHashMap<>();
        cluster.run("readers", "--json")
                .succeeds()
                .json()
                .forEach(row -> byName.putIfAbsent(row.get("key_name").asText(), row));
        return byName;
    }
}
