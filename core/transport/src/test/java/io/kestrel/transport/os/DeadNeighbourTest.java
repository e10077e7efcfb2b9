package io.kestrel.transport.os;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.transport.Address;
import io.kestrel.transport.Socket;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends to hosts that answer no ARP request, in a network namespace that is linked to nothing. */
class DeadNeighbourTest {
    private static final String SUBNET = "ip link set lo up && ip link add near type veth peer name far"
            + " && ip address add 192.0.2.1/24 dev near && ip link set near up && ip link set far up";
    private static final int SO_SNDBUF = 7;
    private static final int DEFAULT_WMEM_MAX = 212_992;

    /** At one every 2 ms, these outlast the kernel's first three requests for each address. */
    private static final int ROUNDS = 2000;

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void deadNeighboursCostALiveHostNoDatagram(int deadHosts) throws IOException {
        Process process = new ProcessBuilder(
                        "env",
                        "unshare",
                        "-rn",
                        "sh",
                        "-c",
                        SUBNET + " && echo isolated && exec \"$@\"",
                        "sh",
                        System.getProperty("java.home") + "/bin/java",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "--enable-native-access=ALL-UNNAMED",
                        "--class-path=" + System.getProperty("java.class.path"),
                        DeadNeighbourTest.class.getName(),
                        Integer.toString(deadHosts))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assumeTrue(output.startsWith("isolated"), "needs the right to make a network namespace");
        assertThat(output).contains("the live host got " + ROUNDS);
    }

    /** Runs inside the namespace. */
    public static void main(String[] args) {
        UnsafeBuffer datagram = new UnsafeBuffer(new byte[100]);
        try (UdpNetwork sendersNetwork = new UdpNetwork();
                UdpNetwork liveNetwork = new UdpNetwork()) {
            UdpSocket sender = (UdpSocket) sendersNetwork.open(Address.parse("192.0.2.1:5000"));
            sender.set(UdpSocket.SOL_SOCKET, SO_SNDBUF, DEFAULT_WMEM_MAX);
            Socket live = liveNetwork.open(Address.parse("192.0.2.1:5001"));
            int received = 0;
            for (int round = 0; round < ROUNDS; round++) {
                for (int dead = 0; dead < Integer.parseInt(args[0]); dead++) {
                    sender.send(Address.parse("192.0.2." + (10 + dead) + ":5000"), datagram, 0, datagram.capacity());
                }
                sender.send(live.address(), datagram, 0, datagram.capacity());
                sender.flush();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                received += live.receive(live::send);
                live.flush();
                sender.receive((_, _, _, _) -> {});
            }
            System.out.println("the live host got " + received);
        }
    }
}
