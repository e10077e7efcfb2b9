package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UdpNetworkTest {
    static final long LOOPBACK = Address.of(0x7F00_0001, 0);
    private static final long FOREVER = Long.MAX_VALUE;
    private static final int SOL_SOCKET = 1;
    private static final int SO_NO_CHECK = 11;

    private final Network network = new UdpNetwork();
    private final Socket sender = network.open(LOOPBACK);
    private final Socket receiver = network.open(LOOPBACK);
    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[70_000]);
    private final List<String> sent = new ArrayList<>();
    private final List<String> received = new ArrayList<>();
    private final Socket.Listener record =
            (from, buffer, at, length) -> received.add(describe(from, buffer, at, length));
    private final SplittableRandom random = new SplittableRandom(1);

    @AfterEach
    void close() {
        network.close();
    }

    @Test
    void socketThatNobodyReadsCountsWhatItDrops() {
        assertThat(receiver.drops()).isZero();
        int packets = 1000;

        for (int i = 0; i < packets; i++) {
            sender.send(receiver.address(), bytes, 0, 60_000);
            sender.flush();
        }

        assertThat(receiver.drops()).isBetween(packets / 2, packets - 1);
        assertThat(sender.drops()).isZero();
        assertThat(receiver.backlogBytes()).isGreaterThanOrEqualTo((packets - receiver.drops()) * 60_000);
        assertThat(sender.backlogBytes()).isZero();
    }

    @Test
    void virtualThreadsThatWaitLeaveTheirCarriersToOthers() throws InterruptedException {
        int waiters = Runtime.getRuntime().availableProcessors() + 1;
        CountDownLatch started = new CountDownLatch(waiters);
        AtomicBoolean isOver = new AtomicBoolean();
        Runnable waiter = () -> {
            try (Network own = new UdpNetwork()) {
                started.countDown();
                while (!isOver.get()) {
                    own.await(10_000_000);
                }
            }
        };
        List<Thread> threads = Stream.generate(() -> Thread.startVirtualThread(waiter))
                .limit(waiters)
                .toList();

        boolean allHaveRun = started.await(20, TimeUnit.SECONDS);

        isOver.set(true);
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(allHaveRun).isTrue();
    }

    @Test
    void socketsThatShareAPortDivideTheSendersAndKeepOthersOut() {
        long address = receiver.address();
        receiver.close();
        network.sharePort(Address.port(address));
        List<Socket> shared = List.of(network.open(address), network.open(address));
        Map<Long, Set<Socket>> receiversBySender = new HashMap<>();
        for (int i = 0; i < 64; i++) {
            Socket each = network.open(LOOPBACK);
            for (int copy = 0; copy < 2; copy++) {
                each.send(address, bytes, 0, 8);
                each.flush();
            }
        }

        for (int count = 0; count < 128; ) {
            for (Socket socket : shared) {
                count += socket.receive((from, _, _, _) -> receiversBySender
                        .computeIfAbsent(from, _ -> new HashSet<>())
                        .add(socket));
            }
        }

        assertThat(receiversBySender.values()).containsOnly(Set.of(shared.getFirst()), Set.of(shared.getLast()));
        try (Network other = new UdpNetwork()) {
            assertThatThrownBy(() -> other.open(address)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void everyMixOfSizesArrivesWholeAndInOrder() {
        int[] sizes = {0, 1, 100, 1471, 1472, 1472, 1472, 9000, Structs.MAX_DATAGRAM_BYTES};
        for (int round = 0; round < 300; round++) {
            int budgetBytes = 100_000;
            while (budgetBytes > 0) {
                int size = sizes[random.nextInt(sizes.length)];
                for (int n = random.nextInt(1, 100); n > 0 && budgetBytes > 0; n--, budgetBytes -= size + 1000) {
                    send(sender, size);
                }
            }
            sender.flush();
            receiveAll();
        }
    }

    @Test
    void aRunOfEqualDatagramsCrossesTheKernelAsOneMessage() {
        for (int i = 0; i < 60; i++) {
            send(sender, 1000);
        }
        send(sender, 10);
        sender.flush();
        network.await(FOREVER);
        // More than one call could return as separate messages.
        assertThat(receiver.receive(record)).isEqualTo(61);
        assertThat(received).isEqualTo(sent);
    }

    @Test
    void aRunThatTheKernelWillNotSegmentLeavesSingly() {
        assertThat(((UdpSocket) sender).set(SOL_SOCKET, SO_NO_CHECK, 1)).isTrue();
        for (int i = 0; i < 10; i++) {
            send(sender, i < 9 ? 1000 : 10);
        }
        sender.flush();
        receiveAll();
    }

    @Test
    void aFailingDestinationLosesOnlyItsOwnDatagrams() {
        for (int i = 0; i < 100; i++) {
            sender.send(LOOPBACK, bytes, 0, 50); // port 0 is refused
            send(sender, 50);
        }
        sender.flush();
        receiveAll();
    }

    @Test
    void socketsThatShareTheBatchKeepTheirOwnAddresses() {
        Socket other = network.open(LOOPBACK);
        send(sender, 50);
        send(other, 50);
        send(sender, 50);
        other.close();
        other.send(receiver.address(), bytes, 0, 50);
        sender.flush();
        receiveAll();
    }

    @Test
    void afterSelectOnlyReadySocketsAreAsked() {
        network.select();
        Socket late = network.open(LOOPBACK);
        sender.send(late.address(), bytes, 0, 50);
        sender.flush();
        assertThat(late.receive(record)).isZero();
        while (late.receive(record) == 0) {
            network.select();
        }
        late.close();
        received.clear();
        send(sender, 50);
        sender.flush();
        receiveAll();
    }

    @Test
    void anAddressInUseIsAClearError() {
        assertThatThrownBy(() -> network.open(sender.address()))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot listen on " + Address.toString(sender.address()));
    }

    @Test
    void noWakeUpIsLost() throws InterruptedException {
        AtomicLong ball = new AtomicLong();
        try (Network other = new UdpNetwork()) {
            Thread partner = Thread.ofPlatform().daemon().start(() -> volley(ball, 1, other, network));
            volley(ball, 0, network, other);
            partner.join();
        }
        assertThat(ball).hasValue(40_000);
    }

    @Test
    void aWakeUpBeforeTheSleepEndsItAndOneAfterCloseIsHarmless() {
        network.wake();
        network.await(FOREVER);
        network.await(1000);
        network.close();
        network.wake();
        assertThatThrownBy(() -> network.await(0)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void nothingIsAllocatedEvenWhenCallsFail() {
        Socket.Listener ignore = (_, _, _, _) -> {};
        Runnable cycle = () -> {
            sender.send(receiver.address(), bytes, 0, 100);
            sender.flush();
            sender.send(receiver.address(), bytes, 0, 100);
            sender.send(receiver.address(), bytes, 0, 100);
            sender.send(LOOPBACK, bytes, 0, 100);
            sender.send(LOOPBACK, bytes, 0, 100);
            sender.flush();
            network.await(1000);
            receiver.receive(ignore);
            receiver.receive(ignore);
            network.wake();
            network.await(1000);
        };
        assertThat(Allocation.bytesPerThousand(cycle)).isZero();
        assertThat(Allocation.bytesPerThousand(() -> {
                    network.select();
                    cycle.run();
                }))
                .isZero();
    }

    private static void volley(AtomicLong ball, int side, Network own, Network other) {
        for (long turn = side; turn < 40_000; turn += 2) {
            while (ball.getAcquire() != turn) {
                own.await(FOREVER);
            }
            ball.setRelease(turn + 1);
            other.wake();
        }
    }

    private void send(Socket from, int length) {
        for (int at = 0; at < length + 3; at += Long.BYTES) {
            bytes.putLong(at, random.nextLong());
        }
        sent.add(describe(from.address(), bytes, 3, length));
        from.send(receiver.address(), bytes, 3, length);
    }

    private void receiveAll() {
        while (received.size() < sent.size()) {
            network.await(FOREVER);
            receiver.receive(record);
        }
        assertThat(received).isEqualTo(sent);
        received.clear();
        sent.clear();
    }

    private static String describe(long from, DirectBuffer buffer, int offset, int length) {
        byte[] copy = new byte[length];
        buffer.getBytes(offset, copy);
        return Address.toString(from) + " " + length + " " + Arrays.hashCode(copy);
    }
}
