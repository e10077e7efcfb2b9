package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A rebooted node wins a unanimous election, and must hear from every voter before it counts itself. */
class RecoveringLeaderTest {
    private static final long LONG = 1000 * SECOND;

    private final Stage stage = new Stage(3);

    @Test
    void winnerThatLosesOneVoterAtOnceGivesWayToTheTwoInGoodStanding() {
        Member rebooted = stage.leader();
        List<Member> others = stage.followers();
        stage.gateway.program.pause();
        // A marker follows the last commit by 20 ms. A leader that loses that one, and its followers not, cannot win.
        stage.world.runFor(60 * MS);
        assertThat(others)
                .allMatch(other -> other.state().durable() == rebooted.state().durable());
        Faults apart = new Faults(stage.venue);
        apart.partition(List.of(others.getFirst().machine), List.of(others.getLast().machine), LONG);
        boolean[] won = {false};
        stage.venue.aim((moment, member) -> {
            if (moment == Moment.ELECTED && member == rebooted && !won[0]) {
                won[0] = true;
                stage.faults.partition(List.of(rebooted.machine), List.of(others.getFirst().machine), LONG);
            }
        });
        rebooted.losePower();
        rebooted.start();
        stage.await("it wins", () -> won[0]);
        stage.venue.aim(null);
        apart.heal();
        stage.gateway.program.resume();

        stage.awaitService();
        stage.finish();
    }
}
