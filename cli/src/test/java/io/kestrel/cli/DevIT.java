package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A newcomer's first minutes, with the default folder under a home of the test's own. */
@AsInProduction
class DevIT {
    private final Path home = ProcessCluster.temporaryFolder();
    private final int port = ProcessCluster.freePorts(5 * Cluster.PORTS);
    private final List<Run> runs = new ArrayList<>();

    @AfterEach
    void cleanUp() {
        runs.forEach(run -> run.process.descendants().forEach(ProcessHandle::destroyForcibly));
        runs.forEach(Run::close);
        Path file = home.resolve(".kestrel/dev").resolve(ClusterFile.NAME);
        if (Files.exists(file)) {
            IoUtil.delete(Hosts.sharedMemoryFolder(ClusterFile.read(file)).toFile(), false);
        }
        IoUtil.delete(home.toFile(), false);
    }

    @Test
    void devClusterOutlivesANodeStopsWithoutOrphansAndCarriesOnWithTheSameData() {
        Run dev = awaitReady(run("dev", "--port", port));
        List<ProcessHandle> nodes = dev.process.children().toList();
        assertThat(nodes).hasSize(3).allMatch(node -> dev.stdout().contains("pid " + node.pid()));
        run("pub", "--client=1").type("one\n").endInput().succeeds();
        run("dev").failsWith(1, "in use");

        nodes.getFirst().destroyForcibly();
        Run.until("dev says how to restart it", () -> dev.stderr().contains("node --cluster"));
        run("pub", "--client=1").type("two\n").endInput().succeeds();
        dev.terminate().succeeds();
        assertThat(nodes).noneMatch(ProcessHandle::isAlive);

        awaitReady(run("dev"));
        assertThat(Entry.all(run("sub", "--from=start", "--to-end", "--json").succeeds()))
                .map(Entry::payload)
                .containsExactly("one", "two");
    }

    @Test
    void readyMeansAllFiveServeAndEvenSigkillLeavesNoneRunning() {
        Run dev = awaitReady(run("dev", "--nodes=5", "--port", port));
        JsonNode status = run("status", "--json").succeeds().json().getFirst();
        assertThat(status.get("nodes"))
                .map(node -> node.get("role").asText())
                .containsExactlyInAnyOrder("leader", "follower", "follower", "follower", "follower");
        List<ProcessHandle> nodes = dev.process.children().toList();

        dev.close();

        // An orphan that has ended may never be reaped, but it has no command any more.
        Run.until(
                "the nodes have ended",
                () -> nodes.stream().allMatch(node -> node.info().command().isEmpty()));
    }

    @Test
    void devCarriesOnWhenAFounderHasBeenReplacedByAMemberThatLeadsOrIsDown() throws IOException {
        Run dev = awaitReady(run("dev", "--port", port));
        String address = "127.0.0.1:" + (port + 3 * Cluster.PORTS);
        run("member", "add", address).succeeds();
        Run added = run("node", "--id=3", "--data", home.resolve("node-3"));
        run("member", "promote", 3).succeeds();
        assertThat(run("member", "add", address).succeeds().stdout())
                .contains("is a voter")
                .doesNotContain("empty folder");
        run("member", "remove", 0).succeeds();
        Run.until("dev tells of the founder's end", () -> dev.stderr().contains("Node 0"));
        dev.terminate().succeeds();

        // The added member keeps its short timeout, and so stands first.
        Path file = home.resolve(".kestrel/dev").resolve(ClusterFile.NAME);
        Files.writeString(
                file, Files.readString(file).replace("election_timeout = \"100ms\"", "election_timeout = \"1s\""));
        awaitReady(run("dev")).terminate().succeeds();
        added.terminate().succeeds();

        assertThat(awaitReady(run("dev")).stdout()).doesNotContain("node 0");
        assertThat(dev.stderr()).doesNotContain("To restart it");
    }

    private Run run(Object... arguments) {
        ProcessBuilder builder = Run.launcher(arguments);
        builder.environment().put("HOME", home.toString());
        builder.environment().remove("KESTREL_CLUSTER");
        runs.add(new Run(home, builder));
        return runs.getLast();
    }

    private static Run awaitReady(Run dev) {
        Run.until("ready", () -> dev.stdout().contains("Ctrl-C") || !dev.process.isAlive());
        assertThat(dev.stdout()).as(dev.stderr()).startsWith("ready");
        return dev;
    }
}
