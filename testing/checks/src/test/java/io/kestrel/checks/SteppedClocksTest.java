package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wall clocks of all the nodes step, while a service has a timer. All times are virtual. */
class SteppedClocksTest {
    private static final long HOUR_NS = 3600 * SECOND;
    private static final long STEPOUT_NS = 120 * SECOND;
    private static final long TIMER_NS = 10 * SECOND;
    private static final int SERVICE = 900;
    private static final int QUOTER = 1;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final Sender quoter = new Sender(rig, rig.outside, QUOTER).awaitOpen();
    private final Sender other = new Sender(rig, rig.outside, 2).awaitOpen();

    private boolean hasFired;
    private int delivered;
    private long stampErrorNs;
    private boolean isUncertain;

    /** Sets a timer at each of the quoter's messages. */
    private final class Expiring implements Service {
        @Override
        public void onMessage(Message message, Context context) {
            if (message.client() == QUOTER) {
                context.schedule(0, context.timeNs() + TIMER_NS);
            }
        }

        @Override
        public void onTimer(long id, Context context) {
            hasFired = true;
        }

        @Override
        public void save(DataOutputStream out) {}

        @Override
        public void load(DataInputStream in, int version) {}
    }

    @BeforeEach
    void startServiceAndReader(@TempDir Path snapshots) {
        Program program = rig.outside.start("service");
        ServiceCopy.Access access =
                new ServiceCopy.Access(program.host(), rig.cluster, rig.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE));
        ServiceCopy copy =
                new ServiceCopy(new ServiceCopy.Setup(access, access, SERVICE, 0, snapshots), new Expiring(), _ -> {});
        copy.promote();
        program.run(copy);
        rig.subscribe(rig.outside.start("subscriber"), From.START, Subscriber.Options.DEFAULTS, message -> {
            delivered++;
            stampErrorNs = message.timeNs() - rig.outside.wallTimeNs();
            isUncertain = message.isTimeUncertain();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_NS, -HOUR_NS})
    void timerKeepsItsTimeThroughFiveSecondsOfWrongClocks(long stepNs) {
        long setNs = setTimer();

        step(stepNs);
        trade(5);
        step(-stepNs);

        assertThat(awaitTimer() - setNs).isBetween(TIMER_NS - 100 * MS, TIMER_NS + 100 * MS);
        assertThat(errorOfNextStampNs()).isBetween(-SECOND, SECOND);
        assertThat(isUncertain).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderHoldsTheStepThatItsPredecessorHeld(boolean restartsAll) {
        long setNs = setTimer();
        step(HOUR_NS);
        trade(2);

        if (restartsAll) {
            List.of(rig.programs).forEach(Program::kill);
            for (int id = 0; id < Rig.NODES; id++) {
                rig.start(id);
            }
        } else {
            rig.programs[rig.leader()].kill();
        }

        assertThat(errorOfNextStampNs()).isBetween(-SECOND, SECOND);
        assertThat(awaitTimer() - setNs).isBetween(TIMER_NS - SECOND, TIMER_NS + SECOND);
    }

    @Test
    void stepThatLastsIsBelievedAndUntilThenTimestampsAreMarkedAsUncertain() {
        step(HOUR_NS);
        rig.world.runFor(STEPOUT_NS - SECOND);
        assertThat(errorOfNextStampNs()).isBetween(-SECOND, SECOND);
        assertThat(isUncertain).isTrue();

        rig.world.runFor(2 * SECOND);

        assertThat(errorOfNextStampNs()).isBetween(HOUR_NS - SECOND, HOUR_NS + SECOND);
        assertThat(isUncertain).isFalse();
    }

    @Test
    void leadersSlowBootClockDoesNotProlongTheWaitForAStep() {
        trade(1);
        rig.hosts.get(rig.leader()).slowBootClock(0.08);
        step(HOUR_NS);

        rig.world.runFor(STEPOUT_NS + SECOND);

        assertThat(errorOfNextStampNs()).isBetween(HOUR_NS - SECOND, HOUR_NS + SECOND);
    }

    @Test
    void timerTakesAtMostTwiceItsTimeAfterAWrongTimeWasStampedAndTheTimestampsThenComeRight() {
        long stepNs = 30 * SECOND;
        step(stepNs);
        rig.world.runFor(STEPOUT_NS + SECOND);
        assertThat(errorOfNextStampNs()).isGreaterThan(stepNs - SECOND);
        step(-stepNs);

        long setNs = setTimer();
        trade(5);
        rig.programs[rig.leader()].kill();

        assertThat(awaitTimer() - setNs).isBetween(TIMER_NS, 2 * TIMER_NS + SECOND);
        assertThat(isUncertain).isTrue();
        rig.world.runFor(2 * stepNs - 2 * TIMER_NS);
        assertThat(errorOfNextStampNs()).isBetween(-SECOND, SECOND);
        assertThat(isUncertain).isFalse();
    }

    @Test
    void sleepOfEveryHostIsNoStep() {
        rig.fabric.machines().forEach(host -> host.sleep(HOUR_NS));
        rig.world.runFor(SECOND);

        assertThat(errorOfNextStampNs()).isBetween(-SECOND, SECOND);
    }

    @Test
    void leadersBootClockThatLeapsDuringAStepCarriesNoTimestampBeyondTheWallClocks() {
        step(60 * SECOND);
        trade(1);

        rig.hosts.get(rig.leader()).jumpBootClock(HOUR_NS);
        rig.world.runFor(SECOND);

        assertThat(errorOfNextStampNs()).isLessThan(62 * SECOND);
    }

    private void step(long byNs) {
        rig.hosts.forEach(host -> host.jumpWallClock(byNs));
    }

    private void trade(int seconds) {
        for (int i = 0; i < 2 * seconds; i++) {
            rig.world.runFor(SECOND / 2);
            other.publish(1);
        }
    }

    private long setTimer() {
        quoter.publish(1);
        return rig.world.nowNs();
    }

    private long awaitTimer() {
        assertThat(rig.world.runUntil(() -> hasFired, 4 * TIMER_NS))
                .as("the timer fires")
                .isTrue();
        return rig.world.nowNs();
    }

    private long errorOfNextStampNs() {
        rig.await("a node leads", () -> rig.leader() >= 0);
        rig.world.runFor(200 * MS);
        int before = delivered;
        other.publish(1);
        rig.await("the message is delivered", () -> delivered > before);
        return stampErrorNs;
    }
}
