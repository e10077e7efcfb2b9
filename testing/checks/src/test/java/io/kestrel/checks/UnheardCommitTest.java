package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has a message, but hears only much later that it is committed, does not pass it off as new. All times are virtual. */
class UnheardCommitTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final int leader = rig.leader();
    private final int first = rig.follower();
    private final int second = (first + 1) % Rig.NODES;
    private final List<Events> readers = List.of(readerOf(first, false), readerOf(second, false));

    private boolean losesHeartbeats;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatOnlyADeadLeaderKnewToBeCommittedComesWithANotice(boolean bothFollowersHaveIt) {
        acknowledgeUnheard(bothFollowersHaveIt);
        rig.programs[leader].kill();

        keepFollowersApartFor(3 * SECOND);

        requireEach("behind", "message");
    }

    @Test
    void oldMessageComesWithANoticeIfEveryNodeWasDown() {
        acknowledgeUnheard(true);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].kill());
        rig.world.runFor(3 * SECOND);

        rig.start(first);
        rig.start(second);

        requireEach("behind", "message");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldMessageComesWithANoticeIfARestartedLeaderNeedsTheFollowerThatLacksIt(boolean followerRestarts) {
        Events tied = readerOf(first, true);
        rig.fabric.cut(rig.hosts.get(leader), rig.hosts.get(first));
        rig.fabric.cut(rig.hosts.get(second), rig.hosts.get(first));
        sender.publish(3);
        rig.world.runFor(200 * MS);
        rig.programs[leader].kill();
        rig.programs[second].kill();
        if (followerRestarts) {
            rig.programs[first].kill();
            rig.start(first);
        }
        rig.world.runFor(3 * SECOND);
        rig.drives.get(first).delayWritesBy(10 * MS);
        rig.fabric.mend(rig.hosts.get(leader), rig.hosts.get(first));

        rig.start(leader);

        rig.await("it has a message", () -> tied.seen.contains("message"));
        assertThat(tied.seen).startsWith("behind");
    }

    @Test
    void oldMessageComesWithANoticeIfTheNewLeaderFindsItInItsSocketAfterAPause() {
        rig.programs[second].pause();
        acknowledgeUnheard(true);
        rig.programs[leader].kill();
        keepFollowersApartFor(3 * SECOND);

        rig.programs[first].pause();
        rig.programs[second].resume();
        rig.world.runFor(200 * MS);
        rig.programs[first].resume();

        requireEach("behind", "message");
        assertThat(rig.leader()).isEqualTo(second);
    }

    @Test
    void followerThatLosesOnlyHeartbeatsDeliversPromptly() {
        Events tied = readerOf(first, true);
        loseHeartbeatsToFirst();
        rig.world.runFor(200 * MS);

        sender.publish(3);
        rig.world.runFor(50 * MS);

        assertThat(tied.seen).containsExactly("message", "message", "message");
    }

    @Test
    void oldMessageComesWithANoticeIfItReachesAFollowerLongBeforeAHeartbeat() {
        Machine host = rig.hosts.get(leader);
        Events tied = readerOf(first, true);
        loseHeartbeatsToFirst();
        rig.world.runFor(200 * MS);

        rig.fabric.cut(host, rig.hosts.get(first));
        rig.world.after(3 * SECOND, () -> rig.fabric.mend(host, rig.hosts.get(first)));
        sender.publish(3);
        rig.world.runFor(3 * SECOND);

        sender.publish(1);
        rig.world.runFor(100 * MS);
        losesHeartbeats = false;

        rig.await("it has a message", () -> tied.seen.contains("message"));
        assertThat(tied.seen).startsWith("behind");
    }

    @Test
    void oldMessageComesWithANoticeIfAFollowerLeadsBeforeAnyHeartbeatComes() {
        Events tied = readerOf(first, true);
        tied.program.pause();
        loseHeartbeatsToFirst();
        rig.world.runFor(200 * MS);
        for (int i = 0; i < 15; i++) {
            sender.publish(1);
            rig.world.runFor(200 * MS);
        }
        rig.fabric.cut(rig.hosts.get(leader), rig.hosts.get(second));
        sender.offer();
        rig.world.runFor(5 * MS);

        rig.programs[leader].kill();
        rig.await("a leader is elected", () -> rig.leader() >= 0);
        tied.program.resume();

        rig.await("it has a message", () -> tied.seen.contains("message"));
        assertThat(rig.leader()).isEqualTo(first);
        assertThat(tied.seen).startsWith("behind");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldMessageComesWithANoticeIfADeposedLeaderFindsItsFollowersReportsAfterAPause(boolean hearsOfSuccessor) {
        Machine host = rig.hosts.get(leader);
        Events local = readerOf(leader, false);
        rig.drives.get(first).delayWritesBy(5 * MS);
        rig.drives.get(second).delayWritesBy(5 * MS);
        sender.offer();
        rig.world.runFor(2 * MS);
        long commit = rig.nodes[leader].state().commit();
        host.pause();
        if (!hearsOfSuccessor) {
            // The followers cannot elect before the cut, so only their reports wait in the leader's socket.
            rig.fabric.cut(rig.hosts.get(first), rig.hosts.get(second));
            rig.world.after(20 * MS, () -> rig.fabric.mend(rig.hosts.get(first), rig.hosts.get(second)));
        }
        rig.world.runFor(20 * MS);
        rig.fabric.machines().forEach(other -> rig.fabric.cut(other, host));
        requireEach("message");
        rig.world.runFor(3 * SECOND);

        host.wake(true);
        rig.world.runFor(500 * MS);
        if (!hearsOfSuccessor) {
            assertThat(rig.nodes[leader].state().commit()).isGreaterThan(commit);
        }
        rig.fabric.machines().forEach(other -> rig.fabric.mend(other, host));

        rig.await("it has the message", () -> local.seen.contains("message"));
        assertThat(local.seen).startsWith("behind");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldMessageComesWithANoticeIfTheSubscribersHostWasPaused(boolean isNodes) {
        requireNoticeAfterPauseOf(isNodes ? rig.hosts.get(first) : rig.fabric.addMachine(), host -> host.wake(true));
    }

    @Test
    @Assumption("No hidden pause")
    void subscriberIsToldAfterAPauseThatNoClockOnItsHostCounted() {
        requireNoticeAfterPauseOf(rig.fabric.addMachine(), host -> host.wake(false));
    }

    @Test
    void plainFailOverBringsNoNoticeWhateverTheClocksSay() {
        rig.hosts.get(first).jumpWallClock(3600 * SECOND);
        rig.hosts.get(second).jumpWallClock(3600 * SECOND);
        acknowledgeUnheard(true);

        rig.programs[leader].kill();

        requireEach("message");
    }

    @Test
    void oldMessageComesWithANoticeThoughARecentOneFollowsIt() {
        Events tied = readerOf(first, true);
        rig.fabric.cut(rig.hosts.get(leader), rig.hosts.get(first));
        rig.fabric.cut(rig.hosts.get(second), rig.hosts.get(first));
        sender.publish(3);
        rig.world.runFor(3 * SECOND);
        sender.publish(1);
        rig.world.runFor(200 * MS);
        rig.programs[leader].kill();
        rig.programs[second].kill();
        rig.fabric.mend(rig.hosts.get(leader), rig.hosts.get(first));

        rig.start(leader);

        rig.await("it has a message", () -> tied.seen.contains("message"));
        assertThat(tied.seen).startsWith("behind");
    }

    /** The last leader's clock is far behind the others', so it stamps as early as it may. */
    @ParameterizedTest
    @ValueSource(ints = {2, 122})
    void restartedLeaderWhosePredecessorsClockWasBehindGivesNoNeedlessNotice(int waitS) {
        rig.hosts.get(first).jumpWallClock(150 * SECOND);
        rig.hosts.get(second).jumpWallClock(150 * SECOND);
        // Timestamps follow a step only after two minutes.
        rig.world.runFor(waitS * SECOND);
        acknowledgeUnheard(true);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].kill());

        rig.start(first);
        rig.start(second);

        requireEach("message");
    }

    @Test
    void newLeaderThatGotTheMessageAfterLosingHeartbeatsGivesNoNeedlessNotice() {
        loseHeartbeatsToFirst();
        rig.world.runFor(3 * SECOND);
        acknowledgeUnheard(false);

        rig.programs[leader].kill();

        requireEach("message");
        assertThat(rig.leader()).isEqualTo(first);
    }

    @Test
    void leaderThatKnowsThatItDidNotCommitGivesNoNeedlessNotice() {
        Machine host = rig.hosts.get(leader);
        rig.hosts.forEach(other -> rig.fabric.cut(host, other));
        rig.programs[second].kill();
        sender.offer();
        rig.world.runFor(3 * SECOND);

        rig.hosts.forEach(other -> rig.fabric.mend(host, other));

        rig.await("it has the message", () -> readers.getFirst().seen.contains("message"));
        assertThat(readers.getFirst().seen).containsExactly("message");
    }

    private void requireNoticeAfterPauseOf(Machine host, Consumer<Machine> wake) {
        Events events = new Events();
        rig.subscribe(host.start("subscriber"), From.LIVE, Subscriber.Options.DEFAULTS, events);
        rig.world.runFor(SECOND);
        host.pause();
        sender.publish(1);
        rig.world.runFor(3 * SECOND);

        wake.accept(host);

        rig.await("it has the message", () -> events.seen.contains("message"));
        assertThat(events.seen).startsWith("behind");
    }

    private void loseHeartbeatsToFirst() {
        losesHeartbeats = true;
        rig.tap(datagram -> {
            int type = new MessageHeaderDecoder()
                    .wrap(new UnsafeBuffer(datagram.bytes()), 0)
                    .templateId();
            rig.fabric.setBlocked(
                    rig.hosts.get(leader),
                    rig.cluster.nodes().get(first),
                    losesHeartbeats && type == HeartbeatDecoder.TEMPLATE_ID);
        });
    }

    /** The followers' syncs are reported, but the news of the commit is lost. */
    private void acknowledgeUnheard(boolean bothFollowersHaveIt) {
        Machine host = rig.hosts.get(leader);
        rig.drives.get(first).delayWritesBy(5 * MS);
        rig.drives.get(second).delayWritesBy(5 * MS);
        if (!bothFollowersHaveIt) {
            rig.fabric.cut(host, rig.hosts.get(second));
        }
        sender.offer();
        rig.world.runFor(2 * MS);
        rig.hosts.forEach(other -> rig.fabric.cut(host, other));
        rig.await("it is acknowledged", () -> sender.positions.size() == 1);
        assertThat(rig.leader()).isEqualTo(leader);
        assertThat(readers).allMatch(reader -> reader.seen.isEmpty());
    }

    private void keepFollowersApartFor(long durationNs) {
        rig.fabric.cut(rig.hosts.get(first), rig.hosts.get(second));
        rig.fabric.cut(rig.hosts.get(second), rig.hosts.get(first));
        rig.world.runFor(durationNs);
        rig.fabric.mend(rig.hosts.get(first), rig.hosts.get(second));
        rig.fabric.mend(rig.hosts.get(second), rig.hosts.get(first));
    }

    private void requireEach(String... expected) {
        rig.await("all have the message", () -> readers.stream().allMatch(reader -> reader.seen.contains("message")));
        assertThat(readers).allSatisfy(reader -> assertThat(reader.seen).startsWith(expected));
    }

    /** On that node's host, and so through its shared memory while that is current. */
    private Events readerOf(int node, boolean isTied) {
        Events events = new Events();
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, List.of(rig.cluster.feedAddress(node)), isTied);
        events.program = rig.hosts.get(node).start("subscriber");
        Subscriber subscriber = rig.subscribe(events.program, From.LIVE, options, events);
        rig.await("it has found its place", subscriber::isLocated);
        rig.world.runFor(2 * SECOND);
        return events;
    }

    private static final class Events implements Subscriber.Handler {
        final List<String> seen = new ArrayList<>();
        Program program;

        @Override
        public void onMessage(Message message) {
            seen.add("message");
        }

        @Override
        public void onFellBehind(long position) {
            seen.add("behind");
        }
    }
}
