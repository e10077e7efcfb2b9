import com.paritytrading.nassau.moldudp64.MoldUDP64Client;
import com.paritytrading.nassau.moldudp64.MoldUDP64ClientState;
import com.paritytrading.nassau.moldudp64.MoldUDP64ClientStatusListener;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/** The publishers and receivers of {@code run}. The load is open loop, rises during the warm-up, and is timed from when it was due. */
final class Receivers {
    private static final long SECOND_NS = 1_000_000_000L;
    private static final long MAX_NS = 100 * SECOND_NS;

    private final Path folder;
    private final InetSocketAddress line;
    private final long rate;
    private final boolean isUneven;
    private final boolean loses;
    private final long warmNs;
    private final long endNs;
    /** By the first number of each packet that was lost on purpose: how often it came again, by unicast to anyone or on the line to the first receiver. */
    private final Map<Long, Integer> resent = new ConcurrentSkipListMap<>();

    private final Histogram mending = new ConcurrentHistogram(MAX_NS, 2);
    private volatile long zeroNs;
    private volatile long published;

    private Receivers(String[] args) {
        folder = Path.of(args[0]);
        line = new InetSocketAddress(args[1], 7062);
        rate = Long.parseLong(args[2]);
        isUneven = args[4].equals("1");
        loses = args[7].equals("1");
        warmNs = Long.parseLong(args[8]) * SECOND_NS;
        endNs = warmNs + Long.parseLong(args[9]) * SECOND_NS;
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        if (NetworkInterface.networkInterfaces().anyMatch(link -> !link.getName().equals("lo"))) {
            throw new IllegalStateException("there is a link besides loopback");
        }
        new Receivers(args).run(Long.parseLong(args[3]), Integer.parseInt(args[5]), Integer.parseInt(args[6]));
    }

    private void run(long otherRate, int count, int threads) throws IOException, InterruptedException {
        List<Receiver> receivers = new ArrayList<>();
        List<Histogram> deliveries = new ArrayList<>();
        for (int thread = 0; thread < threads; thread++) {
            Selector selector = Selector.open();
            deliveries.add(new Histogram(MAX_NS, 2));
            for (int i = thread; i < count; i += threads) {
                receivers.add(new Receiver(selector, deliveries.getLast(), i == 0));
            }
            if (count == 1) {
                selector.close();
            }
            Thread.ofPlatform().daemon().start(count == 1 ? () -> spin(receivers.getFirst()) : () -> receive(selector));
        }
        zeroNs = System.nanoTime();
        Thread other = Thread.ofPlatform().start(() -> publish(2, otherRate));
        publish(1, rate);
        other.join();
        Thread.sleep(2500);

        Histogram all = new Histogram(MAX_NS, 2);
        deliveries.forEach(all::add);
        System.out.printf(
                "%d of %d receivers have all %d messages; %d wrong; %d gaps after the warm-up; delivery %s%n",
                receivers.stream().filter(one -> one.received == published).count(),
                count,
                published,
                receivers.stream().mapToLong(one -> one.wrong).sum(),
                receivers.stream().mapToLong(one -> one.gaps).sum(),
                describe(all));
        if (loses) {
            System.out.printf(
                    "each lost packet was resent %s times; %d losses mended, %s%n",
                    resent.values(), mending.getTotalCount(), describe(mending));
        }
    }

    private static String describe(Histogram times) {
        return "p50 %d, p99 %d, max %d us"
                .formatted(
                        times.getValueAtPercentile(50) / 1000,
                        times.getValueAtPercentile(99) / 1000,
                        times.getMaxValue() / 1000);
    }

    /** The rate rises evenly for the first 3/4 of the warm-up. */
    private long dueNs(long number, long perSecond) {
        double rampNs = 0.75 * warmNs;
        double atFullRateNs = (double) number * SECOND_NS / perSecond;
        return (long) (atFullRateNs < rampNs / 2 ? Math.sqrt(2 * rampNs * atFullRateNs) : atFullRateNs + rampNs / 2);
    }

    private int lengthOf(long number) {
        return isUneven ? 40 + (int) ((number * 0x9E37_79B9_7F4A_7C15L >>> 40) % 161) : 120;
    }

