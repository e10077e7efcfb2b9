package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Delivery;
import io.kestrel.client.Message;
import io.kestrel.client.PlainClient;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Subscription;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.TraceLogging;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that its source does not serve must find another, or be told. */
class UnservedReaderTest implements Subscriber.Handler {
    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final Machine host = rig.fabric.addMachine();
    private final Program reader = host.start("reader");
    private final Key relayKey = rig.key(Grant.Role.RELAY, 0);
    private final List<String> seen = new ArrayList<>();

    @Test
    void filteredReaderThatHasDrainedACutOffFollowerStaysBehind() {
        Rig own = new Rig();
        Sender wanted = new Sender(own, own.fabric.addMachine(), 1).awaitOpen().publish(1);
        Sender other = new Sender(own, own.fabric.addMachine(), 2).awaitOpen();
        Machine follower = own.hosts.get((own.leader() + 1) % 3);
        try (Subscription reader = PlainClient.subscribe(
                own.outside.start("reader").host(),
                own.cluster,
                own.key(Grant.Role.ADMIN, 0),
                From.START,
                Filter.client(1))) {
            LongSupplier nextSeq =
                    () -> reader.next(Duration.ZERO).map(Delivery::seq).orElse(0L);
            own.await("it has begun", () -> nextSeq.getAsLong() == 1);
            long levelNs = own.world.nowNs() + Duration.ofSeconds(1).toNanos();
            own.await("it is level", () -> nextSeq.getAsLong() == 0 && own.world.nowNs() > levelNs);
            own.hosts.forEach(node -> own.fabric.cut(node, own.outside));
            other.publish(1);
            own.await("it has no source", () -> nextSeq.getAsLong() == 0 && reader.isBehind());
            own.hosts.stream().filter(node -> node != follower).forEach(node -> own.fabric.cut(node, follower));
            wanted.publish(1);
            long staleNs = own.world.nowNs() + Duration.ofSeconds(3).toNanos();
            own.await("the last message is stale", () -> nextSeq.getAsLong() == 0 && own.world.nowNs() > staleNs);

            own.fabric.mend(follower, own.outside);

            long endNs = own.world.nowNs() + Duration.ofSeconds(4).toNanos();
            own.await("four seconds have passed", () -> {
                assertThat(nextSeq.getAsLong()).isZero();
                assertThat(reader.isBehind()).isTrue();
                return own.world.nowNs() > endNs;
            });
        }
    }

    @Test
    void liveReaderThatFindsASourceAgainStaysBehindUntilItIsLevel() {
        Rig own = new Rig();
        Sender sender = new Sender(own, own.fabric.addMachine(), 1).awaitOpen().publish(1);
        try (Subscription reader = PlainClient.subscribe(
                own.outside.start("reader").host(), own.cluster, own.key(Grant.Role.SUBSCRIBE, 0), From.START)) {
            LongSupplier nextSeq =
                    () -> reader.next(Duration.ZERO).map(Delivery::seq).orElse(0L);
            own.await("it has begun", () -> nextSeq.getAsLong() == 1);
            long levelNs = own.world.nowNs() + Duration.ofSeconds(1).toNanos();
            own.await("it is level", () -> nextSeq.getAsLong() == 0 && own.world.nowNs() > levelNs);
            own.hosts.forEach(node -> own.fabric.cut(node, own.outside));
            sender.publish(500);
            own.await("it has no source", () -> nextSeq.getAsLong() == 0 && reader.isBehind());
            own.hosts.forEach(node -> own.fabric.mend(node, own.outside));

            own.await("it reads on", () -> {
                assertThat(reader.isBehind())
                        .as("behind, with 500 messages unread")
                        .isTrue();
                return nextSeq.getAsLong() == 2;
            });
            own.await("it is level again", () -> nextSeq.getAsLong() == 0 && !reader.isBehind());
            assertThat(reader.lastNumber()).isEqualTo(501);

            own.hosts.forEach(node -> own.fabric.cut(node, own.outside));
            own.await("it has no source", () -> nextSeq.getAsLong() == 0 && reader.isBehind());
            own.hosts.forEach(node -> own.fabric.mend(node, own.outside));
            own.await("it is level with a quiet stream", () -> nextSeq.getAsLong() == 0 && !reader.isBehind());
        }
    }

