package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Cluster;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.Memory;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Bad input gets a clear error and loses nothing. The tests share a cluster; each has client IDs of its own. */
@OneAtATime
class BadInputIT {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private static ProcessCluster cluster;
    private static List<Entry> earlier;

    @BeforeAll
    static void start() {
        cluster = ProcessCluster.started(3);
        cluster.pub("the first message\nthe second\n", "--client=0").succeeds();
        earlier = cluster.replay();
    }

    @AfterEach
    void nothingWasLost() {
        cluster.awaitHealthy();
        assertThat(cluster.replay("--client=0")).hasSize(2).isEqualTo(earlier);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anEmptyOrOversizedLineIsRefusedAndTakesNoNumber() {
        String input = "a\n\n" + "x".repeat((64 << 10) + 1) + "\nb\n";
        for (Run pub : List.of(cluster.pub(input, "--client=1"), cluster.pub(input, "--client=2", "--seq=1"))) {
            assertThat(outcomes(pub.failsWith(1, "2 of 4", "empty")))
                    .containsExactly("1 sequenced", "null refused", "null refused", "2 sequenced");
        }
        assertThat(cluster.replay("--client=2")).map(Entry::payload).containsExactly("a", "b");
        try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(1);
            assertThat(gateway.publish(new byte[0])).isInstanceOf(Outcome.Refused.class);
            assertThat(gateway.publish(new byte[(64 << 10) + 1])).isInstanceOf(Outcome.Refused.class);
            assertThat(gateway.publish(new byte[1]).seq()).isEqualTo(3);
        }
    }

    @Test
    void aNumberThatSkipsAheadIsRefused() {
        cluster.pub("a\n", "--client=3").succeeds();

        Run skipping = cluster.pub("c\nd\n", "--client=3", "--seq=3").failsWith(1, "skips ahead", "next number is 2");

        assertThat(outcomes(skipping)).containsExactly("3 refused", "4 refused");
        assertThat(cluster.replay("--client=3")).map(Entry::payload).containsExactly("a");
    }

    @Test
    void aNumberReusedWithOtherBytesIsRefused() {
        Run reusing = cluster.pub("the first massage\n", "--client=0", "--seq=1");

        assertThat(outcomes(reusing.failsWith(1, "other bytes"))).containsExactly("1 refused");
    }

    @Test
    void aPositionInsideAMessageOrPastTheEndIsRefused() {
        long position = earlier.getFirst().position();
        Run unaligned = cluster.run("sub", "--from", position + 1);
        Run inside = cluster.run("sub", "--from", position + 8);
        Run beyond = cluster.run("sub", "--from", 1L << 40);

        assertThat(unaligned.failsWith(1, "not the start of a message").stdout())
                .isEmpty();
        assertThat(inside.failsWith(1, "not the start of a message").stdout()).isEmpty();
        assertThat(beyond.failsWith(1, "past the end").stdout()).isEmpty();
    }

    @Test
    void aBadClusterFileIsNamedWithWhatIsWrong() throws IOException {
        Path garbled = Files.writeString(cluster.folder.resolve("garbled.toml"), "nodes = [");
        Path misspelt = Files.writeString(
                cluster.folder.resolve("misspelt.toml"), Files.readString(cluster.file) + "segmant = 1\n");

        cluster.run("status", "--cluster", garbled).failsWith(1, "garbled.toml", "TOML");
        cluster.run("node", "--id=0", "--data", cluster.data(9), "--cluster", misspelt)
                .failsWith(1, "misspelt.toml", "segmant");
        cluster.run("sub", "--cluster", "missing.toml").failsWith(1, "no missing.toml");
    }

    @Test
    void badUsageExitsWithTwo() {
        Map.of(
                        cluster.run("pub"), "--client",
                        cluster.run("pub", "--client=1", "--seq=0"), "--seq",
                        cluster.run("pub", "--client=1", "--timeout=soon"), "duration",
                        cluster.run("sub", "--from=yesterday"), "yesterday",
                        cluster.run("sub", "--node=3"), "no node 3",
                        cluster.run("dev", "--nodes=4"), "3 or 5",
                        cluster.run("frobnicate"), "--help")
                .forEach((run, phrase) -> run.failsWith(2, phrase));
    }

    @Test
    void aPortInUseIsNamed() throws IOException {
        try (ProcessCluster other = ProcessCluster.planned(3);
                var udp = new DatagramSocket(Address.port(other.cluster.feedAddress(0)), LOOPBACK);
                var tcp = new ServerSocket(Address.port(other.cluster.peerAddress(1)), 0, LOOPBACK)) {
            other.run("node", "--id=0", "--data", other.data(0)).failsWith(1, ":" + udp.getLocalPort(), "in use");
            other.run("node", "--id=1", "--data", other.data(1)).failsWith(1, ":" + tcp.getLocalPort(), "in use");
        }
    }

    @Test
    void startingARunningNodeAgainDoesItNoHarm() {
        cluster.run("node", "--id=0", "--data", cluster.data(0)).failsWith(1, "node-0", "in use");
        cluster.run("node", "--id=0", "--data", cluster.data(8)).failsWith(1, "in use");
        cluster.run("format", "--id=0", "--data", cluster.data(0)).failsWith(1, "node-0", "in use");
        cluster.run("init", "--dir", cluster.folder, "--node=a:100", "--node=b:100", "--node=c:100")
                .failsWith(1, "exists already");

        try (Memory.Region witness = Hosts.of(cluster.cluster).memory().open(Cluster.witnessName(0), false)) {
            assertThat(witness.buffer().getInt(4)).as("it still gives standing").isEqualTo(2);
        }
    }

    @Test
    void aFolderOfAnotherClusterOrNodeIsLeftAlone() {
        cluster.kill(List.of(2));
        try (ProcessCluster other = ProcessCluster.planned(3)) {
            other.run("node", "--id=2", "--data", cluster.data(2)).failsWith(1, "cluster");
            other.run("format", "--id=2", "--data", cluster.data(2)).failsWith(1, "data");
            other.run("format", "--id=0", "--data", other.data(0)).succeeds();
            other.run("node", "--id=1", "--data", other.data(0)).failsWith(1, "node 0");
        } finally {
            cluster.start(2);
        }

        cluster.awaitHealthy();
        assertThat(cluster.replay("--node=2", "--client=0")).isEqualTo(earlier);
    }

    @Test
    void malformedDatagramsAreCountedAndDropped() throws IOException {
        String counter = "kestrel_malformed_datagrams_total";
        SplittableRandom random = new SplittableRandom(1);
        int first = Address.port(cluster.cluster.peerAddress(cluster.leader()));
        try (DatagramSocket socket = new DatagramSocket()) {
            for (int port = first; port < first + 2 + cluster.cluster.settings().lanes(); port++) {
                double before = cluster.metric(counter);
                for (int length : List.of(1, 7, 8, 40, 100, 1472, 9000)) {
                    byte[] noise = new byte[length];
                    random.nextBytes(noise);
                    socket.send(new DatagramPacket(noise, length, LOOPBACK, port));
                }
                Run.until("port " + port + " has counted them", () -> cluster.metric(counter) >= before + 7);
            }
        }

        cluster.pub("still here\n", "--client=4").succeeds();
    }

    private static List<String> outcomes(Run pub) {
        List<JsonNode> lines = pub.json();
        return lines.stream()
                .map(line -> line.get("seq") + " " + line.get("outcome").asText())
                .toList();
    }
}
