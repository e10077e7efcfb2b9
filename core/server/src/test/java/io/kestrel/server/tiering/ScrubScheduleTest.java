package io.kestrel.server.tiering;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counters;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Host;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with the default settings: segments of 64 MiB, and a scrub of 16 MiB a second. */
class ScrubScheduleTest {
    private static final Settings SETTINGS = Settings.defaults(8);
    private static final int SEGMENT = SETTINGS.segmentBytes();

    @TempDir
    Path folder;

    private long nowNs;

    @Test
    void nodeReadsItsThirdOfThePaceAmongTenMillionSegments() {
        assertThat(runProcess(0, 10_000_000, SEGMENT, 3600).size()).isCloseTo(3600 / 4 / 3, withinPercentage(2));
    }

    @Test
    void tinyObjectsDoNotRaiseTheRateOfRequestsWithoutBound() {
        assertThat(runProcess(0, 10_000_000, 100, 3600).size()).isCloseTo(3600 * 16 / 3, withinPercentage(2));
    }

    @Test
    void firstRoundsOfTheNodesCoverEachSegmentOnce() {
        List<Long> read = new ArrayList<>();
        for (int id = 0; id < 3; id++) {
            read.addAll(runProcess(id, 100, SEGMENT, 600));
        }

        assertThat(read).hasSize(100).doesNotHaveDuplicates();
    }

    @Test
    void singleNodeCoversEverySegmentThoughItKeepsRestarting() {
        List<Long> read = new ArrayList<>();
        for (int life = 0; life < 15; life++) {
            read.addAll(runProcess(1, 100, SEGMENT, 130));
        }

        assertThat(read.stream().distinct()).hasSize(100);
    }

    /** Returns the segments that one life of that node reads. */
    private List<Long> runProcess(int id, long segments, int objectBytes, long seconds) {
        Cluster cluster = new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), SETTINGS);
        NodeContext node = new NodeContext(
                new Host(() -> nowNs, () -> nowNs, null, null, null), cluster, null, id, new Counters());
        List<Long> read = new ArrayList<>();
        try (FolderDisk disk = new FolderDisk(folder.resolve("data-" + id))) {
            ScrubSchedule schedule = new ScrubSchedule(node, new SmallFiles(disk, new HostMemory(folder), 1, id));
            for (long endNs = nowNs + SECONDS.toNanos(seconds); nowNs < endNs; nowNs += MILLISECONDS.toNanos(20)) {
                long segment = schedule.take(0, segments * SEGMENT);
                if (segment >= 0) {
                    read.add(segment);
                    schedule.giveBack(segment, true, objectBytes, 0);
                }
                schedule.review(0, 0);
            }
        }
        return read;
    }
}
