package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import io.kestrel.client.Outcome;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Budget;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.ForwardingNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

/** Real nodes and a real relay, with the launcher's own heap and collector, serve crowds of distant readers that stall and vanish. */
@Heavy
class CrowdsIT {
    private static final int CLIENT = 12;
    private static final int READERS = Integer.getInteger("crowds.readers", 400);
    private static final int MESSAGE_BYTES = 1000;

    /** What a relay lends, what its tables may take, and its classes. The readers' places come on top. */
    private static final long MOST_RELAY_MIB = 66 + 26 + 20;

    private static final Pattern TOTAL = Pattern.compile("(?m)^Total\\s+\\d+\\s+(\\d+)");

    private final int port = ProcessCluster.freePorts(2);
    private final String relayAddress = "127.0.0.1:" + port;

    private static final class Reader implements Subscriber.Handler {
        Subscriber subscriber;
        int messages;

        @Override
        public void onMessage(Message message) {
            messages++;
        }
    }

    /** The least MTU gives the relay the most datagrams to keep track of for each byte. */
    @Test
    void distantFilteredReadersThatAllStallInAReplayStayWithinTheRelaysBudget() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "mtu=576", "terms=32", "election_timeout=1s")) {
            Run relay = startRelay(cluster, cluster.file);
            fill(cluster, 16_000);
            Path keyFile = cluster.addKey("crowd", "--role=subscribe");
            Cluster far = ClusterFile.read(fileWithDelay(cluster, "80ms"));
            Host host = Hosts.of(far);
            List<Socket> sockets = new ArrayList<>();
            List<Reader> readers = new ArrayList<>();
            try (Network network = ForwardingNetwork.wrapping(host.networks().get(), socket -> {
                sockets.add(socket);
                return socket;
            })) {
                Key key = KeyFile.read(keyFile);
                IntStream.range(0, READERS).forEach(index -> readers.add(read(host, network, far, key, index)));
                // Each stops polling at its first message. Its socket is still emptied, to spare the kernel's memory.
                long[] mostMib = {0};
                CompletableFuture<Void> served = new CompletableFuture<>();
                CompletableFuture<Void> watch = CompletableFuture.runAsync(() -> {
                    while (!served.isDone() || ProcessCluster.metricAt(relayAddress, "kestrel_subscribers") > 0) {
                        mostMib[0] = Math.max(mostMib[0], liveHeapMib(relay));
                    }
                });
                try {
                    spinUntil("each reader has a message", () -> {
                        network.select();
                        int waiting = 0;
                        for (int index = 0; index < READERS; index++) {
                            Reader reader = readers.get(index);
                            if (reader.messages == 0) {
                                waiting++;
                                reader.subscriber.poll(reader);
                            } else {
                                sockets.get(index).receive((_, _, _, _) -> {});
                            }
                        }
                        return waiting == 0 || watch.isDone();
                    });
                } finally {
                    served.complete(null);
                }
                spinUntil("the relay has forgotten them", () -> {
                    network.select();
                    sockets.forEach(socket -> socket.receive((_, _, _, _) -> {}));
                    return watch.isDone();
                });
                watch.join();
                assertThat(mostMib[0]).isLessThan(MOST_RELAY_MIB + READERS * 8L / 1024);
            } finally {
                readers.forEach(reader -> reader.subscriber.close());
            }

            assertThat(liveHeapMib(relay)).isLessThan(30);
            cluster.run("key", "revoke", keyFile).succeeds();
        }
    }

    @Test
    void slowFeedSessionsThatReplayDoNotEndADistantRelay() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "election_timeout=1s")) {
            Path key = Files.createDirectories(cluster.folder.resolve("users")).resolve("desk.key");
            cluster.run("key", "add", "--role=subscribe", "--out", key, "--client=" + CLIENT)
                    .succeeds();
            String password =
                    cluster.run("key", "password", key).succeeds().stdout().strip();
            fill(cluster, 60_000);
            Run relay = startRelay(cluster, fileWithDelay(cluster, "6ms"), "--soup=127.0.0.1:" + (port + 1));
            List<java.net.Socket> sessions = new ArrayList<>();
            try {
                while (sessions.size() < 24) {
                    sessions.add(SoupNumbersIT.logInAtOne(port + 1, "desk", password, "M" + CLIENT));
                }
                for (int round = 0; round < 100; round++) {
                    for (java.net.Socket session : sessions) {
                        session.getOutputStream().write("\0\1R".getBytes(StandardCharsets.US_ASCII));
                        assertThat(session.getInputStream().readNBytes(100 * MESSAGE_BYTES))
                                .as(relay::stderr)
                                .hasSize(100 * MESSAGE_BYTES);
                    }
                    // This is their pace, and no wait for a condition.
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                }

                assertThat(liveHeapMib(relay)).isLessThan(MOST_RELAY_MIB + sessions.size() * 5L / 2);
            } finally {
                CloseHelper.quietCloseAll(sessions);
            }
        }
    }

    /** Each has a budget of its own, as if it were alone in its process, and so offers all the room that a reader may. */
    private Reader read(Host shared, Network network, Cluster cluster, Key key, int index) {
        Host host = new Host(
                shared.clock(),
                shared.bootClock(),
                shared.ticks(),
                shared.wallClock(),
                shared.random(),
                shared.memory(),
                shared.networks(),
                shared.threads(),
                shared.resolver(),
                shared.locator(),
                shared.knownMembers(),
                shared.encryption(),
                new Budget(1 << 30));
        // One in fifty has the largest filter, and the others a wide range of their own.
        long first = 100_000L * (index + 1);
        Filter topics = index % 50 == 0
                ? Filter.ofTopics(LongStream.range(0, Filter.MAX_RANGES)
                        .map(each -> first + 2 * each)
                        .toArray())
                : Filter.NONE.orTopics(first, first + 19_000);
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(Address.parse(relayAddress)), true)
                .with(topics.orClient(CLIENT));
        Reader reader = new Reader();
        reader.subscriber = new Subscriber(host, network, cluster, key, From.START, options);
        reader.subscriber.poll(reader); // This opens its socket.
        return reader;
    }

    private Run startRelay(ProcessCluster cluster, Path file, String... flags) {
        Run relay = cluster.run("relay", "--json", "--cluster", file, "--listen=" + relayAddress, "--threads=4", flags);
        relay.awaitJson(1);
        return relay;
    }

    private static Path fileWithDelay(ProcessCluster cluster, String delay) throws IOException {
        return Files.writeString(
                cluster.folder.resolve("far.toml"), Files.readString(cluster.file) + "delay = \"" + delay + "\"\n");
    }

    private static void fill(ProcessCluster cluster, int messages) {
        try (Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(CLIENT);
            assertThat(IntStream.range(0, messages)
                            .mapToObj(_ -> gateway.publishAsync(new byte[MESSAGE_BYTES]))
                            .toList())
                    .allMatch(outcome -> outcome.join() instanceof Outcome.Sequenced);
        }
    }

    private static void spinUntil(String what, BooleanSupplier step) {
        long deadlineNs = System.nanoTime() + Duration.ofMinutes(3).toNanos();
        while (!step.getAsBoolean()) {
            assertThat(System.nanoTime()).as(what).isLessThan(deadlineNs);
        }
    }

    /** After a full collection. */
    private static long liveHeapMib(Run server) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            Process process = new ProcessBuilder(jcmd, String.valueOf(server.process.pid()), "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String histogram = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            Matcher total = TOTAL.matcher(histogram);
            assertThat(total.find()).as(() -> histogram + server.stderr()).isTrue();
            return Long.parseLong(total.group(1)) >> 20;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
