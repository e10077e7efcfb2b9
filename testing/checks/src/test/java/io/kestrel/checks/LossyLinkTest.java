package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Settings;
import io.kestrel.client.Via;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random loss is not congestion. The load is open loop, and all times are virtual. */
class LossyLinkTest {
    private static final int GATEWAYS = 40;
    private static final long TICK_NS = 20 * US;
    private static final UnsafeBuffer ORDER = new UnsafeBuffer(new byte[120]);

    @ParameterizedTest
    @ValueSource(ints = {100_000, 1_000_000})
    void oneDatagramInTwentyIsLostAndTheTailGrowsLessThanTenfold(int perSecond) {
        long lossless = p99(perSecond, 0);
        long lossy = p99(perSecond, 0.05);

        assertThat(lossy).isLessThan(10 * lossless);
    }

    @Test
    void oneDatagramInTenIsLostAndAMillionASecondAreStillHeld() {
        assertThat(p99(1_000_000, 0.1)).isLessThan(100 * MS);
    }

    private static long p99(int perSecond, double loss) {
        Rig rig = new Rig(Settings.defaults(8).toBuilder()
                .segmentBytes(16 << 20)
                .electionTimeoutNs(30 * MS)
                .lanes(2)
                .maxSessions(256)
                .retentionNs(Long.MAX_VALUE)
                .spareSegments(0)
                .replayBytesPerSecond(1 << 30)
                .scrubBytesPerSecond(0)
                .sharedMemory("")
                .build());
        LongArrayList latencies = new LongArrayList();
        List<Load> gateways = IntStream.range(0, GATEWAYS)
                .mapToObj(id -> new Load(rig, id, latencies))
                .toList();
        rig.await("all are open", () -> gateways.stream().allMatch(it -> it.publisher.state() == Publisher.State.OPEN));
        rig.fabric.setWeather(new Weather(loss, 0, 0, 0, 0));
        long durationNs = Math.min(SECOND, 400_000 * SECOND / perSecond);
        for (long leftNs = durationNs; leftNs > 0; leftNs -= TICK_NS) {
            for (long i = 0; i < perSecond * TICK_NS / SECOND; i++) {
                // About Zipf's law: the first gateway has a fifth of the traffic.
                gateways.get((int) Math.pow(GATEWAYS + 1, rig.world.random().nextDouble()) - 1)
                        .add();
            }
            rig.world.runFor(TICK_NS);
        }
        rig.await("all are answered", () -> gateways.stream().allMatch(it -> it.dueNs.isEmpty()));
        long[] sorted = latencies.longStream().sorted().toArray();
        return sorted[sorted.length * 99 / 100];
    }

    /** A gateway on a socket of its own. A message's latency runs from when it was due. */
    private static final class Load implements Worker, Publisher.Listener {
        private final Rig rig;
        private final Network network;
        private final Connection connection;
        private final Publisher publisher;
        private final LongArrayList latencies;
        private final Queue<Long> dueNs = new ArrayDeque<>();
        private int unsent;

        Load(Rig rig, int client, LongArrayList latencies) {
            Program program = rig.outside.start("gateway " + client);
            Connection.Options options = new Connection.Options(Via.UDP, 20 * SECOND, 1 << 20);
            this.rig = rig;
            this.latencies = latencies;
            this.network = program.host().networks().get();
            this.connection =
                    new Connection(program.host(), network, rig.cluster, rig.key(Grant.Role.PUBLISH, client), options);
            this.publisher = connection.publisher(client, this);
            program.run(this);
        }

        void add() {
            dueNs.add(rig.world.nowNs());
            unsent++;
            network.wake();
        }

        @Override
        public String name() {
            return "main";
        }

        @Override
        public Network network() {
            return network;
        }

        @Override
        public int doWork() {
            while (unsent > 0 && publisher.offer(ORDER, 0, ORDER.capacity()) == Publisher.Offer.ACCEPTED) {
                unsent--;
            }
            return connection.poll();
        }

        @Override
        public long patienceNs() {
            return connection.patienceNs();
        }

        @Override
        public void onSequenced(long seq, long position, boolean duplicate) {
            latencies.addLong(rig.world.nowNs() - dueNs.remove());
        }

        @Override
        public void onFailed(long seq, Failure failure) {
            throw new AssertionError("number " + seq + " failed: " + failure);
        }
    }
}
