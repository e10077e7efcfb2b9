package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.Node;
import io.kestrel.server.relay.Relay;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that was sent with a key follows its revocation in the stream, and nothing that follows is sent to it. All times are virtual. */
class RevocationTest {
    private static final int LEAKED = 1;
    private static final int OTHER = 2;

    private final Rig rig = new Rig();
    private final Connection operator = connectOperator();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noMessageIsSequencedOnceARevocationHasReturned(boolean sharesMemory) {
        Sender leaked = publishOnce(sharesMemory);
        rig.await("it has returned", operator.revoke(leaked.key.grant().keyId())::isDone);

        assertThat(leaked.offer()).isTrue();

        assertThatNothingMoreGetsIn(leaked);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messageThatALaneHadTakenInDoesNotFollowTheRevocation(boolean sharesMemory) {
        Sender leaked = publishOnce(sharesMemory);
        rig.holdAtLeader("core", 15 * World.MS);
        CompletableFuture<Void> revoked = operator.revoke(leaked.key.grant().keyId());
        rig.world.runFor(5 * World.MS);

        assertThat(leaked.offer()).isTrue();
        rig.world.runFor(5 * World.MS);

        assertThat(revoked).isNotDone();
        assertThatNothingMoreGetsIn(leaked);
        assertThat(revoked).isCompleted();
    }

    @Test
    void runningReaderCanSayWhyNoNodeServesItOnceTheNodesKeyHasChanged() {
        Subscriber reader = rig.subscribe(rig.outside.start("reader"), From.LIVE, Subscriber.Options.DEFAULTS, _ -> {});
        rig.await("it is served", reader::isLocated);
        Key changed = Key.found(rig.cluster.id(), rig.world.random());

        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            Program program = rig.hosts.get(id).start("node " + id);
            new Node(
                            program.host(),
                            rig.cluster,
                            changed,
                            id,
                            rig.drives.get(id).mount(program),
                            null,
                            StartMode.NORMAL)
                    .workers()
                    .forEach(program::run);
        }
        rig.world.runFor(5 * World.SECOND);

        assertThat(reader.hasSource()).isFalse();
        assertThat(reader.rejection()).contains(Rejection.BAD_KEY);
    }

    @Test
    void readerIsSentNothingThatFollowsItsRevocation() {
        Key leaked = rig.key(Grant.Role.SUBSCRIBE, 0);
        Sender sender = publishOnce(false);
        List<Long> read = new ArrayList<>();
        Program program = rig.outside.start("subscriber");
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of());
        Subscriber reader =
                Rig.subscribe(program, rig.cluster, leaked, From.START, options, message -> read.add(message.seq()));
        rig.await("it has read", () -> !read.isEmpty());

        rig.await("it has returned", operator.revoke(leaked.grant().keyId())::isDone);
        sender.publish(5);
        rig.await("it has been turned away", () -> reader.rejection().orElse(null) == Rejection.REVOKED);

