package io.kestrel.soupbintcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.os.ClusterFile;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoupServerTest {
    private static final int LOOPBACK = 0x7F00_0001;
    private static final int PATIENCE_MS = 30_000;

    @Test
    void connectionThatGetsNoThreadIsClosedAndTheNextIsServed(@TempDir Path folder) throws IOException {
        Path file = folder.resolve(ClusterFile.NAME);
        ClusterFile.write(
                file, 1, List.of("127.0.0.3:16000", "127.0.0.3:16020", "127.0.0.3:16040"), List.of(), Map.of());
        AtomicBoolean isAtLimit = new AtomicBoolean(true);
        ThreadFactory threads = task -> {
            if (isAtLimit.getAndSet(false)) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return Thread.ofPlatform().daemon().unstarted(task);
        };
        int port = freePort();

        try (SoupServer _ = new SoupServer(
                        () -> ClusterFile.read(file),
                        Address.of(LOOPBACK, port),
                        Key.found(1, new SplittableRandom(1)),
                        new Users(folder),
                        new Revocations(_ -> false, () -> 0),
                        Optional.empty(),
                        threads);
                Socket first = new Socket(InetAddress.getLoopbackAddress(), port);
                Socket second = new Socket(InetAddress.getLoopbackAddress(), port)) {
            first.setSoTimeout(PATIENCE_MS);
            second.setSoTimeout(PATIENCE_MS);
            second.getOutputStream().write(new byte[] {0, 1, Link.CLIENT_HEARTBEAT});

            assertThat(first.getInputStream().read()).isNegative();
            assertThat(second.getInputStream().readNBytes(3)).endsWith(Link.DEBUG);
        }
    }

    private static int freePort() throws IOException {
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return probe.getLocalPort();
        }
    }
}
