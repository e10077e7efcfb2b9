package io.kestrel.transport.os;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Address;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class LifelineTest {
    private static final int LOOPBACK = 0x7F000001;
    private static final int INODE_COLUMN = 9;

    @Test
    void watcherIsToldEachTimeThatALifelineClosesAndConnectsToTheNext() throws IOException, InterruptedException {
        long address = freeAddress();
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        LifelineWatcher.Target target = new LifelineWatcher.Target(() -> address, () -> events.add("broken"));
        try (LifelineWatcher _ = new LifelineWatcher(List.of(target), count -> events.add(count + " connected"))) {
            for (int life = 0; life < 2; life++) {
                try (Lifeline _ = new Lifeline(address)) {
                    assertThat(events.poll(10, SECONDS)).isEqualTo("1 connected");
                }
                assertThat(events.poll(10, SECONDS)).isEqualTo("broken");
                assertThat(events.poll(10, SECONDS)).isEqualTo("0 connected");
            }
        }
    }

    @Test
    void lifelinesSocketIsNotAmongTheDescriptorsThatTheOtherThreadsShare() throws IOException {
        long address = freeAddress();
        try (Lifeline lifeline = new Lifeline(address)) {
            assertThat(lifeline.isPrompt()).isTrue();
            String listening = ":%04X 00000000:0000 0A ".formatted(Address.port(address));
            String inode = Files.readAllLines(Path.of("/proc/self/net/tcp")).stream()
                    .filter(row -> row.contains(listening))
                    .map(row -> row.strip().split(" +", -1)[INODE_COLUMN])
                    .findFirst()
                    .orElseThrow();
            assertThat(sharedDescriptors()).isNotEmpty().doesNotContain("socket:[" + inode + "]");
        }
    }

    private static List<String> sharedDescriptors() throws IOException {
        List<String> targets = new ArrayList<>();
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                targets.add(Files.readSymbolicLink(descriptor.toPath()).toString());
            } catch (NoSuchFileException _) {
                // The listing's own descriptor has been closed.
            }
        }
        return targets;
    }

    private static long freeAddress() throws IOException {
        try (ServerSocket free = listen(0)) {
            return Address.of(LOOPBACK, free.getLocalPort());
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
