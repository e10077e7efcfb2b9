package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.os.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Only the holder of a key gets in, and only to do what it allows. Each test has client IDs of its own. */
@Light
class KeysIT {
    private static ProcessCluster cluster;

    @BeforeAll
    static void start() {
        cluster = ProcessCluster.started(3);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aKeyDoesOnlyWhatItsRoleAndClientIdAllow() {
        Path publisher = add("one.key", "--role=publish", "--client=1");
        Path subscriber = add("reader.key", "--role=subscribe");

        cluster.pub("mine\n", "--client=1", "--key", publisher).succeeds();
        cluster.pub("theirs\n", "--client=2", "--key", publisher).failsWith(1, "may not publish as client 2");
        cluster.pub("reader's\n", "--client=2", "--key", subscriber).failsWith(1, "may not publish");
        cluster.run("sub", "--from=start", "--key", publisher).failsWith(1, "may not subscribe");
        cluster.run("step-down", "--key", publisher).failsWith(1, "admin key");
        cluster.run("key", "add", "--role=admin", "--out", cluster.folder.resolve("up.key"), "--key", subscriber)
                .failsWith(1, "nodes' key");

        assertThat(cluster.replay("--client=1", "--client=2", "--key", subscriber))
                .map(Entry::payload)
                .containsExactly("mine");
    }

    @Test
    void theClusterItselfRefusesAKeyWhoseGrantWasEdited() throws IOException {
        Path key = add("edited.key", "--role=publish", "--client=3");
        String text = Files.readString(key);
        Files.writeString(
                key, text.replace("last_client = 3", "last_client = 4").replace("publish", "admin"));

        Run pub = cluster.pub("forged\n", "--client=4", "--timeout=2s", "--key", key);
        Run sub = cluster.run("sub", "--from=start", "--via=udp", "--key", key);

        assertThat(pub.failsWith(1, "does not accept this key").stdout()).contains("refused");
        assertThat(sub.failsWith(1, "does not accept this key").stdout()).isEmpty();
        assertThat(cluster.replay("--client=4")).isEmpty();
    }

    @Test
    void aMissingKeyOrAnotherClustersIsRefused() {
        try (ProcessCluster other = ProcessCluster.planned(3)) {
            Path foreign = other.folder.resolve(KeyFile.OPERATOR);

            cluster.pub("x\n", "--client=5", "--key", foreign).failsWith(1, "another cluster");
            cluster.pub("x\n", "--client=5", "--key=missing.key").failsWith(1, "no missing.key");
        }
    }

    @Test
    void revokingAKeyEndsItsSessionsAndAdmitsNoMore() {
        Path key = add("leaked.key", "--role=admin", "--client=6");
        Run pub = cluster.run("pub", "--json", "--client=6", "--timeout=3s", "--key", key);
        long position =
                pub.type("before\n").awaitJson(1).getFirst().get("position").asLong();
        Run sub = cluster.run("sub", "--json", "--from", position, "--via=udp", "--key", key);
        sub.awaitJson(1);

        cluster.run("key", "revoke", key).succeeds();

        sub.failsWith(1, "revoked");
        pub.type("after\n").endInput().failsWith(1, "revoked");
        cluster.pub("anew\n", "--client=6", "--timeout=2s", "--key", key).failsWith(1, "revoked");
        assertThat(cluster.replay("--client=6")).map(Entry::payload).containsExactly("before");
    }

    private static Path add(String name, String... flags) {
        Path key = cluster.folder.resolve(name);
        cluster.run("key", "add", "--out", key, flags).succeeds();
        return key;
    }
}
