package io.kestrel.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotRetentionTest {
    private static final long MINUTE_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long RETENTION_NS = TimeUnit.DAYS.toNanos(2);

    private final SnapshotRetention retention = new SnapshotRetention(RETENTION_NS);
    private final List<SnapshotRetention.Saved> kept = new ArrayList<>();
    private long nowNs = TimeUnit.DAYS.toNanos(20_000);
    private long position;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void forAnyLagASnapshotAFewTimesAsOldStaysHoweverManyCopiesSave(int copies) {
        long beganNs = nowNs;
        for (int minute = 0; minute < 1000; minute++) {
            for (int copy = 0; copy < copies; copy++) {
                saveAfter(copy == 0 ? MINUTE_NS : MINUTE_NS / 1000);
            }
            for (long lagNs = MINUTE_NS; lagNs < nowNs - beganNs - MINUTE_NS; lagNs += lagNs / 3) {
                long endNs = nowNs - lagNs;
                long earliestNs = nowNs - 4 * lagNs - MINUTE_NS;
                assertThat(kept).anyMatch(saved -> earliestNs <= saved.timeNs() && saved.timeNs() <= endNs);
            }
        }
    }

    @Test
    void oldestSnapshotAfterAnOrderToExpireStaysWhateverFollows() {
        for (int order = 0; order < 50; order++) {
            saveAfter(MINUTE_NS);
            long first = position;
            retention.onInputsStart(first);
            for (int minute = 0; minute < 37; minute++) {
                saveAfter(MINUTE_NS);
                assertThat(kept).anyMatch(saved -> saved.position() == first);
            }
        }
    }

    @Test
    void snapshotsStayFewAndThoseOfExpiredInputsGoAfterTheRetention() {
        for (int minute = 0; minute < 5 * RETENTION_NS / MINUTE_NS; minute++) {
            retention.onInputsStart(position + 1 - RETENTION_NS / MINUTE_NS);
            saveAfter(MINUTE_NS);
            assertThat(kept).hasSizeLessThan(17).allMatch(saved -> nowNs - saved.timeNs() <= RETENTION_NS);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, 400})
    void stepOfTheClockNeitherTakesTheOldestSnapshotNorStopsPruning(int days) {
        for (int minute = 0; minute < 400; minute++) {
            saveAfter(minute == 200 ? TimeUnit.DAYS.toNanos(days) : MINUTE_NS);
        }

        assertThat(kept).hasSizeLessThan(17).anyMatch(saved -> saved.position() == 1);
    }

    @Test
    void lostSnapshotsOfLaterPositionsDoNotCrowdOutNewOnes() {
        position = 1000;
        for (int minute = 0; minute < 5; minute++) {
            saveAfter(MINUTE_NS);
        }
        position = 0;
        for (int minute = 0; minute < 20; minute++) {
            saveAfter(MINUTE_NS);
        }

        assertThat(kept).extracting(SnapshotRetention.Saved::position).contains(1L, 18L, 19L, 20L);
    }

    private void saveAfter(long gapNs) {
        nowNs += gapNs;
        position++;
        SnapshotRetention.Saved own =
                new SnapshotRetention.Saved(String.format(Locale.ROOT, "%019d", position), position, nowNs);
        kept.add(own);
        Predicate<String> isObsolete = retention.obsolete(kept, own);
        kept.removeIf(saved -> isObsolete.test(saved.name()));
    }
}
