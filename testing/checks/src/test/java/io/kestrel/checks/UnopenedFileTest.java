package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnopenedFileTest extends LossScenario {
    @Test
    void segmentThatCannotBeOpenedForAWhileIsNotDamagedAndStopsNoNode() {
        begin(1, false);
        long last = writer.publish(400).acknowledged.lastKey();

        site(0).drive.refuseToOpen(Segments.name(Disaster.SEGMENT_BYTES));
        Disaster.Reader reader =
                cluster.new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(0)));
        cluster.world.runFor(3 * World.SECOND);
        site(0).drive.refuseToOpen(null);

        assertThat(site(0).runs()).as(site(0).lastWords).isTrue();
        assertThat(site(0).counter(Counter.DAMAGED_STRIDES)).isZero();
        assertThat(reader.awaitOrError(last).delivered).isEqualTo(writer.acknowledged);
    }
}
