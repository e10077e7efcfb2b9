package io.kestrel.cli;

import static io.kestrel.cli.KeyChangesIT.add;
import static io.kestrel.cli.KeyChangesIT.restart;
import static io.kestrel.cli.KeyChangesIT.startAndSwitch;

import io.kestrel.client.os.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;

/** Any ID of a renewed key names the whole key, also at a desk that has no record of the renewal. */
class RenewedKeyIT {
    @Test
    void capsAndRevocationsReachEveryIdOfAKeyWithoutTheRegister() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
            cluster.run("raise-version", "--yes").succeeds();
            Path capped = add(cluster, "capped", "publish");
            Path revoked = add(cluster, "revoked", "publish");
            Path oldCapped = Files.copy(capped, cluster.folder.resolve("capped.old"));
            Path oldRevoked = Files.copy(revoked, cluster.folder.resolve("revoked.old"));
            Path listed = add(cluster, "listed", "publish");
            String rates = "key_rates = \"%016x=20KB\"\n"
                    .formatted(KeyFile.read(listed).grant().keyId());
            Files.writeString(cluster.file, rates, StandardOpenOption.APPEND);
            startAndSwitch(cluster);
            cluster.run("key", "renew", capped, revoked, listed, cluster.folder.resolve(KeyFile.OPERATOR))
                    .succeeds();
            Files.delete(cluster.folder.resolve("issued-keys"));

            cluster.run("key", "cap", capped, "10KB").succeeds();
            cluster.run("key", "cap", oldCapped, "--remove").succeeds();
            softly.assertThat(capOf(cluster, capped)).contains("no cap");
            softly.assertThat(cluster.run("key", "revoke", revoked).exitCode()).isZero();
            cluster.pub("late\n", "--client=1", "--key", oldRevoked).failsWith(1, "revoked");

            cluster.run("key", "cap", capped, "10KB").succeeds();
            cluster.run("key", "rotate", "finish", "--shut-out").succeeds();
            restart(cluster, 0, 1, 2);
            softly.assertThat(capOf(cluster, listed)).contains("20000 bytes a second.");
            softly.assertThat(capOf(cluster, oldCapped)).contains("10000 bytes");
            cluster.run("key", "cap", oldCapped, "--remove").succeeds();
            softly.assertThat(capOf(cluster, capped)).contains("no cap");
        }
    }

    private static String capOf(ProcessCluster cluster, Path key) {
        return cluster.run("key", "cap", key).succeeds().stdout();
    }
}
