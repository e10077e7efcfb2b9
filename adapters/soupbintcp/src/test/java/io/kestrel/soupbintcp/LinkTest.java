package io.kestrel.soupbintcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LinkTest {
    private static final long LATER_NS = TimeUnit.SECONDS.toNanos(16);

    @Test
    @Timeout(60)
    void clientIsHungOnlyWhileItNeitherTakesNorSaysAnything() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Link link = new Link(listener.accept())) {
            link.admit();
            link.send(Link.DEBUG, "taken");
            link.flush();
            assertThat(link.isHung(System.nanoTime() + LATER_NS)).isFalse();

            Thread.ofPlatform().daemon().start(() -> sendForEver(link, new AtomicLong()));
            while (!link.isHung(System.nanoTime() + LATER_NS)) {
                Thread.onSpinWait();
            }
            long beforeHeartbeatNs = System.nanoTime();
            client.getOutputStream().write(new byte[] {0, 1, Link.CLIENT_HEARTBEAT});
            link.receive(0);

            assertThat(link.isHung(beforeHeartbeatNs + TimeUnit.SECONDS.toNanos(15)))
                    .isFalse();
        }
    }

    @Test
    void debugPacketsOfAnyLengthAreSkippedBeforeTheLogin() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Link link = new Link(listener.accept())) {
            DataOutputStream out = new DataOutputStream(client.getOutputStream());
            out.writeUTF("+");
            out.writeUTF("+" + "x".repeat(5000));
            out.writeUTF("L" + "User  " + "Password  " + "        aB" + " ".repeat(19) + "7");

            assertThat(Login.receive(link)).isEqualTo(new Login("user", "password", "aB", OptionalLong.of(7)));
        }
    }

    @Test
    @Timeout(60)
    void kernelHidesLittleOfWhatAClientHasNotTaken() throws IOException, InterruptedException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket()) {
            client.setReceiveBufferSize(16 << 10);
            client.connect(listener.getLocalSocketAddress());
            try (Link link = new Link(listener.accept())) {
                link.admit();
                AtomicLong sentBytes = new AtomicLong();
                Thread.ofPlatform().daemon().start(() -> sendForEver(link, sentBytes));
                long takenBytes = 0;

                // At 100 KB a second, which used to look like nothing at all.
                for (int i = 0; i < 20; i++) {
                    Thread.sleep(100);
                    takenBytes += client.getInputStream().readNBytes(10_000).length;
                }

                assertThat(sentBytes.get() - takenBytes).isLessThan(300 << 10);
            }
        }
    }

    private static void sendForEver(Link link, AtomicLong sentBytes) {
        try {
            while (true) {
                link.send(Link.SEQUENCED_DATA, new byte[Link.MAX_PAYLOAD_BYTES]);
                sentBytes.addAndGet(Link.MAX_PAYLOAD_BYTES);
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }
}
