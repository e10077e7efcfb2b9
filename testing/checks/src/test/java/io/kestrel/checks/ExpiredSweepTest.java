package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.From;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiredSweepTest {
    /** A reader by itself takes a second to be sure. It used to wait for the relay's sweep to stall first, and then perhaps for another. */
    @Test
    void relaysSweepDoesNotPutOffTheNewsThatAPlaceHasExpired() {
        Disaster venue = new Disaster(1, 3, false, 3600 * SECOND);
        Disaster.Writer writer = venue.writer(1).publish(100);
        Disaster.Reader reader = venue.new Reader(venue.relayHost, From.START, List.of());
        reader.awaitOrError(writer.acknowledged.lastKey()).program.pause();
        writer.publish(2000);
        venue.fabric.machines().forEach(machine -> machine.sleep(7200 * SECOND));
        long end = venue.writer(2).publish(2000).acknowledged.lastKey();
        venue.await(
                "it has expired",
                () -> venue.sites.stream().allMatch(site -> site.state().oldest() > reader.delivered.lastKey()));
        long resumedNs = venue.world.nowNs();

        reader.program.resume();

        assertThat(reader.awaitOrError(end).error).contains("has expired");
        assertThat(venue.world.nowNs() - resumedNs).isLessThan(2 * SECOND);
    }
}
