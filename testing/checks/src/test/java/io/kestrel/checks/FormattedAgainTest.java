package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers run on while every node is emptied and formatted with the same cluster file. */
class FormattedAgainTest extends LossScenario {
    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void subscribersAreToldWhetherTheNewStreamIsShorterOrLonger(int count) {
        begin(1, false);

        requireReadersAreTold(count);
    }

    @Test
    void subscribersThatHaveSeenALossAcceptedAreToldOfTheNewStream() {
        begin(1, false);
        writer.program.kill();
        acceptTheLossOfEveryDisk();
        writer = cluster.writer(3).publish(100);

        requireReadersAreTold(1);
    }

    @Test
    void subscribersOutwaitALongOutage() {
        begin(1, false);
        List<Reader> readers = readToTheEnd();
        cluster.sites.forEach(Site::kill);
        cluster.world.runFor(10 * SECOND);

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(10 * SECOND);

        long last = writer.publish(1).acknowledged.lastKey();
        assertThat(readers).allMatch(reader -> reader.awaitOrError(last).error == null);
    }

    private void requireReadersAreTold(int newMessages) {
        List<Reader> readers = readToTheEnd();
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.forgetStream();

        cluster.writer(2).publish(newMessages);

        cluster.world.runFor(10 * SECOND);
        assertThat(readers)
                .extracting(reader -> String.valueOf(reader.error))
                .allMatch(error -> error.contains("formatted again"));
        assertThat(readers).allMatch(reader -> reader.delivered.equals(writer.acknowledged));
    }

    private List<Reader> readToTheEnd() {
        From from = From.position(writer.acknowledged.firstKey());
        List<Reader> readers = cluster.readersOnEveryPath(from);
        readers.forEach(reader -> reader.awaitOrError(writer.acknowledged.lastKey()));
        return readers;
    }
}
