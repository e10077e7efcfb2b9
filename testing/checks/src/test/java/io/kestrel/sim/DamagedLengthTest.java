package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A flipped bit in a follower's memory makes the last batch of a quiet stream seem longer than it is. The checksum cannot
 * be tested until the rest has come, and no more bytes ever come.
 */
class DamagedLengthTest {
    private static final int LENGTH_OFFSET = 4;
    private static final int FLIPPED_BIT = 256;

    private final Stage stage = new Stage(3);
    private final Venue venue = stage.venue;
    private final Machine host = venue.clientHosts.getFirst();
    private final Member faulty = stage.followers().getFirst();
    private final List<Long> feeds = stage.followers().stream()
            .map(follower -> venue.cluster.feedAddress(follower.id))
            .toList();

    @Test
    void subscriberFetchesTheBatchFromAnotherNode() {
        lengthenLastBatch();

        Reader reader = Reader.start(venue, host, From.START, new Subscriber.Options(Via.UDP, feeds));

        stage.await("the subscriber is at the end", () -> reader.position() == venue.chronicle.end());
    }

    @Test
    void relayFetchesTheBatchFromAnotherNode() {
        lengthenLastBatch();

        Program program = host.start("relay");
        Relay relay =
                new Relay(program.host(), venue.cluster, venue.key(Grant.Role.RELAY, 0, 0), host.address(8000), feeds);
        relay.workers().forEach(program::run);

        stage.await("the relay is at the end", () -> relay.commit() == venue.chronicle.end());
    }

    private void lengthenLastBatch() {
        stage.gateway.stop(true);
        int client = 2;
        // A length that reached past the end of the stride would be refused at once.
        do {
            stage.await("a message is acknowledged", new Tools.Pub(venue, client++, "last", 1, 0)::isDone);
            stage.world.runFor(100 * MS);
        } while (roomInStrideBytes() < 2 * FLIPPED_BIT);
        long batch = venue.chronicle.entries().getLast().end();
        assertThat(venue.chronicle.end() - batch)
                .as("the marker after the message")
                .isBetween(1L, FLIPPED_BIT - 1L);

        faulty.willBeDamaged(venue.chronicle.end(), true);
        faulty.program().mayDieOf(failure -> failure.getMessage().contains("has changed in this node's memory"));
        String stream = Cluster.streamName(feeds.getFirst());
        Ring ring = TermBuffers.attach(
                        faulty.program().host().memory().open(stream, true).buffer())
                .ring();
        int at = ring.offset(batch) + LENGTH_OFFSET;
        ring.buffer().putInt(at, ring.buffer().getInt(at) ^ FLIPPED_BIT);
    }

    private long roomInStrideBytes() {
        long end = venue.chronicle.entries().getLast().end();
        return venue.plan.settings().geometry().strideEnd(end - 1) - end;
    }
}
