package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.cluster.KeyRegister;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.AdminChange;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.agrona.IoUtil;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;

/** The procedures of docs/runbook.md#change-the-nodes-key, with real processes under load. */
class KeyChangesIT {
    /** Only a reader that is found through shared memory has no known version. */
    private static final String LISTED_FROM_MEMORY = "\\?.*auditor";

    @Test
    @AsInProduction
    void capWorksAtOnceAndHoldsUnderALeaderThatWasDownWhenItWasSet() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Traffic traffic = Traffic.steady(kestrel);
            Path key = add(cluster, "greedy", "publish");
            int absent = cluster.leader();
            Run capping = cluster.run("key", "cap", "greedy", "100KB");
            cluster.kill(List.of(absent));
            assertThat(capping.succeeds().stdout()).contains("100000 bytes a second");
            assertThat(secondsFor300Kb(cluster, key, 1)).isBetween(2.0, 6.0);

            cluster.start(absent);
            cluster.awaitReady(absent);
            cluster.run("step-down", "--to", absent).succeeds();
            assertThat(secondsFor300Kb(cluster, key, 2)).isBetween(2.0, 6.0);
            cluster.run("key", "cap", "greedy", "--remove", "--key", key).failsWith(1, "admin key");
            assertThat(cluster.run("key", "cap", key, "--remove").succeeds().stdout())
                    .contains("no cap");
            assertThat(secondsFor300Kb(cluster, key, 3)).isLessThan(1.5);
            traffic.stop();

