package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A SoupBinTCP reader that replays old messages, near enough to the end to be handed to the relay's shared reader. */
class SoupReplayIT {
    private static final int MESSAGES = 14_000;

    @Test
    void readerIsNotToldThatItHasCaughtUpBeforeItsLastOldMessage() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            Gateway gateway = kestrel.gateway(1);
            for (int sent = 0; sent < MESSAGES; sent += 200) {
                Stream.generate(() -> gateway.publishAsync(new byte[1000]))
                        .limit(200)
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            long staleNs = System.nanoTime() + 2 * cluster.cluster.settings().behindAfterNs();
            Path key = Files.createDirectories(cluster.folder.resolve("users")).resolve("all.key");
            cluster.run("key", "add", "--role=subscribe", "--out", key).succeeds();
            String password =
                    cluster.run("key", "password", key).succeeds().stdout().strip();
            int port = ProcessCluster.freePorts(2);
            cluster.run("relay", "--json", "--listen=127.0.0.1:" + port, "--soup=127.0.0.1:" + (port + 1))
                    .awaitJson(1);
            Run.until("every message is stale", () -> System.nanoTime() > staleNs);

            for (int login = 0; login < 20; login++) {
                assertThat(noticesWithinAReplay(port + 1, password)).doesNotContain("Caught up.");
            }
        }
    }

    private static List<String> noticesWithinAReplay(int port, String password) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout((int) Run.PATIENCE.toMillis());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            String login = "L%-6s%-10s%10s%20d".formatted("all", password, "", 1);
            out.writeShort(login.length());
            out.writeBytes(login);
            DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            List<String> notices = new ArrayList<>();
            for (int read = 0; read < MESSAGES; ) {
                byte[] packet = in.readNBytes(in.readUnsignedShort());
                if (packet[0] == '+') {
                    notices.add(new String(packet, 1, packet.length - 1, StandardCharsets.US_ASCII));
                } else if (packet[0] == 'H' || (packet[0] == 'S' && ++read % 1000 == 0 && read < MESSAGES)) {
                    out.write(new byte[] {0, 1, 'R'});
                }
            }
            return notices;
        }
    }
}
