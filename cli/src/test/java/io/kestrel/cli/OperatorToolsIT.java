package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.transport.os.Libcrypto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** {@code top}, {@code doctor}, {@code bench --cluster}, and what ops/ expects of the metrics. */
@AsInProduction
class OperatorToolsIT {
    @Test
    void topShowsTheLeadersRateAndThenItsDeath() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Run top = cluster.run("top", "--json", "--interval=100ms");
            Gateway gateway = kestrel.gateway(1);
            Run.until("a rate and latencies", () -> {
                gateway.publish(new byte[1]);
                return top.json().stream()
                        .flatMap(view -> view.get("nodes").valueStream())
                        .anyMatch(node -> node.get("role").asText().equals("leader")
                                && node.get("sequenced_per_s").asLong() > 0
                                && node.get("commit_us").isNumber()
                                && node.get("sync_us").isNumber());
            });
            int leader = cluster.leader();
            cluster.kill(List.of(leader));

            String text = cluster.run("top", "--count=1", "--interval=10ms")
                    .succeeds()
                    .stdout();

            assertThat(text).containsPattern(leader + " +unreachable +- ").contains("msg/s");
            top.terminate().succeeds();
        }
    }

    @Test
    void programsWithOnlyTheJdksCipherWorkWithTheOthersAndDoctorSaysWhichIsInUse() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.environment.put(Libcrypto.VARIABLE, "/no/such/libcrypto.so");
            KeyChangesIT.restart(cluster, 0);

            cluster.pub("an order\n", "--client=1", "--via=udp").succeeds();
            Run doctor = cluster.run("doctor", "--data", cluster.data(0));
            doctor.exitCode();
            cluster.environment.remove(Libcrypto.VARIABLE);

            assertThat(cluster.replay("--node=0", "--via=udp"))
                    .map(Entry::payload)
                    .containsExactly("an order");
            assertThat(doctor.stdout()).contains("AES-GCM from the JDK", "install OpenSSL");
        }
    }

    @Test
    void doctorNamesARemedyForEachThingThatIsWrong() {
        try (ProcessCluster cluster =
                ProcessCluster.planned(3, "shared_memory=/no/such/folder", "disk_budget=1000TB")) {
            Run doctor =
                    cluster.run("doctor", "--json", "--data", cluster.data(0)).failsWith(1, "remedy");

            Map<String, JsonNode> checks = new HashMap<>();
            doctor.json()
                    .getFirst()
                    .get("checks")
                    .forEach(it -> checks.put(it.get("check").asText(), it));
            assertThat(checks)
                    .containsOnlyKeys(
                            "sync time",
                            "socket buffers",
                            "neighbours",
                            "addresses",
                            "cores",
                            "memory",
                            "cipher",
                            "shared memory",
                            "free space",
                            "memory errors",
                            "wall clock",
                            "snapshots");
            assertThat(checks.get("shared memory").toString()).contains("fail", "set shared_memory");
            assertThat(checks.get("free space").toString()).contains("warn", "lower disk_budget");
            assertThat(checks.values())
                    .allMatch(it -> it.get("remedy").isNull()
                            == it.get("level").asText().equals("ok"));
            assertThat(cluster.folder).isDirectoryNotContaining("glob:**doctor-[0-9]*[0-9]");
        }
    }

    @Test
    void moreSessionsThanTheHeapHoldsStartNoNodeOrRelayUntilItIsRaised() {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "max_sessions=100000")) {
            cluster.run("relay", "--listen=127.0.0.1:" + ProcessCluster.freePorts(1))
                    .failsWith(1, "max_sessions");
            String advice = cluster.run("node", "--id=0", "--data", cluster.data(0))
                    .failsWith(1, "max_sessions")
                    .stderr();

            ProcessBuilder raised =
                    Run.launcher("node", "--json", "--id=0", "--data", cluster.data(0), "--cluster", cluster.file);
            raised.environment().put("KESTREL_JAVA_OPTS", advice.replaceAll("(?s).*(-Xmx\\d+m).*", "$1"));
            try (Run node = new Run(cluster.folder, raised)) {
                node.awaitJson(1);
            }
        }
    }

    /** With a full client table, so many publishers' sessions took 159 MiB, and an old space of 176 MiB then needed full collections. */
    @Test
    void sessionsAreCountedAgainstTheOldSpaceAlone() {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "max_sessions=12000")) {
            ProcessBuilder node =
                    Run.launcher("node", "--json", "--id=0", "--data", cluster.data(0), "--cluster", cluster.file);
            try (Run roomy = new Run(cluster.folder, node)) {
                roomy.awaitJson(1);
            }

            node.environment().put("KESTREL_JAVA_OPTS", "-Xmx400m");
            try (Run tight = new Run(cluster.folder, node)) {
                tight.failsWith(1, "max_sessions");
            }
        }
    }

    @Test
    void hostThatCannotLoadTheColdTiersLibraryFailsDoctorAndStartsNoNode() {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "cold_store=/no/such/store")) {
            for (List<Object> verb : List.of(List.<Object>of("doctor"), List.<Object>of("node", "--id=0"))) {
                ProcessBuilder builder =
                        Run.launcher(verb.toArray(), "--cluster", cluster.file, "--data", cluster.data(0));
                builder.environment().put("KESTREL_JAVA_OPTS", "-Djava.io.tmpdir=/proc");
                try (Run run = new Run(cluster.folder, builder)) {
                    run.failsWith(1, "kestrel: ");
                    assertThat(run.stdout() + run.stderr()).contains("zstd", "noexec");
                }
            }
        }
    }

    @Test
    void doctorPassesAHostOnWhichNodesRunButWarnsOfDataInMemory() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            assertThat(cluster.run("doctor", "--data=/dev/shm").succeeds().stdout())
                    .contains("put --data on a disk");
        }
    }

    @Test
    void doctorPassesASharedMemoryFolderThatTheNodeWouldMake() {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "shared_memory=/dev/shm/not/made/yet")) {
            cluster.run("doctor", "--data", cluster.data(0)).succeeds();
        }
    }

    @Test
    void benchNamesTheFlagsThatItIgnoresWithARunningCluster() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            // No sockets is bad usage, which ends the run before it needs a node.
            String flags = "--subscribers-only --svg=a --logs=b --fresh-dir=c --relay-fan-out=2 --sockets=0";
            Run bench = cluster.run("bench", "--cluster", cluster.file, flags.split(" "));

            assertThat(bench.failsWith(2, "--sockets").stderr())
                    .contains("Ignoring --svg", "Ignoring --logs", "Ignoring --fresh-dir", "Ignoring --relay-fan-out");
        }
    }

    @Test
    void everyMetricThatTheAlertsAndTheDashboardNameIsServed() throws IOException {
        String queries =
                Files.readString(Path.of("../ops/alerts.yml")) + Files.readString(Path.of("../ops/dashboard.json"));
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            JsonNode relay = cluster.run("relay", "--json", "--listen=127.0.0.1:" + ProcessCluster.freePorts(1))
                    .awaitJson(1)
                    .getFirst();
            String served = ProcessCluster.get(relay.get("metrics").asText())
                    + ProcessCluster.get(
                            cluster.status().get("nodes").get(0).get("metrics").asText());

            assertThat(Pattern.compile("kestrel_\\w+")
                            .matcher(queries)
                            .results()
                            .map(MatchResult::group))
                    .isNotEmpty()
                    .allSatisfy(
                            name -> assertThat(served).containsPattern("# TYPE " + name + " |\n" + name + "\\{le="));
        }
    }
}
