package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Geometry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentPreallocatorTest {
    private static final int SEGMENT = 1 << 20;
    private static final long MS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A burst fills a segment in this many milliseconds, which makes it a busy log. */
    private static final int MS_PER_SEGMENT = 16;

    @TempDir
    Path folder;

    private Archive archive;
    private SegmentPreallocator preallocator;
    private long durable;
    private long nowNs;
    private boolean isDiskFull;
    private boolean hasDiskTime;

    @AfterEach
    void stop() {
        preallocator.close();
        archive.close();
    }

    @Test
    void busyLogHasItsNextFileAWholeSegmentEarly() {
        start(Long.MAX_VALUE);
        burst(10);

        for (int i = 0; i < 10; i++) {
            burst(1);
            assertThat(archive.disk.has(Segments.name(durable + SEGMENT))).isTrue();
        }
    }

    @Test
    void logThatWasNeverBusyHasNoPool() {
        start(Long.MAX_VALUE);
        rest();

        assertThat(files(".segment")).hasSize(3);
        assertThat(files(".spare")).isEmpty();
    }

    @Test
    void secondBurstGoesOnlyIntoFilesThatWereFilledBeforeItEvenAfterARestart() {
        start(Long.MAX_VALUE);
        burst(30);
        rest();
        List<Long> filled = archive.disk.list().stream().map(this::idOf).toList();
        stop();
        start(Long.MAX_VALUE);

        burst(20);

        assertThat(files(".segment")).hasSizeGreaterThan(50).map(this::idOf).isSubsetOf(filled);
    }

    @Test
    void poolTakesAtMostAQuarterOfTheBudgetAndGoesWhenThatIsLowered() {
        start(60L * SEGMENT);
        burst(30);
        rest();
        assertThat(files(".spare")).hasSize(15);

        stop();
        start(36L * SEGMENT);
        rest();
        assertThat(files(".spare").size() + files(".segment").size()).isEqualTo(36);
    }

    @Test
    void poolGivesItsSpaceBackWhenTheDiskFills() {
        start(Long.MAX_VALUE);
        burst(30);
        rest();
        assertThat(files(".spare")).isNotEmpty();

        isDiskFull = true;
        rest();

        assertThat(files(".spare")).isEmpty();
    }

    @Test
    void writerGetsAFileThoughSomebodyHasDeletedThePool() throws IOException {
        start(Long.MAX_VALUE);
        burst(30);
        rest();
        for (String name : files(".spare")) {
            Files.delete(folder.resolve(name));
        }

        archive.segments.files().openOrCreate(durable + 3L * SEGMENT).close();

        assertThat(archive.segments.files().totalBytes()).isEqualTo(durable + 4L * SEGMENT);
    }

    private void start(long budgetBytes) {
        archive = new Archive(folder, 42, Geometry.of(SEGMENT), disk -> (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, args) ->
                        isDiskFull && method.getName().equals("canCreate") ? false : method.invoke(disk, args)));
        preallocator = new SegmentPreallocator(
                archive.segments,
                new Retention.Policy(budgetBytes, false, 2),
                () -> hasDiskTime,
                archive.memory,
                durable,
                nowNs);
        preallocator.prepareFirst();
    }

    private void burst(int segments) {
        hasDiskTime = false;
        for (int ms = 0; ms < segments * MS_PER_SEGMENT; ms++) {
            archive.segments.files().openOrCreate(durable & -SEGMENT).close();
            durable += SEGMENT / MS_PER_SEGMENT;
            preallocator.prepare(durable, nowNs += MS);
        }
    }

    private void rest() {
        hasDiskTime = true;
        for (int ms = 0; ms < 1000; ms++) {
            preallocator.prepare(durable, nowNs += MS);
        }
    }

    private List<String> files(String suffix) {
        return archive.disk.list().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }

    private long idOf(String name) {
        try (Disk.File file = archive.disk.open(name)) {
            return file.id();
        }
    }
}
