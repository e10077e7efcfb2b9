import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.nio.file.Path;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/** As probe.c, with the polling API, and reading from the same relay: {@code Probe CLUSTER RELAY KEY CLIENT RATE SECONDS BYTES}. */
public final class Probe implements Publisher.Listener, Subscriber.Handler {
    private static final int BURST = 256;

    private final Histogram acks = new Histogram(1L << 40, 4);
    private final Histogram deliveries = new Histogram(1L << 40, 4);
    private final int client;
    private final double gapNs;
    private final long lengthNs;
    private final int bytes;
    private long startNs;
    private long answered;
    private long delivered;
    private long measured;
    private boolean measures;

    private Probe(String[] args) {
        client = Integer.parseInt(args[3]);
        gapNs = Double.parseDouble(args[4]) > 0 ? 1e9 / Double.parseDouble(args[4]) : 0;
        lengthNs = (long) (Double.parseDouble(args[5]) * 1e9);
        bytes = Integer.parseInt(args[6]);
    }

    public static void main(String[] args) {
        Cluster cluster = ClusterFile.read(Path.of(args[0]));
        Subscriber.Options relay = new Subscriber.Options(Via.AUTO, List.of(Endpoint.parse(args[1]).resolve()));
        Key key = KeyFile.read(Path.of(args[2]));
        Host host = Hosts.of(cluster);
        Probe probe = new Probe(args);
        try (Network network = host.networks().get();
                Connection connection = new Connection(host, network, cluster, key, Connection.Options.DEFAULTS);
                Subscriber subscriber = new Subscriber(host, network, cluster, key, From.LIVE, relay)) {
            probe.run(connection, subscriber);
        }
        System.out.printf(
                "Java rate %-8s bytes %-5d %9.0f/s  ack_us p50 %8.2f p99 %9.2f  delivery_us p50 %8.2f p99 %9.2f%n",
                args[4],
                probe.bytes,
                probe.measured * 1.5e9 / probe.lengthNs,
                probe.acks.getValueAtPercentile(50) / 1e3,
                probe.acks.getValueAtPercentile(99) / 1e3,
                probe.deliveries.getValueAtPercentile(50) / 1e3,
                probe.deliveries.getValueAtPercentile(99) / 1e3);
    }

    private void run(Connection connection, Subscriber subscriber) {
        Publisher publisher = connection.publisher(client, this);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[bytes]);
        while (publisher.state() == Publisher.State.OPENING || !subscriber.isLocated()) {
            connection.poll();
            subscriber.poll(this);
        }
        startNs = System.nanoTime();
        long sent = 0;
        for (long atNs; (atNs = System.nanoTime() - startNs) < lengthNs || answered < sent || delivered < sent; ) {
            for (int i = 0; i < BURST && atNs < lengthNs && sent * gapNs <= atNs; i++, sent++) {
                payload.putLong(0, sent + 1);
                payload.putLong(bytes - Long.BYTES, sent + 1);
                if (publisher.offer(payload, 0, bytes) != Publisher.Offer.ACCEPTED) {
                    break;
                }
            }
            measures = atNs > lengthNs / 3 && atNs < lengthNs;
            connection.poll();
            subscriber.poll(this);
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        if (seq != answered + 1 || duplicate) {
            throw new IllegalStateException("a wrong answer");
        }
        record(acks, answered++);
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        throw new IllegalStateException(failure.reason());
    }

    @Override
    public void onMessage(Message message) {
        long seq = delivered + 1;
        if (message.client() != client
                || message.seq() != seq
                || message.length() != bytes
                || message.buffer().getLong(message.offset()) != seq
                || message.buffer().getLong(message.offset() + bytes - Long.BYTES) != seq) {
            throw new IllegalStateException("a wrong delivery");
        }
        measured += measures ? 1 : 0;
        record(deliveries, delivered++);
    }

    private void record(Histogram histogram, long index) {
        if (measures && index % 7 == 0) {
            histogram.recordValue(System.nanoTime() - startNs - (long) (index * gapNs));
        }
    }
}
