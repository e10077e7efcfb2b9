package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.replay.StrideCache;
import io.kestrel.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More replays than a feed has slots, each in a stride of its own, over a full link. All times are virtual. */
class ReplaySlotsTest {
    private static final int REPLAYS = 2 * StrideCache.SLOTS;
    private static final int STRIDE_BYTES = 1 << 20;
    private static final int MESSAGES_PER_STRIDE = STRIDE_BYTES / Sender.PAYLOAD_BYTES;

    @Test
    void replaysThatTheLinkHoldsBackTakeTurnsWithTheSlots() {
        Rig rig = new Rig(Long.MAX_VALUE, 2 * REPLAYS, 4 * STRIDE_BYTES);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        // A few at a time, as only a whole batch is delivered.
        for (int count = 0; count < (REPLAYS + 20) * MESSAGES_PER_STRIDE; count += 4) {
            sender.publish(4);
        }
        int node = rig.follower();
        Machine audience = rig.fabric.addMachine();
        rig.fabric.throttle(rig.hosts.get(node), audience, 2_000_000, 100_000);
        int[] messages = new int[REPLAYS];

        for (int i = 0; i < REPLAYS; i++) {
            int replay = i;
            long start = (long) i * STRIDE_BYTES;
            rig.subscribe(
                    audience.start("subscriber"),
                    From.position(start),
                    new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node))),
                    _ -> messages[replay]++);
        }
        rig.world.runFor(3 * SECOND);
        int[] before = messages.clone();
        rig.world.runFor(8 * SECOND);

        for (int i = 0; i < REPLAYS; i++) {
            assertThat(messages[i]).as("messages of replay " + i).isGreaterThan(before[i]);
        }
    }
}
