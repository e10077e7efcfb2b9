package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.server.relay.Relay;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Only the holder of a key gets in, and only to do what it allows. Each test has client IDs of its own. */
@AsInProduction
class KeysIT {
    @AutoClose
    private static final ProcessCluster cluster = ProcessCluster.started(3);

    @Test
    void keyAddNamesEverythingThatTheNewKeyAllows() {
        Path out = cluster.folder.resolve("named.key");

        assertThat(cluster.run("key", "add", "--role=admin", "--client=7", "--out", out)
                        .succeeds()
                        .stdout())
                .contains("may administer the cluster and publish as client 7 and read all messages;");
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

    @Test
    void revokingWhatMayBeARelaysKeyReturnsOnlyOnceItsTicketsHaveRunOut() {
        Path key = add("stolen-relay.key", "--role=relay");
        Grant other = KeyFile.read(add("lost-relay.key", "--role=relay")).grant();
        long startNs = System.nanoTime();

        List<Run> runs = List.of(
                cluster.run("key", "revoke", key),
                cluster.run("key", "revoke", HexFormat.of().toHexDigits(other.keyId())));

        Run.until("one has returned", () -> runs.stream().anyMatch(run -> !run.process.isAlive()));
        assertThat(System.nanoTime() - startNs).isGreaterThan(Relay.believedForNs(cluster.cluster.settings()));
        runs.forEach(Run::succeeds);
    }

    @Test
    void aKeyIsHeldToItsRateInTheClusterFile() throws IOException {
        try (ProcessCluster capped = ProcessCluster.planned(3)) {
            Path file = capped.folder.resolve("capped.key");
            capped.run("key", "add", "--role=publish", "--out", file).succeeds();
            Key key = KeyFile.read(file);
            String rate = "key_rates = \"%016x=100KB\"\n".formatted(key.grant().keyId());
            Files.writeString(capped.file, rate, StandardOpenOption.APPEND);
            capped.found();

            try (Kestrel kestrel = Kestrel.connect(capped.cluster, key, new Kestrel.Options(Via.UDP, Run.PATIENCE))) {
                Gateway gateway = kestrel.gateway(1);
                gateway.publish(new byte[1]);
                long startNs = System.nanoTime();
                List<CompletableFuture<Outcome>> outcomes = Stream.generate(
                                () -> gateway.publishAsync(new byte[10_000]))
                        .limit(50)
                        .toList();

                assertThat(outcomes).map(CompletableFuture::join).allMatch(Outcome.Sequenced.class::isInstance);
                assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofSeconds(3));
            }
        }
    }

    /** As the runbook has it. */
    @Test
    void nodesKeyCanBeChangedWithoutLosingAMessageAndNoOldKeyWorksThen() throws IOException {
        try (ProcessCluster leaked = ProcessCluster.started(3)) {
            leaked.publish(1, "before\n");
            List<Entry> before = leaked.replay();
            Path nodeKey = leaked.folder.resolve(KeyFile.NODE);
            Path operatorKey = leaked.folder.resolve(KeyFile.OPERATOR);
            Path oldNodeKey = Files.move(nodeKey, leaked.folder.resolve("old-node.key"));
            Path oldOperatorKey = Files.move(operatorKey, leaked.folder.resolve("old-operator.key"));
            Path fresh = leaked.folder.resolve("fresh");
            leaked.run(
                            "init",
                            "--dir",
                            fresh,
                            "--node=127.0.0.1:7400",
                            "--node=127.0.0.1:7500",
                            "--node=127.0.0.1:7600")
                    .succeeds();
            String clusterLine = Files.readAllLines(oldNodeKey).stream()
                    .filter(line -> line.startsWith("cluster = "))
                    .findFirst()
                    .orElseThrow();
            Files.writeString(
                    nodeKey,
                    Files.readString(fresh.resolve(KeyFile.NODE)).replaceFirst("(?m)^cluster = .*", clusterLine));
            leaked.run("key", "add", "--role=admin", "--out", operatorKey).succeeds();

            leaked.ids().forEach(id -> leaked.node(id).terminate().succeeds());
            leaked.ids().forEach(leaked::start);
            leaked.awaitHealthy();

            assertThat(leaked.replay()).isEqualTo(before);
            assertThat(leaked.pub("before\n", "--client=1", "--seq=1")
                            .succeeds()
                            .stdout())
                    .contains("\"duplicate\":true");
            leaked.publish(1, "after\n");
            leaked.pub("forged\n", "--client=2", "--timeout=2s", "--key", oldOperatorKey)
                    .failsWith(1, "does not accept this key");
            leaked.run("sub", "--from=start", "--via=udp", "--key", oldNodeKey)
                    .failsWith(1, "does not accept this key");
            assertThat(leaked.replay()).map(Entry::payload).containsExactly("before", "after");
            leaked.run("verify").succeeds();
        }
    }

