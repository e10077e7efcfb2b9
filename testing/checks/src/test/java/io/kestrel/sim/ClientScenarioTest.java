package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients that misbehave, or that all come at once. All times are virtual. */
class ClientScenarioTest {
    private final Stage stage = new Stage(3);
    private final Venue venue = stage.venue;

    @Test
    void newerProcessFencesTheOlderWhichIsTold() {
        Gateway newer = Gateway.start(venue, stage.leader().machine, stage.gateway.load, Via.AUTO);

        stage.await("the older is told", () -> stage.gateway.desks.getFirst().state() == Publisher.State.FENCED);

        stage.finish();
        assertThat(newer.desks.getFirst().state()).isEqualTo(Publisher.State.OPEN);
    }

    @Test
    void whileCommitsAreSlowGatewaysThatAllWantMoreGetLikeShares() {
        stage.gateway.stop(true);
        List<Gateway> busy = IntStream.range(2, 62)
                .mapToObj(client -> new Gateway.Load(client, 1, false, 10 * MS, 100, 0, 60 * SECOND))
                .map(load -> Gateway.start(venue, venue.clientHosts.getFirst(), load, Via.UDP))
                .toList();
        venue.members.forEach(member -> stage.faults.slowDisk(member, 20 * MS, 60 * SECOND));
        venue.world.runFor(SECOND);
        long from = venue.chronicle.end();

        venue.world.runFor(3 * SECOND);

        LongSummaryStatistics shares = busy.stream()
                .mapToLong(gateway -> venue.chronicle.entries(gateway.load.firstClient()).stream()
                        .filter(entry -> entry.position() >= from)
                        .count())
                .summaryStatistics();
        assertThat(shares.getMin()).isGreaterThan(shares.getMax() / 4);
    }

    @Test
    void whileCommitsAreSlowABusyGatewayGetsSeveralWindowsIntoTheLog() {
        Stage slow = new Stage(Plan.plain(3, 256 << 10));
        int windowBytes = slow.venue.plan.settings().sessionWindowBytes();
        slow.gateway.stop(true);
        Gateway.Load load = new Gateway.Load(2, 1, false, MS, 100, 0, 5 * SECOND);
        Gateway busy = Gateway.start(slow.venue, slow.venue.clientHosts.getFirst(), load, Via.UDP);
        slow.await("it is served", () -> busy.acknowledged() > 0);
        Member leader = slow.leader();
        slow.followers().forEach(follower -> slow.faults.slowDisk(follower, 3600 * SECOND, SECOND));

        slow.world.runFor(200 * MS);

        assertThat(leader.state().durable() - leader.state().commit()).isGreaterThan(2L * windowBytes);
    }

    @Test
    void fourHundredGatewaysComeBackAtOnceAndRetryAcrossAFailOver() {
        List<Gateway.Load> loads = IntStream.range(100, 500)
                .mapToObj(client -> new Gateway.Load(client, 1, false, 50 * MS, 2, 0.3, 5 * SECOND))
                .toList();
        List<Gateway> old = startAll(loads);
        old.forEach(gateway -> gateway.stop(false));
        stage.leader().kill();

        List<Gateway> fresh = startAll(loads);

        stage.finish();
        assertThat(fresh).allMatch(gateway -> gateway.desks.getFirst().state() == Publisher.State.OPEN);
        assertThat(stage.world.count(Mark.ACKNOWLEDGED_AS_DUPLICATE)).isPositive();
    }

    @Test
    void publishersThatScribbleOnTheirMemoryHarmNobodyElse() {
        int epochs = venue.elections.count();
        for (int i = 0; i < 20; i++) {
            Program scribbler = Scribbler.start(venue, stage.leader().machine);
            assertThat(stage.committedDuring(80 * MS)).isPositive();
            scribbler.kill();
        }

        stage.finish();
        assertThat(venue.count(Counter.SESSIONS_EXPELLED)).isPositive();
        assertThat(venue.elections.count()).isEqualTo(epochs);
    }

    @Test
    void stalledSubscriberIsToldThatItFellBehindAndResumesFromTheArchive() {
        Reader reader = Reader.start(venue, stage.leader().machine, From.LIVE, Subscriber.Options.DEFAULTS);
        stage.await("it reads shared memory", () -> reader.via() == Via.SHM);

        reader.program.pause();
        stage.awaitSegments(2 * venue.plan.settings().terms());
        reader.program.resume();

        stage.finish();
        assertThat(stage.world.count(Mark.SUBSCRIBER_FELL_BEHIND)).isEqualTo(1);
        assertThat(stage.world.count(Mark.SUBSCRIBER_CAUGHT_UP)).isEqualTo(1);
    }

    @Test
    void subscriberThatStallsOnASlowStreamIsToldByAge() {
        stage.gateway.stop(true);
        Gateway.Load trickle = new Gateway.Load(2, 1, false, 100 * MS, 1, 0, 5 * SECOND);
        Gateway.start(venue, venue.clientHosts.getFirst(), trickle, Via.UDP);
        Reader reader = Reader.start(venue, stage.leader().machine, From.LIVE, Subscriber.Options.DEFAULTS);
        stage.await("it reads shared memory", () -> reader.via() == Via.SHM);

        reader.program.pause();
        assertThat(stage.committedDuring(3 * SECOND))
                .isBetween(1L, 2L * venue.plan.settings().segmentBytes());
        reader.program.resume();

        stage.finish();
        assertThat(stage.world.count(Mark.SUBSCRIBER_FELL_BEHIND)).isEqualTo(1);
        assertThat(stage.world.count(Mark.SUBSCRIBER_CAUGHT_UP)).isEqualTo(1);
    }

    private List<Gateway> startAll(List<Gateway.Load> loads) {
        List<Gateway> gateways = loads.stream()
                .map(load -> Gateway.start(venue, stage.world.oneOf(venue.clientHosts), load, Via.UDP))
                .toList();
        stage.await("all are served", () -> gateways.stream().allMatch(gateway -> gateway.acknowledged() > 0));
        return gateways;
    }
}
