package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.UdpNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The resolver is a map, so no query leaves this process. The limit only keeps a failure from hanging the build. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostNamesTest {
    private static final int FIRST_IP = 0x7F00_0001;
    private static final int SECOND_IP = 0x7F00_0002;

    private final Map<String, CompletableFuture<Integer>> dns = new ConcurrentHashMap<>();
    private final Set<Thread> askers = ConcurrentHashMap.newKeySet();
    private final HostNames names = new HostNames(this::resolve, Duration.ofMillis(10));

    @TempDir
    Path folder;

    @AfterEach
    void endSlowLookups() {
        dns.values().forEach(answer -> answer.complete(HostNames.NO_IP));
    }

    @Test
    void aLookUpThatGetsNoThreadIsMadeAtTheNextRefresh() {
        AtomicBoolean isAtLimit = new AtomicBoolean(true);
        HostName name = new HostName("a", _ -> SECOND_IP, task -> {
            if (isAtLimit.getAndSet(false)) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            task.run();
        });
        name.use();

        // JUnit would end the whole run if the error reached it.
        CompletableFuture.runAsync(name::refresh).join();
        name.refresh();

        assertThat(name.ip()).isEqualTo(SECOND_IP);
    }

    @Test
    void aFileIsReadThoughANodeAndARelayDoNotResolve() {
        point("a", FIRST_IP);
        point("b", SECOND_IP);

        Cluster cluster = read(List.of("a:7000", "b:7000", "c:7000"), "relay:7000");

        assertThat(cluster.nodes().stream().map(Address::isResolved)).containsExactly(true, true, false);
        assertThat(cluster.relays()).noneMatch(Address::isResolved).doesNotContainAnyElementsOf(cluster.nodes());
        assertThat(cluster.members()).containsExactly("a:7000", "b:7000", "c:7000");
    }

    @Test
    void aNameThatNeverAnswersHoldsUpNeitherTheStartNorAnotherName() {
        dns.put("a", new CompletableFuture<>());
        point("b", FIRST_IP);
        Cluster cluster = read(List.of("a:7000", "b:7000", "c:7000"));

        point("c", SECOND_IP);

        while (!Address.isResolved(names.current(cluster.peerAddress(2)))) {
            assertThat(names.current(cluster.peerAddress(0))).matches(address -> !Address.isResolved(address));
        }
        assertThat(askers).doesNotContain(Thread.currentThread());
    }

    @Test
    void aFileInWhichNoNodeResolvesIsAnError() {
        point("relay", FIRST_IP);

        assertThatThrownBy(() -> read(List.of("a:7000", "b:7000", "c:7000"), "relay:7000"))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("none of the nodes' names");
    }

    @Test
    void nobodyListensOnANameThatDoesNotResolve() {
        point("a", FIRST_IP);
        Cluster cluster = read(List.of("a:7000", "b:7000", "c:7000"));

        try (Network network = Hosts.of(cluster, List.of(), names).networks().get()) {
            assertThatThrownBy(() -> network.open(cluster.peerAddress(1)))
                    .isInstanceOf(KestrelException.class)
                    .hasMessageContaining("'b' has no IPv4 address");
        }
    }

    @Test
    void datagramsFollowANameThatAppearsAndMovesAndStayWhenItVanishes() {
        try (Network plain = new UdpNetwork()) {
            Socket first = plain.open(Address.of(FIRST_IP, 0));
            int port = Address.port(first.address());
            Socket second = plain.open(Address.of(SECOND_IP, port));
            Cluster cluster = read(List.of("127.0.0.3:7000", "127.0.0.4:7000", "127.0.0.5:7000"), "relay:" + port);
            long relay = Address.withPort(cluster.relays().getFirst(), port);
            try (Network network =
                    Hosts.of(cluster, List.of(), names).networks().get()) {
                Socket sender = network.open(0);
                send(sender, relay);
                assertThat(first.receive((_, _, _, _) -> {}))
                        .as("0.0.0.0 would be this host")
                        .isZero();

                point("relay", FIRST_IP);
                sendUntilHeard(sender, relay, first);
                point("relay", SECOND_IP);
                sendUntilHeard(sender, relay, second);

                dns.remove("relay");
                names.addresses(List.of(new Endpoint("relay", port)));
                assertThat(names.current(relay)).isEqualTo(second.address());
                assertThat(names.current(first.address()))
                        .as("whoever has its old address")
                        .isEqualTo(first.address());
            }
        }
    }

    @Test
    void addressesAloneNeedNoLookupAndNoWrapper() {
        Cluster cluster = read(List.of("127.0.0.1:7000", "127.0.0.2:7000", "127.0.0.3:7000"));

        try (Network network = Hosts.of(cluster, List.of(), names).networks().get()) {
            assertThat(network.open(0)).isNotInstanceOf(ResolvingSocket.class);
        }
        assertThat(askers).isEmpty();
    }

    private static void sendUntilHeard(Socket sender, long to, Socket listener) {
        for (int i = 0; i < 5000; i++) {
            send(sender, to);
            if (listener.receive((_, _, _, _) -> {}) > 0) {
                return;
            }
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
        throw new AssertionError("nothing reached " + Address.toString(listener.address()));
    }

    private static void send(Socket sender, long to) {
        sender.send(to, new UnsafeBuffer(new byte[8]), 0, 8);
        sender.flush();
    }

    private Cluster read(List<String> nodes, String... relays) {
        Path file = folder.resolve(ClusterFile.NAME);
        ClusterFile.write(file, 1, nodes, List.of(relays), Map.of());
        return ClusterFile.read(file, names);
    }

    private void point(String name, int ip) {
        dns.put(name, CompletableFuture.completedFuture(ip));
    }

    private int resolve(String name) {
        askers.add(Thread.currentThread());
        return dns.getOrDefault(name, CompletableFuture.completedFuture(HostNames.NO_IP))
                .join();
    }
}
