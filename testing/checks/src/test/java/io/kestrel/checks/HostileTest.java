package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.From;
import io.kestrel.log.Memory;
import io.kestrel.log.os.HostMemory;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Network;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandEncoder;
import io.kestrel.transport.wire.HeartbeatEncoder;
import io.kestrel.transport.wire.MatchEncoder;
import io.kestrel.transport.wire.ProbeDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders of valid keys that misbehave, and coincidences too rare for a random run. All times are virtual. */
class HostileTest {
    private static final long SMALL_BUDGET_BYTES = 4 * Rig.SEGMENT_BYTES;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listenerThatThrowsDoesNotShiftLaterPositionsOntoOtherMessages(boolean isChecked) {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        Receiver receiver = new Receiver(rig);
        sender.onThrown = _ -> {};
        sender.onAcknowledged = () -> {
            if (sender.positions.size() == 1) {
                Sender.throwUndeclared(isChecked ? new IOException() : new UnsupportedOperationException());
            }
        };

        offerSmall(sender, 10);
        rig.await("the first are delivered", () -> receiver.positions.size() == 10);
        offerSmall(sender, 10);
        rig.await("all are delivered", () -> receiver.positions.size() == 20);
        rig.world.runUntil(() -> sender.positions.size() == 20, World.SECOND);

        assertThat(sender.positions).isEqualTo(receiver.positions);
    }

    @Test
    void pollingFromInsideTheListenerIsRefused() {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        List<Exception> thrown = new ArrayList<>();
        sender.onThrown = thrown::add;
        sender.onAcknowledged = sender.connection::poll;

        sender.publish(1);

        assertThat(thrown).singleElement().isInstanceOf(IllegalStateException.class);
    }

    @Test
    void pollingFromInsideTheHandlerIsRefusedAndEachMessageStillComesOnceInOrder() {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        List<Long> delivered = new ArrayList<>();
        AtomicReference<Subscriber> self = new AtomicReference<>();

        self.set(rig.subscribe(rig.outside.start("subscriber"), From.START, Subscriber.Options.DEFAULTS, message -> {
            delivered.add(message.position());
            assertThatIllegalStateException().isThrownBy(() -> self.get().poll(_ -> {}));
        }));
        sender.publish(5);

        rig.await("all are delivered", () -> delivered.size() >= 10);
        assertThat(delivered).containsExactlyElementsOf(sender.positions.values());
    }

    @Test
    void numberWithACopyUnaccountedForIsNeverRefusedForRoom() {
        Rig rig = new Rig(SMALL_BUDGET_BYTES);
        Sender sender = fill(rig);
        assertThat(sender.failures).containsExactly(Failure.FULL);

        rig.programs[rig.leader()].kill();
        long seq = sender.publisher.nextSeq();
        assertThat(sender.publish(1).publisher.nextSeq()).isEqualTo(seq + 1);
        sender.publishAs(seq);

        assertThat(sender.failures).containsExactly(Failure.FULL, Failure.UNSETTLED, Failure.UNSETTLED);
    }

    @Test
    void retryThatNeedsTheArchiveDoesNotTurnTheMessagesBehindItIntoRetries() {
        Rig rig = new Rig();
        int first = 6 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES;
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(first);
        long position = sender.positions.remove(1L);

        sender.publisher.offer(1, new UnsafeBuffer(new byte[Sender.PAYLOAD_BYTES]), 0, Sender.PAYLOAD_BYTES);
        offerSmall(sender, 50);
        rig.await("all are acknowledged", () -> sender.positions.size() == first + 50);

        Counters counters = rig.nodes[rig.leader()].counters();
        assertThat(sender.positions).containsEntry(1L, position);
        assertThat(counters.get(Counter.ARCHIVE_LOOKUPS)).isOne();
        assertThat(counters.get(Counter.DUPLICATES)).isOne();
    }

    @Test
    void publisherCannotOverfillTheArchiveWithFences() {
        Rig rig = new Rig(SMALL_BUDGET_BYTES);
        Sender sender = fill(rig);

        for (int round = 0; round < 20; round++) {
            List<Publisher> opened = IntStream.range(0, 100)
                    .mapToObj(_ -> sender.connection.twin(1, sender))
                    .toList();
            rig.await("all are answered", () -> opened.getLast().state() != Publisher.State.OPENING);
        }

        assertThat(rig.nodes[rig.leader()].state().durable()).isLessThan(SMALL_BUDGET_BYTES);
    }

