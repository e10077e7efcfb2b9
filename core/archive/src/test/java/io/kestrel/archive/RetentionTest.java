package io.kestrel.archive;

import static io.kestrel.archive.Archive.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log is nine whole segments and a little. */
class RetentionTest {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long SECOND = 1_000_000_000L;

    private static final class Custody implements Retention.Custody {
        private final long sealedEnd;
        private final long heldEnd;
        private long storedEnd;
        private long peersOldest = -1;
        private boolean isAdoptingStore;

        Custody(long sealedEnd, long heldEnd, long storedEnd) {
            this.sealedEnd = sealedEnd;
            this.heldEnd = heldEnd;
            this.storedEnd = storedEnd;
        }

        @Override
        public long sealedEnd() {
            return sealedEnd;
        }

        @Override
        public long heldEnd() {
            return heldEnd;
        }

        @Override
        public boolean isAdoptingStore() {
            return isAdoptingStore;
        }

        @Override
        public long checkedEnd() {
            return heldEnd();
        }

        @Override
        public long storedEnd() {
            return storedEnd;
        }

        @Override
        public long peersOldest() {
            return peersOldest;
        }
    }

    private final class Rule implements ExpiryRule {
        @Override
        public boolean isTooOld(SegmentStart start) {
            return archive.timeNs - start.readingNs() > retentionNs;
        }

        @Override
        public long orderedEnd() {
            return orderedEnd;
        }

        @Override
        public Hash sealedDigest(long segment) {
            return segment == 0 ? firstDigest : null;
        }

        @Override
        public boolean looksTooOld(long timestampNs) {
            return archive.timeNs - timestampNs > retentionNs;
        }

        @Override
        public boolean isOfOtherStream(SegmentStart start) {
            return false;
        }

        @Override
        public long history() {
            return 0;
        }
    }

    private long retentionNs = NEVER;
    private long orderedEnd;
    private Hash firstDigest;
    private Archive archive;
    private Custody custody = new Custody(9L * SEGMENT, -1, -1);

    @TempDir
    Path folder;

    @BeforeEach
    void write() {
        archive = new Archive(folder);
        archive.commitUntil(9L * SEGMENT + 100);
    }

    @AfterEach
    void close() {
        archive.close();
    }

    @Test
    void searchOfAgesThatIsRepeatedReadsNoSegmentAgain() {
        List<Long> probes = List.of(1L * SEGMENT, 8L * SEGMENT, 4L * SEGMENT, 6L * SEGMENT);
        List<Long> reads = new ArrayList<>();
        UnsafeBuffer stride = archive.memory.allocate(archive.geometry.strideBytes());
        SegmentAges ages = new SegmentAges(
                archive.geometry,
                stride,
                at -> reads.add(at) && archive.reader.read(at, stride) > 0,
                archive.reader::commit,
                new Rule());

        assertThat(probes).noneMatch(ages::mayExpireBefore);
        retentionNs = 0;
        assertThat(probes).allMatch(ages::mayExpireBefore);

        assertThat(reads).isEqualTo(probes);
    }

    @Test
    void budgetAloneCostsNoDataButEndsTheRoom() {
        Retention retention = review(new Retention.Policy(9L * SEGMENT, false, 1));

        assertThat(archive.segments.oldest()).isZero();
        assertThat(retention.room().end()).isLessThan(archive.end());
    }

    @Test
    void expiryBySizeKeepsAsMuchAsFitsBesideTheSpares() {
        Retention retention = review(new Retention.Policy(8L * SEGMENT, true, 1));

        assertThat(archive.segments.oldest()).isEqualTo(3L * SEGMENT);
        assertThat(retention.room().end()).isGreaterThan(archive.end());
    }

    @Test
    void segmentExpiresByAgeOnlyWhenAllOfItIsOlder() {
        long inFirstTwo =
                archive.positions.stream().filter(at -> at < 2L * SEGMENT).count();
        long ageOfNextNs = archive.timeNs - 10 * (inFirstTwo + 1);

        retentionNs = ageOfNextNs;
        review(new Retention.Policy(NEVER, false, 1));
        assertThat(archive.segments.oldest()).isEqualTo(SEGMENT);

        retentionNs = ageOfNextNs - 1;
        review(new Retention.Policy(NEVER, false, 1));
        assertThat(archive.segments.oldest()).isEqualTo(2L * SEGMENT);
    }

