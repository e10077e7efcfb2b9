package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Datagram;
import io.kestrel.transport.Address;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of leader neither makes recent messages look old nor stops the stream. All times are virtual. */
class NewLeaderAgeTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final int leader = rig.leader();
    private final int heir = rig.follower();
    private final int other = (heir + 1) % Rig.NODES;
    private final Notices reader = new Notices(rig, rig.hosts.get(other), rig.cluster.feedAddress(other));
    private boolean otherLosesData;
    private boolean heirLosesHeartbeats;

    @Test
    void restartedLeaderWhoseWallClockIsAheadRaisesNoNotice() {
        long publishedNs = commitWithoutTheOtherFollower();
        rig.programs[leader].kill();
        rig.programs[heir].kill();
        rig.hosts.get(heir).jumpWallClock(80 * SECOND);
        rig.start(heir);

        requireMessageWithoutNotice(publishedNs);
        assertThat(rig.leader()).isEqualTo(heir);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 122})
    void restartedLeaderRaisesNoNoticeThoughItsPredecessorsTimestampsTrailed(int waitS) {
        rig.hosts.get(heir).jumpWallClock(170 * SECOND);
        rig.hosts.get(other).jumpWallClock(170 * SECOND);
        // Timestamps follow a step only after two minutes.
        rig.world.runFor(waitS * SECOND);
        long publishedNs = commitWithoutTheOtherFollower();
        rig.programs[leader].kill();
        rig.programs[heir].kill();
        rig.start(heir);

        requireMessageWithoutNotice(publishedNs);
        assertThat(rig.leader()).isEqualTo(heir);
    }

    @Test
    void shortLivedLeaderWithAWrongWallClockDoesNotSpoilAgesThatAFollowerKnew() {
        reader.program.pause();
        long publishedNs = rig.world.nowNs();
        sender.publish(1);
        rig.world.runFor(50 * MS);
        commitWithoutTheOtherFollower();
        rig.programs[leader].kill();
        rig.programs[heir].kill();
        rig.hosts.get(heir).jumpWallClock(40 * SECOND);
        rig.start(heir);
        rig.await("the restarted node leads", () -> rig.leader() == heir);
        rig.fabric.cut(rig.hosts.get(other), rig.hosts.get(heir));
        rig.world.runFor(10 * MS);
        rig.programs[heir].kill();
        rig.fabric.mend(rig.hosts.get(leader), rig.hosts.get(other));
        rig.start(leader);
        rig.await("a third leader is elected", () -> rig.leader() >= 0);
        rig.world.runFor(100 * MS);
        reader.program.resume();

        requireMessageWithoutNotice(publishedNs);
    }

    /** The new leader's first commit needs the other follower, which can only copy from the new leader's feed. */
    @Test
    void followerThatMissedHeartbeatsFeedsACatchUpBeforeItsFirstCommitAsLeader() {
        rig.tap(this::dropChosenDatagrams);
        otherLosesData = true;
        sender.publish(200);
        heirLosesHeartbeats = true;
        rig.world.runFor(200 * MS);
        sender.publish(20);
        rig.world.runFor(50 * MS);
        assertThat(rig.leader()).isEqualTo(leader);
        rig.programs[leader].kill();
        otherLosesData = false;

        sender.publish(1);

        assertThat(rig.leader()).isEqualTo(heir);
        assertThat(sender.failures).isEmpty();
    }

    @Test
    void followerThatKnowsOfACommitButLacksItsMarkerDatesItFromTheAppendWhenItLeads() {
        Notices ofHeir = new Notices(rig, rig.hosts.get(heir), rig.cluster.feedAddress(heir));
        rig.tap(this::dropChosenDatagrams);
        heirLosesHeartbeats = true;
        rig.world.runFor(200 * MS);
        rig.programs[other].kill();
        sender.publish(1);
        heirLosesHeartbeats = false;
        rig.await("the heir knows of the commit", () -> rig.nodes[heir].logCommit() > sender.positions.get(1L));
        rig.programs[leader].kill();
        rig.world.runFor(3 * SECOND);
        assertThat(ofHeir.seen).isEmpty();

        rig.start(other);

        assertThat(ofHeir.awaitMessage()).startsWith("behind");
    }

    private void dropChosenDatagrams(Datagram datagram) {
        int type = new MessageHeaderDecoder()
                .wrap(new UnsafeBuffer(datagram.bytes()), 0)
                .templateId();
        boolean isToOther =
                Address.ip(datagram.to()) == Address.ip(rig.hosts.get(other).address(0));
        boolean isLost = isToOther
                ? otherLosesData && (type == ReplicateDecoder.TEMPLATE_ID || type == SupplyDecoder.TEMPLATE_ID)
                : heirLosesHeartbeats && type == HeartbeatDecoder.TEMPLATE_ID;
        rig.hosts.forEach(host -> rig.fabric.setBlocked(host, datagram.to(), isLost));
    }

    /** Returns when the message was offered. */
    private long commitWithoutTheOtherFollower() {
        long publishedNs = rig.world.nowNs();
        rig.fabric.cut(rig.hosts.get(leader), rig.hosts.get(other));
        sender.publish(1);
        rig.world.runFor(50 * MS);
        return publishedNs;
    }

    private void requireMessageWithoutNotice(long publishedNs) {
        reader.awaitMessage();
        assertThat(rig.world.nowNs() - publishedNs).as("the true age").isLessThan(700 * MS);
        assertThat(reader.seen).doesNotContain("behind");
    }
}
