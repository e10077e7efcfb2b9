package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Ring;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Two ends of a pipe, with their real {@link ReceiveWindow} and {@link SendWindow}. All times are virtual. */
class UdpPipeTest {
    private static final long STEP_NS = 100_000;
    private static final long PROBE_GAP_NS = 5_000_000;
    private static final int MAX_STEPS = 200_000;

    @Property(tries = 30)
    void bytesArriveWholeAndInOrderBothWaysThroughLossRepeatsAndReordering(
            @ForAll long seed, @ForAll @IntRange(max = 30) int lossPercent) {
        Pair pair = new Pair(seed, 16 << 10);
        for (Link link : List.of(pair.there, pair.back)) {
            link.loss = lossPercent / 100.0;
            link.duplication = 0.1;
            link.jitterNs = 1_000_000;
        }

        pair.transfer(100_000, 30_000);
    }

    @Test
    void lostLastDatagramIsRepairedEvenIfItsRepairIsLostToo() {
        Pair pair = new Pair(1, 16 << 10);
        pair.there.doomed = 1;
        pair.asker.write(1);
        pair.asker.out().buffer().putByte(0, byteAt(0));
        pair.step();
        for (int i = 0; !pair.asker.hasBacklog(); i++) {
            assertThat(i).as("steps until the loss is reported").isLessThan(MAX_STEPS);
            pair.step();
        }
        pair.there.doomed = 1;

        pair.transfer(1, 0);

        assertThat(pair.there.doomed).isZero();
    }

    @Test
    void onlyAProbesAnswerIsTakenForOne() {
        Pair pair = new Pair(1, 16 << 10);
        assertThat(unaskedPieceIsTakenForAnAnswer(pair)).isFalse();

        // The asker probes once in that time.
        while (pair.nowNs < 3 * PROBE_GAP_NS / 2) {
            pair.step();
        }

        assertThat(pair.answers).isOne();
    }

    private static boolean unaskedPieceIsTakenForAnAnswer(Pair pair) {
        pair.answerer.widenIn(Pair.ring(32 << 10));
        pair.step();
        pair.step();
        return pair.answers > 0;
    }

    @Property(tries = 4)
    void windowThatALongPathFillsIsWidenedWithoutLosingAByte(@ForAll long seed, @ForAll boolean isLossy) {
        int ringBytes = 64 << 10;
        Pair pair = new Pair(seed, ringBytes);
        pair.there.delayNs = 2_000_000;
        pair.there.loss = isLossy ? 0.002 : 0;
        pair.isAnswererPrompt = true;
        pair.transfer(8L * ringBytes, 0);

        pair.answerer.widenIn(Pair.ring(UdpPipe.WIDE_WINDOW_BYTES));
        while (!pair.asker.isOutTooNarrow()) {
            Pair.use(pair.asker, Long.MAX_VALUE);
            pair.step();
        }
        Pair.use(pair.asker, Long.MAX_VALUE);
        pair.asker.widenOut(Pair.ring(UdpPipe.WIDE_WINDOW_BYTES));
        long startNs = pair.nowNs;
        pair.transfer(pair.asker.written() + 100L * ringBytes, 0);

        assertThat(pair.nowNs - startNs).as("a hundred narrow windows").isLessThan(30 * pair.there.delayNs);
    }

