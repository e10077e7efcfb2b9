package io.kestrel.log.trace;

import static io.kestrel.log.trace.StageTrace.SPACING_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageTraceTest {
    private final StageTrace trace = new StageTrace(Route.DISK);
    private final StageTrace.Sampler sampler = trace.sampler();
    private long nowNs;
    private final List<StageTrace.Stamper> stampers = Route.DISK.stages().stream()
            .map(stage -> trace.stamper(stage, () -> nowNs))
            .toList();

    @Test
    void sampleIsCollectedOnceEveryStageHasReachedItsEnd() {
        sampler.onAppended(0, 100, 0, 1);
        reach(0, 99, 2);
        reach(0, 100, 3);
        reach(0, 200, 4);
        reach(1, 100, 5);
        assertThat(collect()).isEmpty();
        reach(2, 100, 9);
        assertThat(collect()).containsExactly("0-100 x1 [1, 3, 5, 9]");
        assertThat(collect()).isEmpty();
    }

    @Test
    void rangesAreSampledAtEachMultipleOfTheSpacingAndEveryTenMilliseconds() {
        sampler.onAppended(0, 100, 0, 0);
        sampler.onAppended(100, 200, 0, 1);
        sampler.onAppended(200, 3 * SPACING_BYTES, 0, 2);
        sampler.onAppended(3 * SPACING_BYTES, 99_000, 0, 9_000_000);
        sampler.onAppended(99_000, 99_100, 0, 11_000_000);
        reachAll(99_100, 12_000_000);
        assertThat(collect())
                .map(text -> text.substring(0, text.indexOf(" [")))
                .containsExactly("0-100 x1", "200-98304 x3", "99000-99100 x1");
    }

    @Test
    void abandonedSampleNeitherCountsNorHoldsUpLaterOnesAtLowerPositions() {
        sampler.onAppended(0, 5 * SPACING_BYTES, 0, 1);
        sampler.abandon();
        sampler.onAppended(0, SPACING_BYTES, 0, 2);
        reachAll(SPACING_BYTES, 3);
        reachAll(5 * SPACING_BYTES, 4);
        assertThat(collect()).containsExactly("0-32768 x1 [2, 3, 3, 3]");
    }

    @Test
    void laneStampsOnlyItsOwnSamples() {
        sampler.onAppended(0, 100, 1, 1);
        reach(0, 100, 2);
        reach(1, 100, 2);
        trace.stamper(TraceStage.SYNC, () -> 7, 1).reach(100);
        trace.stamper(TraceStage.SYNC, () -> 8, 0).reach(100);
        assertThat(collect()).containsExactly("0-100 x1 [1, 2, 2, 7]");
    }

    @Test
    void fullRingDropsNewSamplesAndKeepsThoseUnderWay() {
        long end = 0;
        for (int i = 0; i < 2 * StageTrace.CAPACITY; i++, end += SPACING_BYTES) {
            sampler.onAppended(end, end + SPACING_BYTES, 0, 1);
        }
        reachAll(end, 2);
        assertThat(collect()).hasSize(StageTrace.CAPACITY).startsWith("0-32768 x1 [1, 2, 2, 2]");
        sampler.onAppended(end, end + SPACING_BYTES, 0, 3);
        assertThat(collect()).as("a reused row has none of its old stamps").isEmpty();
        reachAll(end + SPACING_BYTES, 4);
        assertThat(collect()).singleElement().asString().endsWith("[3, 4, 4, 4]");
    }

    private void reach(int stage, long position, long atNs) {
        nowNs = atNs;
        stampers.get(stage).reach(position);
    }

    private void reachAll(long position, long atNs) {
        nowNs = atNs;
        stampers.forEach(stamper -> stamper.reach(position));
    }

    private List<String> collect() {
        List<String> all = new ArrayList<>();
        trace.collect(sample -> all.add(
                sample.start + "-" + sample.end + " x" + sample.weight() + " " + Arrays.toString(sample.timesNs)));
        return all;
    }
}