    @Test
    void olderKeysStillWorkButTheRootInAnOlderRelaysKeyOpensNothing() throws IOException {
        Key nodeKey = KeyFile.read(cluster.folder.resolve(KeyFile.NODE));
        Secret oldRoot = nodeKey.root().derive("read", nodeKey.clusterId());
        Path relayKey = add("old-relay.key", "--role=relay");
        Path readerKey = add("old-reader.key", "--role=subscribe");
        Path madeUp = cluster.folder.resolve("made-up.key");
        KeyFile.write(
                madeUp, new Key(nodeKey.clusterId(), new Grant(0x1234, Grant.Role.SUBSCRIBE, 0, 0), oldRoot, null));
        for (Path file : List.of(relayKey, readerKey, madeUp)) {
            append(file, "read", Key.proof(oldRoot, KeyFile.read(file).grant()));
        }
        append(relayKey, "root", oldRoot);
        String relay = "127.0.0.1:" + ProcessCluster.freePorts(1);
        cluster.run("relay", "--json", "--key", relayKey, "--listen", relay).awaitJson(1);
        cluster.publish(7, "secret\n");

        assertThat(cluster.replay("--client=7", "--via=udp", "--relay", relay, "--key", readerKey))
                .map(Entry::payload)
                .containsExactly("secret");
        cluster.run("sub", "--from=start", "--via=udp", "--key", madeUp).failsWith(1, "does not accept this key");
    }

    @Test
    void subDoesNotPassADeadRelayOffAsWorking() {
        cluster.publish(8, "unread\n");
        String relay = "127.0.0.1:" + ProcessCluster.freePorts(1);

        Run sub = cluster.run("sub", "--from=start", "--to-end", "--timeout=5s", "--relay", relay);

        assertThat(sub.exitCode()).isOne();
        assertThat(sub.stdout()).isEmpty();
    }

    @Test
    void operatorsOwnNoteKeepsAKeyRevokedThoughEveryDiskThatKnewIsLost() throws IOException {
        try (ProcessCluster lost = ProcessCluster.started(3)) {
            Path key = lost.folder.resolve("leaked.key");
            lost.run("key", "add", "--role=publish", "--out", key).succeeds();
            lost.publish(1, "kept\n");
            lost.kill(List.of(2));
            lost.run("key", "revoke", "--timeout=30s", key).succeeds();
            lost.kill(List.of(0, 1));
            for (int id : List.of(0, 1)) {
                IoUtil.delete(lost.data(id).toFile(), false);
                lost.start(id);
            }

            Path note = RevokedKeysFile.beside(lost.file).path();
            Path elsewhere = Files.move(note, note.resolveSibling("elsewhere"));
            lost.run("node", "--id=2", "--data", lost.data(2), "--accept-loss")
                    .failsWith(1, "revoked-keys", "--no-revocations");
            Files.move(elsewhere, note);

            lost.start(2, "--accept-loss");
            lost.awaitHealthy();

            lost.pub("order\n", "--client=7", "--timeout=3s", "--key", key).failsWith(1, "revoked");
        }
    }

