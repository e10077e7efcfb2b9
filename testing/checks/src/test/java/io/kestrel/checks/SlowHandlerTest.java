package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.service.ServiceCopy;
import io.kestrel.transport.Grant;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A service with slow handlers works through a backlog. The test itself polls the copy, so that time can pass within a handler. */
class SlowHandlerTest {
    private static final int SERVICE = 900;
    private static final int INPUTS = 12;

    @TempDir
    Path folder;

    private final Rig rig = new Rig();
    private final List<String> alerts = new ArrayList<>();
    private int outputs;

    @Test
    void serviceWhoseHandlersTakeSixSecondsPublishesDuringItsBacklog() {
        assertPublishesDuringItsBacklog(6 * SECOND);
    }

    @Test
    void serviceWhoseHandlersTakeElevenSecondsPublishesDuringItsBacklog() {
        assertPublishesDuringItsBacklog(11 * SECOND);
    }

    private void assertPublishesDuringItsBacklog(long handlingNs) {
        rig.subscribe(
                rig.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS.with(Filter.client(SERVICE)),
                _ -> outputs++);
        ServiceLimitsTest.Answering service = new ServiceLimitsTest.Answering();
        service.onHandled = () -> rig.world.runFor(handlingNs);
        ServiceCopy.Access access = new ServiceCopy.Access(
                rig.fabric.addMachine().start("service").host(),
                rig.cluster,
                rig.key(Grant.Role.PUBLISH_SUBSCRIBE, SERVICE));
        ServiceCopy copy =
                new ServiceCopy(new ServiceCopy.Setup(access, access, SERVICE, 0, folder), service, alerts::add);
        copy.promote();
        for (int cycle = 0; cycle < 1000; cycle++) {
            copy.doWork();
            rig.world.runFor(MS);
        }

        new Sender(rig, rig.outside, 1).awaitOpen().publish(INPUTS);
        for (int cycle = 0; cycle < 1000 && service.handled < INPUTS / 2; cycle++) {
            copy.doWork();
            rig.world.runFor(MS);
        }

        assertThat(service.handled).isEqualTo(INPUTS / 2);
        assertThat(outputs).as("outputs in the stream").isGreaterThanOrEqualTo(service.handled - 2);
        assertThat(alerts).isEmpty();
    }
}
