package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A notice of falling behind is never late, and is early by no more than the question's delay plus the source's drift
 * since. Each case tries messages just outside both ends of that range. All times are virtual.
 */
class DriftingAgeTest {
    private static final long BEHIND_AFTER_NS = 200 * MS;
    private static final long FAR_NS = 80 * MS;
    /** A minute of this is ten minutes of a poor crystal's drift. */
    private static final double SLOW_DRIFT = 0.0009;

    /** Ages here count from the offer, which the commit follows by less than this. */
    private static final long MARGIN_NS = 10 * MS;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 1000 * MS).toBuilder()
            .behindAfterNs(BEHIND_AFTER_NS)
            .build());
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    @ParameterizedTest
    @ValueSource(doubles = {0, SLOW_DRIFT, -SLOW_DRIFT})
    void distantSubscriberIsToldInTimeAndEarlyByNoMoreThanItsQuestionsDelay(double lag) {
        requireLimitAfterDrift(distantSubscriber(), lag);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, SLOW_DRIFT, -SLOW_DRIFT})
    void subscriberOfADistantNodeIsToldInTimeAndEarlyByNoMoreThanThatNodesDelay(double lag) {
        requireLimitAfterDrift(subscriberOfADistantNode(), lag);
    }

    @Test
    void limitHoldsAfterDriftThoughThePathHasGrownLonger() {
        Machine host = rig.fabric.addMachine();
        Notices reader = new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));
        rig.moveAway(host, FAR_NS);

        requireLimitAfterDrift(reader, SLOW_DRIFT);
    }

    @ParameterizedTest
    @ValueSource(doubles = {SLOW_DRIFT, 0.08})
    void subscriberIsToldInTimeAndEarlyByNoMoreThanItsSourcesClockHasLostSinceItAsked(double lag) {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(rig.leader()));
        rig.hosts.get(rig.leader()).slowBootClock(lag);
        long silenceNs = 400 * MS;

        assertThat(seenOfAMessage(reader, silenceNs, BEHIND_AFTER_NS - (long) (lag * silenceNs) - MARGIN_NS))
                .containsExactly("message");
        assertThat(seenOfAMessage(reader, silenceNs, BEHIND_AFTER_NS + MARGIN_NS))
                .containsExactly("behind", "message");
    }

    @Test
    void subscriberWhoseAnswersAloneAreSlowIsToldNeitherLateNorEarly() {
        Machine host = rig.fabric.addMachine();
        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        rig.tap(datagram -> {
            if (Address.ip(datagram.to()) == Address.ip(host.address(0))) {
                rig.fabric.deliver(datagram, FAR_NS);
            }
        });
        Notices reader = new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));

        requireLimit(reader, 0);
    }

    @Test
    @KnownIssue("wrong-870")
    void distantSubscriberIsNotToldEarly() {
        requireNoEarlyNoticeAfterDrift(distantSubscriber(), 0);
    }

    @Test
    @KnownIssue("wrong-870")
    void distantSubscriberIsNotToldEarlyAfterItsSourcesClockHasLostTime() {
        requireNoEarlyNoticeAfterDrift(distantSubscriber(), SLOW_DRIFT);
    }

    @Test
    void subscriberOfADistantNodeIsNotToldEarly() {
        requireNoEarlyNoticeAfterDrift(subscriberOfADistantNode(), 0);
    }

    @Test
    @KnownIssue("wrong-870")
    void subscriberOfADistantNodeIsNotToldEarlyAfterTheLeadersClockHasLostTime() {
        requireNoEarlyNoticeAfterDrift(subscriberOfADistantNode(), SLOW_DRIFT);
    }

    @Test
    @KnownIssue("wrong-871")
    void subscriberIsNotToldEarlyThoughItsSourcesClockLosesMuchTimeBetweenTwoAnswers() {
        Notices reader = new Notices(rig, rig.fabric.addMachine(), rig.cluster.feedAddress(rig.leader()));
        rig.hosts.get(rig.leader()).slowBootClock(0.08);

        assertThat(seenOfAMessage(reader, 400 * MS, BEHIND_AFTER_NS - MARGIN_NS))
                .containsExactly("message");
    }

    @Test
    @KnownIssue("wrong-871")
    void subscriberIsNotToldEarlyAfterDriftThoughItsPathHasGrownLonger() {
        Machine host = rig.fabric.addMachine();
        Notices reader = new Notices(rig, host, rig.cluster.feedAddress(rig.leader()));
        rig.moveAway(host, FAR_NS);

        requireNoEarlyNoticeAfterDrift(reader, SLOW_DRIFT);
    }

    private void requireNoEarlyNoticeAfterDrift(Notices reader, double lag) {
        rig.hosts.get(rig.leader()).slowBootClock(lag);
        rig.world.runFor(60 * SECOND);
        requireLimit(reader, 0);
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

    private void requireLimitAfterDrift(Notices reader, double lag) {
        rig.hosts.get(rig.leader()).slowBootClock(lag);
        rig.world.runFor(60 * SECOND);
        requireLimit(reader, FAR_NS / 2);
    }

    private void requireLimit(Notices reader, long questionDelayNs) {
        for (int i = 0; i < 20; i++) {
            assertThat(seenOfAMessage(reader, 0, BEHIND_AFTER_NS - questionDelayNs - MARGIN_NS))
                    .containsExactly("message");
            assertThat(seenOfAMessage(reader, 0, BEHIND_AFTER_NS + MARGIN_NS)).containsExactly("behind", "message");
        }
    }

    /** The reader is stopped for the silence before the message is offered, and until the message has that age. */
    private List<String> seenOfAMessage(Notices reader, long silenceNs, long ageNs) {
        reader.seen.clear();
        reader.program.pause();
        rig.world.runFor(silenceNs);
        sender.offer();
        rig.world.runFor(ageNs);
        reader.program.resume();
        List<String> seen = List.copyOf(reader.awaitMessage());
        // It is level again after this odd gap, by which messages meet every part of the time between two heartbeats.
        rig.world.runFor(547 * MS);
        return seen;
    }
}