    private void publish(int client, long perSecond) {
        if (perSecond == 0) {
            return;
        }
        Cluster cluster = ClusterFile.read(folder.resolve("cluster.toml"));
        Host host = Hosts.of(cluster);
        Network network = host.networks().get();
        Connection connection = new Connection(
                host, network, cluster, KeyFile.read(folder.resolve(KeyFile.OPERATOR)), Connection.Options.DEFAULTS);
        Histogram acks = new Histogram(MAX_NS, 2);
        long[] answered = {0};
        Publisher publisher = connection.publisher(client, new Publisher.Listener() {
            @Override
            public void onSequenced(long seq, long position, boolean duplicate) {
                answered[0] = seq;
                if ((perSecond < 10_000 || seq % 16 == 0) && dueNs(seq, perSecond) > warmNs) {
                    acks.recordValue(System.nanoTime() - zeroNs - dueNs(seq, perSecond));
                }
            }

            @Override
            public void onFailed(long seq, Failure failure) {
                throw new IllegalStateException("message " + seq + " failed: " + failure);
            }
        });
        UnsafeBuffer payload = new UnsafeBuffer(new byte[200]);
        long next = 1;
        while (dueNs(answered[0] + 1, perSecond) < endNs) {
            long untilNs = Math.min(endNs - 1, System.nanoTime() - zeroNs);
            for (; dueNs(next, perSecond) <= untilNs; next++) {
                payload.putLong(0, next, ByteOrder.BIG_ENDIAN);
                payload.putLong(lengthOf(next) - Long.BYTES, ~next, ByteOrder.BIG_ENDIAN);
                if (publisher.offer(payload, 0, lengthOf(next)) != Publisher.Offer.ACCEPTED) {
                    break;
                }
            }
            if (connection.poll() == 0) {
                network.await(20_000);
            }
        }
        published = client == 1 ? next - 1 : published;
        System.out.printf("client %d at %d/s: acknowledgment %s%n", client, perSecond, describe(acks));
    }

    /** A lone receiver spins, as feed handlers do. Waking it would be charged to the line's thread. */
    private static void spin(Receiver receiver) {
        while (true) {
            receiver.read(false);
            receiver.read(true);
        }
    }

    private static void receive(Selector selector) {
        try {
            while (true) {
                selector.select(key -> ((Runnable) key.attachment()).run());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Receiver implements MoldUDP64ClientStatusListener {
        private final ByteBuffer discarded = ByteBuffer.allocate(20);
        private final MoldUDP64Client nassau;
        private final Histogram deliveries;
        private final boolean isFirst;
        private long received;
        private long wrong;
        private long gaps;
        private long lossDueNs = warmNs;
        private long lostNumber;
        private long lostNs;
        private boolean isReply;

        Receiver(Selector selector, Histogram deliveries, boolean isFirst) throws IOException {
            this.deliveries = deliveries;
            this.isFirst = isFirst;
            DatagramChannel listening = open(selector, line, () -> read(false));
            if (line.getAddress().isMulticastAddress()) {
                listening.join(line.getAddress(), NetworkInterface.getByName("lo"));
            }
            DatagramChannel asking = open(selector, new InetSocketAddress("127.0.0.1", 0), () -> read(true));
            nassau = new MoldUDP64Client(listening, asking, new InetSocketAddress("127.0.0.1", 7061), this::check, this);
        }

        private static DatagramChannel open(Selector selector, InetSocketAddress address, Runnable reader)
                throws IOException {
            DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET)
                    .setOption(StandardSocketOptions.SO_REUSEADDR, address.getPort() != 0)
                    .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
                    .bind(address);
            channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, reader);
            return channel;
        }

        private void read(boolean fromServer) {
            isReply = fromServer;
            try {
                for (int i = 0; i < 64 && (fromServer ? nassau.receiveResponse() : readLine()); i++) {}
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Every receiver loses the packet that follows the same message. */
        private boolean readLine() throws IOException {
            if (!loses || lostNs != 0 || dueNs(received, rate) < lossDueNs || lossDueNs >= endNs) {
                return nassau.receive();
            }
            boolean hasCome = nassau.getChannel().receive(discarded.clear()) != null;
            if (hasCome && discarded.getChar(18) > 0) {
                lostNumber = discarded.getLong(10);
                lostNs = System.nanoTime();
                lossDueNs += 2 * SECOND_NS;
            }
            return hasCome;
        }

        private void check(ByteBuffer message) {
            long number = ++received;
            boolean isRight = message.remaining() == lengthOf(number)
                    && message.getLong(message.position()) == number
                    && message.getLong(message.limit() - Long.BYTES) == ~number;
            wrong += isRight ? 0 : 1;
            if ((rate < 10_000 || number % 16 == 0) && dueNs(number, rate) > warmNs) {
                deliveries.recordValue(System.nanoTime() - zeroNs - dueNs(number, rate));
            }
        }

        @Override
        public void state(MoldUDP64Client client, MoldUDP64ClientState state) {
            if (state != MoldUDP64ClientState.SYNCHRONIZED) {
                gaps += System.nanoTime() - zeroNs > warmNs ? 1 : 0;
            } else if (lostNs != 0) {
                mending.recordValue(System.nanoTime() - lostNs);
                lostNs = 0;
            }
        }

        @Override
        public void downstream(MoldUDP64Client client, long first, int count) {
            if ((isReply || isFirst) && first <= lostNumber && lostNumber < first + count) {
                resent.merge(lostNumber, 1, Integer::sum);
            }
        }

        @Override
        public void request(MoldUDP64Client client, long first, int count) {}

        @Override
        public void endOfSession(MoldUDP64Client client) {}
    }
}
