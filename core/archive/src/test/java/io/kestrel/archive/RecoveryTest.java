package io.kestrel.archive;

import static io.kestrel.archive.Archive.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
    @TempDir
    Path folder;

    @Test
    void findsTheEndAndTheMessageCountByReadingOnlyTheTail() {
        long end;
        long messages;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(6L * SEGMENT + 100);
            end = archive.end();
            messages = archive.chain.messages();
        }
        try (Archive archive = new Archive(folder)) {
            assertThat(archive.end()).isEqualTo(end);
            assertThat(archive.chain.messages()).isEqualTo(messages);
            assertThat(archive.recoveredFrom).isEqualTo(5L * SEGMENT);
        }
    }

    @Test
    void endIsFoundWhereverItLiesAmongTheReadsOfALargeSegment() {
        long end = 0;
        for (int strides = 5; strides < 140; strides += 11) {
            try (Archive archive = new Archive(folder, 42, Archive.FINE)) {
                assertThat(archive.end()).isEqualTo(end);
                archive.commitUntil((long) strides * Archive.FINE.strideBytes());
                end = archive.end();
            }
        }
    }

    @Test
    void tornBatchEndsTheLogEvenIfALaterOneLandedAndTheLogGoesOnFromThere() throws IOException {
        long torn;
        try (Archive archive = new Archive(folder)) {
            archive.append();
            torn = archive.append();
            archive.append();
            archive.sync();
        }
        byte[] bytes = Files.readAllBytes(file(0));
        Arrays.fill(bytes, 4096, 4096 + 512, (byte) 0);
        Files.write(file(0), bytes);

        long end;
        try (Archive archive = new Archive(folder)) {
            assertThat(archive.end()).isEqualTo(torn);
            assertThat(archive.logBreak).isEqualTo(LogBreak.NONE);
            archive.epoch++;
            archive.append();
            archive.sync();
            end = archive.end();
        }
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    @Test
    void segmentsPastDamageInTheTailAreKeptButNeverTakenForTheTail() throws IOException {
        long damaged;
        try (Archive archive = new Archive(folder)) {
            archive.append();
            damaged = archive.append();
            while (archive.end() < 2 * SEGMENT + 100) {
                archive.append();
            }
            archive.sync();
        }
        Archive.flipBit(file(0), damaged + 100);

        byte[] last = Files.readAllBytes(file(2 * SEGMENT));

        assertThat(recoveredEnd()).isEqualTo(damaged);
        assertThat(recoveredEnd()).isEqualTo(damaged);
        assertThat(file(SEGMENT)).exists();
        assertThat(file(2 * SEGMENT)).hasBinaryContent(last);

        long end;
        try (Archive archive = new Archive(folder)) {
            archive.epoch++;
            while (archive.end() < SEGMENT + 100) {
                archive.append();
            }
            archive.sync();
            end = archive.end();
        }
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    @Test
    void breakBelowTheCommitOfALaterCheckpointIsDamageAndTheLogIsWholeOnceTheFileIsPutBack() throws IOException {
        long end;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(3L * SEGMENT + 100);
            end = archive.end();
        }
        Archive.flipBit(file(2 * SEGMENT), 1000);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak.isDamage()).isTrue();
            assertThat(archive.logBreak.position())
                    .isEqualTo(archive.end())
                    .isLessThan(archive.logBreak.statedCommit());
        }
        Archive.flipBit(file(2 * SEGMENT), 1000);
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    /** Strides are 16 KiB, and the log ends in the fourth. */
    @ParameterizedTest
    @CsvSource({"12288,20480", "8192,53248", "49152,53248", "20480,65536", "0,65536"})
    void lostBlocksBeforeTheRecordedCommitAreDamageWhereverTheyLie(int from, int to) throws IOException {
        long commit = commitAndLose(from, to, Archive::recordCommit);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.end()).isLessThanOrEqualTo(from);
            assertThat(archive.logBreak.statedCommit()).isEqualTo(commit);
            assertThat(archive.logBreak.hasRemains()).isEqualTo(to < SEGMENT);
            assertThat(archive.logBreak.isDamage()).isTrue();
        }
    }

    /** Strides are 16 KiB, and the log ends in the fourth. */
    @ParameterizedTest
    @CsvSource({"12288,20480", "8192,53248", "49152,53248"})
    void commitThatIsStatedBeyondLostBlocksIsFoundWhereverTheyLie(int from, int to) throws IOException {
        long commit = commitAndLose(from, to, Archive::appendMarker);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.end()).isLessThanOrEqualTo(from);
            assertThat(archive.logBreak.statedCommit()).isEqualTo(commit);
        }
    }

    /** In the header's checksum, length, position and link, and in the message. */
    @ParameterizedTest
    @CsvSource({"0", "5", "9", "16", "100"})
    void markerBeyondAFlippedBitCountsThoughTheRecordIsOlder(int offset) throws IOException {
        long commit;
        long damaged;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(100);
            archive.recordCommit();
            damaged = archive.append();
            archive.commitUntil(10_000);
            commit = archive.end();
            archive.appendMarker();
        }
        Archive.flipBit(file(0), damaged + offset);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak.statedCommit()).isEqualTo(commit);
        }
    }

    /** A marker without a code, in a log whose markers have them, is a message that was made to look like one. */
    @ParameterizedTest
    @CsvSource({"true,true,true", "false,false,true", "false,true,true", "true,false,false"})
    void markerBeyondALostHeaderNeedsACodeIfTheLogsLastHasOne(boolean lastHasOne, boolean hasOne, boolean counts)
            throws IOException {
        long commit;
        long damaged;
        try (Archive archive = new Archive(folder)) {
            archive.markersHaveMacs = lastHasOne;
            archive.appendMarker();
            damaged = archive.append();
            archive.commitUntil(10_000);
            commit = archive.end();
            archive.markersHaveMacs = hasOne;
            archive.appendMarker();
        }
        Archive.flipBit(file(0), damaged + 9);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak.statedCommit()).isEqualTo(counts ? commit : 0);
        }
    }

    @Test
    void whatAnEarlierEpochLeftBeyondALogThatHasGoneOnIsNoEvidence() throws IOException {
        commitAndLose(12288, 20480, Archive::appendMarker);
        try (Archive archive = new Archive(folder)) {
            archive.epoch++;
            archive.commitUntil(24576);
        }

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak).isEqualTo(LogBreak.NONE);
        }
    }

    @Test
    void olderCopyOfASegmentIsDamageThoughItsGivenUpTailIsLonger() throws IOException {
        byte[] older;
        try (Archive archive = new Archive(folder)) {
            archive.append();
            long cut = archive.append();
            while (archive.end() < SEGMENT / 2) {
                archive.append();
            }
            archive.sync();
            older = Files.readAllBytes(file(0));
            archive.truncateTo(cut);
            archive.sync();
            archive.commitUntil(cut + 100);
            archive.recordCommit();
        }
        Files.write(file(0), older);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak.isDamage()).isTrue();
        }
    }

    @Test
    void logThatWasSetAsideIsNotMissed() {
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(100);
            archive.recordCommit();
            archive.segments.reset(4L * SEGMENT);
        }

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak).isEqualTo(LogBreak.NONE);
        }
    }

    /** The first write of the fresh copy is torn, and a marker in it lands. The next process prepares a file for position 0. */
    @Test
    void tornStartOfAFreshCopyIsNoDamageAtTheSecondStartEither() throws IOException {
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(4L * SEGMENT + 5000);
            archive.appendMarker();
        }
        byte[] torn = Files.readAllBytes(file(4L * SEGMENT));
        Arrays.fill(torn, 512, 1024, (byte) 0);
        try (Archive archive = new Archive(folder)) {
            archive.segments.reset(4L * SEGMENT);
        }
        Files.write(file(4L * SEGMENT), torn);

        for (int start = 0; start < 2; start++) {
            try (Archive archive = new Archive(folder)) {
                assertThat(archive.end()).isZero();
                assertThat(archive.logBreak.isDamage()).isFalse();
                archive.segments.files().openOrCreate(0).close();
            }
        }
    }

    @Test
    void oldMessageInARecycledFileThatLooksLikeALaterBatchIsNoEvidence() throws IOException {
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(2L * SEGMENT + 100);
            archive.segments.expireBefore(2L * SEGMENT, 0);
            assertThat(archive.segments.files().recycleAs(3L * SEGMENT)).isTrue();
            archive.commitUntil(3L * SEGMENT + 100);
        }
        int offset = 12_400;
        int length = Batch.HEADER_BYTES + Frame.HEADER_BYTES;
        byte[] bytes = Files.readAllBytes(file(3L * SEGMENT));
        UnsafeBuffer forged = new UnsafeBuffer(bytes, offset, length);
        forged.putInt(4, length);
        forged.putLong(8, 3L * SEGMENT + offset);
        forged.putInt(Batch.HEADER_BYTES, Frame.MARKER << 24);
        forged.putLong(Batch.HEADER_BYTES + 8, Long.MAX_VALUE);
        forged.putInt(20, Integer.MAX_VALUE);
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset + 4, length - 4);
        forged.putInt(0, (int) crc.getValue());
        Files.write(file(3L * SEGMENT), bytes);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak).isEqualTo(LogBreak.NONE);
        }
    }

    @Test
    void damageToTheFirstCheckpointDeletesNothing() throws IOException {
        long end;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(SEGMENT + 100);
            end = archive.end();
        }
        Archive.flipBit(file(0), 50);

        try (Archive archive = new Archive(folder)) {
            assertThat(archive.end()).isZero();
            assertThat(archive.logBreak.isDamage()).isTrue();
        }
        Archive.flipBit(file(0), 50);
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    @Test
    void truncatedTailDoesNotComeBackBehindItsReplacement() {
        long end;
        try (Archive archive = new Archive(folder)) {
            archive.append();
            long cut = archive.append();
            while (archive.end() < SEGMENT + 100) {
                archive.append();
            }
            archive.sync();
            archive.truncateTo(cut);
            archive.sync();
            while (archive.end() < SEGMENT / 2) {
                archive.append();
            }
            archive.sync();
            end = archive.end();
        }
        assertThat(recoveredEnd()).isEqualTo(end);
        try (Archive archive = new Archive(folder)) {
            assertThat(archive.logBreak)
                    .as("what a truncation leaves is no damage")
                    .isEqualTo(LogBreak.NONE);
        }
    }

    @Test
    void recycledSegmentFullOfValidOldBatchesAddsNothing() {
        long end;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(2L * SEGMENT + 100);
            archive.segments.expireBefore(2L * SEGMENT, 0);
            assertThat(archive.segments.files().recycleAs(3L * SEGMENT)).isTrue();
            assertThat(archive.segments.files().recycleAs(4L * SEGMENT)).isTrue();
            archive.commitUntil(3L * SEGMENT + 100);
            end = archive.end();
        }
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    @Test
    void anotherClustersLogIsRefusedAndLeftAlone() {
        long end;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(100);
            end = archive.end();
        }

        assertThatThrownBy(() -> new Archive(folder, 43)).isInstanceOf(Recovery.ForeignData.class);
        assertThat(recoveredEnd()).isEqualTo(end);
    }

    private long commitAndLose(int from, int to, Consumer<Archive> state) throws IOException {
        long commit;
        try (Archive archive = new Archive(folder)) {
            archive.commitUntil(57_000);
            commit = archive.end();
            state.accept(archive);
        }
        byte[] bytes = Files.readAllBytes(file(0));
        Arrays.fill(bytes, from, to, (byte) 0);
        Files.write(file(0), bytes);
        return commit;
    }

    private Path file(long segment) {
        return folder.resolve(Segments.name(segment));
    }

    private long recoveredEnd() {
        try (Archive archive = new Archive(folder)) {
            return archive.end();
        }
    }
}
