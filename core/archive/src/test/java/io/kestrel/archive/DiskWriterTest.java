package io.kestrel.archive;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Batch;
import io.kestrel.log.Counter;
import io.kestrel.log.Invariant;
import io.kestrel.log.Ring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskWriterTest {
    private Archive archive;
    private DiskWriter writer;

    @BeforeEach
    void open(@TempDir Path folder) {
        archive = new Archive(folder);
        writer = archive.writer;
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void oneSyncTakesAllThatHasComeAndNothingIsDurableBeforeIt() {
        archive.append();
        archive.append();
        long written = archive.end();

        writer.doWork();
        assertThat(writer.durable()).isZero();

        archive.append();
        writer.doWork();
        assertThat(writer.durable()).isEqualTo(written);
        assertThat(archive.counters.get(Counter.SYNCS)).isEqualTo(1);
    }

    @Test
    void longBacklogBecomesDurableInStepsThatEndAtBatches() {
        while (archive.end() < 2L * Archive.SEGMENT) {
            archive.append();
        }
        Set<Long> ends = new TreeSet<>(Set.of(0L));
        Ring ring = archive.terms.ring();
        for (long at = 0; at < archive.end(); ends.add(at)) {
            at = new Batch().wrap(ring.buffer(), ring.offset(at)).end();
        }

        while (writer.doWork() > 0) {
            assertThat(ends).contains(writer.durable());
        }

        assertThat(writer.durable()).isEqualTo(archive.end());
    }

    @Test
    void backlogThatIsCommittedTakesOneSyncWhereAnUncommittedOneTakesMany(@TempDir Path first, @TempDir Path second) {
        assertThat(syncsForASegment(first, false)).isEqualTo(9);
        assertThat(syncsForASegment(second, true)).isEqualTo(2);
    }

    @Test
    void logThatShrinksWithoutATruncationStopsTheNode() {
        long first = archive.append();
        archive.append();

        assertThatThrownBy(() -> writer.extendTo(first, 0))
                .isInstanceOf(Invariant.BrokenException.class)
                .hasMessage(
                        "A bug has broken the rule that only a truncation shortens what is to be written: %d against %d.",
                        first, archive.end());
    }

    @Test
    void startInsideASegmentIsABugUnlessItIsAPeersWord() {
        Segments segments = archive.segments;

        segments.skipMissingBefore(Archive.SEGMENT / 2, Archive.SEGMENT / 4, segments.resets());

        assertThatThrownBy(() -> segments.expireBefore(Archive.SEGMENT / 2, segments.resets()))
                .isInstanceOf(Invariant.BrokenException.class);
        assertThat(segments.oldest()).isZero();
    }

    @Test
    void writeInFlightAtATruncationDoesNotCount() {
        archive.append();
        long cut = archive.append();
        writer.doWork();

        archive.truncateTo(cut);
        while (!writer.isSettled()) {
            assertThat(writer.doWork()).isPositive();
        }

        assertThat(writer.durable()).isEqualTo(cut);
        assertThat(writer.doWork()).isZero();
    }

    @Test
    void resetDeletesTheLogAndStartsAtTheNewSegment() {
        archive.commitUntil(Archive.SEGMENT + 100);

        writer.resetTo(8L * Archive.SEGMENT, Long.MAX_VALUE);
        archive.sync();

        assertThat(writer.durable()).isEqualTo(8L * Archive.SEGMENT);
        assertThat(archive.segments.oldest()).isEqualTo(8L * Archive.SEGMENT);
        assertThat(archive.segments.files().totalBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "moved away", "replaced by an older copy"})
    void nothingIsDurableInAFileThatHasLostItsName(String mishap, @TempDir Path folder) throws IOException {
        Path segment = folder.resolve(Segments.name(0));
        Path other = folder.resolve("other");
        long durable;
        try (Archive life = new Archive(folder, 42, Archive.FINE)) {
            life.commitUntil(1);
            Files.copy(segment, other);
            life.commitUntil(20L * Archive.FINE.strideBytes());
            switch (mishap) {
                case "deleted" -> Files.delete(segment);
                case "moved away" -> Files.move(segment, other, REPLACE_EXISTING);
                default -> Files.move(other, segment, REPLACE_EXISTING);
            }

            life.append();
            life.sync();
            durable = life.writer.durable();
            assertThat(durable).isEqualTo(life.end());
        }
        try (Archive next = new Archive(folder, 42, Archive.FINE)) {
            assertThat(next.end()).isEqualTo(durable);
        }
    }

    @Test
    void segmentThatTheListingMissedIsNotCreatedAfresh(@TempDir Path folder) throws IOException {
        Path segment = folder.resolve(Segments.name(0));
        try (Archive life = new Archive(folder)) {
            Files.write(segment, new byte[] {1, 2, 3});

            life.segments.files().openOrCreate(0).close();
        }
        assertThat(segment).hasBinaryContent(new byte[] {1, 2, 3});
    }

    /** The last sync is for the start of the next segment. */
    private static long syncsForASegment(Path folder, boolean committed) {
        long end;
        long syncs;
        try (Archive behind = new Archive(folder, 42, Archive.FINE)) {
            while (behind.end() <= Archive.FINE.segmentBytes()) {
                behind.append();
            }
            end = behind.end();
            behind.writer.extendTo(end, committed ? end : 0);
            behind.sync();
            syncs = behind.counters.get(Counter.SYNCS);
        }
        try (Archive recovered = new Archive(folder, 42, Archive.FINE)) {
            assertThat(recovered.end()).isEqualTo(end);
        }
        return syncs;
    }
}
