package io.kestrel.moldudp64;

import static io.kestrel.moldudp64.LineRig.GROUP;
import static io.kestrel.moldudp64.LineRig.LONG_NUMBERS;
import static io.kestrel.moldudp64.LineRig.RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.moldudp64.LineRig.Sent;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class UnusualMessageTest {
    private static final int END = 0xFFFF;

    private final LineRig rig = new LineRig(1);

    @Test
    void longMessagesAreSentAloneAndRepairedForAsLongAsTheRingHoldsThem() {
        LineRig line = new LineRig(LONG_NUMBERS);
        for (int round = 0; round < 20; round++) {
            long first = line.line.ring.endNumber();
            line.read(100);
            line.cycle();
            assertThat(line.data().stream().mapToInt(Sent::count).sum()).isEqualTo(100);

            for (long number = line.line.ring.oldestNumber(); number < first + 100; number++) {
                line.sent.clear();
                UnsafeBuffer reply = new UnsafeBuffer(new byte[Packet.MAX_BYTES]);
                line.send(RECEIVER, reply, 0, line.line.ring.copy(LineRig.SESSION, number, 5, reply));
                assertThat(line.sent.getFirst().count()).isBetween(1, 5);
            }
            line.sent.clear();
        }
        assertThat(line.line.ring.oldestNumber()).isBetween(LONG_NUMBERS + 1, LONG_NUMBERS + 1700);
    }

    @Test
    void messageThatCannotBeSentEndsTheSessionAndTheLineGoesOnInTheNext() {
        rig.read(2);
        rig.passOver();
        rig.read(1);
        rig.cycle();

        assertThat(rig.sent).containsExactly(new Sent(GROUP, 1, 2), new Sent(GROUP, 3, END), new Sent(GROUP, 4, 1, 4));
    }

    @Test
    void receiverThatMissedTheEndIsServedUpToItAndToldOnceUnderTheNameThatItAsksFor() {
        rig.read(2);
        rig.passOver();
        rig.sendPackets(2);

        rig.ask(RECEIVER, 2, 4);
        IntStream.range(0, 100).forEach(_ -> rig.ask(RECEIVER, 3, 3));
        rig.ask(RECEIVER + 1, 4, 3, 3);
        rig.ask(RECEIVER + 2, 4, 5, 1);
        rig.ask(RECEIVER + 3, 7, 5, 1);
        rig.cycle();

        assertThat(rig.data())
                .containsExactly(
                        new Sent(RECEIVER, 2, 1),
                        new Sent(RECEIVER, 3, END),
                        new Sent(RECEIVER + 1, 3, END, 4),
                        new Sent(GROUP, 5, 1, 4));
    }

    @Test
    void lineThatLearnsLateOfAnEndTakesTheNameThatTheOtherLineHas() {
        LineRig restarted = new LineRig(1000);
        restarted.sendPackets(1);
        restarted.line.onEarlierEnd(500, "empty");
        restarted.line.onEarlierEnd(500, "empty");
        restarted.line.onEarlierEnd(20, "empty");
        restarted.read(1);
        restarted.ask(RECEIVER, 501, 1000, 1);
        restarted.cycle();

        assertThat(restarted.data())
                .containsExactly(
                        new Sent(GROUP, 500, END), new Sent(GROUP, 1001, 1, 501), new Sent(RECEIVER, 1000, 1, 501));
    }

    @Test
    void laterSessionKeepsTheNameThatReceiversHaveSaved() {
        byte[] name = new Sessions("N634VIsKJI").name(4);

        assertThat(new String(name, StandardCharsets.US_ASCII)).isEqualTo("LOXO9O3XHZ");
        assertThat(new Sessions("N634VIsKJJ").startOf(new UnsafeBuffer(name), 0))
                .isGreaterThan(1L << 40);
    }
}
