package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Ring;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReceiveWindowTest {
    private static final int BYTES = 4096;
    private static final long MS = 1_000_000;

    private final ReceiveWindow receiveWindow = new ReceiveWindow();
    private final Ring ring = new Ring(new UnsafeBuffer(new byte[BYTES]));
    private final UnsafeBuffer data = new UnsafeBuffer(new byte[2 * BYTES]);

    /** The pieces are small enough to overflow the table of gaps. */
    @Property(tries = 100)
    void neverClaimsAByteThatHasNotComeAndEndsWithAllOfThem(@ForAll long seed) {
        ReceiveWindow tried = new ReceiveWindow();
        SplittableRandom random = new SplittableRandom(seed);
        BitSet come = new BitSet();
        for (int i = 0; i < 1000; i++) {
            int position = random.nextInt(BYTES);
            int length = 1 + random.nextInt(16);
            if (tried.accept(position, data, 0, length, ring, BYTES, i)) {
                come.set(position, position + length);
            }
            assertThat(tried.received()).isLessThanOrEqualTo(come.nextClearBit(0));
        }

        tried.accept(0, data, 0, 2 * BYTES, ring, BYTES, 0);

        assertThat(tried.received()).isEqualTo(BYTES);
    }

    @Test
    void asksForExactlyWhatIsMissingTheTailIncludedAndThenWaitsBeforeAskingAgain() {
        receiveWindow.accept(100, data, 0, 100, ring, BYTES, 0);
        receiveWindow.accept(40, data, 0, 10, ring, BYTES, 0);
        receiveWindow.onSent(300, 0);

        assertThat(gaps(0)).containsExactly(0L, 40L, 50L, 100L, 200L, 300L);
        assertThat(gaps(receiveWindow.nakDueNs() - 1)).isEmpty();
        assertThat(gaps(receiveWindow.nakDueNs())).hasSize(6);
    }

    @Test
    void waitsBeforeAskingOnlyForAWhileAfterAByteHasComeMoreOftenThanItWasAskedFor() {
        assertThat(waitNsAfter(1, 0)).isZero();
        assertThat(waitNsAfter(2, 1000 * MS)).isPositive();
        assertThat(waitNsAfter(1, 10_000 * MS)).isZero();
    }

    /** A gap is asked for once, and comes so many times. Returns how long the next gap is left alone. */
    private long waitNsAfter(int copies, long nowNs) {
        receiveWindow.restartAt(0);
        receiveWindow.onSent(100, nowNs);
        assertThat(gaps(nowNs)).hasSize(2);
        for (int i = 0; i < copies; i++) {
            receiveWindow.accept(0, data, 0, 100, ring, BYTES, nowNs + MS);
        }
        receiveWindow.restartAt(100);
        receiveWindow.onSent(200, nowNs + MS);
        return receiveWindow.nakDueNs() - (nowNs + MS);
    }

    private List<Long> gaps(long nowNs) {
        Wire wire = new Wire(1472);
        int count = receiveWindow.writeGaps(wire, nowNs);
        return IntStream.range(0, 2 * count)
                .mapToObj(i -> wire.out().getLong(i * Long.BYTES))
                .toList();
    }
}