    @Test
    void liveReaderThatHearsOfMessagesButGetsNoneIsTold() {
        Rig own = new Rig();
        Sender sender = new Sender(own, own.fabric.addMachine(), 1).awaitOpen().publish(1);
        try (Subscription reader = PlainClient.subscribe(
                own.outside.start("reader").host(), own.cluster, own.key(Grant.Role.SUBSCRIBE, 0), From.START)) {
            LongSupplier nextSeq =
                    () -> reader.next(Duration.ZERO).map(Delivery::seq).orElse(0L);
            own.await("it has begun", () -> nextSeq.getAsLong() == 1);
            long levelNs = own.world.nowNs() + SECOND;
            own.await("it is level", () -> nextSeq.getAsLong() == 0 && own.world.nowNs() > levelNs);
            assertThat(reader.isBehind()).isFalse();
            own.hosts.forEach(node -> own.fabric.narrow(node, own.outside, 220));
            sender.publish(500);

            long toldByNs = own.world.nowNs() + own.cluster.settings().behindAfterNs() + 200 * MS;
            own.await("three seconds have passed", () -> {
                assertThat(nextSeq.getAsLong()).isLessThan(501);
                assertThat(reader.isBehind() || own.world.nowNs() < toldByNs).isTrue();
                return own.world.nowNs() > toldByNs + 3 * SECOND;
            });
            own.hosts.forEach(node -> own.fabric.narrow(node, own.outside, Integer.MAX_VALUE));
            own.await("it is level again", () -> nextSeq.getAsLong() == 0 && !reader.isBehind());
            assertThat(reader.lastNumber()).isEqualTo(501);
        }
    }

