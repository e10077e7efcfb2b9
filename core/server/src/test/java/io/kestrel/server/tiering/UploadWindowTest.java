package io.kestrel.server.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** There is always another segment to upload. A store is how many segments a second each of so many uploads gets. */
class UploadWindowTest {
    private static final long STEP_NS = 10_000_000;
    private static final int STEPS_PER_SECOND = 100;

    private final class Upload {
        final long startedNs = nowNs;
        final boolean isAlone = window.onStarted(nowNs);
        double done;
    }

    private final UploadWindow window = new UploadWindow(4, 3 * STEP_NS);
    private final List<Upload> uploads = new ArrayList<>();
    private long nowNs;
    private int mostAtOnce;

    @Test
    void slowStoreThatUploadsShareIsKeptBusyByFewOfThem() {
        assertThat(run(600, count -> 0.1 / count)).isGreaterThanOrEqualTo(58);
        assertThat(mostAtOnce).isEqualTo(2);
    }

    @Test
    void slowStoreWhoseLimitIsEachCallsGetsEveryStream() {
        run(100, _ -> 0.05);

        assertThat(run(600, _ -> 0.05)).isGreaterThanOrEqualTo(116);
    }

    @Test
    void storeWhoseCallsAllSlowDownGetsEveryStreamBack() {
        run(100, _ -> 1);
        run(200, _ -> 0.05);

        assertThat(run(600, _ -> 0.05)).isGreaterThanOrEqualTo(116);
    }

    @Test
    void storeThatTurnsSlowIsMeasuredAtOnceSoThatASmallChangeLaterCostsNoUploads() {
        run(10, _ -> 20);
        run(60, _ -> 1 / 3.5);

        assertThat(run(39, _ -> 1 / 3.9)).isGreaterThanOrEqualTo(39);
    }

    @Test
    void afterAFailureOneUploadRunsAlone() {
        run(100, _ -> 1);
        uploads.forEach(_ -> window.onEnded(false, false, STEP_NS));
        uploads.clear();
        mostAtOnce = 0;

        run(100, _ -> 0);

        assertThat(mostAtOnce).isEqualTo(1);
    }

    /** Returns how many uploads ended. */
    private int run(int seconds, IntToDoubleFunction store) {
        int ended = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            nowNs += STEP_NS;
            if (window.mayStart(nowNs)) {
                uploads.add(new Upload());
            }
            mostAtOnce = Math.max(mostAtOnce, uploads.size());
            double progress = store.applyAsDouble(uploads.size()) / STEPS_PER_SECOND;
            for (Upload upload : List.copyOf(uploads)) {
                upload.done += progress;
                if (upload.done >= 1) {
                    uploads.remove(upload);
                    window.onEnded(true, upload.isAlone, nowNs - upload.startedNs);
                    ended++;
                }
            }
        }
        return ended;
    }
}
