package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that is formatted again uses the same positions for another stream, and nobody takes the one for the other. */
class StreamIdTest extends LossScenario {
    @Test
    void formattingDrawsANewIdAndAnAcceptedLossKeepsIt() {
        begin(1, false);
        long first = site(0).state().streamId();
        List.of(site(1), site(2)).forEach(Site::wipe);
        site(2).start();
        flag(1);
        cluster.writer(2).publish(1);
        cluster.world.runFor(SECOND);
        assertThat(cluster.sites).allMatch(site -> site.state().streamId() == first);

        formatAgain();

        assertThat(cluster.writer(3).publish(1).acknowledged.firstKey()).isLessThan(Disaster.SEGMENT_BYTES);
        assertThat(site(0).state().streamId()).isPositive().isNotEqualTo(first);
    }

    @Test
    void publisherOfTheFirstStreamIsEndedAndGetsNothingIntoTheSecond() {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        writer.send(5, 10);

        formatAgain();

        cluster.await(
                "it is ended", () -> writer.publisher.state() == Publisher.State.LOST && writer.failures.size() == 5);
        assertThat(writer.failures).as("they may be in the first stream").noneMatch(failure -> failure.isRefusal());
        Writer next = cluster.writer(1).publish(1);
        assertThat(cluster.reader(From.START).awaitOrError(next.acknowledged.lastKey()).delivered)
                .isEqualTo(next.acknowledged);
    }

    @Test
    void runningSubscribersAreToldAtOnceOnEveryPath() {
        begin(1, false);
        List<Reader> readers = cluster.readersOnEveryPath(From.LIVE);
        cluster.world.runFor(SECOND);

        formatAgain();
        cluster.world.runFor(3 * SECOND);

        assertThat(readers).allSatisfy(reader -> assertThat(reader.error).contains("formatted again"));
    }

    /** A gateway that sends messages of one size gets the same positions in both streams. */
    @Test
    void subscriberThatSavedItsStreamsIdIsNotGivenTheSecondStreamAtItsPosition() {
        begin(1, false);
        long first = site(0).state().streamId();
        formatAgain();
        long position = cluster.writer(2).publish(10).acknowledged.lastKey();
        List<Long> delivered = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        Program program = cluster.outside.start("subscriber");
        program.mayDieOf(failure -> errors.add(failure.getMessage()) && failure instanceof KestrelException);

        Rig.subscribe(
                        program,
                        cluster.cluster,
                        cluster.key(Grant.Role.SUBSCRIBE, 0),
                        From.position(position),
                        Subscriber.Options.DEFAULTS,
                        message -> delivered.add(message.position()))
                .keepToStream(first);
        cluster.world.runFor(SECOND);

        assertThat(delivered).isEmpty();
        assertThat(errors).singleElement().asString().contains("formatted again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void folderOfTheFirstStreamNeitherLeadsNorJoinsTheSecond(boolean keepsItsWitness) {
        begin(1, false);
        for (int election = 0; election < 3; election++) {
            cluster.sites.forEach(Site::start);
            writer.publish(300);
        }
        writer.program.kill();
        cluster.world.runFor(SECOND);
        site(2).kill();
        long first = site(2).state().streamId();
        Folder old = site(2).backUp();
        Machine.Uptime host = site(2).host.uptime();
        formatAgain();
        Writer second = cluster.writer(2).publish(100);
        cluster.world.runFor(SECOND);

        site(2).comeBackWith(old);
        if (keepsItsWitness) {
            site(2).host.resume(host);
        }
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);

        assertThat(second.publish(100).failures).isEmpty();
        assertThat(cluster.reader(From.START).awaitOrError(second.acknowledged.lastKey()).delivered)
                .isEqualTo(second.acknowledged);
        assertThat(site(2).state().streamId()).isEqualTo(first);
        assertThat(site(2).state().leader()).isNegative();
        assertThat(cluster.trace).anyMatch(line -> line.contains("Refusing node 2: its folder is of stream"));
    }

    private void formatAgain() {
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.forgetStream();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }
}