    @Test
    void mistypedIdIsRevokedAndCappedButNeverReportedAsASuccess() {
        Path key = add("stolen.key", "--role=publish", "--client=44");
        String mistyped = HexFormat.of().toHexDigits(KeyFile.read(key).grant().keyId() ^ 0x10);

        cluster.run("key", "cap", mistyped, "1MB").failsWith(1, "has no key " + mistyped, "may publish 1000000");
        for (int i = 0; i < 2; i++) {
            cluster.run("key", "revoke", mistyped).failsWith(1, "has no key " + mistyped, "is revoked");
        }

        cluster.pub("order\n", "--client=44", "--key", key).succeeds();
    }

    @Test
    void keyFromAnotherFolderIsRevokedByItsIdWithAnErrorAndByItsFileWithout() {
        Key nodeKey = KeyFile.read(cluster.folder.resolve(KeyFile.NODE));
        Path key = cluster.folder.resolve("foreign.key");
        KeyFile.write(key, nodeKey.issue(new Grant(0x4500, Grant.Role.PUBLISH, 45, 45)));

        cluster.run("key", "revoke", "0000000000004500").failsWith(1, "is revoked");

        cluster.pub("order\n", "--client=45", "--key", key).failsWith(1, "revoked");
        cluster.run("key", "revoke", key).succeeds();
    }

    /** The first start of each ends before the election, which needs every node. */
    @Test
    void keyStaysRevokedInAStreamThatIsFormattedAfterwards() {
        try (ProcessCluster again = ProcessCluster.started(3)) {
            Path key = again.addKey("leaked", "--role=publish", "--client=7");
            again.run("key", "revoke", key).succeeds();
            again.loseEveryDisk();
            for (int id : again.ids()) {
                again.run("format", "--id", id, "--data", again.data(id)).succeeds();
                Run first = again.start(id);
                Run.until("it runs", () -> first.stdout().contains("runs at"));
                first.terminate().succeeds();
            }

            again.ids().forEach(again::start);
            again.awaitHealthy();

            again.pub("order\n", "--client=7", "--key", key).failsWith(1, "revoked");
            again.publish(1, "after the revocation's record\n");
            again.kill(again.ids());
            again.ids().forEach(again::start);
            again.awaitHealthy();
            again.pub("order\n", "--client=7", "--key", key).failsWith(1, "revoked");
        }
    }

    @Test
    void revocationThatTimesOutIsNotedAsItMayYetBeCommitted() {
        try (ProcessCluster down = ProcessCluster.planned(3)) {
            for (int i = 0; i < 2; i++) {
                down.run("key", "revoke", "--timeout=100ms", "00000000000000ab").failsWith(1, "may yet take effect");
            }

            assertThat(RevokedKeysFile.beside(down.file).read()).containsExactly(0xab);
        }
    }

    @Test
    void oneNodesWordThatAKeyIsBadDoesNotEndASubscriber() {
        try (ProcessCluster mixed = ProcessCluster.started(3)) {
            mixed.publish(1, "kept\n");
            mixed.kill(mixed.ids());
            Path stale = mixed.folder.resolve("stale.key");
            KeyFile.write(stale, Key.found(mixed.cluster.id(), new SecureRandom()));
            mixed.start(0, "--key=" + stale);
            Run patient = mixed.run("sub", "--json", "--from=start", "--via=udp", "--timeout=5m");

            mixed.run("sub", "--from=start", "--via=udp").failsWith(1, "does not accept this key");
            mixed.start(1);
            mixed.start(2);

            Run.until("it reads or ends", () -> !patient.stdout().isEmpty() || !patient.process.isAlive());
            assertThat(patient.stdout()).contains("position");
        }
    }

    private static void append(Path file, String name, Secret secret) throws IOException {
        Files.writeString(file, name + " = \"" + secret.toHex() + "\"\n", StandardOpenOption.APPEND);
    }

    private static Path add(String name, String... flags) {
        Path key = cluster.folder.resolve(name);
        cluster.run("key", "add", "--out", key, flags).succeeds();
        return key;
    }
}
