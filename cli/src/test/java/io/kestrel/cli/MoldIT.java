package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.IoUtil;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nassau's clients follow an A and a B line from two relays. Multicast runs in a new network namespace that has only a loopback interface. */
class MoldIT {
    private static final int CLIENT = 12;
    private static final String TRAILER = "-trailer";

    @Test
    void unicastLinesOutliveLossARelayAndALeaderButNotAnAcceptedLoss() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Lines lines = new Lines(cluster, "127.0.0.1")) {
            lines.followThroughFaults();

            int kept = cluster.leader();
            List<Integer> others =
                    cluster.ids().stream().filter(id -> id != kept).toList();
            cluster.kill(cluster.ids());
            others.forEach(id -> IoUtil.delete(cluster.data(id).toFile(), false));
            cluster.start(kept);
            cluster.start(others.getFirst());
            cluster.start(others.getLast(), "--accept-loss");
            cluster.awaitHealthy();
            cluster.publish(CLIENT, "of the new history\n");

            lines.awaitEnd("has accepted a loss");
        }
    }

    @Test
    void multicastLinesOutliveLossARelayALeaderAndAnyMessage(@TempDir Path folder) {
        String script = "ip link set lo up && echo isolated >&2 && exec \"$0\" \"$@\"";
        List<String> command = new ArrayList<>(List.of("env", "unshare", "-rn", "sh", "-c", script));
        command.add(ProcessHandle.current().info().command().orElseThrow());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.add("-Dkestrel.launcher=" + System.getProperty("kestrel.launcher"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Lines.class.getName()));

        try (Run run = new Run(folder, new ProcessBuilder(command))) {
            run.process.onExit().orTimeout(10, TimeUnit.MINUTES).join();
            assumeTrue(run.stderr().startsWith("isolated"), "needs the right to make a network namespace");
            run.succeeds();
        }
    }

    @Test
    void linesStopWhenTheirRelaysKeyIsRevokedThoughTheyCouldReadANodesMemory() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Lines lines = new Lines(cluster, "127.0.0.1")) {
            Path defaultKey = cluster.addKey("relay", "--role=relay");
            lines.startRelay(0);
            lines.startRelay(1);
            lines.publishBursts(1);
            lines.awaitAll();

            cluster.run("key", "revoke", defaultKey).succeeds();
            assertThat(lines.gateway.publish(new byte[100])).isInstanceOf(Outcome.Sequenced.class);

            Run.until("both lines stop", () -> lines.metric(0, "sending") + lines.metric(1, "sending") == 0);
            assertThat(lines.clients)
                    .allSatisfy(client -> assertThat(client.read().texts).isEqualTo(lines.published));
        }
    }

    @Test
    void lineNeedsAListOfAddressesToAnswer() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            String own = "127.0.0.1:" + ProcessCluster.freePorts(1);
            cluster.run("relay", "--listen", own, "--mold", own, "--mold-client=1", "--mold-requests", own)
                    .failsWith(2, "--mold-allow");
        }
    }

    /** Two relays, a receiver of each one's line, and the gateways. */
    static final class Lines implements AutoCloseable {
        /** For each line: its relay, its requests and its receiver. */
        private static final int PORTS = 3;

        private final int port = ProcessCluster.freePorts(2 * PORTS);
        private final ProcessCluster cluster;
        private final String host;
        private final Kestrel kestrel;
        private final Gateway gateway;
        private final Gateway other;
        private final List<MoldClient> clients = new ArrayList<>();
        private final Run[] relays = new Run[2];
        private final List<String> published = new ArrayList<>();

        Lines(ProcessCluster cluster, String host) throws IOException {
            this.cluster = cluster;
            this.host = host;
            kestrel = cluster.connect(Via.UDP);
            gateway = kestrel.gateway(CLIENT);
            other = kestrel.gateway(CLIENT + 1);
            for (int line = 0; line < relays.length; line++) {
                clients.add(receiver(line, 1));
            }
        }

        /** The part that runs in the namespace. */
        static void main() throws IOException {
            try (ProcessCluster cluster = ProcessCluster.started(3);
                    Lines lines = new Lines(cluster, "239.192.0.9")) {
                lines.followThroughFaults();

                for (int bytes : new int[] {1450, 1451, 65_485, 100}) {
                    assertThat(lines.publish("x".repeat(bytes)).join()).isInstanceOf(Outcome.Sequenced.class);
                }
                lines.awaitAll();
                lines.goOnInANewSessionAfter("oversize", 65_486, 1);
                lines.goOnInANewSessionAfter("empty", 0, 0);
            }
        }

        /** One line's relay is down when the message comes. The receivers are told of the end, and new ones start after it. */
        void goOnInANewSessionAfter(String kind, int bytes, int restarted) throws IOException {
            String ended = session(0);
            relays[restarted].close();
            long number = gateway.publish(new byte[bytes + TRAILER.length()]).seq();
            startRelay(restarted);
            await("the end of the session", client -> client.hasEnded);
            for (int line = 0; line < relays.length; line++) {
                Run relay = relays[line];
                Run.until("the reason in the log", () -> relay.stderr().contains(kind + " " + number));
                assertThat(clients.get(line).texts).isEqualTo(published);
                clients.get(line).close();
                clients.set(line, receiver(line, number + 1));
            }

            published.clear();
            publishBursts(2);
            awaitAll();
            assertThat(session(0)).isEqualTo(session(1)).isNotEqualTo(ended);
            assertThat(clients).noneMatch(client -> client.hasEnded);
        }

        /** The last that the relay's log names. */
        private String session(int line) {
            return relays[line].stderr().replaceFirst("(?s).* as (?:MoldUDP64 )?session (\\w{10})[,:].*", "$1");
        }

        private MoldClient receiver(int line, long first) throws IOException {
            return new MoldClient(new InetSocketAddress(host, port + PORTS * line + 2), port + PORTS * line + 1, first);
        }

        void followThroughFaults() throws IOException {
            publishBursts(2);
            startRelay(0);
            startRelay(1);
            awaitAll();

            publishBursts(20);
            awaitAll();
            assertThat(clients.getFirst().packets).hasSizeGreaterThan(20);
            clients.getFirst()
                    .packets
                    .forEach((first, count) -> assertThat(
                                    clients.getLast().packets.getOrDefault(first, count))
                            .isEqualTo(count));
            requireThatStrangersGetNothing();

            clients.forEach(client -> client.passedPerLoss = 40);
            Run.until("both receivers have lost messages", () -> {
                publishBursts(1);
                return clients.stream().allMatch(client -> client.lost >= 2);
            });
            int leader = cluster.leader();
            cluster.kill(List.of(leader));
            publishBursts(10);
            cluster.start(leader);
            awaitAll();
            assertThat(metric(0, "packets_rewound_total")).isPositive();

            relays[0].close();
            publishBursts(5);
            startRelay(0);
            publishBursts(5);
            awaitAll();
            cluster.awaitHealthy();
            assertThat(clients).noneMatch(client -> client.hasEnded);
        }

        void awaitEnd(String reason) {
            await("the end of the session", client -> client.hasEnded);
            for (int line = 0; line < relays.length; line++) {
                Run relay = relays[line];
                Run.until("the reason in the log", () -> relay.stderr().contains(reason));
                assertThat(metric(line, "sending")).isZero();
                assertThat(clients.get(line).read().texts).isEqualTo(published);
            }
        }

        @Override
        public void close() throws IOException {
            kestrel.close();
            for (MoldClient client : clients) {
                client.close();
            }
        }

        /** The same request is answered when it comes from a listed address. */
        private void requireThatStrangersGetNothing() throws IOException {
            String session = session(0);
            ByteBuffer request = ByteBuffer.allocate(20)
                    .put(session.getBytes(StandardCharsets.US_ASCII))
                    .putLong(1)
                    .putShort((short) 1);
            InetSocketAddress server = new InetSocketAddress("127.0.0.1", port + 1);
            try (DatagramChannel stranger = MoldClient.open(new InetSocketAddress("127.0.0.2", 0));
                    DatagramChannel listed = MoldClient.open(new InetSocketAddress("127.0.0.1", 0))) {
                ByteBuffer reply = ByteBuffer.allocate(1500);
                stranger.send(request.rewind(), server);
                Awaitility.await("a reply")
                        .atMost(Run.PATIENCE)
                        .until(() -> listed.send(request.rewind(), server) > 0 && listed.receive(reply) != null);

                assertThat(reply.position())
                        .isEqualTo(20 + 2 + published.getFirst().length());
                assertThat(stranger.receive(reply)).isNull();
            }
        }

        private void startRelay(int line) {
            int own = port + PORTS * line;
            relays[line] = cluster.run(
                    "relay",
                    "--json",
                    "--listen=127.0.0.1:" + own,
                    "--mold=" + host + ":" + (own + 2),
                    "--mold-client=" + CLIENT,
                    "--mold-requests=127.0.0.1:" + (own + 1),
                    "--mold-allow=127.0.0.1",
                    "--strip-trailer");
            Run.until("line " + line + " is sending", () -> metric(line, "sending") == 1);
        }

        private double metric(int line, String name) {
            return ProcessCluster.metricAt("127.0.0.1:" + (port + PORTS * line), "kestrel_mold_" + name);
        }

        /** Of uneven messages, with another client's between them. */
        private void publishBursts(int bursts) {
            for (int burst = 0; burst < bursts; burst++) {
                List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
                for (int i = 0; i < 50; i++) {
                    outcomes.add(publish(published.size() + "x".repeat(published.size() * 37 % 300)));
                    outcomes.add(other.publishAsync(new byte[] {1}));
                }
                assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Outcome.Sequenced);
                clients.forEach(MoldClient::read);
            }
        }

        private CompletableFuture<Outcome> publish(String text) {
            published.add(text);
            return gateway.publishAsync((text + TRAILER).getBytes(StandardCharsets.US_ASCII));
        }

        private void awaitAll() {
            await("every message", client -> client.texts.size() >= published.size());
            clients.forEach(client -> assertThat(client.texts).isEqualTo(published));
        }

        private void await(String what, Predicate<MoldClient> condition) {
            Run.until(
                    what,
                    () -> clients.stream()
                                    .map(MoldClient::read)
                                    .filter(condition)
                                    .count()
                            == clients.size());
        }
    }
}
