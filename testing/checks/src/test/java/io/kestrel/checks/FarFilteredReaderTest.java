package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Readers of scattered topics are 80 ms away, at the peak of 290 MB/s. Messages are long, so that the run is short. */
@Tag("slow")
class FarFilteredReaderTest {
    private static final long ROUND_TRIP_NS = 80 * MS;
    private static final int TOPICS = 5000;
    private static final int FRAME_BYTES = 1448;
    private static final long GAP_NS = 5 * US;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(32 << 20)
            .mtu(9000)
            .diskBudgetBytes(1L << 30)
            .expireBySize(true)
            .build());
    private final Flow.Socket socket = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1));
    private final Publisher publisher = socket.publisher(1);
    private final LongArrayList offeredNs = new LongArrayList();

    private final class FarReader {
        final Filter filter;
        final List<Long> read = new ArrayList<>();
        long receivedBytes;
        long worstAgeNs;

        FarReader(int topics, double loss) {
            filter = Filter.ofTopics(LongStream.range(0, topics)
                    .map(each -> each * (TOPICS / topics))
                    .toArray());
            Key key = rig.nodeKey.issue(
                    new Grant(topics, Grant.Role.SUBSCRIBE, 0, 0, ReadLimit.of(filter.topics(), false, topics)));
            Machine far = rig.fabric.addMachine();
            for (Machine host : rig.hosts) {
                rig.fabric.lengthen(host, far, ROUND_TRIP_NS);
                rig.fabric.makeLossy(host, far, loss);
            }
            rig.tap(datagram -> receivedBytes +=
                    Address.ip(datagram.to()) == Address.ip(far.address(0)) ? datagram.bytes().length : 0);
            Rig.subscribe(far.start("reader"), rig.cluster, key, From.START, Subscriber.Options.DEFAULTS, message -> {
                read.add(message.seq());
                worstAgeNs = Math.max(worstAgeNs, rig.world.nowNs() - offeredNs.getLong((int) message.seq() - 1));
            });
        }

        List<Long> wanted() {
            return LongStream.rangeClosed(1, offeredNs.size())
                    .filter(seq -> filter.passes(1, topicOf(seq)))
                    .boxed()
                    .toList();
        }
    }

    @Test
    void farReadersOfScatteredTopicsKeepUpAtThePeakAndAreSentLittleElse() {
        List<FarReader> clean = List.of(new FarReader(50, 0), new FarReader(1000, 0));
        FarReader lossy = new FarReader(500, 0.01);
        List<FarReader> all = List.of(clean.getFirst(), clean.getLast(), lossy);
        rig.world.runFor(2000 * MS);

        publishFor(1000 * MS);
        rig.world.runFor(4 * ROUND_TRIP_NS);

        for (FarReader reader : all) {
            assertThat(reader.read).hasSizeGreaterThan(1500).isEqualTo(reader.wanted());
            assertThat(reader.receivedBytes).isLessThan(5L * reader.read.size() * FRAME_BYTES / 4);
        }
        assertThat(clean).allSatisfy(reader -> assertThat(reader.worstAgeNs).isLessThan(ROUND_TRIP_NS));
        assertThat(lossy.worstAgeNs).isLessThan(4 * ROUND_TRIP_NS);
    }

    private void publishFor(long durationNs) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[FRAME_BYTES - 24]);
        long startNs = rig.world.nowNs();
        while (rig.world.nowNs() - startNs < durationNs) {
            while (offeredNs.size() * GAP_NS <= rig.world.nowNs() - startNs) {
                long seq = offeredNs.size() + 1L;
                if (publisher.offer(seq, topicOf(seq), payload, 0, payload.capacity()) != Publisher.Offer.ACCEPTED) {
                    break;
                }
                offeredNs.addLong(rig.world.nowNs());
            }
            rig.world.runFor(200 * US);
        }
        assertThat(offeredNs.size() * GAP_NS).isGreaterThan(durationNs * 99 / 100);
    }

    private static long topicOf(long seq) {
        return seq * 2777 % TOPICS;
    }
}
