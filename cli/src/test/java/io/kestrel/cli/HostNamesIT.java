package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.Cluster;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Real processes whose cluster file has host names. Their only resolver is a hosts file, so none asks DNS. */
class HostNamesIT {
    private static final String TWO_NAMES = "127.0.0.1 ka kb\n";

    private final ProcessCluster planned = ProcessCluster.planned(3);
    private final Path hosts = planned.folder.resolve("hosts");
    private final List<Run> runs = new ArrayList<>();
    private final int relayPort = ProcessCluster.freePorts(2);

    @BeforeEach
    void nameTheNodes() {
        Cluster cluster = planned.cluster;
        List<String> nodes = IntStream.range(0, 3)
                .mapToObj(id -> "k" + "abc".charAt(id) + ":" + Address.port(cluster.peerAddress(id)))
                .toList();
        Map<String, String> settings =
                Map.of("segment", "1MiB", "lanes", "1", "spin", "0", "election_timeout", "150ms");
        ClusterFile.write(planned.file, cluster.id(), nodes, List.of("no-relay:" + relayPort), settings);
    }

    @AfterEach
    void stop() {
        runs.forEach(Run::close);
        planned.close();
    }

    @Test
    void aMajorityServesWithoutTheThirdNameAndReachesThatNodeWhenTheNameReturnsOrMoves() throws IOException {
        setHosts(TWO_NAMES + "127.0.0.1 kc\n");
        planned.ids()
                .forEach(id ->
                        run("format", "--id", id, "--data", planned.data(id)).succeeds());
        List<Run> founders = planned.ids().stream().map(this::startNode).toList();
        awaitInGoodStanding(3, 0);
        founders.forEach(Run::close);

        setHosts(TWO_NAMES);
        startNode(0);
        startNode(1);
        startNode(2).failsWith(Errors.FAILURE, "'kc' has no IPv4 address");
        awaitInGoodStanding(2, 0);
        long first = publish("one");
        assertThat(run("status").succeeds().stdout())
                .containsPattern("kc:\\d+ +unreachable .*its name does not resolve")
                .doesNotContain("0.0.0.0");
        assertThat(status().get("nodes").findValuesAsText("resolves")).containsExactly("true", "true", "false");
        Run ofThird = run("sub", "--json", "--node", 2, "--from", first);
        String relay = "127.0.0.1:" + (relayPort + 1);
        run("relay", "--json", "--listen", relay, "--upstream", "no-relay:" + relayPort)
                .awaitJson(1);
        assertThat(run("sub", "--json", "--relay", relay, "--from", first).awaitJson(1))
                .hasSize(1);

        setHosts(TWO_NAMES + "127.0.0.3 kc\n");
        Run third = startNode(2);
        awaitInGoodStanding(3, publish("two"));
        ofThird.awaitJson(2);

        third.close();
        setHosts(TWO_NAMES + "127.0.0.4 kc\n");
        startNode(2);
        awaitInGoodStanding(3, publish("three"));
        Run.until(
                "the third node has served the last message",
                () -> ofThird.stdout().contains("\"seq\":3"));
    }

    @Test
    void runningClientsShareMemoryWithANodeWhoseNameHasMoved() throws IOException {
        setHosts(TWO_NAMES + "127.0.0.1 kc\n");
        planned.ids()
                .forEach(id ->
                        run("format", "--id", id, "--data", planned.data(id)).succeeds());
        Run third = planned.ids().stream().map(this::startNode).toList().getLast();
        awaitInGoodStanding(3, 0);
        Run pub = run("pub", "--json", "--client", 1, "--via=shm", "--timeout=30s");
        pub.type("one\n").awaitJson(1);
        Run sub = run("sub", "--json", "--node", 2, "--from=start");
        sub.awaitJson(1);

        third.terminate().succeeds();
        setHosts(TWO_NAMES + "127.0.0.3 kc\n");
        startNode(2);
        Run.until("it leads", () -> run("step-down", "--to", 2).exitCode() == 0);

        pub.type("two\n").endInput().succeeds();
        Path maps = Path.of("/proc", "" + sub.process.pid(), "maps");
        Run.until("the subscriber has mapped its stream", () -> Run.read(maps).contains("/127.0.0.3-"));
    }

    @Test
    void whenNoNameResolvesTheErrorIsOneSentence() throws IOException {
        setHosts("");

        run("status").failsWith(Errors.FAILURE, "none of the nodes' names");
    }

    private long publish(String line) {
        Run pub = run("pub", "--json", "--client", 1, "--timeout", "30s")
                .type(line + "\n")
                .endInput();
        return pub.succeeds().json().getFirst().get("position").asLong();
    }

    private void awaitInGoodStanding(int nodes, long position) {
        Run.until(nodes + " nodes are in good standing beyond " + position, () -> {
            JsonNode status = status();
            return !status.get("leader").isNull()
                    && status.get("nodes")
                                    .valueStream()
                                    .filter(node -> node.get("role").asText().matches("leader|follower"))
                                    .filter(node -> node.get("durable").asLong() > position)
                                    .count()
                            == nodes;
        });
    }

    private JsonNode status() {
        Run status = run("status", "--json");
        status.exitCode();
        return status.json().getFirst();
    }

    private Run startNode(int id) {
        return run("node", "--id", id, "--data", planned.data(id));
    }

    private Run run(Object... arguments) {
        ProcessBuilder builder = Run.launcher(arguments);
        builder.environment().put("KESTREL_CLUSTER", planned.file.toString());
        builder.environment().merge("KESTREL_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts, (a, b) -> a + " " + b);
        runs.add(new Run(planned.folder, builder));
        return runs.getLast();
    }

    /** In one step, so that no process reads half a file. */
    private void setHosts(String lines) throws IOException {
        Path draft = Files.writeString(hosts.resolveSibling("hosts.new"), lines);
        Files.move(draft, hosts, StandardCopyOption.ATOMIC_MOVE);
    }
}
