package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.service.ServiceCopy;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy publishes on a second thread. The test itself polls the copy, so that time can pass within a handler, and the program outlives a failure. */
class TwinThreadTest {
    private static final int SERVICE = 900;

    private final Rig rig = new Rig();
    private final Machine machine = rig.fabric.addMachine();
    private final Program program = machine.start("service");
    private final ServiceLimitsTest.Answering service = new ServiceLimitsTest.Answering();
    private ServiceCopy copy;
    private Sender gateway;
    private int outputs;

    @BeforeEach
    void startCopy(@TempDir Path folder) {
        rig.subscribe(
                rig.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS.with(Filter.client(SERVICE)),
                _ -> outputs++);
        ServiceCopy.Access access =
                new ServiceCopy.Access(program.host(), rig.cluster, rig.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE));
        copy = new ServiceCopy(new ServiceCopy.Setup(access, access, SERVICE, 0, folder), service, _ -> {});
        copy.promote();
        gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        pollForASecond();
    }

    @Test
    void lostOutputIsResentWhileTheNextHandlerRuns() {
        blockPublishing(true);
        gateway.publish(1);
        pollForASecond();
        assertThat(service.handled).isEqualTo(1);
        assertThat(outputs).isZero();

        AtomicInteger outputsBeforeItReturns = new AtomicInteger();
        service.onHandled = () -> {
            blockPublishing(false);
            rig.world.runFor(3 * SECOND);
            outputsBeforeItReturns.set(outputs);
        };
        gateway.publish(1);
        pollForASecond();

        assertThat(outputsBeforeItReturns).hasValue(1);
    }

    @Test
    void secondThreadEndsWhenTheCopyFails() {
        AtomicInteger cycles = new AtomicInteger();
        program.tasks().forEach(task -> task.afterEachCycle(cycles::incrementAndGet));
        service.poisonSeq = 2;
        service.poison = new IllegalStateException("poison");
        gateway.publish(2);

        assertThatThrownBy(this::pollForASecond).hasMessage("poison");
        int cyclesAtFailure = cycles.get();
        rig.world.runFor(10 * SECOND);

        assertThat(cycles.get()).isPositive().isEqualTo(cyclesAtFailure);
        assertThat(outputs).isEqualTo(1);
    }

    private void pollForASecond() {
        for (int cycle = 0; cycle < 1000; cycle++) {
            copy.doWork();
            rig.world.runFor(MS);
        }
    }

    private void blockPublishing(boolean isBlocked) {
        IntStream.range(0, Rig.NODES)
                .forEach(id -> rig.fabric.setBlocked(machine, rig.cluster.laneAddress(id, 0), isBlocked));
    }
}
