package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.log.Counter;
import io.kestrel.transport.Grant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's message that is reported as unknown keeps its number and its place, though the cluster has no room. */
class UnknownOutcomeTest {
    private final Rig rig = new Rig();
    private final Caller gateway =
            new PlainClient(rig.outside.start("plain"), rig.cluster, rig.key(Grant.Role.PUBLISH, 1), SECOND).gateway(1);

    @BeforeEach
    void fillTheDisks() {
        rig.drives.forEach(drive -> drive.fill(16 * Rig.SEGMENT_BYTES));
        while (publish(Outcome.NO_SEQ, '-') instanceof Outcome.Sequenced) {
            rig.world.runFor(SECOND / 100);
        }
    }

    @Test
    void unknownMessageKeepsItsPlaceAfterAChangeOfLeader() {
        int leader = rig.leader();
        rig.programs[leader].kill();
        Outcome first = publish(Outcome.NO_SEQ, 'a');
        rig.start(leader);

        assertThat(first).isEqualTo(new Outcome.Unknown(gateway.lastSequenced() + 1, Failure.UNSETTLED.reason()));
        assertGetInBeforeLaterOnes(first.seq(), "a");
    }

    @Test
    void unknownMessageKeepsItsPlaceAfterATimeout() {
        cutOff();
        gateway.publish(message('a'));
        Outcome second = publish(Outcome.NO_SEQ, 'b');
        rig.hosts.forEach(host -> rig.fabric.mend(rig.outside, host));

        assertThat(second).isInstanceOf(Outcome.Unknown.class);
        assertGetInBeforeLaterOnes(second.seq() - 1, "ab");
    }

    @Test
    void unknownMessageKeepsItsPlaceBehindOneThatWasTurnedDownInTime() {
        long refused = refusedForRoom();
        gateway.publish(message('a'));
        CompletableFuture<Outcome> first = gateway.outcomes.getLast();
        for (int step = 0; refusedForRoom() == refused; step++) {
            assertThat(step).isLessThan(10_000);
            rig.world.runFor(US);
        }
        cutOff();
        Outcome second = publish(Outcome.NO_SEQ, 'b');
        rig.hosts.forEach(host -> rig.fabric.mend(rig.outside, host));

        assertThat(first.join()).isInstanceOf(Outcome.Unknown.class);
        assertGetInBeforeLaterOnes(second.seq() - 1, "ab");
    }

    private void assertGetInBeforeLaterOnes(long firstSeq, String names) {
        rig.world.runFor(2 * SECOND);
        assertThat(publish(Outcome.NO_SEQ, 'y')).isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FULL.reason()));
        assertThat(publish(firstSeq - 1, '-')).isInstanceOf(Outcome.Sequenced.class);

        rig.drives.forEach(drive -> drive.makeRoom());
        rig.await("they are in, unasked", () -> gateway.lastSequenced() == firstSeq + names.length() - 1);

        assertThat(publish(Outcome.NO_SEQ, 'z').seq()).isEqualTo(firstSeq + names.length());
        for (int i = 0; i < names.length(); i++) {
            assertThat(publish(firstSeq + i, names.charAt(i)))
                    .matches(retry -> retry instanceof Outcome.Sequenced done && done.duplicate());
        }
    }

    private void cutOff() {
        rig.hosts.forEach(host -> rig.fabric.cut(rig.outside, host));
    }

    private long refusedForRoom() {
        return rig.nodes[rig.leader()].counters().get(Counter.REFUSED_FOR_ROOM);
    }

    private Outcome publish(long seq, char name) {
        gateway.publish(seq, message(name));
        CompletableFuture<Outcome> outcome = gateway.outcomes.getLast();
        rig.await("it has its outcome", outcome::isDone);
        return outcome.join();
    }

    private static byte[] message(char name) {
        byte[] bytes = new byte[Sender.PAYLOAD_BYTES];
        Arrays.fill(bytes, (byte) name);
        return bytes;
    }
}
