package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Geometry;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogHasherTest {
    @Test
    void hasherOffersItsCoreToOthersEvery32KiB(@TempDir Path folder) {
        try (Archive archive = new Archive(folder, 42, Geometry.of(1 << 20))) {
            while (archive.end() < 320 << 10) {
                archive.append();
            }
            AtomicInteger offers = new AtomicInteger();

            TailHash tail = new LogHasher(archive.segments, archive.terms, offers::incrementAndGet).advance(0, archive.end());

            assertThat(tail.end).isEqualTo(archive.end());
            assertThat(offers).hasValue(10);
        }
    }
}
