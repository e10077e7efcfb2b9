package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** {@code verify --cluster} judges a node's disk by what its feed sends. All times are virtual. */
class FreshReadTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.hosts.getFirst(), 1).awaitOpen();

    @Test
    void aLaterReaderIsServedFromTheDiskAndNotFromWhatAnEarlierOneLeftBehind() {
        // So little has left the term buffers that the feed can keep all of it.
        while (rig.nodes[rig.follower()].state().commit() < 4.5 * Rig.SEGMENT_BYTES) {
            sender.publish(10);
        }

        long first = bytesReadForAReplay();
        rig.world.runFor(World.SECOND);
        long second = bytesReadForAReplay();

        assertThat(List.of(first, second)).allMatch(bytes -> bytes >= Rig.SEGMENT_BYTES / 2);
    }

    private long bytesReadForAReplay() {
        Counters counters = rig.nodes[rig.follower()].counters();
        LongSupplier read = () -> counters.get(Counter.ARCHIVE_BYTES_READ) - counters.get(Counter.SCRUBBED_BYTES);
        long before = read.getAsLong();
        Receiver receiver = new Receiver(rig, List.of(rig.cluster.feedAddress(rig.follower())));
        rig.await("it has everything", () -> receiver.positions.size() == sender.positions.size());
        return read.getAsLong() - before;
    }
}
