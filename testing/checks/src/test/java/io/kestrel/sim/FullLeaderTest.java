package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that waits for room gives way to a follower that would not have to, and otherwise stays. */
@ParameterizedClass
@ValueSource(ints = {3, 5})
class FullLeaderTest {
    private static final long UNTIL_HEALED = 1000 * SECOND;
    private static final int SEGMENT = 16 << 10;
    private static final int LEAST_BUDGET = 6;

    @Parameter
    int nodes;

    @Test
    void leaderThatCannotReachTheStoreGivesWayThoughAllBudgetsAreSmall() {
        Stage stage = cold(LEAST_BUDGET);

        stage.faults.troubleStore(List.of(stage.leader().machine), 1, 0, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderThatCannotReachTheStoreGivesWayThoughItReachesOnlyHalfOfItsFollowers() {
        Stage stage = cold(16);

        cutHalfOfTheFollowersOff(stage);
        stage.faults.troubleStore(List.of(stage.leader().machine), 1, 0, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderWhoseDiskIsFullGivesWayThoughItReachesOnlyHalfOfItsFollowers() {
        Stage stage = new Stage(Plan.plain(nodes, SEGMENT));

        cutHalfOfTheFollowersOff(stage);
        stage.faults.fillDisk(stage.leader(), 4L * SEGMENT, UNTIL_HEALED);

        requireReplacedOnce(stage);
    }

    @Test
    void leaderStaysIfThoseFollowersAreDead() {
        Stage stage = new Stage(Plan.plain(nodes, SEGMENT));
        int epochs = stage.venue.elections.count();

        stage.followers().subList(0, nodes / 2).forEach(Member::kill);
        stage.faults.fillDisk(stage.leader(), 4L * SEGMENT, UNTIL_HEALED);
        stage.world.runFor(20 * SECOND);

        assertThat(stage.venue.elections.count()).isEqualTo(epochs);
        assertThat(stage.leader().state().commit())
                .isEqualTo(stage.leader().state().durable());
    }

    /** The outage may leave the followers with room that the leader had yet to free. Only then does the leader give way, and only once. */
    @Test
    void storeThatIsSlowOrDownForAllMovesNoLeaderThatHasAsMuchRoomAsItsFollowers() {
        Stage stage = cold(LEAST_BUDGET);
        int epochs = stage.venue.elections.count();

        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 500 * MS, 30 * SECOND);
        stage.world.runFor(31 * SECOND);
        for (int outages = 1; leaderTrailsInAnOutage(stage, epochs); outages++) {
            assertThat(outages)
                    .as("outages in a row in which the leader trailed")
                    .isLessThan(5);
            epochs++;
        }
        stage.finish();
    }

    /** Requires one change of leader if a majority has recycled more than the leader, and otherwise none. */
    private boolean leaderTrailsInAnOutage(Stage stage, int epochs) {
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 10 * SECOND);
        stage.world.runFor(2 * SECOND);
        long oldest = stage.leader().state().oldest();
        long roomier = stage.followers().stream()
                .filter(follower -> follower.state().oldest() > oldest)
                .count();
        boolean trails = roomier > nodes / 2;
        assertThat(stage.venue.elections.count()).isEqualTo(epochs);

        long gainedBytes = stage.committedDuring(7 * SECOND);
        stage.world.runFor(3 * SECOND);

        assertThat(stage.venue.elections.count()).isEqualTo(trails ? epochs + 1 : epochs);
        if (trails) {
            assertThat(gainedBytes)
                    .as("what the old leader had no room for")
                    .isGreaterThan(stage.venue.plan.settings().segmentBytes() / 2);
        }
        return trails;
    }

    private Stage cold(int budgetSegments) {
        Stage stage = new Stage(Plan.cold(nodes, Plan.Retention.GO_COLD, TimeUnit.DAYS.toNanos(30), budgetSegments));
        stage.awaitSegments(10);
        return stage;
    }

    private void cutHalfOfTheFollowersOff(Stage stage) {
        stage.faults.partition(
                List.of(stage.leader().machine), Tools.hosts(stage.followers().subList(0, nodes / 2)), UNTIL_HEALED);
    }

    private static void requireReplacedOnce(Stage stage) {
        Member old = stage.leader();
        int epochs = stage.venue.elections.count();
        stage.venue.await(
                "another leads", 5 * SECOND, () -> stage.venue.leader().orElse(old) != old);

        for (int i = 0; i < 4; i++) {
            assertThat(stage.committedDuring(SECOND)).isGreaterThan(SEGMENT);
        }
        assertThat(stage.venue.elections.count()).isEqualTo(epochs + 1);
        stage.finish();
    }
}
