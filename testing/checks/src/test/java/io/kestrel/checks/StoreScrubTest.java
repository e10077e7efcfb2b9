package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.ObjectDamage;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The nodes scrub their only cold store, while nobody reads from it. */
class StoreScrubTest extends ColdScenario {
    @BeforeEach
    void begin() {
        begin(new Disaster(1, 3, true));
    }

    @ParameterizedTest
    @EnumSource(names = "FORGED_AND_RECHAINED", mode = EXCLUDE)
    void damageToTheLastCopyIsReportedAcrossRestartsUntilTheObjectIsPutBack(ObjectDamage kind) {
        publish(1200);
        Map<String, byte[]> backup = Map.copyOf(cluster.bucket.objects());
        damage(cluster.bucket, 3, kind);

        awaitPositive(Counter.COLD_DAMAGED_SEGMENTS);
        assertThat(cluster.trace).anyMatch(line -> line.contains("has no sound copy of the segment at position 49152"));

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(4 * SECOND);
        assertThat(total(Counter.COLD_DAMAGED_SEGMENTS)).isPositive();

        cluster.bucket.objects().putAll(backup);
        cluster.await("the report ends", () -> total(Counter.COLD_DAMAGED_SEGMENTS) == 0);
    }

    @Test
    void damageIsMendedFromADiskOnAQuietStream() {
        publish(300);
        damage(cluster.bucket, 3, ObjectDamage.OBJECT_ROTS);
        long end = segmentsIn(cluster.bucket).getLast() + Disaster.SEGMENT_BYTES;

        awaitPositive(Counter.COLD_COPIES_MENDED);

        loseEveryDiskAndAcceptThat();
        requireStreamBefore(end);
    }

    @Test
    void outageAndExpiryAreNotReportedAsDamage() {
        begin(new Disaster(1, 3, true, 15 * SECOND));
        for (int i = 0; i < 30; i++) {
            cluster.bucket.trouble(_ -> true, i % 10 == 9 ? 1 : 0, 0);
            publish(100);
        }

        assertThat(segmentsIn(cluster.bucket).getFirst()).isPositive();
        assertThat(total(Counter.COLD_COPIES_MENDED)).isZero();
        assertThat(cluster.trace).noneMatch(line -> line.contains("has no sound copy"));
    }

    @Test
    void holderThatHasLostItsMountPassesTheLeaseOnThoughNoSegmentFills() {
        publish(100);
        Site holder = cluster.sites.stream()
                .filter(site -> site.counter(Counter.UPLOAD_LEASE_HELD) > 0)
                .findAny()
                .orElseThrow();
        cluster.bucket.unmount(holder.host::equals);
        cluster.world.runFor(30 * SECOND);
        assertThat(holder.counter(Counter.UPLOAD_LEASE_HELD)).isZero();
        assertThat(total(Counter.UPLOAD_LEASE_HELD)).isOne();
    }

    private void awaitPositive(Counter counter) {
        for (int seconds = 0; seconds < 60 && total(counter) == 0; seconds++) {
            cluster.world.runFor(SECOND);
        }
        assertThat(total(counter)).as("%s", counter).isPositive();
    }
}
