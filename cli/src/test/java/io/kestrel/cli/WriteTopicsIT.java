package io.kestrel.cli;

import static io.kestrel.cli.OtherRelease.EARLIER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No broker can write on another's topic, as an operator and a broker see it. */
class WriteTopicsIT {

    @Test
    void brokersKeyWritesOnlyItsOwnTopicAlsoAfterAChangeOfTheNodesKey() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = cluster.addKey("broker", "--role=publish", "--client=600");
            for (String via : List.of("--via=udp", "--via=shm")) {
                assertThat(pub(cluster, "forged", key, "--topic=12", via)
                                .failsWith(1, "not confirmed")
                                .stdout())
                        .contains("\"refused\"", "this key may write only topic 600, not topic 12");
                pub(cluster, "own", key, "--topic=600", via).succeeds();
            }
            assertThat(pub(cluster, "forged", key, "--topic=12", "--seq=1")
                            .failsWith(1, "not confirmed")
                            .stdout())
                    .as("a number that the caller chose may be in the stream from a wider key")
                    .contains("\"unknown\"", "this key may write only topic 600");

            KeyChangesIT.startAndSwitch(cluster);
            cluster.run("key", "renew", key).succeeds();

            pub(cluster, "forged", key, "--topic=12").failsWith(1, "only topic 600");
            pub(cluster, "order", key).succeeds();
            assertThat(cluster.replay()).extracting(Entry::payload).containsExactly("own", "own", "order");
        }
    }

    @Test
    void limitedWriterReadsThroughARelayAndAsksForTheStatus() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = cluster.addKey("broker", "--role=publish-subscribe", "--client=600", "--topic=12");
            String relay = "127.0.0.1:" + ProcessCluster.freePorts(2);
            cluster.run("relay", "--json", "--listen", relay).awaitJson(1);
            cluster.pub("fill\n", "--client=900", "--topic=12").succeeds();

            pub(cluster, "forged", key, "--topic=12").failsWith(1, "only topic 600");

            assertThat(cluster.replay("--key", key, "--via=udp", "--relay", relay))
                    .extracting(Entry::payload)
                    .containsExactly("fill");
            cluster.run("status", "--key", key).succeeds();
        }
    }

    /** A backup's manifest has no room for the limit, so no restore could check that key's signature. */
    @Test
    void limitedWriterIsToldThatItCanNeitherTakeABackupNorVerify() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = cluster.addKey("desk", "--role=publish-subscribe", "--client=600", "--read=all", "--write=own");
            Path backup = cluster.folder.resolve("backup");
            cluster.publish(1, "order\n");

            cluster.run("backup", "--key", key, "--to", backup).failsWith(1, "--role subscribe");
            cluster.run("verify", "--key", key).failsWith(1, "--role subscribe");

            assertThat(backup.resolve("manifest")).doesNotExist();
        }
    }

    @Test
    void widerRightsAreAskedForAndListed() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path out = cluster.folder.resolve("unmade.key");
            cluster.run("key", "add", "--out", out, "--role=publish-subscribe", "--client=600", "--read=all")
                    .failsWith(2, "--write all");
            cluster.run("key", "add", "--out", out, "--role=admin", "--write=own")
                    .failsWith(2, "--write is for");
            Path engine =
                    cluster.addKey("engine", "--role=publish-subscribe", "--client=600", "--read=all", "--write=all");
            Path quotes = cluster.addKey("quotes", "--role=publish", "--client=600", "--write=10-12");
            Path orders = cluster.addKey("orders", "--role=publish", "--client=600", "--write=none");
            cluster.addKey("broker", "--role=publish", "--client=600");
            Path earlier = cluster.folder.resolve("earlier.key");
            Grant unlimited = new Grant(78, Grant.Role.PUBLISH, 600, 600);
            KeyFile.write(
                    earlier, KeyFile.read(cluster.folder.resolve(KeyFile.NODE)).issue(unlimited));
            new KeyRegister(cluster.file).noteIssued("earlier", unlimited);

            List.of(engine, quotes, earlier)
                    .forEach(key -> pub(cluster, "fill", key, "--topic=12").succeeds());
            pub(cluster, "fill", quotes, "--topic=13").failsWith(1, "only topics 10-12");
            pub(cluster, "fill", orders, "--topic=600").failsWith(1, "no topic");
            Files.writeString(
                    quotes, Files.readString(quotes).replace("last_write_topic = 12", "last_write_topic = 13"));
            pub(cluster, "fill", quotes, "--topic=13", "--timeout=2s").failsWith(1, "does not accept this key");

            Run list = cluster.run("key", "list").succeeds();
            assertThat(list.stdout())
                    .containsPattern("600 +all \\* .*engine")
                    .containsPattern("600 +10-12 \\* .*quotes")
                    .containsPattern("600 +none +2.*orders")
                    .containsPattern("600 +600 +2.*broker")
                    .containsPattern("600 +all \\* .*earlier");
            assertThat(list.stderr()).contains("3 of these keys");
        }
    }

    @Test
    void keysOfAReleaseThatCouldNotLimitThemKeepTheirRights() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            String[] rights = {"--role=publish-subscribe", "--client=600", "--topic=12"};
            Path released = EARLIER.in(cluster, () -> cluster.addKey("released", rights));
            Path limited = cluster.addKey("limited", rights);

            pub(cluster, "own", limited, "--topic=600").succeeds();
            pub(cluster, "fill", limited, "--topic=12").failsWith(1, "topic");
            pub(cluster, "fill", released, "--topic=12").succeeds();
        }
    }

    private static Run pub(ProcessCluster cluster, String line, Path key, String... flags) {
        return cluster.pub(line + "\n", "--client=600", "--key", key, flags);
    }
}
