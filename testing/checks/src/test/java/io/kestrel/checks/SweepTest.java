package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Late readers share sweeps. The stream is 1 MB/s, a node reads four times that for replays, and its memory holds two seconds of it. Every reader
 * is held to the positions that a live one was given. All times are virtual.
 */
class SweepTest {
    private static final int SEGMENT_BYTES = 512 << 10;
    private static final long STREAM_BYTES_PER_SECOND = 1_000_000;
    private static final int RELAY_PORT = 8000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(SEGMENT_BYTES)
            .terms(4)
            .replayBytesPerSecond(4 * STREAM_BYTES_PER_SECOND)
            .build());
    private final int follower = rig.follower();
    private final LongArrayList positions = new LongArrayList();
    private Machine host = rig.hosts.get(follower);
    private long feed = rig.cluster.feedAddress(follower);
    private Via via = Via.AUTO;
    private Filter filter = Filter.ALL;

    SweepTest() {
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 4000, 4 * MS);
        rig.subscribe(
                rig.outside.start("witness"),
                From.LIVE,
                Subscriber.Options.DEFAULTS,
                message -> positions.addLong(message.position()));
    }

    @OnManySeeds
    @Test
    void replaysFromDifferentPlacesShareOnePassOverTheDisk() {
        requireCrowdLevelAfterOnePass();
    }

    @OnManySeeds
    @Test
    void replaysOverUdpShareOnePassOverTheDisk() {
        host = rig.fabric.addMachine();
        via = Via.UDP;

        requireCrowdLevelAfterOnePass();
    }

    @OnManySeeds
    @Test
    void filteredReplaysOverUdpShareOnePassOverTheDisk() {
        host = rig.fabric.addMachine();
        via = Via.UDP;
        filter = Filter.client(1);

        requireCrowdLevelAfterOnePass();
    }

    @OnManySeeds(seeds = 2, fastOn = 2)
    @Test
    void filteredReplaysOnARelaysHostShareOneCopyAndTheRelayStaysCurrent() {
        Relay relay = startRelay();
        rig.hosts.forEach(node -> rig.fabric.throttle(node, host, 4 * STREAM_BYTES_PER_SECOND, 150_000));
        filter = Filter.client(1);
        rig.world.runFor(8 * SECOND);
        List<LateReader> crowd = crowd(20, 8 * SECOND);

        for (int i = 0; i < 60; i++) {
            rig.world.runFor(100 * MS);
            speed(() -> assertThat(commit() - relay.commit()).isLessThan(STREAM_BYTES_PER_SECOND / 5));
        }

        requireLevelWithin(4 * SECOND, crowd);
        speed(() -> assertThat(relay.counters().get(Counter.SWEPT_BYTES)).isLessThan(commit()));
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "UDP"})
    void replayIsNeverToldThatOldMessagesAreYoung(Via route) {
        rig.world.runFor(12 * SECOND);
        long lastOld = positions.getLong((int) (positions.size() - 4 * SECOND / (4 * MS)));
        Program program = host.start("subscriber");
        Network network = program.host().networks().get();
        Subscriber.Options options = new Subscriber.Options(route, List.of(feed));
        Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        Subscriber replay = new Subscriber(program.host(), network, rig.cluster, key, From.START, options);
        LongArrayList agesNs = new LongArrayList();

        Rig.run(program, network, () -> {
            replay.poll(message -> agesNs.addLong(message.position() < lastOld ? replay.entryAgeNs() : Long.MAX_VALUE));
            if (replay.lagBytes() > 0 && replay.position() < lastOld) {
                agesNs.addLong(replay.lagNs());
            }
        });
        rig.world.runUntil(() -> replay.position() >= lastOld, 10 * SECOND);

        assertThat(agesNs).hasSizeGreaterThan(2000);
        assertThat(Collections.min(agesNs)).isGreaterThan(3 * SECOND);
        assertThat(count(Counter.SWEPT_BYTES) > 0 || route == Via.UDP).isTrue();
    }

    @KnownIssue(value = "slow-1340", mayPass = true)
    @OnManySeeds(fastOn = 16)
    @Test
    void relayThatServesASweepStaysCurrentOnEverySeed() {
        filteredReplaysOnARelaysHostShareOneCopyAndTheRelayStaysCurrent();
    }

    @Test
    void crowdThatIsALittleLateDoesNotWaitForAReplayFromFarBack() {
        rig.world.runFor(40 * SECOND);
        LateReader farBack = new LateReader(40 * SECOND);
        rig.world.runFor(500 * MS);

        requireLevelWithin(3 * SECOND, crowd(10, 3 * SECOND));

        assertThat(farBack.isLevel()).isFalse();
        requireLevelWithin(20 * SECOND, List.of(farBack));
    }

    @Test
    void readersThatAreSlowerThanTheStreamLetACrowdPassAndMissNothing() {
        requireCrowdToPassSlowReaders(14 * SECOND, 30 * SECOND);
    }

    /** About one seed in three misses these limits. */
    @KnownIssue(value = "slow-1340", mayPass = true)
    @OnManySeeds
    @Test
    void crowdPassesSlowReadersWithinTwelveSecondsAndTheyAreLevelWithinTwenty() {
        requireCrowdToPassSlowReaders(12 * SECOND, 20 * SECOND);
    }

    private void requireCrowdToPassSlowReaders(long crowdLimitNs, long slowLimitNs) {
        rig.world.runFor(12 * SECOND);
        List<LateReader> slow = crowd(5, 12 * SECOND);
        slow.forEach(reader -> reader.restNs = 16 * MS);
        rig.world.runFor(2 * SECOND);
        List<LateReader> quick = crowd(20, 10 * SECOND);

        // The slow ones take a third of the disk.
        requireLevelWithin(crowdLimitNs, quick);

        assertThat(slow).noneMatch(LateReader::isLevel).allMatch(reader -> reader.next > reader.first);
        slow.forEach(reader -> reader.restNs = 0);
        requireLevelWithin(slowLimitNs, slow);
    }

    @Test
    void streamOfNewcomersFromTheStartHoldsUpNoEarlierReader() {
        rig.world.runFor(10 * SECOND);
        List<LateReader> early = crowd(5, 8 * SECOND);
        List<LateReader> newcomers = new ArrayList<>();

        while (!early.stream().allMatch(LateReader::isLevel) && newcomers.size() < 40) {
            newcomers.add(new LateReader(Long.MAX_VALUE));
            rig.world.runFor(700 * MS);
        }

        assertThat(early).allMatch(LateReader::isLevel);
        requireLevelWithin(30 * SECOND, newcomers);
    }

    @Test
    void ridersGoOnWhenTheirRelayDiesInMidSweep() {
        Program dying = host(rig.fabric.addMachine()).start("relay");
        Relay relay = startRelay(dying);
        rig.world.runFor(8 * SECOND);
        List<LateReader> crowd = crowd(10, 8 * SECOND);
        rig.await("the sweep is under way", () -> relay.counters().get(Counter.SWEPT_BYTES) > 4 * SEGMENT_BYTES);

        dying.kill();
        rig.world.runFor(SECOND);
        Relay next = startRelay(host.start("relay"));

        requireLevelWithin(10 * SECOND, crowd);
        assertThat(next.counters().get(Counter.SWEPT_BYTES)).isPositive();
    }

    @Test
    void riderWhoseKeyIsRevokedLosesItsSeat() {
        rig.world.runFor(20 * SECOND);
        LateReader revoked = new LateReader(20 * SECOND);
        LateReader other = new LateReader(20 * SECOND);
        rig.await("the sweep is under way", () -> count(Counter.SWEPT_BYTES) > 2 * SEGMENT_BYTES);

        rig.revoke(revoked.key);
        rig.world.runFor(SECOND);
        int next = revoked.next;

        requireLevelWithin(10 * SECOND, List.of(other));
        assertThat(revoked.next).isEqualTo(next).isLessThan(other.next / 2);
    }

    @Test
    void riderOnARelaysHostIsToldThatItsPlaceHasExpired() {
        Disaster venue = new Disaster(1, 3, false, 3600 * SECOND);
        Disaster.Writer writer = venue.writer(1).publish(100);
        Disaster.Reader reader = venue.new Reader(venue.relayHost, From.START, List.of());
        reader.awaitOrError(writer.acknowledged.lastKey()).program.pause();
        writer.publish(2000);
        venue.fabric.machines().forEach(machine -> machine.sleep(7200 * SECOND));
        long end = venue.writer(2).publish(2000).acknowledged.lastKey();
        venue.await(
                "it has expired",
                () -> venue.sites.stream().allMatch(site -> site.state().oldest() > reader.delivered.lastKey()));

        reader.program.resume();

        assertThat(reader.awaitOrError(end).error).contains("has expired");
        assertThat(reader.delivered).isEqualTo(writer.acknowledged.headMap(reader.delivered.lastKey(), true));
        String sweep = Cluster.sweepName(venue.cluster.relays().getFirst(), 0);
        assertThat(venue.relay.host().memory().exists(sweep)).isTrue();
    }

    private void requireCrowdLevelAfterOnePass() {
        rig.world.runFor(10 * SECOND);

        // At three times the stream's rate the oldest is level after 5 s. Each also reads a stride before it has a
        // seat.
        requireLevelWithin(6 * SECOND, crowd(50, 10 * SECOND));

        speed(() -> assertThat(count(Counter.REPLAY_BYTES_READ)).isLessThan(commit() * 2));
    }

    private void requireLevelWithin(long limitNs, List<LateReader> readers) {
        long startNs = rig.world.nowNs();
        boolean isLevel = rig.world.runUntil(() -> readers.stream().allMatch(LateReader::isLevel), 3 * limitNs);
        long tookNs = rig.world.nowNs() - startNs;
        assertThat(isLevel).isTrue();
        speed(() -> assertThat(tookNs).isLessThanOrEqualTo(limitNs));
    }

    /** The oldest is so late, and the others are spread evenly down to a fifth of that. */
    private List<LateReader> crowd(int readers, long oldestNs) {
        return IntStream.range(0, readers)
                .mapToObj(i -> new LateReader(oldestNs - oldestNs * i * 4 / 5 / readers))
                .toList();
    }

    private Machine host(Machine machine) {
        host = machine;
        feed = machine.address(RELAY_PORT);
        return machine;
    }

    private Relay startRelay() {
        return startRelay(host(rig.fabric.addMachine()).start("relay"));
    }

    private Relay startRelay(Program program) {
        Relay relay = new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), feed, List.of());
        relay.workers().forEach(program::run);
        return relay;
    }

    private long commit() {
        return rig.nodes[follower].state().commit();
    }

    private long count(Counter counter) {
        return Arrays.stream(rig.nodes)
                .mapToLong(node -> node.counters().get(counter))
                .sum();
    }

    private final class LateReader {
        final Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        final int first;

        /** The index in {@link #positions} of the message that must come next. */
        int next;

        /** After a poll, it rests for so long for each message. */
        long restNs;

        private long restsUntilNs;

        LateReader(long lateNs) {
            first = (int) Math.max(0, positions.size() - lateNs / (4 * MS));
            next = first;
            Program program = host.start("subscriber");
            Network network = program.host().networks().get();
            Subscriber.Options options = new Subscriber.Options(via, List.of(feed)).with(filter);
            Subscriber subscriber = new Subscriber(
                    program.host(), network, rig.cluster, key, From.position(positions.getLong(first)), options);
            Rig.run(program, network, () -> {
                if (rig.world.nowNs() >= restsUntilNs) {
                    int before = next;
                    subscriber.poll(this::onMessage);
                    restsUntilNs = rig.world.nowNs() + (next - before) * restNs;
                }
            });
        }

        boolean isLevel() {
            return positions.size() - next < 25;
        }

        /** The witness may be a moment behind. */
        private void onMessage(Message message) {
            if (next < positions.size()) {
                assertThat(message.position()).isEqualTo(positions.getLong(next));
            }
            next++;
        }
    }
}
