package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A retry whose first copy has left memory is looked up in the archive, and only its own publisher waits. */
class OldRetryTest {
    private static final int MESSAGES = 300;

    private final Rig rig = new Rig();
    private Sender sender;

    @BeforeEach
    void publishMoreThanMemoryHolds() {
        sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(MESSAGES);
    }

    @Test
    void retryThatCannotBeLookedUpDoesNotBlameTheMajorityAndTheMessageBehindItGetsIn() {
        Desk desk = new Desk(rig, World.SECOND);
        Caller gateway = desk.awaitOpen(desk.client.gateway(1));
        holdArchiveReaders(3600 * World.SECOND);

        gateway.publish(1, Desk.message("old"));
        desk.publish(gateway, "new");

        assertThat(gateway.outcomes.getFirst().join())
                .asString()
                .contains("archive")
                .doesNotContain("majority");
        assertThat(gateway.outcomes.getLast().join()).isInstanceOf(Outcome.Sequenced.class);
        assertThat(desk.cutOff().publish(gateway, "cut off")).asString().contains("majority");
    }

    @Test
    void otherClientIdOnTheConnectionDoesNotWaitForALookUp() {
        Desk desk = new Desk(rig, 5 * World.SECOND);
        Caller retrying = desk.awaitOpen(desk.client.gateway(1));
        Caller neighbour = desk.awaitOpen(desk.client.gateway(2));
        holdArchiveReaders(World.SECOND);

        retrying.publish(1, new byte[Sender.PAYLOAD_BYTES]);
        retrying.publish(Desk.message("new"));
        for (int i = 0; i < 100; i++) {
            long startNs = rig.world.nowNs();
            assertThat(desk.publish(neighbour, "order")).isInstanceOf(Outcome.Sequenced.class);
            assertThat(rig.world.nowNs() - startNs).isLessThan(8 * World.MS);
        }

        assertThat(retrying.lastSequenced()).isEqualTo(MESSAGES + 1);
        assertThat(retrying.outcomes).noneMatch(CompletableFuture::isDone);
        assertThat(desk.awaitLast(retrying)).isInstanceOf(Outcome.Sequenced.class);
        assertThat(retrying.outcomes.getFirst())
                .isCompletedWithValue(new Outcome.Sequenced(1, sender.positions.get(1L), true));
    }

