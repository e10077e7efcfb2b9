package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Event.Kind;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway need poll only once in {@code gateway_timeout}, whatever the nodes go through. Client 2 dies, and must still be reported. */
class SlowPollerTest {
    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final List<Event> events = StreamEventsTest.listen(rig);
    private final Sender doomed = new Sender(rig, rig.outside, 2).awaitOpen();
    private final Program relay = rig.outside.start("relay");

    @ParameterizedTest
    @CsvSource({
        "1500, 13000, false",
        "2800, 13000, false",
        "2800, 13990, false",
        "2800, 13000, true",
        "2000, 5000, true"
    })
    void outageOfTheNetworkSilencesOnlyTheDead(int gapMs, int outageMs, boolean isRelayed) {
        pollEvery(gapMs, isRelayed ? relayedGateway() : new Sender(rig, rig.outside, 1).awaitOpen());

        rig.fabric.setWeather(new Weather(1, 0, 0, 0, 0));
        doomed.program.kill();
        rig.world.runFor(outageMs * MS);
        rig.fabric.setWeather(new Weather(0, 0, 0, 0, 0));

        assertOnlyTheDeadIsSilent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2800})
    void leaderThatHasJustStartedOnAnEmptyDiskSilencesOnlyTheDead(int gapMs) {
        pollEvery(gapMs, new Sender(rig, rig.outside, 1).awaitOpen());
        int wiped = rig.follower();

        doomed.program.kill();
        rig.programs[wiped].kill();
        rig.drives.get(wiped).replace(new Folder(rig.world));
        rig.start(wiped);
        rig.await("it has caught up", () -> rig.hasStanding(wiped));
        rig.handLeadTo(wiped);

        assertOnlyTheDeadIsSilent();
    }

    @ParameterizedTest
    @CsvSource({"2000, false", "2800, false", "2000, true", "2800, true"})
    void newLeaderWhoseCallIsStuckInARelaySilencesOnlyTheDead(int gapMs, boolean oldOneLives) {
        pollEvery(gapMs, relayedGateway());

        rig.world.runFor(100 * MS);
        relay.pause();
        doomed.program.kill();
        if (oldOneLives) {
            rig.handLeadTo(rig.follower());
        } else {
            rig.programs[rig.leader()].kill();
        }

        assertOnlyTheDeadIsSilent();
    }

    private void pollEvery(int gapMs, Sender gateway) {
        // A young node makes allowances.
        rig.world.runFor(10 * SECOND);
        gateway.publish(1);
        gateway.program.tasks().forEach(task -> task.afterEachCycle(() -> task.hold(gapMs * MS)));
        rig.world.runFor((gapMs + 5) * MS);
    }

    private Sender relayedGateway() {
        long address = rig.outside.address(8000);
        relay.run(new Forwarder(
                relay.host(),
                relay.host().networks().get(),
                () -> rig.cluster,
                rig.key(Grant.Role.FORWARD, 0),
                address));
        Sender gateway = new Sender(
                rig, rig.cluster.publishingThrough(address), rig.outside, rig.key(Grant.Role.PUBLISH, 1), 1, false);
        rig.await("it is relayed", gateway.connection::isRelayed);
        return gateway;
    }

    private void assertOnlyTheDeadIsSilent() {
        rig.world.runFor(13 * SECOND);
        assertThat(events)
                .filteredOn(event -> event.kind() == Kind.SILENT)
                .map(Event::client)
                .containsExactly(2);
    }
}
