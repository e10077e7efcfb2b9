import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.os.OneInboxMemory;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.os.ForwardingNetwork;
import io.kestrel.transport.os.ForwardingSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * Gateways with a socket each, whose rates follow Zipf's law. Those from {@code first_forwarded} on use the cluster file
 * {@code forwarding}, which names a relay. The load begins once all are open.
 *
 * <p>On the command {@code crash}, every gateway drops its connection with no goodbye, reads its key again and reopens.
 * On {@code stop}, nothing more falls due, and the program ends when it has its answers.
 */
public final class Load {
    private static final long NEVER = Long.MAX_VALUE / 4;
    private static final long RAMP_NS = 5_000_000_000L;
    private static final double FIRST_SHARE_OF_RATE = 0.02;
    /** All the messages cost 1. With this weight, the busiest gateway has one of eight threads to itself. */
    private static final double COST_OF_ALL_SOCKETS = 0.2;

    private static final long IDLE_NS = 100_000;
    private static final long DRAIN_NS = 20_000_000_000L;

    private final Console console;
    private final Host host;
    private final Semaphore openSenders = new Semaphore(0);
    private volatile long originNs = System.nanoTime() + NEVER;
    private volatile long endNs = NEVER;
    private volatile int crashes;

    private Load(Console console) throws IOException {
        this.console = console;
        host = Hosts.of(ClusterFile.read(console.path("cluster")));
    }

    public static void main(String[] arguments) throws Exception {
        new Load(new Console(arguments)).run();
        System.exit(0);
    }

    /** The rate rises over the first seconds, while the JVMs compile their code. */
    static double shareOfRate(long timeNs) {
        return timeNs >= RAMP_NS ? 1 : Math.max(FIRST_SHARE_OF_RATE, Math.pow((double) timeNs / RAMP_NS, 2));
    }

    private void run() throws IOException, InterruptedException {
        List<Sender> senders = new ArrayList<>();
        for (int i = 0; i < console.number("threads"); i++) {
            senders.add(new Sender(new RowWriter(console.path("folder").resolve(i + ".outcomes"))));
        }
        int count = console.number("gateways");
        double harmonicSum =
                IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
        for (int client = 1; client <= count; client++) {
            double share = 1 / (client * harmonicSum);
            Sender idlest = Collections.min(senders, Comparator.comparingDouble(sender -> sender.cost));
            idlest.gateways.add(
                    new RecordedGateway(client, share * console.number("rate"), console.number("retry_every"), idlest));
            idlest.cost += share + COST_OF_ALL_SOCKETS / count;
        }
        List<Thread> threads =
                senders.stream().map(Thread.ofPlatform().name("sender")::start).toList();
        openSenders.acquire(senders.size());
        long beganMs = System.currentTimeMillis();
        originNs = System.nanoTime();
        Console.print("{'began_ms':%d}", beganMs);
        Console.onCommand(command -> {
            switch (command) {
                case "crash" -> {
                    crashes++;
                    openSenders.acquireUninterruptibly(senders.size());
                    Console.print("{'reopened_ms':%d}", System.currentTimeMillis());
                }
                case "stop" -> endNs = System.nanoTime() - originNs;
                default -> throw new IllegalArgumentException(command);
            }
        });
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** One thread, which polls some of the gateways. They share its clock reading, its file and its highest position. */
    final class Sender implements Runnable {
        final RowWriter outcomes;
        long nowNs;
        long highestPosition = -1;
        boolean isCrashing;

        private final List<RecordedGateway> gateways = new ArrayList<>();
        private final List<Connection> connections = new ArrayList<>();
        private double cost;
        private Key key;
        private Cluster direct;
        private Cluster forwarding;

        private Sender(RowWriter outcomes) {
            this.outcomes = outcomes;
        }

        @Override
        public void run() {
            try (outcomes) {
                Network network = ForwardingNetwork.wrapping(host.networks().get(), SocketThatCrashes::new);
                readFiles();
                gateways.forEach(gateway -> connections.add(connect(network, gateway)));
                awaitOpenings(network);
                for (int crashesSeen = 0; !isFinished(); poll(network)) {
                    if (crashesSeen < crashes) {
                        crashesSeen++;
                        crashAll(network);
                    }
                }
                connections.forEach(Connection::close);
                gateways.forEach(RecordedGateway::abandonOffers);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private boolean isFinished() {
            return nowNs > endNs
                    && (nowNs > endNs + DRAIN_NS || gateways.stream().allMatch(one -> one.isFinished(endNs)));
        }

        private void readFiles() throws IOException {
            key = KeyFile.read(console.path("key"));
            direct = ClusterFile.read(console.path("cluster"));
            forwarding = ClusterFile.read(console.path("forwarding"));
        }

        private Connection connect(Network network, RecordedGateway gateway) {
            Connection connection = gateway.client() < console.number("first_forwarded")
                    ? new Connection(host, network, direct, key, options(Via.UDP))
                    : new Connection(besideRelay(), network, forwarding, key, options(Via.AUTO));
            gateway.open(connection);
            return connection;
        }

        private Host besideRelay() {
            long relay = host.locator().applyAsLong(forwarding.settings().publishRelay());
            return host.with(new OneInboxMemory(host.memory(), Cluster.inboxName(host.current(relay))));
        }

        private static Connection.Options options(Via via) {
            Connection.Options usual = Connection.Options.DEFAULTS;
            return new Connection.Options(via, usual.timeoutNs(), usual.outboxBytes());
        }

        /** A connection's buffers take milliseconds to allocate, so the other gateways are polled after each crash. */
        private void crashAll(Network network) throws IOException {
            readFiles();
            for (int i = 0; i < gateways.size(); i++) {
                isCrashing = true;
                connections.get(i).close();
                isCrashing = false;
                gateways.get(i).abandonOffers();
                connections.set(i, connect(network, gateways.get(i)));
                poll(network);
            }
            awaitOpenings(network);
        }

        private void awaitOpenings(Network network) {
            while (!isFinished() && !gateways.stream().allMatch(RecordedGateway::isOpen)) {
                poll(network);
            }
            openSenders.release();
        }

        private void poll(Network network) {
            network.select();
            long origin = originNs;
            long clockNs = System.nanoTime();
            boolean isIdle = true;
            for (int i = 0; i < gateways.size(); i++) {
                nowNs = clockNs - origin;
                if (gateways.get(i).send(Math.min(nowNs, endNs))
                                + connections.get(i).poll(clockNs)
                        > 0) {
                    isIdle = false;
                    clockNs = System.nanoTime();
                }
            }
            if (isIdle) {
                network.await(IDLE_NS);
            }
        }

        private final class SocketThatCrashes extends ForwardingSocket {
            SocketThatCrashes(Socket socket) {
                super(socket);
            }

            @Override
            public void send(long to, DirectBuffer bytes, int offset, int length) {
                if (!isCrashing) {
                    super.send(to, bytes, offset, length);
                }
            }
        }
    }
}
