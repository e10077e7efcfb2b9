package io.kestrel.cli;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The non-blocking client, publishing and reading its own messages on one thread. */
final class RoundTrips implements Publisher.Listener, Subscriber.Handler, AutoCloseable {
    private static final int IN_FLIGHT = 50;

    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[120]);
    private final Network network;
    private final Connection connection;
    private final Publisher publisher;
    private final Subscriber subscriber;
    private long offered;
    private long acknowledged;
    private long delivered;

    RoundTrips(ProcessCluster cluster, Host host, Network network, Via via) {
        this.network = network;
        Connection.Options options = new Connection.Options(via, Run.PATIENCE.toNanos(), 1 << 20);
        connection = new Connection(host, network, cluster.cluster, cluster.key(), options);
        publisher = connection.publisher(70 + via.ordinal(), this);
        subscriber = new Subscriber(
                host, network, cluster.cluster, cluster.key(), From.LIVE, new Subscriber.Options(via, List.of()));
        Run.until("a source", () -> subscriber.poll(this) >= 0 && subscriber.isLocated());
    }

    void make(int count) {
        long endNs = System.nanoTime() + Run.PATIENCE.toNanos();
        for (long target = offered + count; Math.min(acknowledged, delivered) < target; ) {
            while (offered < Math.min(target, acknowledged + IN_FLIGHT)
                    && publisher.offer(payload, 0, payload.capacity()) == Publisher.Offer.ACCEPTED) {
                offered++;
            }
            if (connection.poll() + subscriber.poll(this) == 0) {
                network.await(Math.min(connection.patienceNs(), subscriber.patienceNs()));
            }
            if (System.nanoTime() - endNs > 0) {
                throw new AssertionError(acknowledged + " acknowledged and " + delivered + " delivered of " + target);
            }
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        acknowledged++;
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        throw new AssertionError(seq + " failed: " + failure);
    }

    @Override
    public void onMessage(Message message) {
        delivered += message.client() == publisher.client() ? 1 : 0;
    }

    @Override
    public void close() {
        subscriber.close();
        connection.close();
    }
}
