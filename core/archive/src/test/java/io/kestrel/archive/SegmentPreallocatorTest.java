package io.kestrel.archive;

import static io.kestrel.archive.Archive.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log grows at the peak's rate, and has just begun a segment that has a file. */
class SegmentPreallocatorTest {
    private static final long CURRENT = 512L * SEGMENT;
    private static final long NOW_NS = TimeUnit.MILLISECONDS.toNanos(120);

    private Archive archive;
    private SegmentFiles files;
    private volatile Runnable duringNextCreation = () -> {};

    @BeforeEach
    void open(@TempDir Path folder) {
        archive = new Archive(folder, 42, Archive.GEOMETRY, this::watched);
        files = archive.segments.files();
        files.openOrCreate(CURRENT).close();
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void busyLogHasAllItsSparesLongBeforeItNeedsThem() {
        prepare(Long.MAX_VALUE, CURRENT);

        assertThat(files.listed).containsExactly(CURRENT, CURRENT + SEGMENT, CURRENT + 2 * SEGMENT);
    }

    @Test
    void writerThatHasRunOutMakesItsOwnFileMeanwhileAndTheSpareServesTheNextSegment() {
        duringNextCreation = this::openNextAsTheWriter;

        prepare(3L * SEGMENT, CURRENT + SEGMENT - 1);

        assertThat(files.listed).containsExactly(CURRENT, CURRENT + SEGMENT, CURRENT + 2 * SEGMENT);
    }

    @Test
    void spareIsDeletedIfTheWriterHasUsedUpTheBudgetMeanwhile() {
        duringNextCreation = this::openNextAsTheWriter;

        prepare(2L * SEGMENT, CURRENT + SEGMENT - 1);

        assertThat(files.listed).containsExactly(CURRENT, CURRENT + SEGMENT);
        assertThat(archive.disk.list()).doesNotContain("spare.partial");
    }

    @Test
    void helperDoesNothingWhileReservationsAreQuick() {
        try (SegmentPreallocator helper = helperAfterAReservationOf(1000)) {
            helper.prepare(CURRENT, NOW_NS);

            assertThat(archive.disk.list()).doesNotContain("spare.second");
        }
    }

    @Test
    void helperKeepsAFileOnlyWhileTheLogIsBusy() {
        try (SegmentPreallocator helper = helperAfterAReservationOf(NOW_NS)) {
            duringNextCreation = () -> prepare(Long.MAX_VALUE, CURRENT);
            helper.prepare(CURRENT, NOW_NS);
            helper.prepare(CURRENT + SEGMENT, NOW_NS);

            assertThat(files.listed).hasSize(4).endsWith(CURRENT + 3 * SEGMENT);

            helper.prepare(CURRENT + 2 * SEGMENT, NOW_NS);

            assertThat(archive.disk.list()).contains("spare.second");

            files.openOrCreate(CURRENT + 4 * SEGMENT).close();
            for (int sample = 2; sample < 6; sample++) {
                helper.prepare(CURRENT + 2 * SEGMENT, sample * NOW_NS);
            }

            assertThat(archive.disk.list()).doesNotContain("spare.second");
        }
    }

    private SegmentPreallocator helperAfterAReservationOf(long durationNs) {
        try (SegmentPreallocator first = preallocator(Long.MAX_VALUE)) {
            SegmentPreallocator helper = first.helper();
            first.prepare(CURRENT, NOW_NS);
            first.prepare(CURRENT, NOW_NS + durationNs);
            return helper;
        }
    }

    private void openNextAsTheWriter() {
        assertThat(CompletableFuture.runAsync(
                        () -> files.openIfRoom(CURRENT + SEGMENT).close()))
                .succeedsWithin(20, TimeUnit.SECONDS);
    }

    private void prepare(long budgetBytes, long durable) {
        try (SegmentPreallocator preallocator = preallocator(budgetBytes)) {
            for (int step = 0; step < 10; step++) {
                preallocator.prepare(durable, NOW_NS);
            }
        }
    }

    private SegmentPreallocator preallocator(long budgetBytes) {
        Retention.Policy policy = new Retention.Policy(budgetBytes, false, 2);
        return new SegmentPreallocator(archive.segments, policy, () -> true, archive.memory, 0, 0);
    }

    private Disk watched(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("create")) {
                        Runnable action = duringNextCreation;
                        duringNextCreation = () -> {};
                        action.run();
                    }
                    return method.invoke(disk, arguments);
                });
    }
}
