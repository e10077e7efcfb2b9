package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Ranges;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node has room for 4M ranges of large filters. Every filter here has 20,000, so 200 of them would fill it. */
class FilterRoomTest {
    private static final Ranges ODD = Ranges.ofBounds(
            LongStream.range(0, 2 * Filter.MAX_RANGES).map(bound -> bound | 1).toArray());
    private static final Filter LARGEST = Filter.NONE.or(ODD, ODD);

    private final Rig rig = new Rig(Long.MAX_VALUE, 256);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    @Test
    void keyThatHasTakenHalfTheRoomIsToldSoAndOtherKeysAreServed() {
        sender.publish(1);
        Key greedy = rig.key(Grant.Role.SUBSCRIBE, 0);
        List<Reader> served = Stream.generate(() -> new Reader(greedy).awaitMessage())
                .limit(100)
                .toList();

        Reader surplus = new Reader(greedy);
        rig.await("the next is told that it has no source", surplus.subscriber::lacksSource);

        assertThat(surplus.subscriber.whyNoSource()).contains("have taken its room");
        assertThat(surplus.messages).isZero();
        new Reader(rig.key(Grant.Role.SUBSCRIBE, 0)).awaitMessage();
        served.subList(0, 2).forEach(reader -> reader.subscriber.close());
        surplus.awaitMessage();
        rig.world.runFor(50 * MS);
        assertThat(surplus.subscriber.lacksSource()).isFalse();
        assertThat(surplus.subscriber.rejection()).isEmpty();
    }

    private final class Reader implements Subscriber.Handler {
        final Subscriber subscriber;
        int messages;

        Reader(Key key) {
            List<Long> feed = List.of(rig.cluster.feedAddress(rig.follower()));
            Subscriber.Options options = new Subscriber.Options(Via.UDP, feed).with(LARGEST);
            subscriber = Rig.subscribe(rig.outside.start("subscriber"), rig.cluster, key, From.START, options, this);
        }

        Reader awaitMessage() {
            rig.await("the reader is sent the message", () -> messages == 1);
            return this;
        }

        @Override
        public void onMessage(Message message) {
            messages++;
        }
    }
}
