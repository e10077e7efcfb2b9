package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.UncheckedCommands;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReceiptDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A relay with a renewed key has one reader of each root when the change of the nodes' key finishes. */
class RetiredKeyTest {
    private final Rig rig = new Rig();
    private final Key switched =
            rig.nodeKey.with(new Roots(Secret.random(rig.world.random()), null, rig.nodeKey.root()));
    private final Key oldKey = rig.key(Grant.Role.SUBSCRIBE, 0);
    private final Key relayKey = renewed(Grant.Role.RELAY);
    private final Machine relayHost = rig.fabric.addMachine();
    private final long address = relayHost.address(8000);

    private Program reader;

    @Test
    void relayEndsTheSessionOfARetiredKeyThoughItsHolderKeepsItsTicket() {
        rig.handOut(switched);
        Relay relay = startRelay(relayHost.start("relay"));
        subscribe(oldKey);
        subscribe(renewed(Grant.Role.SUBSCRIBE));
        rig.world.runFor(4 * SECOND);
        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isEqualTo(2);

        rig.handOut(switched.with(new Roots(switched.root())));
        rig.world.runFor(2 * SECOND);

        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isOne();
        assertThat(relay.isRevoked(oldKey.grant().keyId()))
                .as("what SoupBinTCP's server is told")
                .isTrue();
    }

    @Test
    void relayWhoseChecksGoUnansweredKeepsAGoodOldKeyAndEndsARetiredOne() {
        rig.handOut(switched);
        answerNoChecks();
        Relay relay = startRelay(relayHost.start("relay"));
        UncheckedCommands.trustRelay(subscribe(oldKey), address);
        rig.await("it reads", () -> relay.counters().get(Counter.SUBSCRIBERS) == 1);
        BooleanSupplier hasEnded = () -> relay.counters().get(Counter.SUBSCRIBERS) == 0;
        assertThat(rig.world.runUntil(hasEnded, 50 * SECOND)).isFalse();

        rig.handOut(switched.with(new Roots(switched.root())));

        assertThat(rig.world.runUntil(hasEnded, 35 * SECOND)).isTrue();
        assertThat(relay.isRevoked(oldKey.grant().keyId())).isTrue();
        assertThat(rig.world.runUntil(() -> !hasEnded.getAsBoolean(), 10 * SECOND))
                .isFalse();
    }

    @Test
    void restartedRelayDoesNotAdmitASavedTicketBeforeANodeHasConfirmedIt() {
        rig.handOut(switched);
        answerNoChecks();
        Program first = relayHost.start("relay");
        Relay earlier = startRelay(first);
        UncheckedCommands.trustRelay(subscribe(oldKey), address);
        rig.await("it reads", () -> earlier.counters().get(Counter.SUBSCRIBERS) == 1);
        reader.pause();
        first.kill();
        rig.handOut(switched.with(new Roots(switched.root())));
        Relay relay = startRelay(relayHost.start("relay"));
        rig.await("it is current", relay::isCurrent);

        reader.resume();

        assertThat(rig.world.runUntil(() -> relay.counters().get(Counter.SUBSCRIBERS) > 0, 10 * SECOND))
                .isFalse();
    }

    @Test
    void relayEndsRetiredSessionsThatItHasMovedBetweenItsThreads() {
        rig.handOut(switched);
        Program program = relayHost.start("relay");
        Relay relay = new Relay(program.host(), rig.cluster, relayKey, address, List.of(), new Relay.Options(8));
        relay.workers().forEach(program::run);
        for (int i = 0; i < 16; i++) {
            UncheckedCommands.trustRelay(subscribe(rig.key(Grant.Role.SUBSCRIBE, 0)), address);
        }
        rig.world.runFor(4 * SECOND);
        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isEqualTo(16);

        rig.handOut(switched.with(new Roots(switched.root())));
        rig.world.runFor(2 * SECOND);

        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isZero();
    }

    /** As nodes of 0.2.0. */
    private void answerNoChecks() {
        rig.hosts.forEach(node -> rig.fabric.cut(node, relayHost));
        Wire wire = new Wire(1 << 16);
        rig.tap(datagram -> {
            boolean isCut = Address.ip(datagram.to()) == Address.ip(address)
                    && rig.hosts.stream().anyMatch(node -> Address.ip(node.address(0)) == Address.ip(datagram.from()));
            if (isCut
                    && wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length)
                            != ReceiptDecoder.TEMPLATE_ID) {
                rig.fabric.deliver(datagram, 50 * World.US);
            }
        });
    }

    private Relay startRelay(Program program) {
        Relay relay = new Relay(program.host(), rig.cluster, relayKey, address, List.of());
        relay.workers().forEach(program::run);
        return relay;
    }

    private Key renewed(Grant.Role role) {
        return switched.issue(new Grant(switched.newKeyId(rig.world.random()), role, 0, 0));
    }

    private Subscriber subscribe(Key key) {
        Machine edge = rig.fabric.addMachine();
        rig.hosts.forEach(node -> rig.fabric.cut(edge, node));
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(address));
        reader = edge.start("subscriber");
        return Rig.subscribe(reader, rig.cluster, key, From.START, options, _ -> {});
    }
}
