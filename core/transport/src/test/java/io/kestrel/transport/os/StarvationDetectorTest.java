package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvationDetectorTest {
    private StarvationDetector.Shared shared;
    private StarvationDetector detector;
    private long nowNs;
    private long waitedNs = 7_000_000_000L;

    @BeforeEach
    void open(@TempDir Path folder) {
        shared = new StarvationDetector.Shared(folder.resolve("schedstat"));
        detector = new StarvationDetector(shared, nowNs);
    }

    @AfterEach
    void close() throws IOException {
        detector.close();
    }

    @Test
    void busyThreadThatRarelyWaitsForACoreLeavesSpinningOn() throws IOException {
        for (int look = 0; look < 5; look++) {
            assertThat(allowsSpinningAfterWaiting(20)).isTrue();
        }
    }

    @Test
    void threadThatWaitsForACoreButKeepsUpLeavesSpinningOn() throws IOException {
        for (int look = 0; look < 5; look++) {
            assertThat(allowsSpinningAfterWaiting(50)).isTrue();
            detector.onIdle(nowNs);
        }
    }

    @Test
    void starvedThreadStopsEveryThreadsSpinningUntilItHasACore() throws IOException {
        assertThat(allowsSpinningAfterWaiting(50)).isTrue();
        assertThat(allowsSpinningAfterWaiting(50)).isFalse();
        try (StarvationDetector other = new StarvationDetector(shared, nowNs)) {
            assertThat(other.allowsSpinning(nowNs)).isFalse();
        }
        assertThat(allowsSpinningAfterWaiting(0)).isFalse();
        assertThat(allowsSpinningAfterWaiting(0)).isTrue();
    }

    @Test
    void kernelThatDoesNotCountWaitsLeavesSpinningOn() {
        for (int look = 1; look < 5; look++) {
            detector.onBusy(look * StarvationDetector.LOOK_GAP_NS);
            assertThat(detector.allowsSpinning(look * StarvationDetector.LOOK_GAP_NS))
                    .isTrue();
        }
    }

    private boolean allowsSpinningAfterWaiting(int percent) throws IOException {
        nowNs += StarvationDetector.LOOK_GAP_NS;
        waitedNs += StarvationDetector.LOOK_GAP_NS * percent / 100;
        Files.writeString(shared.schedstat(), nowNs + " " + waitedNs + " 4711\n");
        detector.onBusy(nowNs);
        return detector.allowsSpinning(nowNs);
    }
}