    @Property(tries = 20)
    void ringsThatAreWidenedAmidGapsAndRepairsKeepEveryByte(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 20) int lossPercent) {
        Pair pair = new Pair(seed, 64 << 10);
        for (Link link : List.of(pair.there, pair.back)) {
            link.delayNs = 1_000_000;
            link.loss = lossPercent / 100.0;
            link.duplication = 0.1;
            link.jitterNs = 1_000_000;
        }
        for (int step = 0; step < 400; step++) {
            Pair.use(pair.asker, Long.MAX_VALUE);
            Pair.use(pair.answerer, 0);
            pair.step();
            if (step == 200) {
                pair.answerer.widenIn(Pair.ring(UdpPipe.WIDE_WINDOW_BYTES));
            } else if (step == 300) {
                pair.asker.widenOut(Pair.ring(UdpPipe.WIDE_WINDOW_BYTES));
            }
        }

        pair.transfer(pair.asker.written() + (64 << 10), 0);
    }

    @Test
    void pacedSenderGathersUntilThePaceIsOverOrItHasARun() {
        Pair pair = pacedAt(2_000);
        long startNs = pair.nowNs;
        pair.asker.write(1);
        assertThat(pair.asker.flush(startNs)).as("the first bytes after a lull").isTrue();

        pair.asker.write(5_000);
        assertThat(pair.asker.flush(startNs + 1_999_000)).isFalse();
        assertThat(pair.asker.dueNs()).isEqualTo(startNs + 2_000_000);
        assertThat(pair.asker.flush(startNs + 2_000_000)).isTrue();
        assertThat(pair.asker.hasBacklog()).isFalse();

        pair.asker.write(4 * pair.wire.datagramBytes());
        assertThat(pair.asker.flush(startNs + 2_001_000)).as("a run").isTrue();
    }

    @Test
    void backlogOfSeveralBurstsWaitsForOnePaceOnly() {
        Pair pair = pacedAt(16_000);
        pair.asker.write(70_000);

        pair.asker.flush(pair.nowNs);
        pair.asker.flush(pair.nowNs + 1);

        assertThat(pair.asker.hasBacklog()).isFalse();
    }

    private static Pair pacedAt(int paceUs) {
        Pair pair = new Pair(1, 256 << 10);
        pair.answerer.askForPace(paceUs);
        pair.transfer(0, 1);
        return pair;
    }

    @Test
    void senderWaitsForAReaderThatDoesNotConsume() {
        Pair pair = new Pair(1, 16 << 10);
        for (int i = 0; i < 1000; i++) {
            pair.asker.write(pair.asker.writable());
            pair.step();
        }

        assertThat(pair.answerer.readable()).isEqualTo(16 << 10);
        assertThat(pair.asker.written()).isEqualTo(32 << 10);
    }

    @Test
    void senderBacksOffOnASlowLinkAndStillFillsIt() {
        Pair pair = new Pair(1, 256 << 10);
        pair.there.nsPerByte = 200;
        pair.there.queueNs = 6_000_000;
        pair.there.delayNs = 1_000_000;
        pair.transfer(2 << 20, 0);
        long overflowedAtFirst = pair.there.overflowedBytes;
        long startNs = pair.nowNs;

        pair.transfer(6 << 20, 0);

        assertThat(overflowedAtFirst).isPositive();
        assertThat(pair.there.overflowedBytes - overflowedAtFirst).isLessThan(1 << 20);
        assertThat(pair.nowNs - startNs).isLessThan(2L * (4 << 20) * pair.there.nsPerByte);
    }

    @Test
    void endRejectsItsOwnDatagramWhenItIsReflected() {
        Pair pair = new Pair(1, 16 << 10);
        pair.asker.write(8);
        pair.asker.flush(0);

        pair.wire.open(new UnsafeBuffer(pair.there.last), 0, pair.there.last.length);

        assertThat(pair.asker.onPiece(0)).isFalse();
    }

    private static byte byteAt(long position) {
        return (byte) (position * 0x9E37_79B9_7F4A_7C15L >>> 56);
    }

    private static final class Pair {
        final Wire wire = new Wire(1472);
        final Link there;
        final Link back;
        final UdpPipe asker;
        final UdpPipe answerer;
        final Session asking;
        final Session answering;
        long nowNs;
        int answers;
        /** Whether it reads after each datagram, as a lane does after each few. */
        boolean isAnswererPrompt;

        Pair(long seed, int ringBytes) {
            int version = VersionRange.CURRENT.newest();
            Grant grant = new Grant(1, Grant.Role.PUBLISH, 1, 1);
            Secret secret = Secret.random(new SplittableRandom(seed));
            asking = new Session(
                    1, 1, 1, grant, 0, wire.datagramBytes(), version, SessionKey.ofSession(wire, secret, false));
            answering = new Session(
                    1, 1, 1, grant, 0, wire.datagramBytes(), version, SessionKey.ofSession(wire, secret, true));
            there = new Link(seed);
            back = new Link(seed + 1);
            asker = new UdpPipe(asking, wire, there, ring(ringBytes), ring(ringBytes), true);
            answerer = new UdpPipe(answering, wire, back, ring(ringBytes), ring(ringBytes), false);
        }

        /** Runs until each end has read, and checked, up to that position. */
        void transfer(long requestsEnd, long answersEnd) {
            for (int i = 0; answerer.consumed() < requestsEnd || asker.consumed() < answersEnd; i++) {
                assertThat(i).as("steps").isLessThan(MAX_STEPS);
                use(asker, requestsEnd);
                use(answerer, answersEnd);
                step();
            }
        }

        void step() {
            nowNs += STEP_NS;
            there.nowNs = nowNs;
            back.nowNs = nowNs;
            if (nowNs % PROBE_GAP_NS == 0) {
                asker.probe();
            }
            asker.flush(nowNs);
            answerer.flush(nowNs);
            deliver(there, answerer);
            deliver(back, asker);
        }

        private void deliver(Link link, UdpPipe to) {
            link.receive((_, buffer, offset, length) -> {
                wire.open(buffer, offset, length);
                // Duplicates are let through, so that the pipe itself must cope with them.
                assertThat(wire.peek((to == asker ? asking : answering).key())).isTrue();
                assertThat(to.onPiece(nowNs)).isTrue();
                answers += to == asker && to.wasAnswerToProbe() ? 1 : 0;
                if (isAnswererPrompt) {
                    use(answerer, 0);
                }
            });
        }

        private static void use(Pipe pipe, long end) {
            for (; pipe.written() < end && pipe.writable() > 0; pipe.write(1)) {
                pipe.out().buffer().putByte(pipe.out().offset(pipe.written()), byteAt(pipe.written()));
            }
            for (; pipe.readable() > 0; pipe.consume(1)) {
                if (pipe.in().buffer().getByte(pipe.in().offset(pipe.consumed())) != byteAt(pipe.consumed())) {
                    throw new AssertionError("wrong byte at " + pipe.consumed());
                }
            }
        }

        private static Ring ring(int bytes) {
            return new Ring(new UnsafeBuffer(new byte[bytes]));
        }
    }
}
