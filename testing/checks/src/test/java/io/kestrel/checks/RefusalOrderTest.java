package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.log.Counter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A full cluster has turned down a polling publisher's message, and the one behind it is still unanswered. All times are virtual. */
class RefusalOrderTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private long first;

    @BeforeEach
    void turnDownTheFirstOfTwo() {
        rig.drives.forEach(drive -> drive.fill(16 * Rig.SEGMENT_BYTES));
        while (sender.publish(1).failures.isEmpty()) {
            rig.world.runFor(10 * MS);
        }
        sender.failures.clear();
        first = sender.publisher.nextSeq();

        long refused = refusedForRoom();
        assertThat(sender.offer()).isTrue();
        for (int step = 0; refusedForRoom() == refused; step++) {
            assertThat(step).isLessThan(10_000);
            rig.world.runFor(US);
        }
        rig.hosts.forEach(host -> rig.fabric.cut(rig.outside, host));
        assertThat(sender.offer()).isTrue();
        rig.world.runFor(100 * MS);
    }

    @Test
    void bothAreRefusedIfTheSameLeaderAnswersTheSecond() {
        mend();
        rig.await("both have outcomes", () -> sender.failures.size() == 2);

        assertThat(sender.failures).containsExactly(Failure.FULL, Failure.AFTER_GAP);
        assertThat(sender.publisher.nextSeq()).isEqualTo(first);
    }

    @Test
    void newMessageFollowsBothAfterAChangeOfLeader() {
        int leader = rig.leader();
        rig.programs[leader].kill();
        mend();
        rig.await("both have outcomes", () -> sender.failures.size() == 2);
        rig.start(leader);

        assertThat(sender.failures).containsExactly(Failure.UNSETTLED, Failure.UNSETTLED);
        assertBothGetInBeforeANewMessage();
    }

    @Test
    void newMessageFollowsBothAfterATimeout() {
        rig.world.runFor(5 * SECOND);

        assertThat(sender.failures).containsExactly(Failure.UNSETTLED, Failure.TIMED_OUT);
        mend();
        assertBothGetInBeforeANewMessage();
    }

    @Test
    void closingReportsBothInOrder() {
        sender.program.execute(sender.connection::close);
        rig.world.runFor(MS);

        assertThat(sender.failures).containsExactly(Failure.FULL, Failure.CLOSED);
    }

    private void assertBothGetInBeforeANewMessage() {
        rig.drives.forEach(drive -> drive.makeRoom());
        rig.await("both are in, unasked", () -> sender.publisher.lastSequenced() == first + 1);
        assertThat(sender.publish(1).positions).containsKey(first + 2);
    }

    private void mend() {
        rig.hosts.forEach(host -> rig.fabric.mend(rig.outside, host));
    }

    private long refusedForRoom() {
        return rig.nodes[rig.leader()].counters().get(Counter.REFUSED_FOR_ROOM);
    }
}
