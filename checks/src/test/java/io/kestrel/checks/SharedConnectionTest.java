package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.sim.world.World;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Client IDs on one connection share its outbox. All times are virtual. */
class SharedConnectionTest {
    private static final int SMALL_BYTES = 100;

    private final Rig rig = new Rig();
    private final Sender small = Sender.ofTwoClients(rig, 1).awaitOpen();
    private final Publisher large = small.connection.publisher(2, small);
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[small.connection.maxPayloadBytes()]);

    @Test
    void largeMessageIsNotStarvedBySmallOnesThatTakeRoomAsItIsFreed() {
        rig.await("both are open", () -> large.state() == Publisher.State.OPEN);
        rig.fabric.throttle(rig.outside, rig.hosts.get(rig.leader()), 256 << 10, 64 << 10);

        for (int round = 0; round < 3000; round++) {
            while (small.publisher.offer(payload, 0, SMALL_BYTES) == Publisher.Offer.ACCEPTED) {
                // It takes whatever room there is.
            }
            rig.world.runFor(World.MS);
            large.offer(payload, 0, payload.capacity());
        }

        assertThat(large.lastSequenced()).isGreaterThan(3);
        assertThat(small.failures).isEmpty();
    }

    @Test
    void offerThatIsPushedBackDoesNotKeepTheOwnerFromSleeping() {
        rig.holdAtLeader("", World.SECOND);
        while (small.offer()) {
            // It fills the outbox.
        }
        rig.await("there is nothing to do", () -> small.connection.patienceNs() > 0);

        assertThat(small.offer()).isFalse();

        assertThat(small.connection.patienceNs()).isPositive();
    }
}
