package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
            AsideCheck check = checkFrom(Archive.SEGMENT, survivor, fork);

            assertThat(check.mayGoByItself(second)).isFalse();

            aside.release(aside.firstFrom(0));
            assertThat(check.mayGoByItself(second)).isTrue();
        }
    }

    @Test
    void fileThatPartsFromTheStreamBehindDamageStays(@TempDir Path own, @TempDir Path others) throws IOException {
        try (Archive survivor = new Archive(own);
                Archive fork = new Archive(others)) {
            survivor.append();
            fork.append();
            long damaged = survivor.append();
            fork.timeNs++;
            survivor.append();
            survivor.sync();
            fill(fork);
            Archive.flipBit(own.resolve(Segments.name(0)), damaged + Archive.PAYLOAD_BYTES / 2);

            assertThat(firstFileMayGo(survivor, fork)).isFalse();
        }
    }

    @Test
    void fileThatDiffersOnlyInCommittedRecordsStays(@TempDir Path own, @TempDir Path others) {
        try (Archive survivor = new Archive(own);
                Archive fork = new Archive(others)) {
            survivor.appendMarker();
            fork.epoch = 2;
            fill(fork);

            assertThat(firstFileMayGo(survivor, fork)).isFalse();
        }
    }

    /** Sets the survivor's log aside, all of which is committed. */
    private static boolean firstFileMayGo(Archive survivor, Archive fork) {
        survivor.segments.reset(4L * Archive.SEGMENT, survivor.end());
        return checkFrom(0, survivor, fork)
                .mayGoByItself(survivor.segments.aside().firstFrom(0));
    }

    /** The fork can be read from that position on. */
    private static AsideCheck checkFrom(long start, Archive survivor, Archive fork) {
        return new AsideCheck(
                survivor.segments.aside(),
                (at, into) -> at >= start && fork.segments.read(at, into, into.capacity()),
                survivor.geometry,
                survivor.memory,
                survivor.memory.allocate(survivor.geometry.strideBytes()));
    }

    private static void fill(Archive archive) {
        while (archive.end() < 2L * Archive.SEGMENT) {
            archive.append();
            archive.sync();
        }
    }
}
