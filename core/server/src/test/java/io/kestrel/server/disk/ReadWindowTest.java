package io.kestrel.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The window beside a log whose writes usually take a millisecond. */
class ReadWindowTest {
    private static final long MS = 1_000_000;

    private final WriteLatency latency = new WriteLatency();
    private final ReadWindow window = new ReadWindow(latency, 1 << 20, 0);
    private final double initialBytes = window.bytes();

    @BeforeEach
    void learnTheBaseline() {
        for (int write = 1; write <= 4; write++) {
            latency.record(MS, MS, 0, write * MS);
        }
        window.update(false, 4 * MS);
    }

    @Test
    void oneWriteThatUsesUpAWholeSamplesTimeShrinksTheWindowAtOnce() {
        latency.record(8 * MS, 0, 0, 12 * MS);

        window.update(true, 14 * MS);

        assertThat(window.bytes()).isLessThan(initialBytes / 2);
    }

    @Test
    void writeThatStallsWithNoReadAtTheDiskLeavesTheWindowAsItIs() {
        latency.record(8 * MS, 6 * MS, 0, 12 * MS);
        window.update(true, 14 * MS);

        assertThat(window.bytes()).isEqualTo(initialBytes);
    }

    @Test
    void backlogThatAStallLeftLeavesTheWindowAsItIsOnlyWhileItShrinks() {
        latency.record(20 * MS, 18 * MS, 12, 24 * MS);
        latency.record(5 * MS, 0, 12, 29 * MS);
        latency.record(3 * MS, 0, 5, 32 * MS);
        latency.record(MS, 0, 1, 33 * MS);
        window.update(false, 33 * MS);
        assertThat(window.bytes()).isEqualTo(initialBytes);

        latency.record(9 * MS, 0, 2, 42 * MS);
        window.update(false, 43 * MS);
        assertThat(window.bytes()).isLessThan(initialBytes);
    }

    @Test
    void oneMildlySlowWriteLeavesTheWindowAsItIs() {
        latency.record(3 * MS, 0, 0, 12 * MS);

        window.update(true, 14 * MS);

        assertThat(window.bytes()).isEqualTo(initialBytes);
    }
}
