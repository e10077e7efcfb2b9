package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.sim.check.Holder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub gets round an archive that is large for its pace, however often the node is restarted. */
class ScrubScenarioTest {
    private static final int SEGMENT = 16 << 10;

    private final Stage stage = new Stage(Tools.withScrub(Plan.plain(3, SEGMENT), SEGMENT, true));
    private final Member member = stage.followers().getFirst();

    @Test
    void rotFromWhileTheNodeWasDownIsFoundAtOnce() {
        stopAndRot();

        member.start();

        stage.await("it is repaired", () -> member.count(Counter.REPAIRED_STRIDES) > 0);
    }

    @Test
    void nodeThatIsRestartedMoreOftenThanARoundTakesStillGetsRound() {
        stopAndRot();
        stage.faults.slowReads(member, 60 * MS, 1000 * SECOND);

        for (int life = 0; life < 10 && member.count(Counter.DAMAGED_STRIDES) == 0; life++) {
            member.kill();
            member.start();
            stage.world.runFor(3 * SECOND);
        }

        assertThat(member.count(Counter.DAMAGED_STRIDES)).isPositive();
    }

    @Test
    void moreDamageThanTheNodeCanListIsRepairedInOneRound() {
        for (int i = 0; i < 20; i++) {
            stage.awaitSegments(25);
        }
        stage.gateway.finish();
        stage.world.runFor(100 * MS);
        member.kill();
        stage.damage.cutSegment(member, 10 * SEGMENT, true, false);
        LongStream.range(11, 490).forEach(index -> member.drive.folder().lose(Holder.segmentName(index * SEGMENT)));

        member.start();

        stage.venue.await("all is repaired", 60 * SECOND, () -> member.count(Counter.REPAIRED_STRIDES) >= 4 * 480);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 290, 400})
    void holeOnEveryNodeHoldsUpNoOtherRepair(int rotten) {
        stopWithAHoleOnEveryNode();
        stage.damage.flipBit(member, (long) rotten * SEGMENT + 100);

        stage.venue.members.forEach(Member::start);

        stage.venue.await("it is repaired", 40 * SECOND, () -> member.count(Counter.REPAIRED_STRIDES) > 0);
    }

    private void stopWithAHoleOnEveryNode() {
        for (int i = 0; i < 17; i++) {
            stage.awaitSegments(25);
        }
        stage.gateway.finish();
        stage.world.runFor(100 * MS);
        for (Member each : stage.venue.members) {
            each.kill();
            stage.damage.cutSegment(each, 10 * SEGMENT, true, false);
            LongStream.range(11, 290).forEach(index -> each.drive.folder().lose(Holder.segmentName(index * SEGMENT)));
        }
    }

    private void stopAndRot() {
        stage.awaitSegments(30);
        stage.awaitSegments(30);
        stage.gateway.finish();
        stage.world.runFor(100 * MS);
        member.kill();
        stage.damage.flipBit(member, 45L * SEGMENT + 100);
    }
}
