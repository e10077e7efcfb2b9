package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.sim.world.World;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Client IDs on one connection share its outbox. All times are virtual. */
class SharedConnectionTest {
    private final Rig rig = new Rig();
    private final Sender greedy = Sender.ofTwoClients(rig, 1).awaitOpen();
    private final Publisher other = greedy.connection.publisher(2, greedy);
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[greedy.connection.maxPayloadBytes()]);

    @ParameterizedTest
    @ValueSource(ints = {8, 1000})
    void publisherThatOffersLastIsNotStarvedByOneThatTakesAllRoomAsItIsFreed(int greedyBytes) {
        rig.await("both are open", () -> other.state() == Publisher.State.OPEN);
        rig.fabric.throttle(rig.outside, rig.hosts.get(rig.leader()), 256 << 10, 64 << 10);

        for (int round = 0; round < 3000; round++) {
            takeAllRoom(greedyBytes);
            other.offer(payload, 0, payload.capacity());
            rig.world.runFor(World.MS);
        }

        assertThat(other.lastSequenced()).isGreaterThan(10);
        assertThat(greedy.publisher.lastSequenced()).isGreaterThan(10);
        assertThat(greedy.failures).isEmpty();
    }

    @Test
    void roomIsNotKeptForLongForAMessageThatIsNeverOfferedAgain() {
        rig.await("both are open", () -> other.state() == Publisher.State.OPEN);
        int alone = takeAllRoom(8);
        assertThat(other.offer(payload, 0, payload.capacity())).isEqualTo(Publisher.Offer.BACK_PRESSURED);

        rig.world.runFor(2 * World.SECOND);

        assertThat(takeAllRoom(8)).isEqualTo(alone);
    }

    @Test
    void offerThatIsPushedBackDoesNotKeepTheOwnerFromSleeping() {
        rig.holdAtLeader("", World.SECOND);
        takeAllRoom(Sender.PAYLOAD_BYTES);
        rig.await("there is nothing to do", () -> greedy.connection.patienceNs() > 0);

        assertThat(greedy.offer()).isFalse();

        assertThat(greedy.connection.patienceNs()).isPositive();
    }

    private int takeAllRoom(int bytes) {
        int count = 0;
        while (greedy.publisher.offer(payload, 0, bytes) == Publisher.Offer.ACCEPTED) {
            count++;
        }
        return count;
    }
}
