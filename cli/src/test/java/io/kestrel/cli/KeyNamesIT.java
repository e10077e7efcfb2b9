package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Kestrel;
import io.kestrel.client.os.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator can find out whose key is whose, and what was done with it. */
class KeyNamesIT {
    @Test
    void listAndLogSayWhichKeyFencedAClientAndWhichWasRevoked() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path fix = add(cluster, "a.key", "--name=FIX gateway");
            Path standby = add(cluster, "standby.key");
            cluster.pub("one\n", "--client=12", "--key", fix).succeeds();
            cluster.pub("two\n", "--client=12", "--key", standby).succeeds();

            // The command goes on to wait for readers of relays, which this test need not do.
            cluster.run("key", "revoke", "FIX gateway");
            Run.until("the revocation is listed", () -> list(cluster).contains("revoked   FIX gateway"));
            cluster.pub("three\n", "--client=12", "--key", fix, "--timeout=1s").failsWith(1, "revoked");
            assertThat(accessLines(cluster))
                    .satisfiesExactlyInAnyOrder(
                            line -> assertThat(line)
                                    .contains("Key " + id(standby) + " takes over client 12 after its message 1,"),
                            line -> assertThat(line).contains("revokes key " + id(fix)));

            cluster.kill(cluster.ids());
            cluster.run("key", "revoke", "standby", "--timeout=100ms").failsWith(1, "kestrel status");
            String listed = list(cluster);
            assertThat(listed).containsPattern(id(standby) + " +publish +12 +12 +\\S+Z +revoking +standby");

            Path register = cluster.folder.resolve("issued-keys");
            Files.writeString(
                    register, "\uFEFF" + Files.readString(register).strip().replace("\n", "\r\n"));
            assertThat(list(cluster)).isEqualTo(listed);

            Path successor = add(cluster, "b.key", "--name=FIX gateway");
            cluster.run("key", "revoke", "FIX gateway").failsWith(1, id(fix), id(successor));
            cluster.run("key", "revoke", "nobody").failsWith(1, "key list");
        }
    }

    @Test
    void floodOfFencesIsCountedInsteadOfLogged() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = Kestrel.connect(cluster.file)) {
            Run.until("the leader leaves fences out", () -> {
                for (int i = 0; i < 100; i++) {
                    assertThat(kestrel.gateway(i).lastSequenced()).isZero();
                }
                return accessLines(cluster).stream().anyMatch(line -> line.contains("fences came too fast"));
            });
        }
    }

    private static Path add(ProcessCluster cluster, String file, String... flags) {
        Path key = cluster.folder.resolve(file);
        cluster.run("key", "add", "--role=publish", "--client=12", "--out", key, flags)
                .succeeds();
        return key;
    }

    private static String list(ProcessCluster cluster) {
        return cluster.run("key", "list").succeeds().stdout();
    }

    /** A line that a second leader repeats counts once. */
    private static List<String> accessLines(ProcessCluster cluster) {
        return cluster.ids().stream()
                .flatMap(id -> cluster.node(id).stderr().lines())
                .filter(line -> line.contains("AccessLog"))
                .map(line -> line.substring(line.indexOf("AccessLog")))
                .distinct()
                .toList();
    }

    private static String id(Path key) {
        return HexFormat.of().toHexDigits(KeyFile.read(key).grant().keyId());
    }
}
