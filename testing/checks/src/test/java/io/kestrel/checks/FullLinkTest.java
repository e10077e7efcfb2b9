package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.progress;
import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every node's link is capped, and its readers want more than publishers leave of it. All times are virtual. */
@OnManySeeds(seeds = 8, fastOn = 7)
@Order(0)
class FullLinkTest {
    private static final int PAYLOAD_BYTES = 1_000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final Machine audience = rig.fabric.addMachine();
    private final Flow.Socket socket = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1, 9));
    private final List<AtomicLong> readBytes = new ArrayList<>();

    private long linkBytesPerSecond = 10_000_000;
    private int queueBytes = 500_000;
    private int spanSeconds = 10;

    @ParameterizedTest(name = "{0} live readers and {1} replays on each node")
    @CsvSource({"12, 0", "0, 8", "2, 6", "20, 20"})
    void publishersKeepTheirLatencyAndReadersGetMostOfWhatIsLeft(int live, int replays) {
        rig.drives.forEach(drive -> drive.slowBy(MS));
        assertReadersSparePublishers(live, replays, 10);
    }

    @OnManySeeds(seeds = 8, fastOn = 7, expectsSlow = true)
    @KnownIssue("slow-1")
    @ParameterizedTest(name = "{0} live readers and {1} replays on each node")
    @CsvSource({"6, 0", "0, 4", "1, 3", "20, 20"})
    void publishersKeepTheirLatencyWithQuickDisksAndThinLinks(int live, int replays) {
        useThinLinks();
        assertReadersSparePublishers(live, replays, 6);
    }

    @Test
    void everyReaderGetsMessagesWhilePublishersFillAThinLink() {
        useThinLinks();
        narrowLinks();
        Flow runaway = socket.runaway(1, PAYLOAD_BYTES);
        measure(runaway);
        long aloneBytes = runaway.bytes();

        IntStream.range(0, Rig.NODES).forEach(node -> subscribe(node, 4, 4));
        measure(runaway);

        progress(runaway.bytes(), aloneBytes * 95 / 100);
        assertThat(readBytes).allMatch(bytes -> bytes.get() > 0);
    }

    private void useThinLinks() {
        linkBytesPerSecond = 5_000_000;
        queueBytes = 250_000;
        spanSeconds = 12;
    }

    /** @param startUpFactor how much the publishers' p99 may grow in the readers' first two seconds */
    private void assertReadersSparePublishers(int live, int replays, int startUpFactor) {
        Flow steady = socket.steady(1, PAYLOAD_BYTES, MS);
        Flow history = socket.steady(2, 3 * PAYLOAD_BYTES, MS);
        rig.world.runFor(5 * SECOND);
        history.stop();
        narrowLinks();
        rig.world.runFor(SECOND);
        long[] alone = measure(steady);
        long aloneNs = steady.p99Ns();

        IntStream.range(0, Rig.NODES).forEach(node -> subscribe(node, live, replays));
        steady.startMeasuring();
        rig.world.runFor(2 * SECOND);
        speed(() -> assertThat(steady.p99Ns())
                .as("while the nodes find what their links carry")
                .isLessThan(startUpFactor * aloneNs));
        long[] crowded = measure(steady);

        assertThat(steady.failures).isEmpty();
        speed(() -> assertThat(steady.p99Ns()).isLessThan(aloneNs * 3 / 2));
        assertThat(readBytes).allMatch(bytes -> bytes.get() > 0);
        for (int node = 0; node < Rig.NODES; node++) {
            long leftBytes = linkBytesPerSecond * spanSeconds - alone[node];
            long usedBytes = crowded[node] - alone[node];
            progress(usedBytes, leftBytes * 8 / 10);
        }
    }

    @Test
    void publishersThatFillTheLeadersLinkKeepTheirRate() {
        narrowLinks();
        Flow runaway = socket.runaway(1, PAYLOAD_BYTES);
        measure(runaway);
        long aloneBytes = runaway.bytes();

        IntStream.range(0, Rig.NODES).forEach(node -> subscribe(node, 4, 4));
        Set<Long> served = new HashSet<>();
        rig.world.runFor(2 * SECOND);
        rig.tap(datagram -> {
            if (datagram.bytes().length > PAYLOAD_BYTES
                    && rig.cluster.memberList().voterIds().stream()
                            .anyMatch(node -> rig.cluster.feedAddresses(node).contains(datagram.from()))
                    && Address.ip(datagram.to()) == Address.ip(audience.address(0))) {
                served.add(datagram.to());
            }
        });
        measure(runaway);

        progress(runaway.bytes(), aloneBytes * 95 / 100);
        assertThat(served).as("readers that have not stopped").hasSameSizeAs(readBytes);
    }

    @ParameterizedTest(name = "{0} live readers, {1} ms away")
    @CsvSource({"1, 0", "1, 50", "6, 50"})
    void publishersKeepTheirRateHoweverFewOrFarTheLeadersReadersAre(int live, int distanceMs) {
        narrowLinks();
        Machine leader = rig.hosts.get(rig.leader());
        rig.fabric.cut(audience, leader);
        rig.tap(datagram -> {
            if (Address.ip(datagram.from()) == Address.ip(audience.address(0))
                    && Address.ip(datagram.to()) == Address.ip(leader.address(0))) {
                rig.fabric.deliver(datagram, 50_000 + distanceMs * MS);
            }
        });
        Flow runaway = socket.runaway(1, PAYLOAD_BYTES);
        measure(runaway);
        long aloneBytes = runaway.bytes();

        subscribe(rig.leader(), live, 0);
        measure(runaway);

        progress(runaway.bytes(), aloneBytes * 95 / 100);
    }

    @Test
    void aLiveReaderStaysLiveAmongReplays() {
        Flow steady = socket.steady(1, PAYLOAD_BYTES, MS);
        rig.world.runFor(20 * SECOND);
        narrowLinks();

        subscribe(rig.follower(), 1, 10);
        rig.world.runFor(SECOND);
        long before = readBytes.getFirst().get();
        measure(steady);

        progress(readBytes.getFirst().get() - before, steady.bytes() * 99 / 100);
    }

    /** Returns what each node sent meanwhile. */
    private long[] measure(Flow flow) {
        long[] before = IntStream.range(0, Rig.NODES).mapToLong(this::sentBytes).toArray();
        flow.startMeasuring();
        rig.world.runFor(spanSeconds * SECOND);
        return IntStream.range(0, Rig.NODES)
                .mapToLong(node -> sentBytes(node) - before[node])
                .toArray();
    }

    private long sentBytes(int node) {
        return rig.nodes[node].counters().get(Counter.LINK_BYTES_SENT);
    }

    private void narrowLinks() {
        rig.hosts.forEach(host -> rig.fabric.throttle(host, linkBytesPerSecond, queueBytes));
    }

    private void subscribe(int node, int live, int replays) {
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node)));
        for (int i = 0; i < live + replays; i++) {
            AtomicLong bytes = new AtomicLong();
            readBytes.add(bytes);
            rig.subscribe(
                    audience.start("subscriber"),
                    i < live ? From.LIVE : From.START,
                    options,
                    message -> bytes.addAndGet(message.length()));
        }
    }
}