    @Test
    void replayThatHearsOfMessagesButGetsNoneIsTold() {
        sender.publish(500);
        rig.hosts.forEach(node -> rig.fabric.narrow(node, host, 220));

        Subscriber replay = rig.subscribe(reader, From.number(1), Subscriber.Options.DEFAULTS, this);
        rig.world.runFor(1200 * MS);

        assertThat(seen).containsExactly("lost");
        assertThat(replay.whyNoSource()).contains("MTU");
        rig.hosts.forEach(node -> rig.fabric.narrow(node, host, Integer.MAX_VALUE));
        rig.await("it has all", () -> seen.size() == 502);
        assertThat(replay.lacksSource()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerOfAStarvedRelayIsToldInTimeHoweverLongTheRelaysLeaseIs(boolean sharesItsHost) {
        Rig own = new Rig(Rig.realisticSettings(Map.of(), SECOND));
        Sender sender = new Sender(own, own.outside, 1).awaitOpen();
        Machine relayHost = own.fabric.addMachine();
        Program program = relayHost.start("relay");
        long address = relayHost.address(8000);
        Relay relay = new Relay(program.host(), own.cluster, own.key(Grant.Role.RELAY, 0), address, List.of());
        relay.workers().forEach(program::run);
        own.await("the relay is current", relay::isCurrent);
        Notices notices = new Notices(own, sharesItsHost ? relayHost : own.fabric.addMachine(), address);
        assertThat(notices.subscriber.lacksSource()).isFalse();

        own.hosts.forEach(node -> own.fabric.narrow(node, relayHost, 300));
        sender.publish(500);
        own.world.runFor(1400 * MS);

        assertThat(notices.subscriber.lacksSource()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newReaderThatIsPolledOnceATickIsToldOfNoLoss(boolean startsLive) {
        Machine relayHost = rig.fabric.addMachine();
        startRelayOn(relayHost);
        sender.publish(5);
        Subscriber subscriber = new Subscriber(
                reader.host(),
                reader.host().networks().get(),
                clusterWithRelayOn(relayHost),
                rig.key(Grant.Role.SUBSCRIBE, 0),
                startsLive ? From.LIVE : From.number(1),
                Subscriber.Options.DEFAULTS);

        for (int tick = 0; tick < 15; tick++) {
            subscriber.poll(this);
            rig.world.runFor(300 * MS);
        }

        assertThat(subscriber.isLocated()).isTrue();
        assertThat(seen).doesNotContain("lost");
    }

    @Test
    void replayThatFindsASourceAgainStaysBehindUntilItIsLevel() {
        Rig own = new Rig();
        new Sender(own, own.outside, 1).awaitOpen().publish(500);
        try (Subscription replay = PlainClient.subscribe(
                own.outside.start("reader").host(), own.cluster, own.key(Grant.Role.SUBSCRIBE, 0), From.START)) {
            LongSupplier nextSeq =
                    () -> replay.next(Duration.ZERO).map(Delivery::seq).orElse(0L);
            own.await("it has begun", () -> nextSeq.getAsLong() == 10);
            own.hosts.forEach(node -> own.fabric.cut(node, own.outside));
            own.await("it has no source", () -> nextSeq.getAsLong() == 0 && replay.isBehind());
            own.hosts.forEach(node -> own.fabric.mend(node, own.outside));

            own.await("it is half way", () -> nextSeq.getAsLong() == 250);

            assertThat(replay.isBehind()).isTrue();
            own.await("it is level", () -> nextSeq.getAsLong() == 0 && !replay.isBehind());
        }
    }

    @Test
    void readerThatIsCutOffIsToldButNotOfAQuietStreamOrAFailOver() {
        read(rig.cluster);
        rig.programs[rig.leader()].kill();
        rig.world.runFor(3 * SECOND);
        assertThat(seen).isEmpty();

        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        rig.world.runFor(1300 * MS);
        assertThat(seen).containsExactly("lost");

        rig.hosts.forEach(node -> rig.fabric.mend(node, host));
        rig.world.runFor(SECOND);
        assertThat(seen).containsExactly("lost", "found");
    }

    @Test
    void readerAndRelayThatNoNodeHasEverAnsweredSaySo() {
        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        List<String> warnings = TraceLogging.collectWarnings();
        Program relay = host.start("relay");
        new Relay(relay.host(), rig.cluster, relayKey, host.address(8000), List.of())
                .workers()
                .forEach(relay::run);

        read(rig.cluster);
        rig.world.runFor(9 * SECOND);
        rig.hosts.forEach(node -> rig.fabric.mend(node, host));
        rig.world.runFor(SECOND);

        assertThat(warnings).anyMatch(line -> line.contains("no source"));
        assertThat(seen).containsExactly("lost", "found");
    }

    @Test
    void readerThatMeetsItsNewSourceOnlyBetweenLongPausesIsToldOfAStaleMessage() {
        Program relay = readThroughRelayOn(host);
        rig.hosts.forEach(node -> rig.fabric.lengthen(node, host, 20 * MS));
        AtomicInteger polls = new AtomicInteger();
        reader.tasks()
                .forEach(task -> task.afterEachCycle(() -> {
                    polls.incrementAndGet();
                    task.hold(1900 * MS);
                }));
        relay.kill();
        rig.world.runUntil(() -> polls.get() == 15, 30 * SECOND);
        rig.world.runFor(50 * MS);
        seen.clear();

        sender.publish(1);
        rig.world.runFor(1900 * MS);

        assertThat(seen).startsWith("behind", "message");
    }

    @Test
    void readerLeavesTheMemoryOfARevokedRelayThatOnlyACutOffNodeAnswers() {
        readThroughRelayOn(host);
        Machine stale = rig.hosts.get(rig.follower());
        for (Machine node : rig.hosts) {
            rig.fabric.cut(stale, node);
            rig.fabric.cut(node, stale);
        }
        rig.world.runFor(3 * SECOND);
        rig.revoke(relayKey);
        rig.world.runFor(SECOND);

        sender.publish(1);
        rig.world.runFor(3 * SECOND);

        assertThat(seen).contains("message");
    }

    @Test
    void readerDoesNotSoonReturnToARelayThatSuppliedNothing() {
        Machine relayHost = rig.fabric.addMachine();
        readThroughRelayOn(relayHost);
        rig.fabric.narrow(relayHost, host, 300);
        sender.publish(1);
        rig.await("it has left the relay", () -> seen.contains("message"));
        rig.world.runFor(2 * SECOND);
        seen.clear();

        sender.publish(1);
        rig.world.runFor(10 * MS);

        assertThat(seen).containsExactly("message");
    }

    @Override
    public void onMessage(Message message) {
        seen.add("message");
    }

    @Override
    public void onFellBehind(long position) {
        seen.add("behind");
    }

    @Override
    public void onSourceLost(long position) {
        seen.add("lost");
    }

    @Override
    public void onSourceFound(long position) {
        seen.add("found");
    }

    private Program readThroughRelayOn(Machine relayHost) {
        Program program = startRelayOn(relayHost);
        read(clusterWithRelayOn(relayHost));
        return program;
    }

    private Cluster clusterWithRelayOn(Machine relayHost) {
        return new Cluster(
                rig.cluster.id(), rig.cluster.nodes(), List.of(relayHost.address(8000)), rig.cluster.settings());
    }

    private Program startRelayOn(Machine relayHost) {
        Program program = relayHost.start("relay");
        long address = relayHost.address(8000);
        Relay relay = new Relay(program.host(), rig.cluster, relayKey, address, List.of(), new Relay.Options(1, -1));
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return program;
    }

    private void read(Cluster cluster) {
        Rig.subscribe(reader, cluster, rig.key(Grant.Role.SUBSCRIBE, 0), From.LIVE, Subscriber.Options.DEFAULTS, this);
        rig.world.runFor(2 * SECOND);
    }
}
