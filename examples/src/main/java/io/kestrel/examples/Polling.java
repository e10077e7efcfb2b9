package io.kestrel.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Publishes orders as client 14 and reads them back, on one thread, with the polling API. The argument is the cluster file. */
public final class Polling implements Publisher.Listener, Subscriber.Handler {
    private static final int CLIENT = 14;
    private static final int ORDERS = 100_000;

    private final DirectBuffer order = new UnsafeBuffer("sell 50".getBytes(UTF_8));
    private int offered;
    private int sequenced;
    private int delivered;

    private Polling() {}

    public static void main(String[] args) {
        Path clusterFile = Path.of(args[0]);
        new Polling().run(ClusterFile.read(clusterFile), KeyFile.read(clusterFile.resolveSibling(KeyFile.OPERATOR)));
    }

    private void run(Cluster cluster, Key key) {
        Host host = Hosts.of(cluster);
        try (Network network = host.networks().get();
                Connection connection = new Connection(host, network, cluster, key, Connection.Options.DEFAULTS);
                Subscriber subscriber =
                        new Subscriber(host, network, cluster, key, From.LIVE, Subscriber.Options.DEFAULTS)) {
            Publisher orders = connection.publisher(CLIENT, this);
            while (sequenced < ORDERS || delivered < ORDERS) {
                if (subscriber.isLocated()) {
                    offerWhatFits(orders);
                }
                if (connection.poll() + subscriber.poll(this) == 0) {
                    network.await(Math.min(connection.patienceNs(), subscriber.patienceNs()));
                }
            }
        }
        System.out.println(sequenced + " sequenced, " + delivered + " delivered");
    }

    private void offerWhatFits(Publisher orders) {
        while (offered < ORDERS) {
            switch (orders.offer(order, 0, order.capacity())) {
                case ACCEPTED -> offered++;
                case OPENING, BACK_PRESSURED -> {
                    return;
                }
                case ENDED, SKIPS_AHEAD -> throw new IllegalStateException("The publisher is " + orders.state());
            }
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        sequenced++;
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        throw new IllegalStateException("Order " + seq + ": " + failure.reason());
    }

    @Override
    public void onMessage(Message message) {
        if (message.client() == CLIENT) {
            delivered++;
        }
    }
}
