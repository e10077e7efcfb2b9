package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ExtractDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In what datagrams, and how often, a relay sends to its readers. */
class FeedPathTest extends RelayFixture {
    private static final int JUMBO_BYTES = 8972;

    private final Program relayProgram = relayHost.start("relay");
    private final Wire opener = new Wire(JUMBO_BYTES);
    private final List<Integer> lengths = new ArrayList<>();
    private int extracts;

    FeedPathTest() {
        super(0);
        rig.fabric.setRouteMtu(9000);
        rig.tap(datagram -> {
            if (datagram.from() == addressOn(relayHost)) {
                int length = datagram.bytes().length;
                lengths.add(length);
                extracts += opener.open(new UnsafeBuffer(datagram.bytes()), 0, length) == ExtractDecoder.TEMPLATE_ID
                        ? 1
                        : 0;
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void datagramsGrowToTheRoutesMtuAndShrinkWithThePath(boolean isFiltered) {
        startRelay(relayProgram, new Relay.Options(1));
        List<Reader> readers = startReaders(20, options(isFiltered ? Filter.client(1) : Filter.ALL), relayHost);

        publishBursts(10);
        assertAllHaveTheStream(readers);
        assertThat(lengths).contains(JUMBO_BYTES).allMatch(length -> length <= JUMBO_BYTES);

        rig.fabric.narrow(relayHost, rig.outside, Wire.USUAL_DATAGRAM_BYTES);
        publishBursts(20);
        lengths.clear();
        publishBursts(20);

        assertAllHaveTheStream(readers);
        assertThat(lengths)
                .filteredOn(length -> length > Wire.USUAL_DATAGRAM_BYTES)
                .as("probes")
                .hasSizeLessThanOrEqualTo(2 * readers.size());
    }

    @Test
    void replayOverAPathThatDropsJumboFramesLosesOnlyItsProbes() {
        for (int i = 0; i < 3; i++) {
            publishBursts(60);
        }
        rig.hosts.forEach(node -> rig.fabric.narrow(node, rig.outside, Wire.USUAL_DATAGRAM_BYTES));
        rig.tap(datagram -> lengths.add(datagram.bytes().length));
        publishedHash();
        lengths.clear();

        Receiver late = new Receiver(rig);

        rig.await("it has read everything", () -> late.positions.equals(sender.positions));
        assertThat(countedByNodes(Counter.REPLAY_BYTES_SENT)).isPositive();
        assertThat(lengths)
                .filteredOn(length -> length > Wire.USUAL_DATAGRAM_BYTES)
                .hasSizeBetween(1, 10);
    }

    @Test
    void filteredReadersGetFewerAndLongerTurnsWhileTheirFeedIsLoaded() {
        startRelay(relayProgram, new Relay.Options(1));
        List<Reader> readers = startReaders(20, options(Filter.client(1)), relayHost);
        int whileIdle = extractsOfTrickle();

        chargeFeed(900 * US);
        extractsOfTrickle();
        extractsOfTrickle();
        int whileLoaded = extractsOfTrickle();
        chargeFeed(0);
        rig.world.runFor(SECOND);

        assertThat(whileLoaded).isLessThan(whileIdle / 2);
        assertThat(extractsOfTrickle()).isGreaterThan(whileIdle * 3 / 4);
        assertAllHaveTheStream(readers);
    }

    @Test
    void readersThatLeaveSendNothingToNodesThatHaveForgottenThem() {
        List<Reader> readers = startReaders(5, options(Filter.ALL), relayHost);
        Relay relay = startRelay(relayProgram, new Relay.Options(1));
        rig.world.runFor(Feeds.SESSION_TIMEOUT_NS + 2 * SECOND);
        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isEqualTo(readers.size());

        readers.getFirst().subscriber.close();
        relayProgram.kill();
        publishBursts(1);

        assertAllHaveTheStream(readers.subList(1, readers.size()));
        assertThat(countedByNodes(Counter.MALFORMED_DATAGRAMS)).isZero();
    }

    private static Subscriber.Options options(Filter filter) {
        return new Subscriber.Options(Via.UDP, List.of()).with(filter);
    }

    private void chargeFeed(long eachNs) {
        relayProgram.tasks().stream()
                .filter(task -> task.name().equals("feed"))
                .forEach(task -> task.chargeForWork(eachNs));
    }

    private int extractsOfTrickle() {
        int before = extracts;
        for (int i = 0; i < 400; i++) {
            publishOne();
            rig.world.runFor(MS / 2);
        }
        return extracts - before;
    }
}
