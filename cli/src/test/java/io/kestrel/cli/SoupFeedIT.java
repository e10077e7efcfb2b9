package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** Nassau's client follows one client ID's feed over SoupBinTCP. */
class SoupFeedIT {
    private static final int CLIENT = 12;
    private static final String TRAILER = "-trailer";

    private final int port = ProcessCluster.freePorts(4);
    private final Map<String, String> passwords = new HashMap<>();

    @Test
    void feedHasOneClientsMessagesByItsNumbersAndEndsAtOneThatCannotBeSent() throws IOException {
        // Only before version 10 does a gateway get a message in that no packet holds.
        try (ProcessCluster cluster = ProcessCluster.started(3, "founding_version=9");
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            addUser(cluster, "own", "--client=" + CLIENT);
            addUser(cluster, "topic", "--topic=" + CLIENT);
            startRelay(cluster, 0, "--soup-client=" + CLIENT, "--strip-trailer");
            Gateway gateway = kestrel.gateway(CLIENT);
            Gateway other = kestrel.gateway(CLIENT + 1);

            try (SoupClient early = logIn(0, "own", "", 1)) {
                for (int n = 1; n <= 100; n++) {
                    publish(other, "other");
                    publish(gateway, n + TRAILER);
                }
                assertThat(early.await(100).texts()).isEqualTo(numbers(1, 100));
            }
            try (SoupClient whole = logIn(0, "own", "M12", 99);
                    SoupClient newest = logIn(0, "own", "R12", 0);
                    SoupClient next = logIn(0, "own", "R12", 101)) {
                publish(gateway, 101 + TRAILER);
                publish(gateway, TRAILER);
                publish(gateway, "x".repeat(65_535));
                publish(gateway, 104 + TRAILER);

                assertThat(newest.first).isEqualTo(100);
                assertThat(newest.awaitEnd().texts()).isEqualTo(numbers(100, 101));
                assertThat(next.awaitEnd().texts()).containsExactly("101");
                assertThat(whole.awaitEnd().texts())
                        .containsExactly(99 + TRAILER, 100 + TRAILER, 101 + TRAILER, TRAILER);
                assertThat(whole.session).isNotEqualTo(next.session);
                try (SoupClient after = logIn(0, "own", whole.session, 104)) {
                    assertThat(after.await(1).texts()).containsExactly(104 + TRAILER);
                }
            }
            assertThat(rejectionOf("own", "M12", 106)).isEqualTo('S');
            assertThat(rejectionOf("own", "M13", 1)).isEqualTo('A');
            assertThat(rejectionOf("topic", "M12", 1)).isEqualTo('A');
        }
    }

    @Test
    void sessionOutlivesARelayAndALeaderButNotAnAcceptedLoss() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            addUser(cluster, "own", "--client=" + CLIENT);
            Run first = startRelay(cluster, 0);
            startRelay(cluster, 1);
            cluster.publish(CLIENT, "1\n2\n");
            String session;
            try (SoupClient reader = logIn(0, "own", "M12", 1)) {
                session = reader.await(2).session;
                first.close();
                assertThat(reader.awaitEnd().texts()).isEqualTo(numbers(1, 2));
            }

            try (SoupClient reader = logIn(1, "own", session, 3)) {
                int leader = cluster.leader();
                cluster.kill(List.of(leader));
                cluster.pub("3\n4\n", "--client", CLIENT, "--timeout=60s").succeeds();
                assertThat(reader.await(2).texts()).isEqualTo(numbers(3, 4));

                // Only the dead leader's disk is left, which lacks 3 and 4.
                List<Integer> others =
                        cluster.ids().stream().filter(id -> id != leader).toList();
                cluster.kill(others);
                others.forEach(id -> IoUtil.delete(cluster.data(id).toFile(), false));
                cluster.start(leader);
                cluster.start(others.getFirst());
                cluster.start(others.getLast(), "--accept-loss");
                cluster.awaitHealthy();
                cluster.publish(CLIENT, "new 3\nnew 4\nnew 5\n");

                assertThat(reader.awaitEnd().texts()).isEqualTo(numbers(3, 4));
            }
            try (SoupClient resumed = logIn(1, "own", session, 5);
                    SoupClient anew = logIn(1, "own", "M12", 1)) {
                assertThat(resumed.rejection).isEqualTo('S');
                assertThat(anew.session).isNotEqualTo(session);
                assertThat(anew.await(5).texts()).containsExactly("1", "2", "new 3", "new 4", "new 5");
            }
        }
    }

    @Test
    void endedSessionIsSaidToHaveEndedThoughItsNumberIsBeyondTheNewOnes() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            addUser(cluster, "own", "--client=" + CLIENT);
            startRelay(cluster, 0);
            String ofAnotherHistory = "N00000000C";

            assertThat(answerTo("own", ofAnotherHistory, 50)).contains("That session has ended");
            assertThat(answerTo("own", "M12", 50)).contains("past the end");
        }
    }

    /** Nassau's client drops Debug packets. */
    private String answerTo(String user, String session, long number) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            String login = "\0/L%-6s%-10s%10s%20d".formatted(user, passwords.get(user), session, number);
            socket.getOutputStream().write(login.getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }

    private static List<String> numbers(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).toList();
    }

    private static void publish(Gateway gateway, String text) {
        assertThat(gateway.publish(text.getBytes(StandardCharsets.US_ASCII))).isInstanceOf(Outcome.Sequenced.class);
    }

    private void addUser(ProcessCluster cluster, String user, String limit) throws IOException {
        Path key = Files.createDirectories(cluster.folder.resolve("users")).resolve(user + ".key");
        cluster.run("key", "add", "--role=subscribe", "--out", key, limit).succeeds();
        passwords.put(
                user, cluster.run("key", "password", key).succeeds().stdout().strip());
    }

    private Run startRelay(ProcessCluster cluster, int index, String... flags) {
        int own = port + 2 * index;
        Run relay = cluster.run("relay", "--json", "--listen=127.0.0.1:" + own, "--soup=127.0.0.1:" + (own + 1), flags);
        relay.awaitJson(1);
        return relay;
    }

    private SoupClient logIn(int relay, String user, String session, long number) throws IOException {
        return new SoupClient(port + 2 * relay + 1, user, passwords.get(user), session, number);
    }

    private char rejectionOf(String user, String session, long number) throws IOException {
        try (SoupClient client = logIn(0, user, session, number)) {
            return client.rejection;
        }
    }
}
