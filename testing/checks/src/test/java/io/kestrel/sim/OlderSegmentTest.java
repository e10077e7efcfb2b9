package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One segment file is an older copy of itself, which begins in the middle of a tail that was later truncated. */
class OlderSegmentTest {
    private static final int SEGMENT = 16 << 10;

    private final Stage stage = new Stage(Plan.plain(3, SEGMENT));

    @Test
    void nodeDoesNotTakeAStaleCheckpointForCommittedOnTheWordOfALaterOne() {
        Member deposed = stage.leader();
        Tools.Pub burst = new Tools.Pub(stage.venue, 60, "burst", 250, 100);
        burst.go = false;
        stage.await("it is open", burst::isOpen);
        stage.await("a segment is nearly full", () -> stage.venue.chronicle.end() % SEGMENT > SEGMENT * 3 / 4);
        long stale = (stage.venue.chronicle.end() / SEGMENT + 1) * SEGMENT;
        stage.faults.partition(List.of(deposed.machine), Tools.hosts(stage.followers()), 1000 * SECOND);
        burst.go = true;
        stage.world.runFor(15 * MS);
        burst.program.kill();
        assertThat(deposed.state().durable()).isGreaterThan(stale);
        Folder backup = deposed.drive.folder().copy();

        stage.world.runFor(100 * MS);
        stage.faults.heal();
        stage.await("it is one segment further", () -> deposed.state().commit() > stale + SEGMENT);
        stage.damage.stop(deposed, false, "gets an older copy of a segment");
        deposed.drive.folder().restore(Holder.segmentName(stale), backup);
        stage.finish();
    }
}
