package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What was published between two accepted losses is still in the stream. */
class TwoLossesTest extends LossScenario {
    @Test
    void subscriberAtAPlaceOfTheFirstLossIsSentToWhatFollowedThat() {
        begin(1, true);
        writer.publish(300);
        long lost = writer.acknowledged.lastKey();
        writer.program.kill();
        acceptTheLossOfEveryDisk();
        long between = site(0).state().history();
        cluster.writer(2).publish(400).program.kill();
        cluster.world.runFor(World.SECOND);
        acceptTheLossOfEveryDisk();
        assertThat(site(0).state().history()).isGreaterThan(between);

        for (From from : List.of(From.position(lost), new From(From.Kind.NUMBER, 400))) {
            assertThat(cluster.new Reader(cluster.outside, from, List.of(cluster.cluster.feedAddress(0)))
                            .awaitOrError(lost)
                            .error)
                    .contains("go on from position " + between + " ");
        }
    }
}
