package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.replica.DamagedMemoryException;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamagedMemoryTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
    private final int follower = rig.follower();

    @Test
    void subscriberFetchesFromElsewhereWhatIsDamagedInItsHostsMemory() {
        readPastDamage();
    }

    @Test
    void subscriberFetchesFromFarAwayWhatIsDamagedInItsHostsMemory() {
        rig.moveAway(rig.hosts.get(follower), 20 * World.MS);
        readPastDamage();
    }

    private void readPastDamage() {
        rig.world.runFor(World.SECOND);
        Program reader = rig.hosts.get(follower).start("subscriber");
        String name = Cluster.streamName(rig.cluster.feedAddress(follower));
        Ring ring = TermBuffers.attach(reader.host().memory().open(name, true).buffer())
                .ring();
        long third = sender.positions.get(3L);
        rig.programs[follower].mayDieOf(DamagedMemoryException.class::isInstance);
        ring.putInt(third, ring.getInt(third) ^ 1);
        List<Long> delivered = new ArrayList<>();

        rig.subscribe(reader, From.START, Subscriber.Options.DEFAULTS, message -> delivered.add(message.position()));

        rig.await("it has all five", () -> delivered.size() == 5);
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
    }
}
