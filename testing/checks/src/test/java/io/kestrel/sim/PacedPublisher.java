package io.kestrel.sim;

import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Publishes at a fixed rate, open loop, and times each message from when it was due. */
final class PacedPublisher extends Actor implements Publisher.Listener {
    private static final int MESSAGE_BYTES = 1000;

    long failures;

    private final Connection connection;
    private final Publisher publisher;
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_BYTES]);
    private final long gapNs;
    private final long startNs;
    private final List<Long> latenciesNs = new ArrayList<>();
    private long offered;
    private boolean isStopped;

    PacedPublisher(Venue venue, int client, long bytesPerSecond) {
        super(venue, venue.clientHosts.get(1), "paced publisher");
        gapNs = MESSAGE_BYTES * SECOND / bytesPerSecond;
        startNs = world.nowNs();
        connection = new Connection(
                program.host(),
                network(),
                venue.cluster,
                venue.key(Grant.Role.PUBLISH, client, client),
                new Connection.Options(Via.UDP, 5 * SECOND, OUTBOX_BYTES));
        venue.history.allowAnythingFrom(client);
        publisher = connection.publisher(client, this);
        program.run(this);
    }

    /** Of the messages acknowledged since the last call. */
    long takeP99Ns() {
        long p99Ns = latenciesNs.stream()
                .sorted()
                .skip(latenciesNs.size() * 99L / 100)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        latenciesNs.clear();
        return p99Ns;
    }

    void stop() {
        isStopped = true;
    }

    @Override
    public int doWork() {
        while (!isStopped
                && dueNs(offered + 1) <= world.nowNs()
                && publisher.offer(message, 0, MESSAGE_BYTES) == Publisher.Offer.ACCEPTED) {
            offered++;
        }
        return connection.poll();
    }

    @Override
    public long patienceNs() {
        return Math.min(gapNs, connection.patienceNs());
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        latenciesNs.add(world.nowNs() - dueNs(seq));
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        failures++;
    }

    private long dueNs(long seq) {
        return startNs + seq * gapNs;
    }
}
