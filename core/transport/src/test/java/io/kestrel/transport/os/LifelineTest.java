package io.kestrel.transport.os;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class LifelineTest {
    private static final int LOOPBACK = 0x7F000001;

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
    void lifelineHasItsOwnDescriptorsAndKeepsNoOtherSocketOpen() throws IOException {
        ServerSocket other = listen(0);
        try (Lifeline lifeline = new Lifeline(freeAddress())) {
            assertThat(lifeline.isPrompt()).isTrue();
            other.close();
            try (ServerSocket again = listen(other.getLocalPort())) {
                assertThat(again.isBound()).isTrue();
            }
        }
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
