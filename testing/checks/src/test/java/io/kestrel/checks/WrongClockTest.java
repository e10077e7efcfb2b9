package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.CanvassDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node is down, and one of the other two has a wrong clock. All times are virtual. */
class WrongClockTest {
    private static final long HOUR_NS = 3600 * SECOND;

    private final Rig rig = new Rig();
    private final List<Long> stampsNs = new ArrayList<>();
    private final List<Boolean> uncertain = new ArrayList<>();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final int first = rig.leader();

    private int candidate = -1;

    WrongClockTest() {
        rig.subscribe(rig.outside.start("subscriber"), From.START, Subscriber.Options.DEFAULTS, message -> {
            stampsNs.add(message.timeNs());
            uncertain.add(message.isTimeUncertain());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void slowClockDoesNotStopTheStamps(int which) {
        rig.hosts.get((first + which) % Rig.NODES).jumpWallClock(-HOUR_NS);
        sender.publish(1);

        rig.programs[first].kill();

        rig.world.runFor(20 * SECOND);
        assertThat(errorOfNextStampNs()).isBetween(-3 * SECOND, 0L);
    }

    @Test
    void slowClockAfterAQuietSpellDoesNotMakeTheStampsTrail() {
        sender.publish(1);
        rig.world.runFor(20 * SECOND);
        rig.hosts.get((first + 1) % Rig.NODES).jumpWallClock(-HOUR_NS);

        rig.programs[first].kill();

        assertThat(errorOfNextStampNs()).isBetween(-3 * SECOND, 0L);
    }

    @Test
    void slowClockDoesNotMakeTheStampsTrailAfterARestartInAQuietSpell() {
        sender.publish(1);
        rig.world.runFor(20 * SECOND);
        rig.hosts.get((first + 1) % Rig.NODES).jumpWallClock(-HOUR_NS);

        restartAllButTheFirstLeader();

        assertThat(errorOfNextStampNs()).isBetween(-3 * SECOND, 0L);
    }

    /** Timestamps follow a step only after two minutes, and then take twice the error to come right. */
    @ParameterizedTest
    @CsvSource({"1, 15", "121, 25"})
    void stampsThatWereAheadDoNotGoAheadAgainAfterARestartOnceMostClocksAreCorrected(int waitS, int slewS) {
        rig.hosts.forEach(host -> host.jumpWallClock(10 * SECOND));
        rig.world.runFor(waitS * SECOND);
        sender.publish(1);
        rig.world.runFor(SECOND);
        rig.hosts.get(first).jumpWallClock(-10 * SECOND);
        rig.hosts.get((first + 1) % Rig.NODES).jumpWallClock(-10 * SECOND);
        rig.world.runFor(slewS * SECOND);
        sender.publish(1);
        rig.world.runFor(5 * SECOND);

        restartAllButTheFirstLeader();

        assertThat(errorOfNextStampNs()).isBetween(-3 * SECOND, SECOND + 10 * MS);
    }

    /** No clock but the wall clocks has counted the outage. A unanimous election has all three, so the operator vouches for two disks. */
    @Test
    @Assumption("Wall clocks")
    void slowClockDoesNotMakeTheStampsTrailAfterEveryHostWasOff() {
        sender.publish(1);
        rig.hosts.get((first + 1) % Rig.NODES).jumpWallClock(-HOUR_NS);

        turnAllOffAndVouchForTwo();

        assertThat(errorOfNextStampNs()).isBetween(-3 * SECOND, 0L);
    }

    @Test
    void timestampsAreMarkedAsUncertainExactlyWhileNoMajorityAgreesWithThem() {
        rig.hosts.get((first + 1) % Rig.NODES).jumpWallClock(-HOUR_NS);
        errorOfNextStampNs();
        assertThat(uncertain).containsOnly(false);

        uncertain.clear();
        turnAllOffAndVouchForTwo();
        sender.publish(1000);
        rig.await("they are delivered", () -> uncertain.size() == 1000);
        assertThat(errorOfNextStampNs()).isLessThan(-10 * SECOND);

        assertThat(uncertain).hasSize(1001).containsOnly(true);
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.TIMESTAMPS_UNCERTAIN))
                .isOne();

        uncertain.clear();
        rig.start(first);

        assertThat(errorOfNextStampNs()).isBetween(-3 * SECOND, SECOND);
        assertThat(uncertain).containsOnly(false);
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.TIMESTAMPS_UNCERTAIN))
                .isZero();
    }

    @Test
    void timestampsThatStayAheadAfterEveryClockWasAheadForMinutesAreMarkedAsUncertain() {
        rig.hosts.forEach(host -> host.jumpWallClock(HOUR_NS));
        rig.world.runFor(121 * SECOND);
        errorOfNextStampNs();

        rig.hosts.forEach(host -> host.jumpWallClock(-HOUR_NS));

        assertThat(errorOfNextStampNs()).isGreaterThan(HOUR_NS / 2);
        assertThat(uncertain.getLast()).isTrue();
    }

    @Test
    void stampsFallNoFurtherBehindEachTimeTheSlowNodeLeads() {
        int slow = (first + 1) % Rig.NODES;
        int right = (first + 2) % Rig.NODES;
        rig.hosts.get(slow).jumpWallClock(-HOUR_NS);
        sender.publish(1);
        rig.programs[first].kill();

        for (int round = 0; round < 10; round++) {
            assertThat(errorOfNextStampNs()).isGreaterThan(-3 * SECOND);
            rig.programs[right].pause();
            rig.world.runFor(3 * SECOND);
            rig.programs[right].resume();
        }
    }

    @Test
    void fastClockDoesNotCarryTheStampsAheadFromOneElectionToTheNext() {
        int fast = (first + 1) % Rig.NODES;
        int right = (first + 2) % Rig.NODES;
        rig.hosts.get(fast).jumpWallClock(HOUR_NS);
        rig.programs[first].kill();

        for (int round = 0; round < 10; round++) {
            rig.programs[right].kill();
            rig.world.runFor(SECOND / 2);
            rig.start(right);
            assertThat(errorOfNextStampNs()).isLessThan(SECOND + 10 * MS);
        }
    }

    /** The voter is held up too, so its vote is far younger than the candidate's pause. */
    @Test
    void candidateThatIsPausedWhileItAwaitsAVoteDoesNotBelieveItsOwnFastClock() {
        Wire wire = new Wire(1500);
        CanvassDecoder voteRequest = new CanvassDecoder();
        rig.tap(datagram -> {
            int type = wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length);
            boolean isVoteRequest = type == CanvassDecoder.TEMPLATE_ID && wire.read(voteRequest);
            if (candidate < 0 && isVoteRequest && voteRequest.round() == VoteRequest.Round.VOTE.ordinal()) {
                candidate = voteRequest.sender();
                rig.programs[Rig.NODES - first - candidate].pause();
            }
        });
        rig.programs[first].kill();
        rig.await("a node stands", () -> candidate >= 0);
        rig.world.runFor(2 * MS);
        rig.hosts.get(candidate).jumpWallClock(HOUR_NS);
        rig.programs[candidate].pause();
        rig.world.runFor(2500 * MS);
        rig.programs[Rig.NODES - first - candidate].resume();
        rig.world.runFor(5 * MS);

        rig.programs[candidate].resume();

        assertThat(errorOfNextStampNs()).isLessThan(SECOND + 10 * MS);
    }

    private void turnAllOffAndVouchForTwo() {
        rig.world.runFor(SECOND);
        rig.hosts.forEach(Machine::losePower);
        rig.world.runFor(20 * SECOND);
        rig.start((first + 1) % Rig.NODES, null, rig.cluster, StartMode.TRUST_DISK);
        rig.start((first + 2) % Rig.NODES, null, rig.cluster, StartMode.TRUST_DISK);
    }

    private void restartAllButTheFirstLeader() {
        List.of(rig.programs).forEach(Program::kill);
        rig.start((first + 1) % Rig.NODES);
        rig.start((first + 2) % Rig.NODES);
    }

    private long errorOfNextStampNs() {
        rig.await("a node leads", () -> rig.leader() >= 0);
        rig.world.runFor(100 * MS);
        int before = stampsNs.size();
        sender.publish(1);
        rig.await("the message is delivered", () -> stampsNs.size() > before);
        return stampsNs.getLast() - rig.outside.furthestWallTimeNs();
    }
}