    @Test
    void orderExpiresYoungSegmentsButNotWhatRecoveryNeeds() {
        orderedEnd = 2L * SEGMENT;
        review(new Retention.Policy(NEVER, false, 1));
        assertThat(archive.segments.oldest()).isEqualTo(2L * SEGMENT);
        assertThat(archive.segments.expiry().recordedEnd()).isEqualTo(2L * SEGMENT);

        orderedEnd = 9L * SEGMENT;
        review(new Retention.Policy(NEVER, false, 1));
        assertThat(archive.segments.oldest()).isEqualTo(5L * SEGMENT);
    }

    @Test
    void orderTakesASetAsideCopyOfTheLogOnlyForRoomAndNeverAFork(@TempDir Path forkFolder) throws IOException {
        try (Archive fork = new Archive(forkFolder)) {
            fork.timeNs = archive.timeNs;
            fork.commitUntil(SEGMENT + 100);
        }
        String copy = "0000000000000000.0.aside";
        String forked = "0000000000000000.1.aside";
        Files.copy(folder.resolve(Segments.name(0)), folder.resolve(copy));
        Files.copy(forkFolder.resolve(Segments.name(0)), folder.resolve(forked));
        List.of(copy, forked).forEach(archive.segments.aside()::onListed);
        firstDigest = new Hasher().hash(new UnsafeBuffer(Files.readAllBytes(folder.resolve(copy))), 0, SEGMENT);

        orderedEnd = 2L * SEGMENT;
        review(new Retention.Policy(NEVER, false, 1));

        assertThat(archive.disk.list()).contains(forked, copy);

        review(new Retention.Policy(SEGMENT, false, 1));

        assertThat(archive.disk.list()).contains(forked).doesNotContain(copy);
    }

    @Test
    void segmentsThatAreMissingHereAndGoneFromEveryPeerAreGivenUpAtOnce() throws IOException {
        orderedEnd = SEGMENT;
        review(new Retention.Policy(NEVER, false, 1));
        archive.close();
        for (long segment = 0; segment < 4L * SEGMENT; segment += SEGMENT) {
            Files.delete(folder.resolve(Segments.name(segment)));
        }
        archive = new Archive(folder);
        archive.commitUntil(archive.end() + 1);
        custody.peersOldest = 5L * SEGMENT;

        review(new Retention.Policy(NEVER, false, 1));

        assertThat(archive.segments.oldest()).isEqualTo(4L * SEGMENT);
    }

    @Test
    void whatRecoveryNeedsIsKeptWhateverThePolicy() {
        retentionNs = 0;
        review(new Retention.Policy(0, true, 1));

        assertThat(archive.segments.oldest()).isEqualTo(5L * SEGMENT);
    }

    @Test
    void whatIsNotSealedIsKeptWhateverThePolicy() {
        custody = new Custody(2L * SEGMENT, -1, -1);

        retentionNs = 0;
        review(new Retention.Policy(0, true, 1));

        assertThat(archive.segments.oldest()).isEqualTo(2L * SEGMENT);
    }

    @Test
    void youngSegmentsMakeRoomOnlyAsFarAsTheColdTierWasSeenToHoldThem() {
        custody = new Custody(9L * SEGMENT, SEGMENT, 9L * SEGMENT);
        Retention retention = review(new Retention.Policy(8L * SEGMENT, false, 1));
        assertThat(archive.segments.oldest()).isEqualTo(SEGMENT);
        assertThat(retention.room().end()).isLessThan(archive.end());

        custody = new Custody(9L * SEGMENT, 9L * SEGMENT, 9L * SEGMENT);
        retention = review(new Retention.Policy(10L * SEGMENT, false, 1));
        assertThat(archive.segments.oldest()).as("three of ten are kept free").isEqualTo(4L * SEGMENT);
        assertThat(retention.room().end()).isGreaterThan(archive.end());

        retention = review(new Retention.Policy(8L * SEGMENT, false, 1));
        assertThat(archive.segments.oldest()).isEqualTo(5L * SEGMENT);
        assertThat(retention.room().end()).isGreaterThan(archive.end());
    }

    @Test
    void publishersWaitRatherThanAreRefusedOnceUploadsGoOnAfterAnOutage() {
        long minuteNs = 60_000_000_000L;
        custody = new Custody(9L * SEGMENT, 0, 0);
        Retention retention = review(new Retention.Policy(8L * SEGMENT, false, 1));
        retention.review(archive.writer.durable(), minuteNs);
        assertThat(retention.room().isBeingFreed()).isFalse();

        custody.storedEnd = 9L * SEGMENT;
        retention.review(archive.writer.durable(), minuteNs + 1);
        assertThat(retention.room().isBeingFreed()).isTrue();

        retention.review(archive.writer.durable(), 2 * minuteNs);
        assertThat(retention.room().isBeingFreed()).isFalse();
    }

