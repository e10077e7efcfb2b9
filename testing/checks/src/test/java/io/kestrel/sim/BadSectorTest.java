package io.kestrel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.log.Counter;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One sector of a follower's disk fails to read until it is written again. */
class BadSectorTest {
    private static final int SEGMENT = 16 << 10;

    private final Stage stage = new Stage(Plan.plain(3, SEGMENT));
    private final Member member = stage.followers().getFirst();

    /** The log ends in segment 6, and segment 7 is a spare. */
    @ParameterizedTest
    @CsvSource({"7, 1024", "6, 0", "5, 5000", "ballot, 0", "ballot, 512", "start, 0"})
    void nodeStartsAndRejoins(String file, int offset) {
        stage.await("segment 6 is begun", () -> member.state().durable() > 6L * SEGMENT + 1000);
        stage.damage.stop(member, false, "has a bad sector");
        member.drive.spoilSector(
                file.length() == 1 ? Holder.segmentName(Long.parseLong(file) * SEGMENT) : file, offset);

        member.start();

        assertThat(member.isRunning()).isTrue();
        stage.finish();
    }

    /** A sector holds four seals, and the second one named here is still being filled. */
    @ParameterizedTest
    @CsvSource({"512, true", "3584, false"})
    void sealsInABadBlockAreFetchedAgain(int offset, boolean restarts) {
        String file = "0000000000000000.imprints";
        Stage cold = new Stage(Tools.withScrub(Plan.cold(3, Plan.Retention.GO_COLD), 0, true));
        Member spoilt = cold.followers().getFirst();
        cold.await("30 segments are sealed", () -> spoilt.count(Counter.SEALED_END) == 30L * SEGMENT);
        spoilt.drive.spoilSector(file, offset);
        cold.awaitSegments(4);
        cold.gateway.finish();
        if (restarts) {
            spoilt.kill();
            spoilt.start();
        }
        cold.world.runFor(3 * World.SECOND);

        byte[] sound = cold.leader().drive.folder().syncedBytes(file);
        assertThat(spoilt.drive.folder().syncedBytes(file)).isEqualTo(sound);
        spoilt.kill();
        Program tool = spoilt.machine.start("verify");
        DigestCatalog catalog = new DigestCatalog(
                spoilt.drive.mount(tool),
                tool.host().memory(),
                cold.venue.plan.settings().geometry());
        assertThat(catalog.get((long) offset / SegmentDigest.BYTES * SEGMENT)).isNotNull();
    }

    @Test
    void recordsOfABadBlockThatNoNodeHasAreMadeBlank() {
        String file = "0000000000000000.imprints";
        Stage cold = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        cold.awaitSegments(25);
        cold.gateway.finish();
        Member spoilt = cold.followers().getFirst();
        cold.venue.members.forEach(each -> each.drive.folder().overwrite(file, 0, new byte[SegmentDigest.BYTES]));
        spoilt.kill();
        spoilt.drive.spoilSector(file, 0);

        spoilt.start();
        cold.world.runFor(3 * World.SECOND);

        assertThat(spoilt.drive.folder().syncedBytes(file))
                .isEqualTo(cold.leader().drive.folder().syncedBytes(file));
    }

    /** Five segments are sealed, so the second sector is partly in use, and the last not at all. */
    @ParameterizedTest
    @CsvSource({"896, true", "896, false", "3584, true", "3584, false"})
    void damageWhereNoSealIsYetIsMadeBlank(int offset, boolean isUnreadable) {
        String file = "0000000000000000.imprints";
        stage.await("five segments are sealed", () -> member.count(Counter.SEALED_END) == 5L * SEGMENT);
        stage.gateway.finish();
        stage.world.runFor(World.SECOND);
        member.kill();
        if (isUnreadable) {
            member.drive.spoilSector(file, offset);
        } else {
            member.drive.folder().overwrite(file, offset, new byte[] {1});
        }

        member.start();
        stage.world.runFor(3 * World.SECOND);

        member.kill();
        Program tool = member.machine.start("verify");
        DigestCatalog catalog = new DigestCatalog(
                member.drive.mount(tool),
                tool.host().memory(),
                stage.venue.plan.settings().geometry());
        assertThat(catalog.firstDamaged()).isEmpty();
        assertThat(member.drive.folder().syncedBytes(file))
                .isEqualTo(stage.leader().drive.folder().syncedBytes(file));
    }

    @Test
    void sealingGoesOnPastABadBlockOfSeals() {
        stage.await("a segment is sealed", () -> member.count(Counter.SEALED_END) == SEGMENT);
        member.drive.spoilSector("0000000000000000.imprints", 0);

        stage.await("more are sealed", () -> member.count(Counter.SEALED_END) > 6L * SEGMENT);

        stage.finish();
    }
}
