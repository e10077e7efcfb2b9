package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.KnownMembers;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import io.kestrel.transport.os.WorkerThread;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** Readers come and go while a relay's real threads hand them to each other. The simulator cannot show a race between those threads. */
@Heavy
class FeedBalancerIT {
    private static final int THREADS = 8;
    private static final int READERS = 40;
    private static final int MOVES = Integer.getInteger("balancer.moves", 100);

    private final Map<Long, Thread> suppliers = new ConcurrentHashMap<>();
    private final AtomicInteger moves = new AtomicInteger();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    /** A subscriber that leaves once it has had enough messages. */
    private static final class Visit implements Subscriber.Handler {
        Subscriber subscriber;
        int wanted;
        int count;
        long lastNumber;
        long hash;

        @Override
        public void onMessage(Message message) {
            hash = extend(hash, message.position(), Entry.text(message.bytes()));
            lastNumber = message.number();
            count++;
        }
    }

    @Test
    void readersThatAreMovedBetweenThreadsGetExactlyTheStream() {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            long address = Address.parse("127.0.0.1:" + ProcessCluster.freePorts(1));
            Host host = Hosts.of(cluster.cluster);
            Key key = KeyFile.read(cluster.addKey("relay", "--role=relay"));
            Relay relay = new Relay(
                    countingMoves(host), cluster.cluster, key, address, List.of(), new Relay.Options(THREADS));
            List<WorkerThread> threads = relay.workers().stream()
                    .map(worker -> WorkerThread.start(worker, 0, failures::add))
                    .toList();
            Traffic traffic = Traffic.steady(kestrel);
            List<Visit> visits;
            try {
                visits = visitUntilEnoughHaveMoved(host, cluster, address);
                assertThat(failures).isEmpty();
                Run.until("no session is left", () -> relay.counters().get(Counter.SUBSCRIBERS) == 0);
            } finally {
                traffic.stop();
                threads.forEach(WorkerThread::close);
                relay.close();
            }

            traffic.assertAllSequenced();
            List<Entry> stream = cluster.replay();
            for (Visit visit : visits) {
                long hash = 0;
                for (Entry entry : stream.subList((int) visit.lastNumber - visit.count, (int) visit.lastNumber)) {
                    hash = extend(hash, entry.position(), entry.payload());
                }
                assertThat(visit.hash).isEqualTo(hash);
            }
        }
    }

    /** The subscribers may read only from the relay, so one whose session were lost for good would never end its visit. */
    private List<Visit> visitUntilEnoughHaveMoved(Host host, ProcessCluster cluster, long relay) {
        SplittableRandom random = new SplittableRandom(1);
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(relay), true);
        Key key = cluster.key();
        List<Visit> ended = new ArrayList<>();
        List<Visit> present = new ArrayList<>();
        try (Network network = host.networks().get()) {
            long deadlineNs = System.nanoTime() + Run.PATIENCE.toNanos();
            int seenMoves = 0;
            do {
                while (present.size() < READERS && moves.get() < MOVES) {
                    Visit visit = new Visit();
                    visit.subscriber = new Subscriber(host, network, cluster.cluster, key, From.LIVE, options);
                    visit.wanted = random.nextInt(1, 4000);
                    present.add(visit);
                }
                for (Visit visit : List.copyOf(present)) {
                    visit.subscriber.poll(visit);
                    if (visit.count >= visit.wanted) {
                        visit.subscriber.close();
                        visit.subscriber = null;
                        present.remove(visit);
                        ended.add(visit);
                    }
                }
                network.await(1_000_000);
                if (moves.get() > seenMoves) {
                    seenMoves = moves.get();
                    deadlineNs = System.nanoTime() + Run.PATIENCE.toNanos();
                }
                assertThat(System.nanoTime())
                        .as("the next move, or the last visit's end")
                        .isLessThan(deadlineNs);
            } while (!present.isEmpty() && failures.isEmpty());
        }
        return ended;
    }

    private Host countingMoves(Host host) {
        return new Host(
                host.clock(),
                host.bootClock(),
                host.ticks(),
                host.wallClock(),
                host.random(),
                host.memory(),
                () -> ForwardingNetwork.wrapping(host.networks().get(), this::countingMoves),
                host.threads(),
                host.resolver(),
                host.locator(),
                new KnownMembers(),
                host.encryption(),
                host.budget());
    }

    private Socket countingMoves(Socket socket) {
        Wire wire = new Wire(Wire.USUAL_DATAGRAM_BYTES);
        return new ForwardingSocket(socket) {
            @Override
            public void send(long to, DirectBuffer buffer, int offset, int length) {
                if (wire.open(buffer, offset, length) == SupplyDecoder.TEMPLATE_ID) {
                    Thread last = suppliers.put(wire.session(), Thread.currentThread());
                    moves.addAndGet(last != null && last != Thread.currentThread() ? 1 : 0);
                }
                super.send(to, buffer, offset, length);
            }
        };
    }

    private static long extend(long hash, long position, String payload) {
        return Arrays.hashCode(new long[] {hash, position, payload.hashCode()});
    }
}