            traffic.assertAllSequenced();
            traffic.assertHonouredBy(cluster.replay("--client=100-199"));
        }
    }

    @Test
    @AsInProduction
    void nodesKeyChangesUnderLoadWhileOneNodeIsDownAndTheOldKeysThenOpenNothing() throws IOException {
        Path store = ProcessCluster.temporaryFolder();
        try (ProcessCluster cluster = ProcessCluster.started(5, "cold_store=" + store, "disk_budget=12MiB")) {
            Path operator = cluster.folder.resolve(KeyFile.OPERATOR);
            Path oldOperator = Files.copy(operator, cluster.folder.resolve("old-operator.key"));
            Path leaked = Files.copy(cluster.folder.resolve(KeyFile.NODE), cluster.folder.resolve("leaked.key"));
            Path relayKey = add(cluster, "relay", "relay");
            Path readerKey = add(cluster, "ticker", "subscribe");
            Path revoked = add(cluster, "revoked", "publish");
            cluster.run("key", "revoke", revoked).succeeds();
            cluster.run("key", "cap", operator, "50MB").succeeds();
            String address = "127.0.0.1:" + ProcessCluster.freePorts(Cluster.PORTS);
            Run relay = cluster.run("relay", "--listen", address, "--key", relayKey);
            Run oldReader = read(cluster, address, readerKey);
            Traffic traffic;
            Run newReader;
            try (Kestrel kestrel = cluster.connect(Via.UDP)) {
                traffic = Traffic.steady(kestrel);
                cluster.run("key", "rotate", "switch").failsWith(1, "rotate start");
                cluster.run("key", "rotate", "start").succeeds();
                restart(cluster, 0, 1, 2);
                cluster.kill(List.of(4));
                cluster.run("key", "rotate", "start", "--timeout=2s").succeeds();
                cluster.run("key", "rotate", "switch", "--timeout=2s").failsWith(1, "[3] run with another node.key");
                restart(cluster, 3);
                cluster.run("key", "rotate", "switch", "--timeout=2s").failsWith(1, "[4] do not answer");
                cluster.run("key", "rotate", "switch", "--timeout=2s", "--without=4")
                        .succeeds();
                restart(cluster, 0, 1, 2, 3);

                cluster.run("key", "renew", revoked).failsWith(1, "has been revoked");
                cluster.run("key", "renew", operator, relayKey, operator).succeeds();
                newReader = read(cluster, address, operator);
                awaitTwoReaders(address);
                relay.terminate().succeeds();
                Run _ = cluster.run("relay", "--listen", address, "--key", relayKey);
                awaitTwoReaders(address);
                cluster.run("key", "rotate", "finish", "--timeout=2s", "--without=4")
                        .failsWith(1, "--shut-out");
                assertThat(cluster.run("key", "rotate", "--timeout=2s")
                                .succeeds()
                                .stdout())
                        .contains("ticker");
                traffic.stop();
                traffic.assertAllSequenced();
            }
            try (Kestrel kestrel = cluster.connect(Via.UDP)) {
                traffic.resume(kestrel);
                cluster.run("key", "rotate", "finish", "--timeout=2s", "--without=4", "--shut-out")
                        .succeeds();
                restart(cluster, 0, 1, 2, 3);
                cluster.start(4);
                cluster.awaitReady(4);
                traffic.awaitMoreAcknowledged(1000);
                traffic.stop();
                traffic.assertAllSequenced();
            }

            List<Entry> stream = cluster.replay("--node=4", "--via=udp");
            traffic.assertHonouredBy(stream);
            Run.until("the reader has everything", () -> Entry.all(newReader).size() >= stream.size());
            assertThat(Entry.all(newReader)).isEqualTo(stream);
            List<Entry> untilShutOut = Entry.all(oldReader);
            assertThat(untilShutOut).isNotEmpty().isEqualTo(stream.subList(0, untilShutOut.size()));
            cluster.run("verify", "--cluster", cluster.file).succeeds();
            assertThat(cluster.run("key", "rotate").succeeds().stdout()).contains("accept only this");
            assertThat(cluster.run("key", "cap", operator).succeeds().stdout()).contains("50000000 bytes");
            assertThat(cluster.run("key", "cap", oldOperator).succeeds().stdout())
                    .contains("no cap");
            assertThat(cluster.run("key", "cap", "relay").succeeds().stdout())
                    .contains(HexFormat.of()
                            .toHexDigits(KeyFile.read(relayKey).grant().keyId()));
            cluster.run("status", "--key", leaked).failsWith(1, "No node answered");
            assertThat(cluster.pub("late\n", "--client=1", "--timeout=1s", "--key", oldOperator)
                            .exitCode())
                    .isOne();
            assertThat(cluster.replay()).isEqualTo(stream);
        } finally {
            IoUtil.delete(store.toFile(), false);
        }
    }

    @Test
    void renewingLetsNoRevokedHolderBackInAndASilentNodeIsNotCalledFinished() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path first = add(cluster, "first", "publish");
            Path second = add(cluster, "second", "publish");
            Path unconfirmed = add(cluster, "unconfirmed", "publish");
            Path oldFirst = Files.copy(first, cluster.folder.resolve("old-first.key"));
            Path oldSecond = Files.copy(second, cluster.folder.resolve("old-second.key"));
            startAndSwitch(cluster);
            cluster.run("key", "renew", first, second, cluster.folder.resolve(KeyFile.OPERATOR))
                    .succeeds();

            cluster.run("key", "revoke", oldFirst).succeeds();
            cluster.run("key", "revoke", second).succeeds();
            // A revocation that timed out leaves only this note.
            RevokedKeysFile.beside(cluster.file)
                    .add(KeyFile.read(unconfirmed).grant().keyId());

            try (AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
                for (Path key : List.of(first, oldSecond)) {
                    softly.assertThat(cluster.pub("late\n", "--client=1", "--key", key)
                                    .exitCode())
                            .as("pub with " + key)
                            .isOne();
                }
                for (Path key : List.of(oldSecond, unconfirmed)) {
                    softly.assertThat(cluster.run("key", "renew", key).exitCode())
                            .as("renew " + key)
                            .isOne();
                }
                cluster.run("key", "rotate", "finish", "--shut-out").succeeds();
                restart(cluster, 0, 1);
                cluster.kill(List.of(2));
                softly.assertThat(cluster.run("key", "rotate").succeeds().stdout())
                        .doesNotContain("accept only this");
            }
        }
    }

    /** These small segments leave the log 128 places for caps, which is too few for both IDs of every key. */
    @Test
    void renewalWithOverHalfOfThePlacesForCapsInUseLeavesNoIdUncapped() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Key nodeKey = KeyFile.read(cluster.folder.resolve("node.key"));
            Operator operator = new Operator(cluster.cluster, cluster.key());
            List<Path> files = new ArrayList<>();
            for (int id = 1; id <= 66; id++) {
                files.add(cluster.folder.resolve("gateway-" + id + ".key"));
                KeyFile.write(files.getLast(), nodeKey.issue(new Grant(id, Grant.Role.PUBLISH, id, id)));
                assertThat(capAfter(operator, AdminChange.cap(id, 1000 * id))).isPositive();
            }
            startAndSwitch(cluster);

            cluster.run("key", "renew", files.toArray()).succeeds();
            for (Path file : files) {
                Grant renewed = KeyFile.read(file).grant();
                assertThat(renewed.keyId()).isNotEqualTo(renewed.firstClient());
                assertThat(capAfter(operator, AdminChange.nothing(renewed.keyId())))
                        .isEqualTo(1000 * renewed.firstClient())
                        .isEqualTo(capAfter(operator, AdminChange.nothing(renewed.firstClient())));
            }
        }
    }

    /** A cap of the cluster file has no place in the log that its renewal could take over. */
    @Test
    void renewalWithoutAPlaceForItsCapSaysWhatIsLeftAndTheClusterFilesCapIsShownAfterwards() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path admin = cluster.folder.resolve(KeyFile.OPERATOR);
            Path key = add(cluster, "gateway", "publish");
            long oldId = KeyFile.read(key).grant().keyId();
            Files.writeString(cluster.file, "key_rates = \"%016x=20KB\"\n".formatted(oldId), StandardOpenOption.APPEND);
            Operator operator = new Operator(cluster.cluster, cluster.key());
            for (int id = 1; id <= 128; id++) {
                assertThat(capAfter(operator, AdminChange.cap(id, 1000))).isPositive();
            }
            startAndSwitch(cluster);

            cluster.run("key", "renew", admin, key).failsWith(1, key + ", so 1 of the 2 files are left");
            assertThat(KeyFile.read(key).grant().keyId()).isEqualTo(oldId);
            cluster.run("key", "cap", "0000000000000001", "--remove").succeeds();
            String ofNodes = Files.readString(cluster.file);
            Files.writeString(cluster.file, ofNodes.replace("=20KB", "=10MB"));
            cluster.run("key", "renew", admin, key).succeeds();
            Files.writeString(cluster.file, ofNodes);
            assertThat(cluster.run("key", "cap", key).succeeds().stdout()).contains("20000 bytes a second.");

            cluster.run("key", "rotate", "finish", "--shut-out").succeeds();
            restart(cluster, 0, 1, 2);
            assertThat(cluster.run("key", "cap", key, "--remove").succeeds().stdout())
                    .contains("20000 bytes a second, by key_rates");
        }
    }

    @Test
    void capThatOnlyTheOldIdHasOutlivesItsRetirement() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
            Path key = add(cluster, "gateway", "publish");
            long oldId = KeyFile.read(key).grant().keyId();
            cluster.run("key", "cap", key, "1MB").succeeds();
            startAndSwitch(cluster);
            cluster.run("key", "renew", key, cluster.folder.resolve(KeyFile.OPERATOR))
                    .succeeds();
            cluster.run("key", "cap", key, "--remove").succeeds();
            // As at a desk whose register lacks the renewal.
            Operator operator = new Operator(cluster.cluster, cluster.key());
            assertThat(capAfter(operator, AdminChange.cap(oldId, 100_000))).isPositive();
            softly.assertThat(cluster.run("key", "cap", key).succeeds().stdout())
                    .contains("100000 bytes a second.");

            cluster.run("key", "rotate", "finish", "--shut-out").succeeds();
            restart(cluster, 0, 1, 2);
            assertThat(cluster.run("key", "rotate").succeeds().stdout()).contains("accept only this");

            softly.assertThat(secondsFor300Kb(cluster, key, 1)).isGreaterThan(2.0);
            softly.assertThat(capAfter(operator, AdminChange.nothing(oldId))).isZero();
        }
    }

    @Test
    void operatorsFirstKeyIsRevokedWithANodesKeyFromElsewhere() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path elsewhere = Files.move(cluster.folder.resolve(KeyFile.NODE), cluster.folder.resolve("elsewhere.key"));

            cluster.run("key", "revoke", cluster.folder.resolve(KeyFile.OPERATOR), "--key", elsewhere)
                    .succeeds();

            cluster.run("status").failsWith(1, "has been revoked");
        }
    }

    @Test
    void operatorsFirstKeyIsRevokedAwayFromTheNodesKey() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path deputy = add(cluster, "deputy", "admin");
            Files.delete(cluster.folder.resolve(KeyFile.NODE));

            cluster.run("key", "revoke", cluster.folder.resolve(KeyFile.OPERATOR), "--key", deputy)
                    .succeeds();

            cluster.run("status").failsWith(1, "has been revoked");
        }
    }

    private static int capAfter(Operator operator, AdminChange change) {
        return operator.administer(change, it -> it.ruling().isPresent(), Run.PATIENCE)
                .ruling()
                .orElseThrow()
                .cap();
    }

    @Test
    void revocationDuringAChangeOfTheNodesKeyWithdrawsBothIdsOrFails() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                AutoCloseableSoftAssertions softly = new AutoCloseableSoftAssertions()) {
            List<Path> renewed = new ArrayList<>();
            List<Path> old = new ArrayList<>();
            for (String name : List.of("by-old", "by-new", "in-step-4", "no-majority")) {
                renewed.add(add(cluster, name, "publish"));
                old.add(Files.copy(renewed.getLast(), cluster.folder.resolve(name + ".old")));
            }
            startAndSwitch(cluster);
            renewed.forEach(key -> cluster.run("key", "renew", key).succeeds());

            Path register = cluster.folder.resolve("issued-keys");
            Path aside = Files.move(register, cluster.folder.resolve("aside"));
            cluster.run("key", "revoke", old.get(0)).succeeds();
            cluster.run("key", "revoke", renewed.get(1)).succeeds();
            Files.move(aside, register, StandardCopyOption.REPLACE_EXISTING);
            cluster.run("key", "rotate", "finish", "--shut-out").succeeds();
            cluster.run("key", "revoke", renewed.get(2)).succeeds();
            for (Path key : List.of(renewed.get(0), old.get(1), old.get(2))) {
                softly.assertThat(cluster.pub("late\n", "--client=1", "--key", key)
                                .exitCode())
                        .as("pub with " + key)
                        .isOne();
            }

            cluster.kill(List.of(0, 1));
            softly.assertThat(cluster.run("key", "revoke", renewed.get(3), "--timeout=1s")
                            .exitCode())
                    .isOne();
            softly.assertThat(RevokedKeysFile.beside(cluster.file).read())
                    .contains(
                            KeyFile.read(renewed.get(3)).grant().keyId(),
                            KeyFile.read(old.get(3)).grant().keyId());
        }
    }

    @Test
    void capHoldsForBothIdsOfARenewedKeyUntilNoNodeAcceptsTheOld() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "gateway", "publish");
            Path old = Files.copy(key, cluster.folder.resolve("old.key"));
            startAndSwitch(cluster);
            cluster.run("key", "cap", key, "1MB").succeeds();
            cluster.run("key", "renew", key).succeeds();

            cluster.run("key", "cap", old, "100KB").succeeds();
            cluster.run("key", "rotate", "finish", "--shut-out").succeeds();

            assertThat(List.of(old, key))
                    .allSatisfy(file -> assertThat(
                                    cluster.run("key", "cap", file).succeeds().stdout())
                            .contains(" 100000 bytes"));
        }
    }

    @Test
    void restoreBelievesAReadersBackupOnlyIfThatKeyIsNamedAndNotRevoked() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "archivist", "subscribe");
            String id = HexFormat.of().toHexDigits(KeyFile.read(key).grant().keyId());
            Path backup = cluster.folder.resolve("backup");
            Path data = cluster.folder.resolve("restored");
            cluster.pub("order\n", "--client=12").succeeds();
            cluster.run("backup", "--to", backup, "--key", key).succeeds();

            cluster.run("restore", "--from", backup, "--id=0", "--data", data).failsWith(1, "--signed-by");
            cluster.run("restore", "--from", backup, "--id=0", "--data", data, "--signed-by", id)
                    .succeeds();
            cluster.run("key", "revoke", key).succeeds();
            cluster.run("restore", "--from", backup, "--id=0", "--data", data, "--signed-by", id)
                    .failsWith(1, "revoked");
        }
    }

    @Test
    void changeOfTheNodesKeyDoesNotFinishWhileAnOldKeyReadsSharedMemory() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "auditor", "subscribe");
            startAndSwitch(cluster);
            readOnlySharedMemory(cluster, key);

            assertThat(cluster.run("key", "rotate").succeeds().stdout()).containsPattern(LISTED_FROM_MEMORY);
            cluster.run("key", "rotate", "finish").failsWith(1, "old keys");
        }
    }

    @Test
    void changeOfTheNodesKeyDoesNotFinishWhileAKeyThatNoNodeSeesIsNeitherRenewedNorRevoked() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path away = add(cluster, "away", "publish");
            cluster.run("key", "revoke", add(cluster, "gone", "publish")).succeeds();
            startAndSwitch(cluster);
            cluster.run("key", "renew", cluster.folder.resolve(KeyFile.OPERATOR))
                    .succeeds();

            cluster.run("key", "rotate", "finish").failsWith(1, "[away] have not been renewed");

            cluster.run("key", "renew", away).succeeds();
            cluster.run("key", "rotate", "finish").succeeds();
        }
    }

    @Test
    void switchListsAnOldKeyThatOnlyReadsSharedMemory() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "auditor", "subscribe");
            cluster.run("key", "rotate", "start").succeeds();
            restart(cluster, 0, 1, 2);
            readOnlySharedMemory(cluster, key);

            assertThat(cluster.run("key", "rotate", "switch").succeeds().stdout())
                    .containsPattern(LISTED_FROM_MEMORY);
        }
    }

    @Test
    void revocationOfARetiredIdFailsUnlessTheRegisterLeadsToThePresentOne() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "gateway", "publish");
            Path old = Files.copy(key, cluster.folder.resolve("old.key"));
            Path register = cluster.folder.resolve("issued-keys");
            Path stale = Files.copy(register, cluster.folder.resolve("stale"));
            startAndSwitch(cluster);
            renewAsReleaseZeroTwoDid(cluster, key);
            finishChange(cluster, key);
            startAndSwitch(cluster);
            finishChange(cluster, key);
            Path latest = Files.move(register, cluster.folder.resolve("latest"));

            cluster.run("key", "revoke", old).failsWith(1, "present ID");
            Files.copy(stale, register, StandardCopyOption.REPLACE_EXISTING);
            cluster.run("key", "revoke", "gateway").failsWith(1, "latest issued-keys");
            cluster.pub("a success would have been false\n", "--client=1", "--key", key)
                    .succeeds();

            Files.copy(latest, register, StandardCopyOption.REPLACE_EXISTING);
            cluster.run("key", "revoke", old).succeeds();
            cluster.pub("late\n", "--client=1", "--key", key).failsWith(1, "revoked");
            Files.delete(register);
            cluster.run("key", "revoke", key).succeeds();
        }
    }

    @Test
    void revocationOfARenewalWithAnotherSerialNumberFailsDuringTheChangeWithoutTheRegister() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "gateway", "publish");
            startAndSwitch(cluster);
            renewAsReleaseZeroTwoDid(cluster, key);
            Files.delete(cluster.folder.resolve("issued-keys"));

            cluster.run("key", "revoke", key).failsWith(1, "under its old ID");
        }
    }

    @Test
    void pubUnderASmallCapLosesNothing() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "gateway", "publish");
            cluster.run("key", "cap", key, "4KB").succeeds();

            cluster.run("pub", "--client=1", "--key", key)
                    .type(("x".repeat(120) + "\n").repeat(400))
                    .endInput()
                    .succeeds();
        }
    }

    @Test
    void keyForBothDirectionsMustSayWhatItMayRead() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = cluster.folder.resolve("broker.key");
            cluster.pub("own\n", "--client=12").succeeds();
            cluster.pub("foreign\n", "--client=13").succeeds();

            cluster.run("key", "add", "--role=publish-subscribe", "--client=12", "--out", key)
                    .failsWith(2, "--read own");
            cluster.run("key", "add", "--role=publish-subscribe", "--client=12", "--read=own", "--out", key)
                    .succeeds();

            assertThat(cluster.run("sub", "--from=start", "--to-end", "--via=udp", "--key", key)
                            .succeeds()
                            .stdout())
                    .contains("own")
                    .doesNotContain("foreign");
        }
    }

    static Path add(ProcessCluster cluster, String name, String role) {
        Path key = cluster.folder.resolve(name + ".key");
        cluster.run("key", "add", "--role", role, "--out", key).succeeds();
        return key;
    }

    /** By the stream's own timestamps. */
    @Test
    void verbsThatFirstAskForTheLeaderSayThatTheirKeyIsRevoked() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Path key = add(cluster, "ticker", "subscribe");
            cluster.run("key", "revoke", key).succeeds();

            cluster.run("sub", "--from=start", "--to-end", "--key", key).failsWith(1, "has been revoked");
            cluster.run("status", "--key", key).failsWith(1, "has been revoked");
            cluster.run("verify", "--cluster", cluster.file, "--key", key).failsWith(1, "has been revoked");
            cluster.run("top", "--key", key).failsWith(1, "has been revoked");
            cluster.run("backup", "--to", cluster.folder.resolve("backup"), "--key", key)
                    .failsWith(1, "has been revoked");
            cluster.run("status").succeeds();
        }
    }

    private static double secondsFor300Kb(ProcessCluster cluster, Path key, int client) {
        cluster.pub(("x".repeat(1000) + "\n").repeat(300), "--client", client, "--key", key, "--timeout=20s")
                .succeeds();
        List<JsonNode> lines = cluster.run("sub", "--json", "--from=start", "--to-end", "--client", client)
                .succeeds()
                .json();
        LongSummaryStatistics times = lines.stream()
                .filter(line -> line.has("payload"))
                .mapToLong(line -> line.get("time").asLong())
                .summaryStatistics();
        assertThat(times.getCount()).isEqualTo(300);
        return (times.getMax() - times.getMin()) / 1e9;
    }

    private static Run read(ProcessCluster cluster, String relay, Path key) {
        return cluster.run("sub", "--json", "--from=start", "--via=udp", "--relay", relay, "--key", key);
    }

    private static void awaitTwoReaders(String relay) {
        Run.until(
                "the relay serves a reader of each root",
                () -> ProcessCluster.get("http://" + relay + "/metrics").contains("kestrel_subscribers 2"));
    }

    private static void renewAsReleaseZeroTwoDid(ProcessCluster cluster, Path file) {
        Key nodeKey = KeyFile.read(cluster.folder.resolve(KeyFile.NODE));
        Grant old = KeyFile.read(file).grant();
        Grant fresh = old.renewedAs(nodeKey.hashedSuccessorOf(old.keyId()));
        new KeyRegister(cluster.file).noteRenewed("gateway", old.keyId(), fresh);
        KeyFile.write(file, nodeKey.issue(fresh));
    }

    private static void finishChange(ProcessCluster cluster, Path key) {
        cluster.run("key", "renew", key, cluster.folder.resolve(KeyFile.OPERATOR))
                .succeeds();
        cluster.run("key", "rotate", "finish", "--shut-out").succeeds();
        restart(cluster, 0, 1, 2);
    }

    /** The reader opens a session to fetch a pass, and ends it at once, so a test can only wait for there to be none. */
    private static void readOnlySharedMemory(ProcessCluster cluster, Path key) {
        cluster.pub("read\n", "--client=1").succeeds();
        Run reader = cluster.run("sub", "--via=shm", "--from=start", "--key", key);
        Run.until("it reads", () -> reader.stdout().contains("read"));
        Operator operator = new Operator(ClusterFile.read(cluster.file), cluster.key());
        long keyId = KeyFile.read(key).grant().keyId();
        Run.until(
                "it has no session",
                () -> operator.takeStock(Duration.ofSeconds(10)).outdatedClients().stream()
                        .noneMatch(client -> client.keyId() == keyId));
        // A command waits only 2 s for a node's list, and a node that has just started can take longer over its first.
        Run.until("every node gives a list, and one has the reader", () -> {
            Run readers = cluster.run("readers", "--json");
            return readers.exitCode() == 0
                    && !readers.stderr().contains("no list")
                    && readers.stdout().contains(HexFormat.of().toHexDigits(keyId));
        });
    }

    static void startAndSwitch(ProcessCluster cluster) {
        for (String step : List.of("start", "switch")) {
            cluster.run("key", "rotate", step).succeeds();
            restart(cluster, 0, 1, 2);
        }
    }

    static void restart(ProcessCluster cluster, int... ids) {
        for (int id : ids) {
            cluster.node(id).terminate().succeeds();
            cluster.start(id);
            cluster.awaitReady(id);
        }
    }
}
