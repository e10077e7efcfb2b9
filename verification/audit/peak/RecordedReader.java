import io.kestrel.client.Cluster;
import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.From;
import io.kestrel.transport.Address;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.util.List;

/**
 * A subscriber that records its {@link Deliveries}. Those of the one named {@code reference} are the stream with which
 * all else is compared.
 *
 * <p>On the command {@code reopen} it reads its key again, and resumes where it was. Any other command is a position,
 * at which it ends.
 */
public final class RecordedReader implements Subscriber.Handler {
    private static final long LONGEST_SLEEP_NS = 1_000_000;

    private final Deliveries deliveries;
    private volatile long endPosition = Long.MAX_VALUE;
    private volatile boolean mustReopen;

    private RecordedReader(Deliveries deliveries) {
        this.deliveries = deliveries;
    }

    public static void main(String[] arguments) throws IOException {
        Console console = new Console(arguments);
        try (Deliveries deliveries = new Deliveries(console.path("folder"), console.text("name"))) {
            new RecordedReader(deliveries).run(console);
        }
        System.exit(0);
    }

    private void run(Console console) throws IOException {
        Console.onCommand(command -> {
            if (command.equals("reopen")) {
                mustReopen = true;
            } else {
                endPosition = Long.parseLong(command);
            }
        });
        Cluster cluster = ClusterFile.read(console.path("cluster"));
        Host host = Hosts.of(cluster);
        Network network = host.networks().get();
        Subscriber.Options options = options(console, cluster).with(Part.parse(console.text("part")).toFilter());
        From from = console.has("live") ? From.LIVE : From.START;
        do {
            mustReopen = false;
            try (Subscriber subscriber =
                    new Subscriber(host, network, cluster, KeyFile.read(console.path("key")), from, options)) {
                while (!subscriber.isLocated()) {
                    poll(subscriber, network);
                }
                notice("located", subscriber.position());
                while (!mustReopen && subscriber.position() < endPosition) {
                    poll(subscriber, network);
                }
                from = From.position(subscriber.position());
            }
        } while (mustReopen);
    }

    static Subscriber.Options options(Console console, Cluster cluster) {
        Via via = Via.valueOf(console.text("via"));
        return new Subscriber.Options(via, sources(console, cluster), console.has("pinned"));
    }

    private static List<Long> sources(Console console, Cluster cluster) {
        if (console.has("relay")) {
            return List.of(Address.parse(console.text("relay")));
        }
        return console.has("node") ? List.of(cluster.feedAddress(console.number("node"))) : List.of();
    }

    private void poll(Subscriber subscriber, Network network) {
        if (subscriber.poll(this) == 0) {
            network.await(Math.min(LONGEST_SLEEP_NS, subscriber.patienceNs()));
        }
    }

    @Override
    public void onMessage(Message message) {
        deliveries.add(message);
    }

    @Override
    public void onEvent(Event event) {
        deliveries.add(event);
    }

    @Override
    public void onFellBehind(long position) {
        notice("fell-behind", position);
    }

    @Override
    public void onCaughtUp(long position) {
        notice("caught-up", position);
    }

    private static void notice(String event, long position) {
        Console.print("{'event':'%s','position':%d,'time_ms':%d}", event, position, System.currentTimeMillis());
    }
}