    @Test
    void messagesThatAreSettledBehindAWaitingRetryAreFreedAtOnce() {
        Desk desk = new Desk(rig, 5 * World.SECOND);
        Caller retrying = desk.awaitOpen(desk.client.gateway(1));
        Caller neighbour = desk.awaitOpen(desk.client.gateway(2));
        holdArchiveReaders(3600 * World.SECOND);
        retrying.publish(1, new byte[Sender.PAYLOAD_BYTES]);
        WeakReference<Outcome> settled = new WeakReference<>(desk.publish(neighbour, "order"));
        desk.publish(neighbour, "next");
        neighbour.outcomes.clear();

        System.gc();

        assertThat(retrying.outcomes).noneMatch(CompletableFuture::isDone);
        assertThat(settled.get()).isNull();
        assertThat(desk.awaitLast(retrying)).isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void steadyFlowOfRetriesDoesNotPutOffTheResendOfOneThatWasSlowToLookUp() {
        sender.publish(10 * MESSAGES);
        Desk desk = new Desk(rig, 5 * World.SECOND);
        Caller gateway = desk.awaitOpen(desk.client.gateway(1));
        holdArchiveReaders(2 * World.SECOND);

        // The flow goes on for longer than the timeout, and each of its retries needs a look-up of its own.
        for (int i = 0; i < 300; i++) {
            gateway.publish(1 + 10 * i, new byte[Sender.PAYLOAD_BYTES]);
            rig.world.runFor(30 * World.MS);
        }
        desk.awaitLast(gateway);

        assertThat(gateway.count(Outcome.Sequenced.class)).isEqualTo(300);
    }

    @Test
    void fencedGatewayHasItsOldRetriesLookedUp() {
        Desk desk = new Desk(rig, 5 * World.SECOND);
        Caller fenced = desk.awaitOpen(desk.client.gateway(1));
        new Sender(rig, rig.outside, 1).awaitOpen().publish(10);
        holdArchiveReaders(World.SECOND);
        desk.publish(fenced, "new");

        fenced.publish(1, new byte[Sender.PAYLOAD_BYTES]);

        assertThat(desk.awaitLast(fenced)).isEqualTo(new Outcome.Sequenced(1, sender.positions.get(1L), true));
        assertThat(desk.publish(fenced, 2, "other")).isInstanceOf(Outcome.Refused.class);
        assertThat(fenced.lastSequenced()).isEqualTo(MESSAGES);
    }

    @Test
    void closingReportsARetryThatIsBeingLookedUpAndThenTheTrueOutcomeBehindIt() {
        holdArchiveReaders(3600 * World.SECOND);
        retry(1);
        assertThat(sender.offer()).isTrue();
        rig.world.runFor(100 * World.MS);
        assertThat(sender.positions).hasSize(MESSAGES);

        sender.program.execute(sender.connection::close);
        rig.world.runFor(World.MS);

        assertThat(sender.failures).containsExactly(Failure.CLOSED);
        assertThat(sender.positions).hasSize(MESSAGES + 1);
    }

    @Test
    void retryThatTimesOutStopsHoldingUpItsConnection() {
        holdArchiveReaders(3600 * World.SECOND);
        retry(1);
        retry(2);
        rig.await("both have timed out", () -> sender.failures.size() == 2);

        sender.publish(10);

        assertThat(sender.failures).containsExactly(Failure.TIMED_OUT, Failure.TIMED_OUT);
        assertThat(sender.positions).hasSize(MESSAGES + 10);
    }

    @Test
    void twinThatLagsStopsHoldingUpItsConnectionOnceItsMessagesTimeOut() {
        Sender lagging = new Sender(rig, rig.outside, rig.key(Grant.Role.PUBLISH, 2, 3), 2, true).awaitOpen();
        Publisher neighbour = lagging.connection.publisher(3, lagging);
        Sender.twin(rig, 2).awaitOpen().publish(20);
        sender.publish(MESSAGES);
        holdArchiveReaders(30 * World.SECOND);
        lagging.publish(20);

        assertThat(neighbour.offer(new UnsafeBuffer(new byte[1]), 0, 1)).isEqualTo(Publisher.Offer.ACCEPTED);
        rig.await("the neighbour's message is in", () -> lagging.positions.remove(1L) != null);
        assertThat(lagging.positions).isEmpty();
        rig.world.runFor(30 * World.SECOND);
        lagging.publish(10);

        assertThat(lagging.failures).hasSize(20).containsOnly(Failure.TIMED_OUT);
        assertThat(lagging.positions)
                .containsOnlyKeys(LongStream.rangeClosed(21, 30).boxed().toList());
    }

    @Test
    void messagesBehindARetryAreNotSentOverAndOverWhileItIsLookedUp() {
        long[] bytes = {0};
        rig.tap(datagram -> bytes[0] +=
                Address.withPort(datagram.from(), 0) == rig.outside.address(0) ? datagram.bytes().length : 0);
        holdArchiveReaders(World.SECOND);
        long first = sender.positions.remove(1L);
        retry(1);
        for (int i = 0; i < 20; i++) {
            assertThat(sender.offer()).isTrue();
        }

        rig.await("all are answered", () -> sender.positions.size() == MESSAGES + 20);

        assertThat(sender.positions).containsEntry(1L, first);
        // The retry itself is repeated every few milliseconds.
        assertThat(bytes[0]).isLessThan(1000L * Sender.PAYLOAD_BYTES);
    }

    @Test
    void retriesOfOneNumberAfterAnotherHaveTheNextRunReadAhead() {
        sender.publishAs(1).publishAs(2);
        rig.world.runFor(100 * World.MS);
        holdArchiveReaders(3600 * World.SECOND);

        sender.publishAs(Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES + 5);

        assertThat(sender.failures).isEmpty();
    }

    @Test
    void whatALeaderLookedUpIsForgottenWithItsEpoch() {
        int leader = rig.leader();
        sender.publishAs(1);
        do {
            int present = rig.leader();
            rig.programs[present].pause();
            rig.await(
                    "another leads",
                    () -> IntStream.range(0, Rig.NODES)
                            .anyMatch(
                                    id -> id != present && rig.nodes[id].state().role() == NodeState.Role.LEADER));
            rig.programs[present].resume();
            rig.world.runFor(World.SECOND);
        } while (rig.leader() != leader);

        sender.publishAs(1);

        assertThat(rig.nodes[leader].counters().get(Counter.ARCHIVE_LOOKUPS)).isEqualTo(2);
    }

    private void retry(long seq) {
        UnsafeBuffer same = new UnsafeBuffer(new byte[Sender.PAYLOAD_BYTES]);
        assertThat(sender.publisher.offer(seq, same, 0, same.capacity())).isEqualTo(Publisher.Offer.ACCEPTED);
    }

    private void holdArchiveReaders(long durationNs) {
        rig.holdAtLeader("disk-reader", durationNs);
    }
}
