package io.kestrel.moldudp64;

import static io.kestrel.moldudp64.LineRig.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.moldudp64.LineRig.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LineTest {
    private static final long MS = 1_000_000;

    private final LineRig rig = new LineRig(1);

    @Test
    void packetsAreTheSameHoweverTheBatchesFallIntoPollsAndWhereverALineStarts() {
        SplittableRandom random = new SplittableRandom(1);
        LineRig late = new LineRig(8);
        rig.read(7);
        rig.cycle();
        rig.sent.clear();
        long total = 7;
        for (int batch = 0; batch < 500; batch++) {
            int count = random.nextInt(1, 60);
            total += count;
            rig.read(count);
            late.read(count);
            rig.cycle();
            if (random.nextInt(10) == 0) {
                late.cycle();
            }
        }
        late.cycle();

        assertThat(late.data()).isEqualTo(rig.data());
        long due = 8;
        for (Sent packet : rig.data()) {
            assertThat(packet.first()).isEqualTo(due);
            due += packet.count();
        }
        assertThat(due).isEqualTo(total + 1);
    }

    @Test
    void heartbeatsFollowTheLastPacketSoonAndThenEachSecond() {
        rig.sendPackets(3);
        List<Integer> timesMs = new ArrayList<>();
        for (int ms = 1; ms < 4000; ms++) {
            rig.nowNs += MS;
            rig.cycle();
            if (rig.sent.size() > timesMs.size()) {
                timesMs.add(ms);
            }
        }

        assertThat(timesMs).containsExactly(10, 30, 70, 150, 310, 630, 1270, 2270, 3270);
        assertThat(rig.sent).containsOnly(new Sent(GROUP, 4, 0));
    }

    @Test
    void lineWithNoSourceSendsNoHeartbeat() {
        rig.isCurrent = false;
        rig.nowNs += 5000 * MS;
        rig.cycle();
        assertThat(rig.sent).isEmpty();

        rig.isCurrent = true;
        rig.cycle();
        assertThat(rig.sent).containsExactly(new Sent(GROUP, 1, 0));
    }

    @Test
    void endOfSessionFollowsTheLastMessageAndRequestsAreStillAnswered() {
        rig.read(2);
        rig.line.endSession(rig.nowNs);
        rig.cycle();
        rig.nowNs += 10 * MS;
        rig.ask(LineRig.RECEIVER, 1, 2);
        rig.cycle();

        assertThat(rig.sent).containsExactly(new Sent(GROUP, 1, 2), new Sent(GROUP, 3, 0xFFFF), new Sent(GROUP, 1, 2));
    }
}