    @Test
    void readerThatClaimsAnAbsurdPositionIsSentNothing() {
        Rig rig = new Rig();
        Forger forger = new Forger(rig).overhear(new Receiver(rig).key.read());
        SupplyDecoder supply = new SupplyDecoder();
        List<Long> supplied = new ArrayList<>();
        forger.onEach(supply, _ -> supplied.add(supply.position()));
        rig.await("it has a session", () -> !forger.sessions.isEmpty());
        Forger.Overheard session = forger.sessions.getFirst();

        forger.wire
                .begin(new DemandEncoder())
                .session(session.id())
                .received(Long.MAX_VALUE - 1000)
                .window(1 << 20)
                .flow(1000)
                .history(0);
        forger.send(session.client(), session.server(), session);
        rig.world.runFor(20 * World.MS);

        assertThat(supplied).allMatch(position -> position < Rig.SEGMENT_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void publisherThatInsistsOnSharedMemoryOffersAgainAfterAFailure(boolean offerThrows, boolean seesInbox) {
        Rig rig = new Rig();
        Program program = rig.hosts.get(rig.leader()).start("publisher");
        long startNs = rig.world.nowNs();
        long mendedNs = startNs + 3 * World.SECOND;
        List<Long> offeredNs = new ArrayList<>();
        Memory real = program.host().memory();
        Memory failing = (Memory) Proxy.newProxyInstance(
                Memory.class.getClassLoader(), new Class<?>[] {Memory.class}, (_, method, arguments) -> {
                    boolean isBroken = rig.world.nowNs() < mendedNs;
                    if (method.getName().equals("offer") && isBroken) {
                        offeredNs.add(rig.world.nowNs());
                        if (!offerThrows) {
                            return null;
                        }
                        throw new UncheckedIOException(new IOException("Too many open files"));
                    }
                    if (method.getName().equals("hasInbox")) {
                        return (seesInbox || (!offerThrows && !isBroken)) && real.exists((String) arguments[0]);
                    }
                    return method.invoke(real, arguments);
                });
        Network network = program.host().networks().get();
        Connection connection = new Connection(
                program.host().with(failing),
                network,
                rig.cluster,
                rig.key(Grant.Role.ADMIN, 0),
                new Connection.Options(Via.SHM, 5 * World.SECOND, 128 << 10));
        Rig.run(program, network, connection::poll);

        rig.await("it is served", connection.revoke(99)::isDone);
        assertThat(rig.world.nowNs()).isBetween(mendedNs, mendedNs + 2 * World.SECOND);
        assertThat(offeredNs.getLast() > startNs + World.SECOND)
                .as("it goes on making offers, unless it can see that there is no inbox")
                .isEqualTo(offerThrows || seesInbox);
    }

    @Test
    void publisherThatInsistsOnSharedMemoryBlamesThatOrTheMajorityWhicheverIsTheCause() {
        Rig rig = new Rig();
        int leader = rig.leader();
        int local = rig.follower();
        Program program = rig.hosts.get(local).start("publisher");
        Kestrel.Options options = new Kestrel.Options(Via.SHM, Duration.ofSeconds(1));
        Caller gateway = new PlainClient(program, program.host(), rig.cluster, rig.key(Grant.Role.PUBLISH, 1), options)
                .gateway(1);

        assertThat(whyRefused(rig, gateway))
                .contains("insists on shared memory", "the leader, node " + leader, "another host");

        rig.programs[leader].kill();
        rig.programs[3 - leader - local].kill();
        assertThat(whyRefused(rig, gateway)).startsWith("no majority");
    }

    /** A stranger knows the session but not its key. */
    @ParameterizedTest
    @CsvSource({"false, true, true", "false, false, false", "true, true, false"})
    void offerOfSharedMemoryIsTakenOnlyIfItFitsTheSession(
            boolean isStrangers, boolean hasTheSize, boolean isTaken, @TempDir Path folder) {
        Rig rig = new Rig();
        int id = rig.follower();
        rig.programs[id].kill();
        rig.start(id, new HostMemory(folder));
        Key key = rig.key(Grant.Role.PUBLISH, 1);
        int windowBytes = rig.cluster.settings().sessionWindowBytes();
        try (Memory.Offer offer = new HostMemory(folder)
                .offer(
                        Cluster.inboxName(rig.cluster.laneAddress(id, 0)),
                        Session.regionName((isStrangers ? rig.key(Grant.Role.PUBLISH, 1) : key).write(), 7, 1),
                        hasTheSize ? MemoryPipe.regionBytes(windowBytes, Answer.ringBytes(windowBytes)) : 64)) {
            while (!offer.hasArrived()) {
                Thread.onSpinWait();
            }
        }
        Socket socket = rig.outside.start("publisher").host().networks().get().open(0);
        Wire wire = new Wire(rig.cluster.settings().datagramBytes());
        Handshake handshake = new Handshake(7, key, key.write(), rig.cluster.laneAddress(id, 0), wire, socket);
        List<Boolean> sharing = new ArrayList<>();

        handshake.start(rig.world.nowNs());
        rig.await("it is welcomed", () -> {
            socket.receive((_, buffer, offset, length) -> {
                if (handshake.onDatagram(wire.open(buffer, offset, length), rig.world.nowNs()) != null) {
                    sharing.add(handshake.sharesMemory());
                }
            });
            handshake.poll(true, rig.world.nowNs());
            socket.flush();
            return !sharing.isEmpty();
        });

        assertThat(sharing).containsExactly(isTaken);
        rig.nodes[id].close();
    }

    /** Otherwise it would go on to join the old leader's bytes to the new one's, and report them as the old one's. */
    @Test
    void nodeThatCatchesUpIntoALaterEpochLeavesItsDeposedLeader() {
        Rig rig = new Rig();
        int deposed = rig.leader();
        int oldEpoch = rig.nodes[deposed].state().epoch();
        rig.nodes[deposed].retire();
        rig.await("another leads", () -> rig.leader() >= 0 && rig.leader() != deposed);
        new Sender(rig, rig.outside, 1).awaitOpen().publish(5);
        int victim = 3 - deposed - rig.leader();
        rig.hosts.get(victim).losePower();
        rig.drives.get(victim).replace(new Folder(rig.world));
        rig.fabric.cut(rig.hosts.get(rig.leader()), rig.hosts.get(victim));
        rig.start(victim);

        Forger forger = new Forger(rig).overhearPeers();
        ProbeDecoder probe = new ProbeDecoder();
        long to = rig.cluster.peerAddress(victim);
        rig.fabric.cut(rig.hosts.get(victim), rig.hosts.get(rig.leader()));
        forger.onEach(probe, _ -> {
            forger.wire
                    .begin(new MatchEncoder())
                    .sender(deposed)
                    .epoch(oldEpoch)
                    .token(probe.token())
                    .sharedEnd(0)
                    .oldest(0)
                    .sharedEpoch(0);
            forger.sendAsPeer(victim, to);
        });
        rig.await("it has caught up", () -> {
            forger.wire
                    .begin(new HeartbeatEncoder())
                    .sender(deposed)
                    .epoch(oldEpoch)
                    .timeNs(rig.world.nowNs())
                    .commit(8)
                    .floor(8)
                    .incarnation(0);
            for (int member = 0; member < rig.cluster.size(); member++) {
                forger.wire.out().putLong(forger.wire.extend(Long.BYTES), 0);
            }
            forger.sendAsPeer(victim, to);
            return rig.nodes[victim].state().durable() > 5 * Sender.PAYLOAD_BYTES;
        });

        assertThat(rig.nodes[victim].state().epoch()).isGreaterThan(oldEpoch);
    }

    private static String whyRefused(Rig rig, Caller gateway) {
        gateway.publish(new byte[1]);
        rig.await("it has its outcome", gateway.outcomes.getLast()::isDone);
        return ((Outcome.Refused) gateway.outcomes.getLast().join()).reason();
    }

    private static Sender fill(Rig rig) {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        while (sender.failures.isEmpty()) {
            sender.publish(1);
        }
        return sender;
    }

    private static void offerSmall(Sender sender, int count) {
        for (int i = 0; i < count; i++) {
            assertThat(sender.publisher.offer(new UnsafeBuffer(new byte[8]), 0, 8))
                    .isEqualTo(Publisher.Offer.ACCEPTED);
        }
    }
}