    @Test
    void publishersWaitLongerForAStoreThatIsSilentThanForOneThatFails() {
        custody = new Custody(9L * SEGMENT, 0, 0);
        Retention retention = review(new Retention.Policy(8L * SEGMENT, false, 1));
        retention.review(archive.writer.durable(), 10_000_000_000L);
        assertThat(retention.room().isBeingFreed()).isTrue();

        fail(retention, 10 * SECOND);
        fail(retention, 13 * SECOND);
        assertThat(retention.room().isBeingFreed()).isFalse();
    }

    @Test
    void roomIsNotShortWhenOnlyThisNodeHasTroubleWithTheStore() {
        Retention retention = shortOfRoom();

        custody.storedEnd = 9L * SEGMENT;
        retention.review(archive.writer.durable(), 3 * SECOND);

        assertThat(retention.isShort()).isFalse();
        assertThat(retention.room().isShortAt(archive.end())).isFalse();
    }

    @Test
    void storeIsDownOnlyOnceItsCallsHaveFailedForThreeSecondsWithNoUploadBetween() {
        Retention retention = shortOfRoom();

        fail(retention, 5 * SECOND);
        retention.review(archive.writer.durable(), 20 * SECOND);
        assertThat(retention.room().isBeingFreed()).isTrue();

        custody.storedEnd = SEGMENT;
        retention.review(archive.writer.durable(), 21 * SECOND);
        fail(retention, 22 * SECOND);
        fail(retention, 25 * SECOND - 1);
        assertThat(retention.room().isBeingFreed()).isTrue();

        fail(retention, 25 * SECOND);
        assertThat(retention.room().isBeingFreed()).isFalse();
    }

    @Test
    void callsThatFailWhileAStoreIsBeingAdoptedAreNoOutage() {
        Retention retention = shortOfRoom();

        custody.isAdoptingStore = true;
        fail(retention, 5 * SECOND);
        fail(retention, 10 * SECOND);
        assertThat(retention.room().isBeingFreed()).isTrue();

        custody.isAdoptingStore = false;
        retention.review(archive.writer.durable(), 11 * SECOND);
        assertThat(retention.room().isBeingFreed()).isTrue();
    }

    @Test
    void silentStoreIsDownAfterFortySeconds() {
        Retention retention = shortOfRoom();

        retention.review(archive.writer.durable(), 35 * SECOND);
        assertThat(retention.room().isBeingFreed()).isTrue();

        retention.review(archive.writer.durable(), 45 * SECOND);
        assertThat(retention.room().isBeingFreed()).isFalse();
    }

    @Test
    void followerWaitsAtItsBudgetHoweverLongItsChecksStall() {
        custody = new Custody(9L * SEGMENT, 0, 0);
        Retention retention = review(new Retention.Policy(10L * SEGMENT, false, 1));
        assertThat(retention.copyEnd()).isEqualTo(10L * SEGMENT);

        custody.storedEnd = 5L * SEGMENT;
        retention.review(archive.writer.durable(), SECOND);
        assertThat(retention.copyEnd()).isEqualTo(10L * SEGMENT);

        retention.review(archive.writer.durable(), 3600 * SECOND);
        assertThat(retention.copyEnd()).isEqualTo(10L * SEGMENT);
    }

    @Test
    void copyThatStartsAheadOfTheRecyclingHasSomethingToCopy() {
        Retention retention = review(new Retention.Policy(6L * SEGMENT, true, 1));

        assertThat(archive.segments.oldest()).isEqualTo(5L * SEGMENT);
        assertThat(retention.soonDueEnd()).isLessThan(archive.end());
    }

    private void fail(Retention retention, long nowNs) {
        archive.counters.increment(Counter.COLD_FAILURES);
        retention.review(archive.writer.durable(), nowNs);
    }

    private Retention shortOfRoom() {
        custody = new Custody(9L * SEGMENT, 0, 0);
        Retention retention = review(new Retention.Policy(12L * SEGMENT, false, 1));
        assertThat(retention.room().isShortAt(archive.end())).isTrue();
        assertThat(retention.room().isBeingFreed()).isTrue();
        return retention;
    }

    private Retention review(Retention.Policy policy) {
        Retention retention = new Retention(
                archive.segments, policy, custody, archive.reader, archive.memory, new Rule(), archive.counters);
        for (int expired = 0; retention.review(archive.writer.durable(), 0); expired++) {
            assertThat(expired).isLessThan(10);
        }
        return retention;
    }
}
