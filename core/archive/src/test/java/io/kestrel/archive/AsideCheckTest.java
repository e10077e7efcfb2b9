package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AsideCheckTest {
    /**
     * The second file lies wholly beyond the recorded commit, and is of another epoch, so by itself it looks like a
     * tail.
     */
    @Test
    void fileThatMayFollowAForkStaysWhileTheOneBeforeCannotBeCompared(@TempDir Path own, @TempDir Path others) {
        try (Archive survivor = new Archive(own);
                Archive fork = new Archive(others)) {
            fork.epoch = 2;
            fill(survivor);
            fill(fork);
            survivor.segments.reset(4L * Archive.SEGMENT, Archive.SEGMENT);
            SetAside aside = survivor.segments.aside();
            String second = aside.firstFrom(Archive.SEGMENT);
            AsideCheck check = new AsideCheck(
                    aside,
                    (at, into) -> at >= Archive.SEGMENT && fork.segments.read(at, into, into.capacity()),
                    survivor.geometry,
                    survivor.memory,
                    survivor.memory.allocate(survivor.geometry.strideBytes()));

            assertThat(check.mayGoByItself(second)).isFalse();

            aside.release(aside.firstFrom(0));
            assertThat(check.mayGoByItself(second)).isTrue();
        }
    }

    private static void fill(Archive archive) {
        while (archive.end() < 2L * Archive.SEGMENT) {
            archive.append();
            archive.sync();
        }
    }
}
