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

    private void openNextAsTheWriter() {
        assertThat(CompletableFuture.runAsync(
                        () -> files.openIfRoom(CURRENT + SEGMENT).close()))
                .succeedsWithin(20, TimeUnit.SECONDS);
    }

    private void prepare(long budgetBytes, long durable) {
        Retention.Policy policy = new Retention.Policy(budgetBytes, false, 2);
        try (SegmentPreallocator preallocator =
                new SegmentPreallocator(archive.segments, policy, () -> true, archive.memory, 0, 0)) {
            for (int step = 0; step < 10; step++) {
                preallocator.prepare(durable, NOW_NS);
            }
        }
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
