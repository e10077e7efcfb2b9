package io.kestrel.moldudp64;

import static io.kestrel.moldudp64.LineRig.GROUP;
import static io.kestrel.moldudp64.LineRig.RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.moldudp64.LineRig.Sent;
import io.kestrel.transport.Address;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestServerTest {
    private static final long MS = 1_000_000;

    private final LineRig rig = new LineRig(1);

    @Test
    void packetThatTwoThousandLoseIsResentThreeTimes() {
        rig.sendPackets(12);
        for (int receiver = 0; receiver < 2000; receiver++) {
            rig.ask(RECEIVER + receiver, 10, 2);
            rig.nowNs += MS / 10;
            rig.cycle();
        }

        assertThat(rig.data())
                .containsExactly(
                        new Sent(GROUP, 10, 1),
                        new Sent(GROUP, 11, 1),
                        new Sent(GROUP, 12, 1),
                        new Sent(RECEIVER + 1, 10, 2),
                        new Sent(RECEIVER + 2, 10, 2));
    }

    @Test
    void receiverThatLostEveryResendIsServedAfterTheHoldOff() {
        rig.sendPackets(1);
        IntStream.range(0, 4).forEach(other -> rig.ask(RECEIVER + other, 1, 1));
        rig.cycle();
        rig.sent.clear();

        rig.nowNs += RequestServer.HOLD_OFF_NS;
        rig.ask(RECEIVER, 1, 1);
        rig.cycle();

        assertThat(rig.data()).containsExactly(new Sent(GROUP, 1, 1), new Sent(RECEIVER, 1, 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000, 60_000})
    void receiverThatDoesNotHearTheLineIsAnsweredWhenItAsksAgain(int gapMs) {
        rig.sendPackets(5);
        for (int round = 0; round < 2; round++) {
            // While a crowd keeps asking, every request falls into some rewind's hold-off.
            for (int other = 1; other <= (gapMs <= 1000 ? 3 : 0); other++) {
                rig.ask(RECEIVER + 10L * round + other, 3, 1);
            }
            rig.ask(RECEIVER, 3, 1);
            for (int ms = 0; ms < gapMs; ms++) {
                rig.cycle();
                rig.nowNs += MS;
            }
        }

        assertThat(rig.data()).containsOnlyOnce(new Sent(RECEIVER, 3, 1));
    }

    @Test
    void holdOffDoesNotPassToTheNextPacketInItsSlot() {
        rig.sendPackets(1);
        IntStream.range(0, 4).forEach(other -> rig.ask(RECEIVER + other, 1, 1));
        rig.cycle();
        rig.sendPackets(LineRig.SLOTS);

        rig.ask(RECEIVER, LineRig.SLOTS + 1, 1);
        rig.cycle();

        assertThat(rig.data()).containsExactly(new Sent(GROUP, LineRig.SLOTS + 1, 1));
    }

    @Test
    void receiverThatAsksForEverEarlierPacketsCannotFloodTheGroup() {
        rig.sendPackets(1000);
        for (int first = 1000; first > 0; first--) {
            rig.ask(RECEIVER, first, 1);
            rig.nowNs += MS;
            rig.cycle();
        }

        assertThat(rig.data().stream().filter(packet -> packet.to() == GROUP).count())
                .isBetween(1000L, 2L * RequestServer.MAX_REWIND_PACKETS + RequestServer.REWOUND_PER_SECOND);
        assertThat(rig.data().stream().map(Sent::first).distinct()).hasSize(1000);
    }

    @Test
    void requestsBeyondTheBudgetForRepliesWaitAndAreNotDropped() {
        rig.sendPackets(2000);
        IntStream.range(0, 1000).forEach(_ -> rig.ask(RECEIVER, 1, 1));
        rig.cycle();
        assertThat(rig.data()).hasSize(RequestServer.REPLY_BURST);

        for (int ms = 0; ms < 30; ms++) {
            rig.nowNs += MS;
            rig.cycle();
        }
        assertThat(rig.data()).hasSize(1000);
    }

    @Test
    void replyStartsAtTheWantedMessageAndHasAllThatIsWantedAndFits() {
        SplittableRandom random = new SplittableRandom(2);
        while (rig.line.ring.end() < 3 * LineRig.SLOTS / 2) {
            rig.read(random.nextInt(1, 30));
        }
        rig.cycle();
        long oldest = rig.line.ring.oldestNumber();

        for (long first = oldest; first < oldest + 10_000; first += random.nextInt(1, 9)) {
            int wanted = random.nextInt(1, 25);
            rig.sent.clear();
            rig.ask(RECEIVER, first, wanted);
            rig.nowNs += MS;
            rig.cycle();

            int fitting = 0;
            int bytes = 20 + 2 + LineRig.message(first).length;
            for (; fitting < wanted && bytes <= LineRig.PACKET_BYTES; fitting++) {
                bytes += 2 + LineRig.message(first + fitting + 1).length;
            }
            assertThat(rig.data()).containsExactly(new Sent(RECEIVER, first, fitting));
        }
        assertThat(rig.loads).isEmpty();
    }

    @Test
    void unlistedAddressesAndSenselessRequestsGetNothing() {
        rig.sendPackets(5);
        byte[] sound = ByteBuffer.allocate(20)
                .put(LineRig.SESSION)
                .putLong(1)
                .putShort((short) 1)
                .array();
        byte[] otherSession = sound.clone();
        otherSession[9]++;

        rig.ask(Address.parse("10.2.0.1:6000"), sound);
        rig.ask(RECEIVER, otherSession);
        rig.ask(RECEIVER, Arrays.copyOf(sound, 19));
        rig.ask(RECEIVER, Arrays.copyOf(sound, 21));
        rig.ask(RECEIVER, 1, 0);
        Arrays.stream(new long[] {0, -1, 6, Long.MAX_VALUE, Long.MIN_VALUE})
                .forEach(first -> rig.ask(RECEIVER, first, 1));
        rig.cycle();

        assertThat(rig.data()).isEmpty();
        assertThat(rig.loads).isEmpty();
    }

    @Test
    void requestsFromBeforeTheLinesStartShareOneLoadAndOneThatFailsHoldsNoOtherUp() {
        LineRig restarted = new LineRig(1000);
        restarted.ask(RECEIVER, 1, 1);
        restarted.ask(RECEIVER + 1, 500, 2);
        restarted.ask(RECEIVER + 2, 509, 2);
        restarted.cycle();
        restarted.loads.getFirst().result().complete(Optional.empty());
        restarted.cycle();
        restarted.loads.getLast().result().complete(Optional.of(LineRig.chunk(500, 10)));
        restarted.ask(RECEIVER + 3, 505, 1);
        restarted.cycle();

        assertThat(restarted.loads).extracting(LineRig.Load::first).containsExactly(1L, 500L);
        assertThat(restarted.data())
                .containsExactly(
                        new Sent(RECEIVER + 1, 500, 2), new Sent(RECEIVER + 2, 509, 1), new Sent(RECEIVER + 3, 505, 1));
    }

    @Test
    void subnetHoldsTheAddressesThatShareItsPrefix() {
        int ip = Address.ip(RECEIVER);

        assertThat(Subnet.parse("10.1.2.3").contains(ip)).isTrue();
        assertThat(Subnet.parse("10.1.2.3").contains(ip - 1)).isFalse();
        assertThat(Subnet.parse("10.1.2.0/30").contains(ip)).isTrue();
        assertThat(Subnet.parse("10.1.2.0/31").contains(ip)).isFalse();
        assertThat(Subnet.parse("0.0.0.0/0").contains(-1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "10.1", "10.1.0.0/33", "10.1.0.0/", "10.1.0.256", "host", "::1"})
    void textThatIsNoSubnetIsRefused(String text) {
        assertThatThrownBy(() -> Subnet.parse(text)).isInstanceOf(KestrelException.class);
    }
}
