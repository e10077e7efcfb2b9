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
 * A subscriber that records a hash of each run of its deliveries. The one named {@code reference} also records every
 * delivery, and that file is the stream with which all else is compared.
 *
 * <p>On the command {@code reopen} it reads its key again, and resumes where it was. Any other command is a position,
 * at which it ends.
 */
public final class RecordedReader implements Subscriber.Handler {
    private static final int DELIVERIES_PER_BLOCK = 4096;
    private static final long LONGEST_SLEEP_NS = 1_000_000;

    private final RowWriter blocks;
    private final RowWriter stream;
    private volatile long endPosition = Long.MAX_VALUE;
    private volatile boolean mustReopen;
    private long firstPosition;
    private long hash;
    private int count;

    private RecordedReader(RowWriter blocks, RowWriter stream) {
        this.blocks = blocks;
        this.stream = stream;
    }

    public static void main(String[] arguments) throws IOException {
        Console console = new Console(arguments);
        String name = console.text("name");
        try (RowWriter blocks = new RowWriter(console.path("folder").resolve(name + ".blocks"));
                RowWriter stream = name.equals("reference")
                        ? new RowWriter(console.path("folder").resolve("stream"))
                        : null) {
            new RecordedReader(blocks, stream).run(console);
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
        Subscriber.Options options = new Subscriber.Options(Via.valueOf(console.text("via")), sources(console, cluster))
                .with(Part.parse(console.text("part")).toFilter());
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
        closeBlock();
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
        long id = Rows.packId(message.client(), Rows.Kind.MESSAGE, false, message.seq());
        long digest = Hashes.digest(message.topic(), message.buffer(), message.offset(), message.length());
        add(id, message.position(), digest, message.timeNs(), message.topic(), message.number());
    }

    @Override
    public void onEvent(Event event) {
        long id = Rows.packId(event.client(), Rows.Kind.valueOf(event.kind().name()), false, 0);
        add(id, event.position(), 0, event.timeNs(), Rows.NO_TOPIC, 0);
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

    private void add(long id, long position, long digest, long timestampNs, long topic, long number) {
        if (stream != null) {
            stream.add(id, position, digest, timestampNs, topic);
        }
        if (count == 0) {
            firstPosition = position;
        }
        hash = Hashes.chain(hash, id, position, digest, timestampNs, number);
        if (++count == DELIVERIES_PER_BLOCK) {
            closeBlock();
        }
    }

    private void closeBlock() {
        if (count > 0) {
            blocks.add(count, firstPosition, hash, 0, 0);
        }
        count = 0;
        hash = 0;
    }
}
