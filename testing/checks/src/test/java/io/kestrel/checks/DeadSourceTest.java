package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long live readers wait when the node that they read from stops. A message is published each virtual millisecond. */
class DeadSourceTest {
    private static final long PROMPT_NS = 20 * World.MS;

    private final Rig rig = new Rig(Long.MAX_VALUE, 256, 4 << 20);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
    private final int source = rig.follower();
    private final List<Long> feeds = IntStream.range(0, Rig.NODES)
            .mapToObj(i -> rig.cluster.feedAddress((source + i) % Rig.NODES))
            .toList();
    private final List<Long> delivered = new ArrayList<>();
    private long deliveredNs;
    private long longestGapNs;

    @Test
    void subscriberOverUdpLeavesADeadFollowerPromptly() {
        subscribe(rig.outside, new Subscriber.Options(Via.UDP, feeds));

        rig.programs[source].kill();

        assertPausesBriefly();
    }

    @Test
    void readerOfSharedMemoryLeavesADeadNodePromptly() {
        Subscriber subscriber = subscribe(rig.hosts.get(source), Subscriber.Options.DEFAULTS);
        assertThat(subscriber.via()).isEqualTo(Via.SHM);

        rig.programs[source].kill();

        assertPausesBriefly();
    }

    @Test
    void relayLeavesADeadFollowerPromptly() {
        Machine host = rig.fabric.addMachine();
        Program program = host.start("relay");
        new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), feeds)
                .workers()
                .forEach(program::run);
        subscribe(host, new Subscriber.Options(Via.AUTO, List.of(host.address(8000))));

        rig.programs[source].kill();

        assertPausesBriefly();
    }

    /** The ages lie around the time after which the other nodes forget the subscriber's unused sessions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8450, 8550, 9000})
    void subscriberOverUdpMovesWithoutAPauseWhenItsNodeBeginsToLead(int ageMs) {
        subscribe(rig.outside, new Subscriber.Options(Via.UDP, feeds));
        rig.world.runFor(ageMs * World.MS);
        publishFor(20);
        longestGapNs = 0;
        Sender operator = new Sender(rig, rig.outside, rig.key(Grant.Role.ADMIN, 2), 2, false);

        var _ = operator.connection.stepDown(rig.nodes[source].state().epoch(), source);

        assertReadsOnPromptly();
        assertThat(rig.leader()).isEqualTo(source);
    }

    @Test
    void readerOfAFollowersMemoryStaysThereThroughAnElection() {
        Subscriber subscriber = subscribe(rig.hosts.get(source), Subscriber.Options.DEFAULTS);

        rig.programs[rig.leader()].kill();

        assertThat(rig.world.runUntil(() -> subscriber.via() != Via.SHM, World.SECOND))
                .isFalse();
    }

    @Test
    void readerOfSharedMemoryStopsLeavingANodeThatOftenStalls() {
        Subscriber subscriber = subscribe(rig.hosts.get(source), Subscriber.Options.DEFAULTS);
        int departures = 0;

        for (int stall = 0; stall < 20; stall++) {
            rig.programs[source].pause();
            publishFor(25);
            departures += subscriber.via() == Via.SHM ? 0 : 1;
            rig.programs[source].resume();
            publishFor(100);
        }

        assertThat(departures).isBetween(1, 3);
    }

    @Test
    void crowdThatLeavesTheMemoryOfAStalledNodeDelaysNoPublisherAndReturnsAtOnce() {
        Machine host = rig.hosts.get(source);
        List<Subscriber> crowd = IntStream.range(0, 100)
                .mapToObj(_ -> rig.subscribe(host.start("subscriber"), From.LIVE, Subscriber.Options.DEFAULTS, _ -> {}))
                .toList();
        publishFor(300);
        List<Long> acknowledgedNs = new ArrayList<>(List.of(rig.world.nowNs()));
        sender.onAcknowledged = () -> acknowledgedNs.add(rig.world.nowNs());

        rig.programs[source].pause();
        publishFor(16);
        assertThat(crowd).allMatch(reader -> reader.via() == Via.UDP);
        rig.programs[source].resume();
        publishFor(5);

        assertThat(crowd).allMatch(reader -> reader.via() == Via.SHM);
        assertThat(acknowledgedNs).hasSizeGreaterThan(20);
        assertThat(IntStream.range(1, acknowledgedNs.size()))
                .allMatch(i -> acknowledgedNs.get(i) - acknowledgedNs.get(i - 1) < 3 * World.MS);
    }

    @Test
    void subscriberStaysWithAStalledNodeWhileNoOtherHasMore() {
        subscribe(rig.outside, new Subscriber.Options(Via.UDP, feeds));
        rig.world.runFor(100 * World.MS);
        rig.programs[source].pause();
        rig.world.runFor(80 * World.MS);
        rig.programs[source].resume();
        long sentBefore = rig.nodes[source].counters().get(Counter.FEED_BYTES_SENT);

        publishFor(50);

        assertThat(rig.nodes[source].counters().get(Counter.FEED_BYTES_SENT) - sentBefore)
                .isGreaterThan(49L * Sender.PAYLOAD_BYTES);
    }

    /** A lost datagram looks like a dead node at first. */
    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.05, 0.2})
    void crowdOnALossyLinkLeavesTheLeaderAlone(double loss) {
        Machine host = rig.fabric.addMachine();
        for (int i = 0; i < 20; i++) {
            rig.subscribe(host.start("subscriber"), From.LIVE, Subscriber.Options.DEFAULTS, _ -> {});
        }
        subscribe(host, Subscriber.Options.DEFAULTS);
        rig.hosts.forEach(node -> rig.fabric.makeLossy(node, host, loss));
        long byLeaderBefore = feedBytes(rig.leader());
        long byAllBefore =
                IntStream.range(0, Rig.NODES).mapToLong(this::feedBytes).sum();

        for (int burst = 0; burst < 300; burst++) {
            publishFor(2);
            rig.world.runFor(15 * World.MS);
        }
        rig.world.runFor(World.SECOND);

        long byAll = IntStream.range(0, Rig.NODES).mapToLong(this::feedBytes).sum() - byAllBefore;
        assertThat(delivered).isEqualTo(List.copyOf(sender.positions.values()));
        assertThat(feedBytes(rig.leader()) - byLeaderBefore).isLessThan(byAll / 10);
    }

    /** The subscriber stops before, while and after it leaves its node. */
    @ParameterizedTest
    @CsvSource({
        "true,0",
        "true,6",
        "true,9",
        "true,12",
        "true,15",
        "false,0",
        "false,4",
        "false,7",
        "false,8",
        "false,12"
    })
    void subscriberThatStopsWhileItLeavesADeadNodeIsToldBeforeItsFirstOldMessage(boolean isLocal, int afterMs) {
        Program program = (isLocal ? rig.hosts.get(source) : rig.outside).start("subscriber");
        List<Long> untold = new ArrayList<>();
        List<Long> notices = new ArrayList<>();
        rig.subscribe(program, From.LIVE, new Subscriber.Options(Via.AUTO, feeds), new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {
                (notices.isEmpty() ? untold : delivered).add(message.position());
            }

            @Override
            public void onFellBehind(long position) {
                notices.add(position);
            }
        });
        publishFor(1500);
        rig.programs[source].kill();
        publishFor(afterMs);

        program.pause();
        untold.clear();
        publishFor(50);
        rig.world.runFor(3 * World.SECOND);
        program.resume();
        rig.world.runFor(World.SECOND);

        assertThat(untold).isEmpty();
        assertThat(notices).hasSize(1);
        assertThat(delivered).hasSizeGreaterThanOrEqualTo(50);
    }

    private long feedBytes(int node) {
        return rig.nodes[node].counters().get(Counter.FEED_BYTES_SENT);
    }

    private Subscriber subscribe(Machine host, Subscriber.Options options) {
        Subscriber subscriber = rig.subscribe(host.start("subscriber"), From.START, options, message -> {
            longestGapNs = Math.max(longestGapNs, rig.world.nowNs() - deliveredNs);
            deliveredNs = rig.world.nowNs();
            delivered.add(message.position());
        });
        publishFor(1500);
        longestGapNs = 0;
        return subscriber;
    }

    /** The pause shows that the fault reached the reader. */
    private void assertPausesBriefly() {
        assertReadsOnPromptly();
        assertThat(longestGapNs).isGreaterThanOrEqualTo(3 * World.MS);
    }

    private void assertReadsOnPromptly() {
        publishFor(300);
        rig.world.runFor(10 * World.MS);
        assertThat(delivered).isEqualTo(List.copyOf(sender.positions.values()));
        assertThat(longestGapNs).isLessThan(PROMPT_NS);
    }

    private void publishFor(int ms) {
        for (int left = ms; left > 0; left--) {
            assertThat(sender.offer()).isTrue();
            rig.world.runFor(World.MS);
        }
    }
}
