package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** What a SoupBinTCP reader is told when its saved number has expired, or belongs to another stream. */
class SoupNumbersIT {
    private static final String USER = "user";

    private final int port = ProcessCluster.freePorts(2);
    private String password;

    @Test
    void savedSessionIsRejectedAfterTheClusterIsFormattedAgain() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            addUser(cluster);
            Run relay = startRelay(cluster);
            cluster.publish(1, "old\n");
            String session;
            try (SoupClient reader = new SoupClient(port + 1, USER, password, "", 1)) {
                session = reader.await(1).session;
            }
            relay.close();
            cluster.loseEveryDisk();
            cluster.found();
            cluster.publish(1, "first\nsecond\n");
            startRelay(cluster);

            try (SoupClient resumed = new SoupClient(port + 1, USER, password, session, 2);
                    SoupClient fresh = new SoupClient(port + 1, USER, password, "", 1)) {
                assertThat(resumed.rejection).isEqualTo('S');
                assertThat(fresh.await(2).texts()).containsExactly("first", "second");
            }
        }
    }

    @Test
    void limitedUserIsToldTheOldestNumberThatIsKeptWhateverItMayRead() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, Archives.SMALL_DISK, "expire_by_size=true")) {
            addUser(cluster, "--topic=7");
            startRelay(cluster);
            Archives.publish(cluster, 1, 14);

            Run.until("a rejection that names the number of the oldest message", () -> {
                try (Socket socket = logInAtOne()) {
                    String error = firstDebugPacket(socket);
                    // Until expiry has caught up, it may overtake this replay.
                    Run replay = cluster.run("sub", "--json", "--from=start", "--to-end");
                    return replay.exitCode() == 0
                            && error.endsWith("kept is number "
                                    + Entry.all(replay).getFirst().seq() + ".");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    @Test
    void readerWhoseNextMessageExpiresIsToldANumber() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            addUser(cluster);
            Archives.publish(cluster, 1, 16);
            startRelay(cluster);

            try (Socket stalled = logInAtOne()) {
                assertThat(nextPacket(stalled)).startsWith("A");
                cluster.run("expire", "--before", 10 << 20, "--yes").succeeds();

                assertThat(firstDebugPacket(stalled))
                        .matches("\\+Message \\d+ has expired; the oldest that is kept is number \\d+\\.");
            }
        }
    }

    private void addUser(ProcessCluster cluster, String... limits) throws IOException {
        Path key = Files.createDirectory(cluster.folder.resolve("users")).resolve(USER + ".key");
        cluster.run("key", "add", "--role=subscribe", "--out", key, limits).succeeds();
        password = cluster.run("key", "password", key).succeeds().stdout().strip();
    }

    private Run startRelay(ProcessCluster cluster) {
        Run relay = cluster.run("relay", "--json", "--listen=127.0.0.1:" + port, "--soup=127.0.0.1:" + (port + 1));
        relay.awaitJson(1);
        return relay;
    }

    private Socket logInAtOne() throws IOException {
        return logInAtOne(port + 1, USER, password, "");
    }

    /** Nassau's client drops Debug packets. */
    static Socket logInAtOne(int soupPort, String user, String password, String session) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(16 << 10);
        socket.setSoTimeout((int) Run.PATIENCE.toMillis());
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), soupPort));
        socket.getOutputStream()
                .write(String.format(Locale.ROOT, "\0%cL%-6s%-10s%10s%20d", 47, user, password, session, 1)
                        .getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    static String firstDebugPacket(Socket socket) throws IOException {
        String packet;
        do {
            packet = nextPacket(socket);
        } while (!packet.startsWith("+"));
        return packet;
    }

    private static String nextPacket(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return new String(in.readNBytes(in.readUnsignedShort()), StandardCharsets.ISO_8859_1);
    }
}
