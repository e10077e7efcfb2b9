package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A subscriber is not told early that it is behind, though the nodes' clocks lose time against its own. All times are virtual. */
class DriftingAgeTest {
    private static final long BEHIND_AFTER_NS = 200 * MS;
    private static final long FAR_NS = 80 * MS;
    /** A minute of this is ten minutes of a poor crystal's drift. */
    private static final double SLOW_DRIFT = 0.0009;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 1000 * MS).toBuilder()
            .behindAfterNs(BEHIND_AFTER_NS)
            .build());
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    @Test
    void distantSubscriberIsNotToldEarly() {
        assertThat(seenAfterDrift(distantSubscriber(), 0)).containsExactly("message");
    }

    @Test
    @KnownIssue("wrong-870")
    void distantSubscriberIsNotToldEarlyAfterItsSourcesClockHasLostTime() {
        assertThat(seenAfterDrift(distantSubscriber(), SLOW_DRIFT)).containsExactly("message");
    }

    @Test
    void subscriberOfADistantNodeIsNotToldEarly() {
        assertThat(seenAfterDrift(subscriberOfADistantNode(), 0)).containsExactly("message");
    }

    @Test
    @KnownIssue("wrong-870")
    void subscriberOfADistantNodeIsNotToldEarlyAfterTheLeadersClockHasLostTime() {
        assertThat(seenAfterDrift(subscriberOfADistantNode(), SLOW_DRIFT)).containsExactly("message");
    }

    @Test
    @KnownIssue("wrong-871")
    void subscriberIsNotToldEarlyThoughItsSourcesClockLosesMuchTimeBetweenTwoAnswers() {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(rig.leader()));
        rig.hosts.get(rig.leader()).slowBootClock(0.08);
        reader.program.pause();
        rig.world.runFor(400 * MS);

        assertThat(seenOfAMessageThatIsNearlyStale(reader)).containsExactly("message");
    }

    @Test
    @KnownIssue("wrong-871")
    void subscriberIsNotToldEarlyAfterDriftThoughItsPathHasGrownLonger() {
        Machine host = rig.fabric.addMachine();
        Notices reader = new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));
        rig.moveAway(host, FAR_NS);

        assertThat(seenAfterDrift(reader, SLOW_DRIFT)).containsExactly("message");
    }

    @Test
    void subscriberIsNotToldEarlyAfterAPauseInWhichLittleTimeIsLost() {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(rig.leader()));
        rig.hosts.get(rig.leader()).slowBootClock(SLOW_DRIFT);
        reader.program.pause();
        rig.world.runFor(400 * MS);

        assertThat(seenOfAMessageThatIsNearlyStale(reader)).containsExactly("message");
    }

    private Notices distantSubscriber() {
        Machine host = rig.fabric.addMachine();
        rig.moveAway(host, FAR_NS);
        return new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));
    }

    private Notices subscriberOfADistantNode() {
        int follower = (rig.leader() + 1) % Rig.NODES;
        rig.moveAway(rig.hosts.get(follower), FAR_NS);
        // The follower has then never known its leader to be near.
        rig.handLeadTo((follower + 1) % Rig.NODES);
        rig.world.runFor(SECOND);
        return new Notices(rig, rig.hosts.get(follower), rig.cluster.feedAddress(follower));
    }

    private List<String> seenAfterDrift(Notices reader, double lag) {
        rig.hosts.get(rig.leader()).slowBootClock(lag);
        rig.world.runFor(60 * SECOND);
        for (int i = 0; i < 20; i++) {
            seenOfAMessageThatIsNearlyStale(reader);
            // An odd gap, so that the messages meet every part of the time between two heartbeats.
            rig.world.runFor(147 * MS);
        }
        return reader.seen.stream().distinct().toList();
    }

    private List<String> seenOfAMessageThatIsNearlyStale(Notices reader) {
        reader.program.pause();
        sender.offer();
        rig.world.runFor(BEHIND_AFTER_NS - 10 * MS);
        reader.program.resume();
        return reader.awaitMessage();
    }
}
