package io.kestrel.archive;

import static io.kestrel.archive.Archive.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentDigesterTest {
    private static final int STRIDE = Archive.GEOMETRY.strideBytes();

    @TempDir
    Path folder;

    private Archive archive;
    private SegmentDigester digester;
    private HashAhead hashAhead;

    @BeforeEach
    void open() {
        archive = new Archive(folder);
        digester = new SegmentDigester(archive.segments, archive.reader, archive.memory, archive.counters, () -> {});
        hashAhead = new HashAhead(
                digester, archive.terms, archive.terms::commit, Archive.GEOMETRY, archive.memory, () -> {});
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void sealerThatIsSlowerThanTheStreamStillCatchesUpAndReadsOnlyItsBacklog() throws Exception {
        archive.commitUntil(9L * SEGMENT + 100);
        long backlogBytes = archive.terms.floor();

        for (int step = 0; step < 60; step++) {
            while (hashAhead.advance()) {}
            digester.advance(archive.writer.durable());
            archive.commitUntil(archive.end() + SEGMENT / 3);
        }
        seal();

        assertThat(archive.counters.get(Counter.ARCHIVE_BYTES_READ)).isEqualTo(backlogBytes);
        assertThat(archive.counters.get(Counter.SEGMENTS_HASHED_AHEAD)).isPositive();
        assertAllIsSealedAsItIsOnDisk();
    }

    @Test
    void twoThreadsTogetherSealNearlyTwiceAsFastAsOneCan() throws Exception {
        int stridesPerSegment = SEGMENT / STRIDE;
        for (long step = 1; step <= 20L * stridesPerSegment; step++) {
            archive.commitUntil(step * STRIDE * 7 / 4);
            hashAhead.advance();
            long sealedEnd = digester.sealedEnd();
            digester.advance(archive.writer.durable());
            if (digester.sealedEnd() > sealedEnd) {
                digester.advance(archive.writer.durable()); // That step wrote an imprint, and hashed nothing.
            }
        }

        assertThat(archive.counters.get(Counter.ARCHIVE_BYTES_READ))
                .as("bytes that left memory unhashed")
                .isZero();
        seal();
        assertAllIsSealedAsItIsOnDisk();
    }

    @Test
    void hashAheadRestsWhileTheSealerKeepsUp() {
        for (int step = 0; step < 12; step++) {
            archive.commitUntil(archive.end() + SEGMENT / 2);
            assertThat(hashAhead.advance()).isFalse();
            seal();
        }
    }

    @Test
    void hashAheadThatIsLappedInsideASegmentOffersNothingForIt() throws Exception {
        archive.commitUntil(3L * SEGMENT + 100);
        assertThat(hashAhead.advance()).isTrue();
        archive.commitUntil(8L * SEGMENT + 100);
        while (hashAhead.advance()) {}

        seal();

        assertThat(archive.counters.get(Counter.SEGMENTS_HASHED_AHEAD)).isEqualTo(3);
        assertAllIsSealedAsItIsOnDisk();
    }

    /** One more step offers a part of the segment, and many offer all of it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void bytesThatWereHashedAheadAndThenLostAreInNoSeal(int stepsAfterTheLoss) throws Exception {
        archive.commitUntil(SEGMENT + 100);
        long lostFrom = archive.end();
        archive.commitUntil(3L * SEGMENT + 100);
        assertThat(hashAhead.advance()).isTrue();

        archive.terms.publish(lostFrom);
        archive.truncateTo(lostFrom);
        archive.sync();
        digester.forgetFrom(SEGMENT);
        archive.commitUntil(3L * SEGMENT + 100);
        digester.advance(archive.writer.durable());
        for (int step = 0; step < stepsAfterTheLoss; step++) {
            hashAhead.advance();
        }
        seal();

        assertAllIsSealedAsItIsOnDisk();
    }

    @Test
    void damageInsideARunIsReportedAtItsOwnStrideAndNothingIsSealedOverIt() throws IOException {
        archive.commitUntil(8L * SEGMENT);
        Archive.flipBit(folder.resolve(Segments.name(SEGMENT)), 2 * STRIDE + 100);

        seal();

        assertThat(digester.sealedEnd()).isEqualTo(SEGMENT);
        assertThat(archive.segments.damaged()).containsExactly(SEGMENT + 2L * STRIDE);
    }

    /** The block holds the imprints of all ten segments, and the first five cannot be computed again. */
    @ParameterizedTest
    @ValueSource(bytes = {0, 7})
    void blockOfImprintsThatAPowerLossHasTornIsPutBack(byte garbage) throws IOException {
        archive.commitUntil(10L * SEGMENT + 100);
        seal();
        SegmentDigest first = digester.get(0);
        SegmentDigest last = digester.last();
        archive.segments.expireBefore(5L * SEGMENT, archive.segments.resets());
        Path file = folder.resolve("0000000000000000.imprints");
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 0, archive.disk.blockBytes(), garbage);
        Files.write(file, bytes);

        digester = new SegmentDigester(archive.segments, archive.reader, archive.memory, archive.counters, () -> {});
        seal();

        assertThat(digester.last()).isEqualTo(last);
        assertThat(digester.get(0)).isEqualTo(first);
    }

    private void seal() {
        while (digester.advance(archive.writer.durable())) {}
    }

    private void assertAllIsSealedAsItIsOnDisk() throws IOException, NoSuchAlgorithmException {
        assertThat(digester.sealedEnd()).isEqualTo(Archive.GEOMETRY.segmentStart(archive.end()));
        for (long segment = 0; segment < digester.sealedEnd(); segment += SEGMENT) {
            byte[] bytes = Files.readAllBytes(folder.resolve(Segments.name(segment)));
            assertThat(digester.get(segment).digest().bytes())
                    .isEqualTo(MessageDigest.getInstance("SHA-256").digest(bytes));
        }
    }
}
