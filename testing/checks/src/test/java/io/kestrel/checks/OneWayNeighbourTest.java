package io.kestrel.checks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.UdpNetwork;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A socket echoes datagrams to hosts that it hears, but that answer no ARP request. All are in a network namespace that is linked to nothing. */
@Tag("slow")
class OneWayNeighbourTest {
    /** The one-way hosts' addresses are local, so they can send. A rule routes the echoes to a link on which nobody answers. */
    private static final String SCRIPT = """
            set -e
            ip link set lo up
            ip link add near type veth peer name far
            ip address add 192.0.2.1/24 dev near
            ip link set near up
            ip link set far arp off up
            ip route add local 192.0.2.64/26 dev lo
            ip rule add priority 1 from 192.0.2.1 to 192.0.2.64/26 lookup main
            ip rule add priority 2 lookup local
            ip rule delete priority 0
            echo isolated
            exec "$0/bin/java" --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED --enable-native-access=ALL-UNNAMED -cp "$@"
            """;

    private static final int ROUNDS = 1000;

    @Test
    void oneHostOnAOneWayLinkCostsALiveHostNoEcho() throws IOException {
        assertLiveHostGetsEveryEcho(1);
    }

    /** Two hosts fill the usual send buffer, and sixty the largest that a socket asks for. */
    @KnownIssue("slow-9")
    @Test
    void manyHostsOnOneWayLinksCostALiveHostNoEcho() throws IOException {
        assertLiveHostGetsEveryEcho(60);
    }

    private static void assertLiveHostGetsEveryEcho(int oneWayHosts) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("env", "unshare", "-rn", "sh", "-c", SCRIPT);
        builder.command().addAll(List.of(System.getProperty("java.home"), System.getProperty("java.class.path")));
        builder.command().addAll(List.of(OneWayNeighbourTest.class.getName(), Integer.toString(oneWayHosts)));
        String output = new String(
                builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);

        assumeTrue(output.startsWith("isolated"), "needs the right to make a network namespace with routing rules");
        assertThat(output).contains("the live host got " + ROUNDS);
    }

    /** Runs inside the namespace. */
    public static void main(String[] args) {
        UnsafeBuffer datagram = new UnsafeBuffer(new byte[100]);
        try (UdpNetwork serversNetwork = new UdpNetwork();
                UdpNetwork hosts = new UdpNetwork()) {
            Socket server = serversNetwork.open(Address.parse("192.0.2.1:5000"));
            Socket live = hosts.open(Address.parse("192.0.2.1:5001"));
            List<Socket> oneWay = IntStream.range(0, Integer.parseInt(args[0]))
                    .mapToObj(host -> hosts.open(Address.parse("192.0.2." + (65 + host) + ":5000")))
                    .toList();
            int received = 0;
            for (int round = 0; round < ROUNDS; round++) {
                oneWay.forEach(host -> host.send(server.address(), datagram, 0, datagram.capacity()));
                live.send(server.address(), datagram, 0, datagram.capacity());
                live.flush();
                while (server.receive(server::send) > 0) {
                    server.flush();
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                received += live.receive((_, _, _, _) -> {});
            }
            System.out.println("the live host got " + received);
        }
    }
}
