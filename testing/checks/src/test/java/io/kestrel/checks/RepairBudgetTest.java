package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.From;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Address;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A reader earns repairs by getting on, so that loss is not mistaken for nagging. */
class RepairBudgetTest {
    /** More than a reader is given to begin with, and in the time that this takes. */
    private static final long MANY_REPAIRS_BYTES = 3 << 20;

    private final Rig rig = new Rig(Long.MAX_VALUE, 16, 4 << 20);
    private final Wire wire = new Wire(rig.cluster.settings().datagramBytes());
    private final SupplyDecoder supply = new SupplyDecoder();

    private long furthest = -1;
    private long fresh;

    @Test
    void readerThatLosesMuchButGetsOnIsNeverThrottled() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(70_000);
        int node = rig.follower();
        long feed = rig.cluster.feedAddress(node);
        Machine lossy = rig.fabric.addMachine();
        rig.fabric.cut(rig.hosts.get(node), lossy);
        rig.tap(datagram -> {
            boolean isForReader = datagram.from() == feed && Address.ip(datagram.to()) == Address.ip(lossy.address(0));
            if (isForReader && !isLost(datagram)) {
                rig.fabric.deliver(datagram, 0);
            }
        });
        List<Long> delivered = new ArrayList<>();

        rig.subscribe(
                lossy.start("subscriber"),
                From.START,
                new Subscriber.Options(Via.UDP, List.of(feed)),
                message -> delivered.add(message.position()));

        rig.await("all are delivered", () -> delivered.size() >= sender.positions.size());
        Counters counters = rig.nodes[node].counters();
        assertThat(counters.get(Counter.NAKERS_THROTTLED))
                .as("readers throttled")
                .isZero();
        assertThat(counters.get(Counter.REPAIR_BYTES_SENT)).isGreaterThan(MANY_REPAIRS_BYTES);
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
    }

    /** One full datagram in 20, too few to slow the feed, and never a repair, which would leave the reader to a timer. */
    private boolean isLost(Datagram datagram) {
        int length = datagram.bytes().length;
        int type = wire.open(new UnsafeBuffer(datagram.bytes()), 0, length);
        if (type != SupplyDecoder.TEMPLATE_ID || !wire.read(supply) || supply.position() <= furthest) {
            return false;
        }
        furthest = supply.position();
        return length == wire.datagramBytes() && fresh++ % 20 == 0;
    }
}
