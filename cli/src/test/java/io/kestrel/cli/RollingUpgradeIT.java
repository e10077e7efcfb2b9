package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The procedures of docs/runbook.md#upgrade under load, between this build and the one that verification/next-release makes of it. The gateways are of this build. */
@AsInProduction
class RollingUpgradeIT extends TwoReleases {
    @Test
    void everyNodeGoesForwardAndBackThroughCrashesWhileClientsAndRelaysOfBothReleasesRunOn() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            String oldRelay = freeAddress();
            String newRelay = freeAddress();
            Run _ = startRelay(cluster, OLD, oldRelay);
            Run _ = startRelay(cluster, NEW, newRelay, "--upstream", oldRelay);
            List<Run> readers = List.of(
                    read(cluster, NEW, "--via=udp", "--relay", oldRelay),
                    read(cluster, OLD, "--via=udp", "--relay", newRelay),
                    read(cluster, OLD, "--via=shm"),
                    read(cluster, NEW, "--via=shm"));
            Traffic traffic = Traffic.steady(kestrel);

            for (int version : List.of(NEW, OLD)) {
                for (int id : cluster.ids()) {
                    restart(cluster, id, version);
                    traffic.awaitMoreAcknowledged(2000);
                    if (id == 0) {
                        cluster.run("step-down", "--to", id).succeeds();
                        traffic.awaitMoreAcknowledged(2000);
                        cluster.kill(List.of(id));
                        traffic.awaitMoreAcknowledged(2000);
                        start(cluster, id, version);
                    }
                }
                assertThat(cluster.status().get("nodes").findValuesAsText("version"))
                        .containsOnly("" + version);
                run(cluster, OLD + NEW - version, "verify", "--cluster", cluster.file)
                        .succeeds();
            }
            traffic.stop();

            traffic.assertAllSequenced();
            List<Entry> stream = cluster.replay();
            traffic.assertHonouredBy(stream);
            for (Run reader : readers) {
                Run.until("a reader has everything", () -> Entry.all(reader).size() >= stream.size());
                assertThat(Entry.all(reader)).isEqualTo(stream);
            }
            for (String relay : List.of(oldRelay, newRelay)) {
                assertThat(ProcessCluster.get("http://" + relay + "/metrics"))
                        .containsPattern("kestrel_subscribers [1-9]");
            }
            run(cluster, NEW, "pub", "--client=1")
                    .type("from the next release\n")
                    .endInput()
                    .succeeds();
            assertThat(run(cluster, NEW, "status").succeeds().stdout()).contains("leads");
        }
    }

    @Test
    void versionIsRaisedOnlyOnceEveryMemberCanFollowAndThenStopsOlderProgramsHarmlessly() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            String relayAddress = freeAddress();
            Run oldRelay = startRelay(cluster, OLD, relayAddress);
            Path readerKey = cluster.folder.resolve("ticker.key");
            cluster.run("key", "add", "--role=subscribe", "--out", readerKey).succeeds();
            Run oldReader = read(cluster, OLD, "--via=udp", "--relay", relayAddress, "--key", readerKey);
            Run newReader = read(cluster, NEW);
            Traffic traffic = Traffic.steady(kestrel);
            cluster.run("member", "add", freeAddress()).succeeds();
            start(cluster, 3, OLD);
            cluster.ids().forEach(id -> restart(cluster, id, NEW));

            assertRefused(cluster, "[3] could not follow");
            restart(cluster, 3, NEW);
            cluster.kill(List.of(3));
            assertRefused(cluster, "[3] do not answer");
            start(cluster, 3, NEW);
            cluster.run("raise-version", "--yes").failsWith(1, "--shut-out");
            assertThat(cluster.run("raise-version").succeeds().stdout()).contains("ticker", "relay-" + OLD);
            assertThat(cluster.run("status").succeeds().stdout()).contains("version is still " + OLD);
            assertThat(cluster.metric("kestrel_leaderships_recorded_total")).isZero();

            int leader = cluster.leader();
            Run interrupted = cluster.run("raise-version", "--yes", "--shut-out");
            Run.until(
                    "the raise is appended", () -> cluster.node(leader).stderr().contains("raises the cluster's"));
            cluster.kill(List.of(leader));
            interrupted.close();
            start(cluster, leader, NEW);
            cluster.run("raise-version", "--yes", "--shut-out").succeeds();
            assertThat(cluster.status().get("version").asInt()).isEqualTo(NEW);
            oldRelay.failsWith(1, RAISED);
            Run _ = startRelay(cluster, NEW, relayAddress);
            oldReader.failsWith(1, RAISED);

            // The raise is in the last segment at first, and later only in checkpoints.
            for (int id : List.of(0, 1)) {
                cluster.node(id).terminate().succeeds();
                Map<Path, Integer> files = cluster.hashesOfFiles(id);
                cluster.start(id).failsWith(1, RAISED);
                assertThat(cluster.hashesOfFiles(id)).isEqualTo(files);
                start(cluster, id, NEW);
                assertThat(cluster.metric(id, "kestrel_witnessed_starts_total")).isOne();
                traffic.awaitMoreAcknowledged(12_000);
                assertThat(cluster.metric(id, "kestrel_leaderships_recorded_total"))
                        .isPositive();
            }
            cluster.run("member", "add", freeAddress()).succeeds();
            cluster.start(4).failsWith(1, RAISED);
            start(cluster, 4, NEW);
            traffic.stop();

            traffic.assertAllSequenced();
            Run.until("the reader has everything", () -> Entry.all(newReader).size() >= traffic.finish());
            List<Entry> stream = Entry.all(newReader);
            traffic.assertHonouredBy(stream);
            List<Entry> beforeTheRaise = Entry.all(oldReader);
            assertThat(beforeTheRaise).isNotEmpty().isEqualTo(stream.subList(0, beforeTheRaise.size()));
            run(cluster, NEW, "verify", "--cluster", cluster.file).succeeds();
        }
    }

    /** The leader refuses too, if it is asked without the command's own checks. */
    private static void assertRefused(ProcessCluster cluster, String why) {
        cluster.run("raise-version", "--yes", "--shut-out", "--timeout=2s").failsWith(1, why);
        AdminClient answers = new Operator(cluster.cluster, cluster.key())
                .administer(AdminChange.raiseVersion(NEW), AdminClient::isDone, Duration.ofSeconds(1));
        assertThat(answers.ruling().orElseThrow().verdict()).isEqualTo(AdminChange.Verdict.MEMBER_CANNOT_FOLLOW);
    }

    private static Run startRelay(ProcessCluster cluster, int version, String address, Object... flags) {
        Path key = cluster.folder.resolve("relay-" + version + ".key");
        cluster.run("key", "add", "--role=relay", "--out", key).succeeds();
        return run(cluster, version, "relay", "--listen", address, "--key", key, "--threads=1", flags);
    }

    private static Run read(ProcessCluster cluster, int version, Object... flags) {
        return run(cluster, version, "sub", "--json", "--from=start", flags);
    }
}
