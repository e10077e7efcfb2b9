package io.kestrel.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void portsAreChosenOutsideTheRangeThatTheKernelHandsOut() {
        assertThat(Ports.outside(new Ports.Range(32_768, 61_000))).isEqualTo(new Ports.Range(17_000, 32_000));
        assertThat(Ports.outside(new Ports.Range(16_384, 32_768))).isEqualTo(new Ports.Range(32_768, 65_000));
        assertThat(Ports.outside(new Ports.Range(10_000, 65_536))).isEqualTo(new Ports.Range(2_000, 10_000));
    }

    @Test
    void claimedPortsCanBeUsedButNotClaimedAgain() throws IOException {
        try (Ports ports = Ports.claim(2 * Cluster.PORTS)) {
            assertThat(Ports.claim(ports.first() + Cluster.PORTS, 1)).isNull();
            new DatagramSocket(ports.first(), InetAddress.getLoopbackAddress()).close();
        }
    }

    @Test
    void portThatIsInUseIsNotHandedOut() throws IOException {
        try (DatagramSocket taken = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            assertThat(Ports.claim(taken.getLocalPort() - 1, 2)).isNull();
        }
    }
}
