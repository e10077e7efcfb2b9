package io.kestrel.moldudp64;

import static io.kestrel.moldudp64.LineRig.RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.moldudp64.LineRig.Sent;
import io.kestrel.moldudp64.LossyReceivers.Loss;
import io.kestrel.transport.Address;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostRepairTest {
    private static final long MS = 1_000_000;

    private final LineRig rig = new LineRig(1);

    /** A lost first request is unknown to the server, and can cost a second. Several receivers also use up each other's three resends. */
    @ParameterizedTest
    @CsvSource({"1, 1000, 0, 50", "1, 1000, 0.02, 2000", "1, 10000, 0.02, 2000", "10, 1000, 0.02, 4000"})
    void stockReceiversKeepUpThoughRepairsAreLost(int count, int perSecond, double lostRequests, int maxLagMs) {
        for (long seed = 1; seed <= 3; seed++) {
            LossyReceivers receivers = new LossyReceivers(count, new Loss(0.02, 0.02, lostRequests), seed);

            receivers.run(20, perSecond);
            assertThat(receivers.worstLag).isBetween(1L, (long) maxLagMs * perSecond / 1000);

            receivers.run(20, 0);
            assertThat(receivers.lag()).isZero();
        }
    }

    /** Known issue slow-894. The second assertion states the shortfall, since {@code @KnownIssue} is out of this module's reach. */
    @Test
    void fiftyLossyReceiversStayWithinSecondsButAreSlowToBecomeLevel() {
        LossyReceivers receivers = new LossyReceivers(50, new Loss(0.02, 0.02, 0.02), 1);

        receivers.run(30, 1000);
        assertThat(receivers.worstLag).isLessThan(5000);

        receivers.run(10, 0);
        assertThat(receivers.lag())
                .as("slow-894 is mended if this is 0; then require that, and remove its row")
                .isPositive();
        receivers.run(60, 0);
        assertThat(receivers.lag()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 30})
    void distantReceiverThatLosesNothingIsSentNoReplyTwice(int delayMs) {
        assertThat(repliesToCatchUp(delayMs * MS)).isPositive().isEqualTo(repliesToCatchUp(MS / 10));
    }

    @Test
    void receiverThatFallsSilentGetsFiveHeartbeatsAndNoMessageAgain() {
        rig.sendPackets(2000);
        rig.ask(RECEIVER, 7, 2);
        rig.ask(Address.parse("10.2.0.1:6000"), 7, 2);
        pass(3000);

        assertThat(unicast().getFirst()).isEqualTo(new Sent(RECEIVER, 7, 2));
        assertThat(unicast().stream().skip(1)).isEqualTo(Collections.nCopies(5, new Sent(RECEIVER, 7, 0)));
    }

    @Test
    void ofTwoThousandThatLoseAPacketOnlyTheThreeThatWereAnsweredAreReminded() {
        rig.sendPackets(12);
        IntStream.range(0, 2000).forEach(receiver -> rig.ask(RECEIVER + receiver, 10, 3));
        pass(3000);

        assertThat(rig.data()).filteredOn(packet -> packet.first() == 10).hasSize(3);
        assertThat(unicast()).filteredOn(packet -> packet.count() == 0).hasSize(3 * Reminders.MAX_REMINDERS);
    }

    @Test
    void receiverThatAsksForALaterGapIsStillAnsweredAboutTheEarlier() {
        rig.sendPackets(2000);
        rig.ask(RECEIVER, 7, 1);
        pass(20);
        rig.ask(RECEIVER, 20, 1);
        rig.ask(RECEIVER, 7, 1);
        pass(1);

        assertThat(rig.data()).extracting(Sent::first).containsExactly(7L, 20L, 7L);
    }

    @Test
    void receiverIsNotRemindedWhileItsMessageIsReadFromTheStream() {
        LineRig restarted = new LineRig(1000);
        restarted.ask(RECEIVER, 500, 1);
        pass(restarted, 200);
        restarted.loads.getFirst().result().complete(Optional.of(LineRig.chunk(500, 10)));
        pass(restarted, 5);

        assertThat(restarted.sent)
                .filteredOn(packet -> packet.to() == RECEIVER)
                .containsExactly(new Sent(RECEIVER, 500, 1), new Sent(RECEIVER, 500, 0));
    }

    @Test
    void remindersShareTheBudgetForRepliesAndFollowOnlySoManyReceivers() {
        rig.sendPackets(2000);
        int receivers = Reminders.MAX_RECEIVERS + 100;
        IntStream.range(0, receivers).forEach(receiver -> rig.ask(RECEIVER + receiver, 1, 1));
        pass(300);
        assertThat(unicast())
                .hasSizeLessThanOrEqualTo(RequestServer.REPLY_BURST + RequestServer.REPLIES_PER_SECOND * 3 / 10);

        pass(3000);
        assertThat(unicast()).hasSize(receivers + Reminders.MAX_RECEIVERS * Reminders.MAX_REMINDERS);
    }

    /** Over messages that are too old to rewind. */
    private static long repliesToCatchUp(long delayNs) {
        LossyReceivers late = new LossyReceivers(1, new Loss(0, 0, 0), 1);
        late.delayNs = delayNs;
        late.rig.sendPackets(4000);
        for (int step = 0; step < 1_000_000 && late.lag() > 2000; step++) {
            late.step();
        }
        assertThat(late.lag()).isLessThanOrEqualTo(2000);
        return late.replies;
    }

    private void pass(int ms) {
        pass(rig, ms);
    }

    private static void pass(LineRig line, int ms) {
        for (int i = 0; i < ms; i++) {
            line.cycle();
            line.nowNs += MS;
        }
    }

    private List<Sent> unicast() {
        return rig.sent.stream().filter(packet -> packet.to() != LineRig.GROUP).toList();
    }
}
