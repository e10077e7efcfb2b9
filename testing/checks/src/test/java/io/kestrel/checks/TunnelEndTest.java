package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.log.Ring;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * A relay's tunnel must end with the session that it carries, because the lane gives that session's memory to the next one. It must
 * also end before an operator's command, which no relay is trusted with.
 */
class TunnelEndTest {
    private static final int LARGE_PAYLOAD_BYTES = 30_000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final long relayAddress = rig.outside.address(8000);
    private final Cluster cluster = rig.cluster.publishingThrough(relayAddress);
    private final Key relayKey = rig.key(Grant.Role.FORWARD, 0);
    private final Program relay = rig.outside.start("relay");
    private final Forwarder forwarder =
            new Forwarder(relay.host(), relay.host().networks().get(), () -> rig.cluster, relayKey, relayAddress);

    TunnelEndTest() {
        relay.run(forwarder);
    }

    @Test
    void relayThatWakesFromAShortStallHarmsNoSessionThatWentDirect() {
        List<Long> altered = watchForAlteredMessages();
        rig.fabric.throttle(rig.outside, 5_000_000, 1 << 20);
        Flow.Socket socket = new Flow.Socket(rig, cluster, rig.key(Grant.Role.PUBLISH, 1));
        Flow flow = socket.runaway(1, LARGE_PAYLOAD_BYTES);
        for (int stall = 0; stall < 20; stall++) {
            assertThat(rig.world.runUntil(socket::isRelayed, 3 * SECOND)).isTrue();
            rig.world.runFor(50 * MS);
            relay.pause();
            rig.world.runFor(200 * MS);
            relay.resume();
            rig.world.runFor(100 * MS);
        }

        assertThat(altered).isEmpty();
        assertThat(flow.bytes()).isGreaterThan(500L * LARGE_PAYLOAD_BYTES);
        assertThat(flow.failures).isEmpty();
        assertThat(leaderCount(Counter.SESSIONS_EXPELLED)).isZero();
    }

    @Test
    void bytesThatAClosedGatewayLeftWithItsRelayAlterNoOtherGatewaysMessage() {
        List<Long> altered = watchForAlteredMessages();
        // There is one of each kind of gateway for each of the two lanes.
        List<Sender> leaving = List.of(sender(1), sender(2));
        relay.pause();
        for (Sender sender : leaving) {
            IntStream.range(0, 14).forEach(_ -> assertThat(sender.offer()).isTrue());
            sender.connection.poll();
            sender.connection.close();
        }
        Machine otherHost = rig.hosts.get((rig.leader() + 1) % Rig.NODES);
        List<Sender> arriving =
                List.of(new Sender(rig, otherHost, 3).awaitOpen(), new Sender(rig, otherHost, 4).awaitOpen());
        // The old bytes are still trickling in while a new message has half arrived.
        rig.fabric.throttle(otherHost, 4_000_000, 1 << 20);
        rig.fabric.throttle(rig.outside, 1_000_000, 1 << 20);
        relay.resume();
        rig.world.runFor(5 * MS);
        for (Sender sender : arriving) {
            sender.publisher.offer(new UnsafeBuffer(new byte[LARGE_PAYLOAD_BYTES]), 0, LARGE_PAYLOAD_BYTES);
            sender.connection.poll();
        }
        rig.world.runFor(SECOND);

        assertThat(arriving).allSatisfy(sender -> assertThat(sender.positions).hasSize(1));
        assertThat(altered).isEmpty();
        assertThat(leaderCount(Counter.SESSIONS_EXPELLED)).isZero();
    }

    @Test
    void relayFreesTheTunnelsOfGatewaysThatCloseDieOrAreRevoked() {
        List<Sender> senders = List.of(sender(1), sender(2), sender(3));
        assertThat(forwarder.tunnels()).isEqualTo(3 * Rig.NODES);

        senders.get(0).connection.close();
        rig.world.runFor(100 * MS);
        assertThat(forwarder.tunnels()).isEqualTo(2 * Rig.NODES);

        rig.revoke(senders.get(1).key);
        rig.world.runFor(300 * MS);
        assertThat(forwarder.tunnels()).isEqualTo(Rig.NODES);

        senders.get(2).program.kill();
        assertThat(rig.world.runUntil(() -> forwarder.tunnels() == 0, 20 * SECOND))
                .isTrue();
    }

    @Test
    void relayCannotInventARevocationForAGatewayThatHasAnAdminKey() {
        Sender bystander = sender(2);
        inventRevocationOf(bystander.key);

        assertThat(bystander.publish(1).failures).isEmpty();
        assertThat(leaderCount(Counter.SESSIONS_EXPELLED)).isOne();
    }

    @Test
    void commandGoesDirectHoweverFarItsConnectionHasMovedTowardsTheRelay() {
        for (int client = 1; client <= 60; client++) {
            Sender admin = new Sender(rig, cluster, rig.outside, rig.key(Grant.Role.ADMIN, client), client, false);
            rig.world.runFor(client * 5L * MS);
            CompletableFuture<Void> revoked = admin.connection.revoke(1000 + client);
            admin.connection.poll();

            assertThat(rig.world.runUntil(revoked::isDone, 100 * MS)).isTrue();
            assertThat(admin.publish(1).failures).isEmpty();
            assertThat(admin.connection.isRelayed()).isFalse();
            admin.connection.close();
        }
        assertThat(leaderCount(Counter.SESSIONS_EXPELLED)).isZero();
    }

    /** Adds a request to the tunnels of a new gateway with an admin key, as a hostile relay could. docs/internals/files.md has the layout. */
    private void inventRevocationOf(Key key) {
        Sender admin = sender(Grant.Role.ADMIN, 1);
        admin.program.pause();
        int ringBytes = Math.min(128 << 10, cluster.settings().sessionWindowBytes());
        for (UnsafeBuffer region : admin.program.regions()) {
            int pipe = 128 * (1 + Math.floorMod(region.getLong(0), 32));
            long written = region.getLong(pipe);
            Ring requests = new Ring(new UnsafeBuffer(region, pipe + MemoryPipe.regionBytes(0, 0), ringBytes));
            Request.putHeader(requests, written, Request.REVOKE, 0, key.grant().keyId(), 0, 0);
            region.putLong(pipe, written + Request.HEADER_BYTES);
        }
        rig.world.runFor(SECOND);
    }

    /** Every message that these tests send is all zeros. */
    private List<Long> watchForAlteredMessages() {
        List<Long> altered = new ArrayList<>();
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, List.of(), false, Filter.ALL);
        Subscriber _ = rig.subscribe(rig.hosts.getFirst().start("subscriber"), From.START, options, message -> {
            if (!Arrays.equals(message.bytes(), new byte[message.length()])) {
                altered.add(message.seq());
            }
        });
        return altered;
    }

    private Sender sender(int client) {
        return sender(Grant.Role.PUBLISH, client);
    }

    private Sender sender(Grant.Role role, int client) {
        Sender sender = new Sender(rig, cluster, rig.outside, rig.key(role, client), client, false);
        rig.world.runFor(300 * MS);
        assertThat(sender.connection.isRelayed()).isTrue();
        return sender.awaitOpen();
    }

    private long leaderCount(Counter counter) {
        return rig.nodes[rig.leader()].counters().get(counter);
    }
}
