package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscription;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Topics, filters, limited keys and events on real processes. The tests share a cluster; each has client IDs and topics of its own. */
@AsInProduction
class TopicsAndEventsIT {
    @AutoClose
    private static final ProcessCluster cluster = ProcessCluster.started(3);

    @Test
    void subscriberGetsOnlyItsTopicsAndClientsAtTheStreamsPositions() {
        cluster.pub("seven\n", "--client=1", "--topic=7").succeeds();
        cluster.pub(("x".repeat(1000) + "\n").repeat(12_000), "--client=1", "--topic=8")
                .succeeds();
        cluster.pub("plain\n", "--client=2").succeeds();
        cluster.pub("nine\n", "--client=3", "--topic=9").succeeds();

        List<Entry> wanted = cluster.replay().stream()
                .filter(entry -> List.of("seven", "plain", "nine").contains(entry.payload()))
                .toList();
        for (String via : List.of("--via=udp", "--via=auto")) {
            assertThat(cluster.replay("--topic=7", "--topic=9-10", "--client=2", via))
                    .hasSize(3)
                    .isEqualTo(wanted);
        }
        assertThat(cluster.run("sub", "--from=start", "--to-end", "--topic=7")
                        .succeeds()
                        .stdout())
                .endsWith("client 1 seq 1 topic 7 seven\n");
        cluster.pub("seven\n", "--client=1", "--seq=1", "--topic=7").succeeds();
        cluster.pub("seven\n", "--client=1", "--seq=1", "--topic=6").failsWith(1, "other bytes");
    }

    @Test
    void brokersKeyPublishesAndReadsOnlyItsOwn() throws IOException {
        Path key = cluster.folder.resolve("broker.key");
        cluster.run("key", "add", "--role=publish-subscribe", "--client=12", "--topic=12", "--out", key)
                .succeeds();
        cluster.pub("order\n", "--client=12", "--key", key).succeeds();
        cluster.pub("rival's order\n", "--client=13").succeeds();
        cluster.pub("fill\n", "--client=14", "--topic=12").succeeds();
        cluster.pub("rival's fill\n", "--client=14", "--topic=13").succeeds();

        assertThat(cluster.replay("--key", key)).extracting(Entry::payload).containsExactly("order", "fill");
        cluster.run("sub", "--topic=13", "--key", key).failsWith(1, "may read only topic 12 or client 12");
        cluster.run("sub", "--via=shm", "--key", key).failsWith(1, "cannot use shared memory");

        Files.writeString(key, Files.readString(key).replace("last_topic = 12", "last_topic = 13"));
        assertThat(cluster.run("sub", "--from=start", "--timeout=1s", "--key", key)
                        .failsWith(1, "turned this subscriber away")
                        .stdout())
                .isEmpty();
    }

    @Test
    void keyForASetOfTopicsReadsThoseAloneAndOpensNothingOnceEdited() throws IOException {
        Path key = cluster.folder.resolve("set.key");
        cluster.run("key", "add", "--role=subscribe", "--topic", evenTopics(1000), "--topic=99999", "--out", key)
                .succeeds();
        for (int topic : List.of(10_000, 10_001, 11_998, 99_999)) {
            cluster.pub(topic + "\n", "--client=40", "--topic=" + topic).succeeds();
        }

        assertThat(cluster.replay("--key", key)).extracting(Entry::payload).containsExactly("10000", "11998", "99999");
        cluster.run("sub", "--topic=10001", "--key", key).failsWith(1, "may read only 1001 topics");
        cluster.run("sub", "--topic", evenTopics(10_001)).failsWith(2, "the limit is 10000");

        Files.writeString(key, Files.readString(key).replace("10000,", "10000-10001,"));
        cluster.run("sub", "--from=start", "--timeout=1s", "--key", key).failsWith(1, "turned this subscriber away");
    }

    private static String evenTopics(int count) {
        return IntStream.range(0, count)
                .mapToObj(half -> "" + (10_000 + 2 * half))
                .collect(Collectors.joining(","));
    }

    @Test
    void streamReportsClosedAndKilledGatewaysButNoneForAChangeOfLeader() {
        Run live = cluster.run("sub", "--json", "--events", "--from=start", "--topic=999", "--via=udp");
        cluster.pub("a\n", "--client=20").succeeds();
        Run killed = cluster.run("pub", "--json", "--client=21").type("a\n");
        Run idle = cluster.run("pub", "--json", "--client=22").type("a\n");
        killed.awaitJson(1);
        idle.awaitJson(1);
        int leader = cluster.leader();
        cluster.kill(List.of(leader));
        cluster.start(leader);
        cluster.awaitHealthy();
        killed.close();
        Run.until("the killed gateway is reported", () -> events(live).contains("21 silent"));

        assertThat(events(live)).containsOnly("20 opened", "20 closed", "21 opened", "22 opened", "21 silent");
        assertThat(events(cluster.run("sub", "--json", "--events", "--from=start", "--to-end")
                        .succeeds()))
                .isEqualTo(events(live));
        assertThat(cluster.run("sub", "--json", "--from=start", "--to-end")
                        .succeeds()
                        .stdout())
                .doesNotContain("\"event\"");
    }

    @Test
    void gatewayThatAsksForATimeSeesItInTheStream() {
        try (Kestrel kestrel = cluster.connect(Via.UDP);
                Subscription events = kestrel.subscribe(From.LIVE, Filter.NONE.withEvents())) {
            Instant wanted = Instant.now().plusMillis(500);
            kestrel.gateway(30).requestTime(wanted);
            Event event;
            do {
                event = (Event) events.nextEntry(Run.PATIENCE).orElseThrow();
            } while (event.kind() != Event.Kind.TIME);

            assertThat(Instant.EPOCH.plusNanos(event.timeNs())).isAfterOrEqualTo(wanted);
        }
    }

    private static List<String> events(Run sub) {
        return sub.json().stream()
                .filter(line -> line.has("event") && line.path("client").asInt() / 10 == 2)
                .map(line -> line.get("client") + " " + line.get("event").asText())
                .toList();
    }
}
