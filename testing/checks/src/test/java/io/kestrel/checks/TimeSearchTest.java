package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.TimeSearch;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class TimeSearchTest {
    @Test
    void searchEndsOnlyOnceTheStreamHasPassedItsTime() {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        Host host = rig.outside.start("reader").host();
        From time = new From(From.Kind.TIME, host.wallClock().nanoTime() + 2 * SECOND);
        Subscriber.Options options = Subscriber.Options.DEFAULTS.with(Filter.topic(7));
        TimeSearch search = new TimeSearch(
                host, host.networks().get(), rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0), time, options, 0);
        AtomicLong end = new AtomicLong(-1);
        BooleanSupplier isFound = () -> {
            search.poll().ifPresent(end::set);
            return end.get() >= 0;
        };

        assertThat(rig.world.runUntil(isFound, SECOND)).isFalse();
        sender.publish(1);
        assertThat(rig.world.runUntil(isFound, 2 * SECOND)).isFalse();
        sender.publish(1);
        rig.await("the end is found", isFound);

        assertThat(end.get()).isStrictlyBetween(sender.positions.get(2L), sender.positions.get(3L));
    }
}
