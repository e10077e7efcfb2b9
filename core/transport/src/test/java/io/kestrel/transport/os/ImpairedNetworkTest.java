package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Impairment;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImpairedNetworkTest {
    private static final int COUNT = 5000;

    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[1000]);
    private final List<Integer> received = new ArrayList<>();
    private final Socket.Listener record = (_, buffer, at, _) -> received.add(buffer.getInt(at));
    private Network network;
    private Socket socket;
    private long nowNs;

    @AfterEach
    void close() {
        network.close();
    }

    @Test
    void theGivenSharesAreLostAndRepeated() {
        stream(new Impairment(0.2, 0.1, 0, 0, 0));
        int distinct = Set.copyOf(received).size();
        assertThat(distinct).isBetween(3850, 4150);
        assertThat(received.size() - distinct).isBetween(320, 480);
    }

    @Test
    void jitterKeepsTheOrder() {
        stream(new Impairment(0, 0, 0, 100_000, 200_000));
        assertThat(received).hasSize(COUNT).isSorted();
    }

    @Test
    void reorderingLetsOthersPassAndLosesNothing() {
        stream(new Impairment(0, 0, 0.1, 0, 0));
        assertThat(Set.copyOf(received)).hasSize(COUNT);
        assertThat(IntStream.range(1, COUNT)
                        .filter(i -> received.get(i) < received.get(i - 1))
                        .count())
                .isBetween(350L, 600L);
    }

    @Test
    void aDelayedDatagramLeavesWhenDueAndNotBefore() {
        open(new Impairment(0, 0, 0, 500, 0), () -> nowNs);
        send(7);
        nowNs = 499;
        drain();
        assertThat(received).isEmpty();
        nowNs = 500;
        drain();
        assertThat(received).containsExactly(7);
    }

    @Test
    void aSleepEndsForADelayedDatagram() {
        open(new Impairment(0, 0, 0, 2_000_000, 0), System::nanoTime);
        send(7);
        while (socket.receive(record) == 0) {
            network.await(Long.MAX_VALUE);
        }
        assertThat(received).containsExactly(7);
    }

    @Test
    void nothingIsAllocated() {
        open(new Impairment(0.1, 0.1, 0.1, 100_000, 100_000), () -> nowNs);
        Socket.Listener ignore = (_, _, _, _) -> {};
        assertThat(Allocation.bytesPerThousand(() -> {
                    nowNs += 50_000;
                    send(1);
                    socket.receive(ignore);
                }))
                .isZero();
    }

    private void open(Impairment impairment, NanoClock clock) {
        network = new ImpairedNetwork(new UdpNetwork(), impairment, clock, 1);
        socket = network.open(UdpNetworkTest.LOOPBACK);
    }

    private void stream(Impairment impairment) {
        open(impairment, () -> nowNs);
        for (int i = 0; i < COUNT + 100; i++) {
            if (i < COUNT) {
                send(i);
            }
            nowNs += 50_000;
            drain();
        }
    }

    private void send(int number) {
        bytes.putInt(0, number);
        socket.send(socket.address(), bytes, 0, bytes.capacity());
        socket.flush();
    }

    /** Loopback delivers within the sending call. */
    private void drain() {
        while (socket.receive(record) > 0) {
            Thread.onSpinWait();
        }
    }
}
