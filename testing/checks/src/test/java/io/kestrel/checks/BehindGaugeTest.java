package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The gauge of subscribers that are behind agrees with what they are told. Nothing here leaves memory. All times are virtual. */
class BehindGaugeTest implements Subscriber.Handler {
    private final Rig rig = new Rig(Long.MAX_VALUE, 16, 8 << 20);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final List<Long> gaugeWhileBehind = new ArrayList<>();
    private Subscriber subscriber;
    private long behindSinceNs = Long.MAX_VALUE;
    private long handlingNs;
    private int messages;

    @ParameterizedTest
    @EnumSource(names = {"SHM", "UDP"})
    void slowSubscriberIsCountedOnceForAsLongAsItIsBehind(Via via) {
        subscribe(via);
        handlingNs = 100 * MS;
        for (int i = 0; i < 400; i++) {
            sender.publish(1);
        }

        while (messages < 400) {
            pollFor(MS);
            assertThat(subscriber.via()).isEqualTo(via);
        }
        pollFor(SECOND);

        assertThat(gaugeWhileBehind).hasSizeGreaterThan(250).containsOnly(1L);
        assertThat(behindSinceNs).isEqualTo(Long.MAX_VALUE);
        assertThat(sum(Counter.SUBSCRIBERS_BEHIND)).isZero();
        assertThat(sum(Counter.SUBSCRIBERS)).isEqualTo(via == Via.UDP ? 1 : 0);
    }

    @Test
    void stoppedSubscriberIsCountedOnlyOnceAMessageHasWaitedTooLong() {
        subscribe(Via.UDP);
        sender.publish(1);
        // Long enough to report the message as handled, but the marker after it stays unread.
        pollFor(10 * MS);
        assertThat(messages).isEqualTo(1);
        rig.world.runFor(3 * SECOND);
        assertThat(sum(Counter.SUBSCRIBERS_BEHIND)).isZero();

        sender.publish(1);
        rig.world.runFor(900 * MS);
        assertThat(sum(Counter.SUBSCRIBERS_BEHIND)).isZero();
        rig.world.runFor(500 * MS);
        assertThat(sum(Counter.SUBSCRIBERS_BEHIND)).isEqualTo(1);
    }

    @Override
    public void onMessage(Message message) {
        messages++;
        rig.world.runFor(handlingNs);
        // A reader of shared memory must first open a session, which takes several polls.
        if (rig.world.nowNs() - 10 * SECOND > behindSinceNs) {
            gaugeWhileBehind.add(sum(Counter.SUBSCRIBERS_BEHIND));
        }
    }

    @Override
    public void onFellBehind(long position) {
        behindSinceNs = rig.world.nowNs();
    }

    @Override
    public void onCaughtUp(long position) {
        behindSinceNs = Long.MAX_VALUE;
    }

    private void subscribe(Via via) {
        Program program = rig.hosts.get(rig.follower()).start("subscriber");
        Subscriber.Options options = new Subscriber.Options(via, List.of());
        Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        subscriber =
                new Subscriber(program.host(), program.host().networks().get(), rig.cluster, key, From.LIVE, options);
        pollFor(2 * SECOND);
    }

    private void pollFor(long durationNs) {
        for (long endNs = rig.world.nowNs() + durationNs; rig.world.nowNs() < endNs; ) {
            subscriber.poll(this);
            rig.world.runFor(MS);
        }
    }

    private long sum(Counter counter) {
        return Arrays.stream(rig.nodes)
                .mapToLong(node -> node.counters().get(counter))
                .sum();
    }
}
