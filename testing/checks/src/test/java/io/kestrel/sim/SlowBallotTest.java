package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One disk of a bare majority takes many election timeouts for each write. All times are virtual. */
class SlowBallotTest {
    private final Stage stage = new Stage(3);
    private final Member leader = stage.leader();
    private final Member slow = stage.followers().getFirst();
    private final Member other = stage.followers().getLast();

    @ParameterizedTest
    @ValueSource(longs = {200, 800, 2500})
    void electionTakesAFewWrites(long writeMs) {
        slow.drive.delayWritesBy(writeMs * MS);

        leader.kill();

        requireCommitWithin(6 * writeMs * MS + SECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 700, 2500})
    void rebootedNodeIsAdmittedWithoutUnseatingTheLeader(long writeMs) {
        slow.drive.delayWritesBy(writeMs * MS);
        other.losePower();

        other.start();

        stage.venue.await("it is admitted", 12 * writeMs * MS, other::hasStanding);
        assertThat(leader.count(Counter.QUORUMS_LOST)).isZero();
        requireCommitWithin(6 * writeMs * MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 800})
    void clusterComesBackFromAPowerLoss(long writeMs) {
        stage.venue.members.forEach(Member::losePower);
        stage.venue.members.forEach(Member::start);

        slow.drive.delayWritesBy(writeMs * MS);

        requireCommitWithin(12 * writeMs * MS + SECOND);
    }

    private void requireCommitWithin(long limitNs) {
        int epoch = stage.venue.elections.latestEpoch();
        boolean needsElection = stage.venue.leader().isEmpty();
        long end = stage.venue.chronicle.end();
        stage.venue.await(
                "a leader commits",
                limitNs,
                () -> stage.venue.leader().isPresent()
                        && (!needsElection || stage.leader().state().epoch() > epoch)
                        && stage.leader().state().commit() > end);
        slow.drive.delayWritesBy(0);
        stage.finish();
    }
}