        assertThat(read).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatWasAwayDuringARevocationServesThatKeyNothingOnItsReturn(boolean wasPaused) {
        Key leaked = rig.key(Grant.Role.SUBSCRIBE, 0);
        Sender sender = publishOnce(false).publish(20);
        rig.world.runFor(World.SECOND);
        int away = rig.follower();
        if (wasPaused) {
            rig.programs[away].pause();
        } else {
            rig.programs[away].kill();
        }
        sender.publish(200);
        rig.await("it has returned", operator.revoke(leaked.grant().keyId())::isDone);
        List<Long> read = new ArrayList<>();
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(away)));
        Subscriber reader = Rig.subscribe(
                rig.outside.start("subscriber"), rig.cluster, leaked, From.START, options, it -> read.add(it.seq()));
        rig.drives.get(away).slowBy(20 * World.MS);
        rig.world.runFor(2 * World.SECOND);

        if (wasPaused) {
            rig.programs[away].resume();
        } else {
            rig.start(away);
        }
        rig.await("it has been turned away", () -> reader.rejection().orElse(null) == Rejection.REVOKED);

        assertThat(read).isEmpty();
    }

    @Test
    void revocationThatIsCutFromTheLogIsNeverCalledOne() {
        Key named = rig.key(Grant.Role.SUBSCRIBE, 0);
        int leader = rig.leader();
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(leader)));
        List<Long> read = new ArrayList<>();
        Subscriber reader = Rig.subscribe(
                rig.outside.start("subscriber"), rig.cluster, named, From.START, options, it -> read.add(it.seq()));
        Sender sender = publishOnce(false);
        rig.await("it has read", () -> !read.isEmpty());
        List<Machine> others =
                rig.hosts.stream().filter(host -> host != rig.hosts.get(leader)).toList();
        others.forEach(other -> rig.fabric.cut(rig.hosts.get(leader), other));

        CompletableFuture<Void> revoked = operator.revoke(named.grant().keyId());
        rig.world.runFor(5 * World.MS);
        operator.close();
        others.forEach(other -> rig.fabric.cut(other, rig.hosts.get(leader)));

        assertThat(rig.world.runUntil(() -> reader.rejection().orElse(null) == Rejection.REVOKED, 3 * World.SECOND))
                .isFalse();
        others.forEach(other -> rig.fabric.mend(rig.hosts.get(leader), other));
        others.forEach(other -> rig.fabric.mend(other, rig.hosts.get(leader)));
        sender.publish(1);
        rig.await("it reads on", () -> read.size() == 2);
        assertThat(revoked).isCancelled();
        assertThat(operator.revoke(named.grant().keyId()))
                .as("a command after the close")
                .isCancelled();
    }

    @Test
    void nodeThatIsCutOffLetsInNoNewReaderButAnAdminUntilItIsBack() {
        publishOnce(false);
        rig.world.runFor(100 * World.MS);
        int node = rig.follower();
        List<Machine> others =
                rig.hosts.stream().filter(host -> host != rig.hosts.get(node)).toList();
        others.forEach(other -> rig.fabric.cut(other, rig.hosts.get(node)));
        Key leaked = rig.key(Grant.Role.SUBSCRIBE, 0);
        rig.await("it has returned", operator.revoke(leaked.grant().keyId())::isDone);
        rig.world.runFor(3 * World.SECOND);
        List<String> readers = new ArrayList<>();

        Subscriber thief = readFrom(node, leaked, _ -> readers.add("thief"));
        readFrom(node, rig.key(Grant.Role.SUBSCRIBE, 0), _ -> readers.add("honest"));
        readFrom(node, rig.key(Grant.Role.ADMIN, 0), _ -> readers.add("admin"));
        rig.world.runFor(3 * World.SECOND);

        assertThat(readers).containsExactly("admin");
        assertThat(thief.rejection()).contains(Rejection.OUT_OF_TOUCH);

        others.forEach(other -> rig.fabric.mend(other, rig.hosts.get(node)));
        rig.world.runFor(World.SECOND);

        assertThat(readers).containsExactly("admin", "honest");
    }

    @Test
    void hintFromASourceThatHasDiedDoesNotHideARevocation() {
        publishOnce(false);
        int full = rig.follower();
        Key leaked = rig.key(Grant.Role.SUBSCRIBE, 0);
        for (int i = 0; i < rig.cluster.settings().maxSessions(); i++) {
            readFrom(full, rig.key(Grant.Role.SUBSCRIBE, 0), _ -> {});
        }
        rig.world.runFor(100 * World.MS);
        List<Long> feeds = List.of(rig.cluster.feedAddress(full), rig.cluster.feedAddress(rig.leader()));
        Subscriber reader = Rig.subscribe(
                rig.outside.start("subscriber"),
                rig.cluster,
                leaked,
                From.START,
                new Subscriber.Options(Via.UDP, feeds),
                _ -> {});
        rig.await("it has been told", () -> reader.rejection().orElse(null) == Rejection.FULL);
        rig.programs[full].kill();

        rig.await("it has returned", operator.revoke(leaked.grant().keyId())::isDone);

        rig.await("it has been turned away", () -> reader.rejection().orElse(null) == Rejection.REVOKED);
    }

    @Test
    void readerWhoseSourceDiesWithTheMajorityGoesBackToTheNodeThatIsLeft() {
        loseSourceAndMajority(rig.leader(), rig.follower());
    }

    /** A reader that is content with its first source never speaks to the others, so it shows them its pass. */
    @Test
    void readerWhoseSourceDiesWithTheMajorityTurnsToANodeThatHasNeverMetIt() {
        loseSourceAndMajority(rig.follower(), rig.leader());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerThatHasOnlyUsedSharedMemoryTurnsToANodeThatHasSinceRestarted(boolean startsSlowly) {
        Sender sender = new Sender(rig, rig.outside, LEAKED).awaitOpen();
        rig.world.runFor(World.SECOND);
        int leader = rig.leader();
        Program program = rig.hosts.get(rig.follower()).start("subscriber");
        List<Long> read = new ArrayList<>();
        Subscriber reader = rig.subscribe(program, From.LIVE, Subscriber.Options.DEFAULTS, it -> read.add(it.seq()));
        rig.await("it has its place", reader::isLocated);
        if (startsSlowly) {
            program.pause();
            rig.world.runFor(6 * World.SECOND);
            program.resume();
        }
        rig.world.runFor(15 * World.SECOND);
        assertThat(reader.via()).isEqualTo(Via.SHM);
        program.pause();
        rig.programs[rig.follower()].kill();
        sender.publish(100);
        rig.world.runFor(World.SECOND);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].kill());
        rig.start(leader);
        rig.world.runFor(4 * World.SECOND);

        program.resume();

        rig.await("it has read everything", () -> read.size() == 100);
    }

    private void loseSourceAndMajority(int firstChoice, int secondChoice) {
        Sender sender = publishOnce(false);
        Receiver reader =
                new Receiver(rig, List.of(rig.cluster.feedAddress(firstChoice), rig.cluster.feedAddress(secondChoice)));
        rig.world.runFor(15 * World.SECOND);
        reader.program.pause();
        sender.publish(100);
        int leader = rig.leader();
        IntStream.range(0, Rig.NODES).filter(id -> id != leader).forEach(id -> rig.programs[id].kill());
        rig.world.runFor(4 * World.SECOND);

        reader.program.resume();

        rig.await("it has read everything", () -> reader.positions.equals(sender.positions));
    }

    @Test
    void relayWhoseSourceIsCutOffLetsInNoNewReader() {
        publishOnce(false);
        int node = rig.follower();
        Machine host = rig.fabric.addMachine();
        Program program = host.start("relay");
        long relay = host.address(8000);
        new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), relay, List.of())
                .workers()
                .forEach(program::run);
        rig.world.runFor(World.SECOND);
        for (Machine other : rig.hosts) {
            if (other != rig.hosts.get(node)) {
                rig.fabric.cut(other, rig.hosts.get(node));
                rig.fabric.cut(other, host);
            }
        }
        rig.world.runFor(5 * World.SECOND);
        rig.hosts.forEach(other -> rig.fabric.cut(other, rig.outside));
        List<Long> read = new ArrayList<>();

        Subscriber reader = Rig.subscribe(
                rig.outside.start("subscriber"),
                rig.cluster,
                rig.key(Grant.Role.SUBSCRIBE, 0),
                From.START,
                new Subscriber.Options(Via.UDP, List.of(relay)),
                message -> read.add(message.seq()));
        rig.world.runFor(3 * World.SECOND);

        assertThat(read).isEmpty();
        assertThat(reader.rejection()).contains(Rejection.OUT_OF_TOUCH);
    }

    @Test
    void relayBelowOneThatTrailsLetsInNewReaders() {
        Sender sender = publishOnce(false);
        List<Machine> hosts = List.of(rig.fabric.addMachine(), rig.fabric.addMachine());
        List<Long> upstreams = List.of();
        for (Machine host : hosts) {
            Program program = host.start("relay");
            new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), upstreams)
                    .workers()
                    .forEach(program::run);
            upstreams = List.of(host.address(8000));
        }
        rig.hosts.forEach(node -> rig.fabric.cut(node, hosts.getLast()));
        rig.world.runFor(World.SECOND);
        rig.hosts.forEach(node -> rig.fabric.throttle(node, hosts.getFirst(), 200_000, 16 << 10));
        sender.publish(4000);
        rig.world.runFor(4 * World.SECOND);
        rig.hosts.forEach(node -> rig.fabric.cut(node, rig.outside));

        Subscriber reader = Rig.subscribe(
                rig.outside.start("subscriber"),
                rig.cluster,
                rig.key(Grant.Role.SUBSCRIBE, 0),
                From.START,
                new Subscriber.Options(Via.UDP, upstreams),
                _ -> {});
        rig.world.runFor(World.SECOND);

        assertThat(reader.rejection()).isEmpty();
    }

    private Subscriber readFrom(int node, Key key, Subscriber.Handler handler) {
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node)));
        return Rig.subscribe(rig.outside.start("subscriber"), rig.cluster, key, From.START, options, handler);
    }

    private Sender publishOnce(boolean sharesMemory) {
        return new Sender(rig, sharesMemory ? rig.hosts.get(rig.leader()) : rig.outside, LEAKED)
                .awaitOpen()
                .publish(1);
    }

    private void assertThatNothingMoreGetsIn(Sender leaked) {
        rig.await("it has an outcome", () -> leaked.positions.size() + leaked.failures.size() == 2);
        new Sender(rig, rig.outside, OTHER).awaitOpen().publish(1);
        List<Integer> clients = new ArrayList<>();
        rig.subscribe(
                rig.outside.start("subscriber"),
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> clients.add(message.client()));
        rig.await("the stream has been read", () -> clients.contains(OTHER));

        assertThat(clients).containsExactly(LEAKED, OTHER);
        assertThat(leaked.connection.rejection()).contains(Rejection.REVOKED);
    }

    private Connection connectOperator() {
        Program program = rig.outside.start("operator");
        Network network = program.host().networks().get();
        Connection connection = new Connection(
                program.host(), network, rig.cluster, rig.key(Grant.Role.ADMIN, 0), Connection.Options.DEFAULTS);
        Rig.run(program, network, connection::poll);
        rig.await("the operator knows the leader", () -> connection.via() != Via.AUTO);
        return connection;
    }
}
