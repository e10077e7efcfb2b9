package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The first loss leaves 800 bytes with 5 messages, and the second 2,000 with 12. */
class HistoryTest {
    private final History first = History.ORIGINAL.then(new History.Jump(800, 5, 10_800), 3, 800);
    private final History second = first.then(new History.Jump(2000, 12, 52_000), 7, 2400);

    @Test
    void whatSurvivedKeepsItsPosition() {
        assertThat(second.positionOf(792)).isEqualTo(792);
        assertThat(second.positionOf(1992)).isEqualTo(first.positionOf(1992)).isEqualTo(11_992);
        assertThat(second.offsetOf(11_992)).isEqualTo(1992);
        assertThat(second.offsetOf(52_008)).isEqualTo(2008);
    }

    @Test
    void readerMayResumeAtTheEndOfWhatSurvivedButNotBeyond() {
        assertThat(second.offsetOf(800)).isEqualTo(second.offsetOf(10_800)).isEqualTo(800);
        assertThat(second.offsetOf(808)).isEqualTo(History.LOST);
        assertThat(second.offsetOf(12_008)).isEqualTo(History.LOST);
        assertThat(second.offsetOf(51_992)).isEqualTo(History.LOST);
    }

    @Test
    void messageNumbersJumpOverWhatWasLost() {
        assertThat(first.countOf(5)).isEqualTo(5);
        assertThat(first.countOf(first.firstNumber())).isEqualTo(6);
        assertThat(first.countOf(6)).isEqualTo(History.LOST);
        assertThat(first.countOf(10_005)).isEqualTo(History.LOST);
    }

    @Test
    void historyThatIsLostWholeLeavesNoPosition() {
        History fromOlderCopy = second.then(new History.Jump(400, 2, 90_400), 1, 400);

        assertThat(fromOlderCopy.jumps()).hasSize(1);
        assertThat(fromOlderCopy.offsetOf(first.id())).isEqualTo(History.LOST);
        assertThat(fromOlderCopy.offsetOf(second.id())).isEqualTo(History.LOST);
    }

    @Test
    void historyIsReadAsItWasWrittenAndNotIfCutShort() {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[History.MAX_BYTES]);
        second.write(buffer, 0);

        assertThat(History.read(buffer, 0, second.bytes())).isEqualTo(second);
        assertThat(History.read(buffer, 0, second.bytes() - Long.BYTES)).isNull();
    }

    @Test
    void historiesPartAtTheFirstJumpThatOnlyOneOfThemHas() {
        History fromLongerCopy = History.ORIGINAL.then(new History.Jump(1600, 9, 91_600), 3, 1600);

        assertThat(fromLongerCopy.startAfter(first)).isEqualTo(800);
        assertThat(fromLongerCopy.sharedEnd(first, 4)).isEqualTo(800);
        assertThat(second.startAfter(first)).isEqualTo(2000);
    }
}
