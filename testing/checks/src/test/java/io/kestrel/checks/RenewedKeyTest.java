package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.UncheckedCommands;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminChange.Verdict;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The nodes take a key and its renewal for one key, though nobody has told them of the renewal. */
class RenewedKeyTest {
    private static final int CAP = 200_000;

    private final Rig rig = new Rig(
            Rig.realisticSettings(Map.of()).toBuilder().segmentBytes(1 << 20).build());
    private final Key switched =
            rig.nodeKey.with(new Roots(Secret.random(rig.world.random()), null, rig.nodeKey.root()));
    private final Key finished = switched.with(new Roots(switched.root()));
    private final Key old = rig.key(Grant.Role.PUBLISH, 0, 9);
    private final long oldId = old.grant().keyId();
    private final long newId = switched.successorOf(oldId);
    private final Key renewed = switched.issue(new Grant(newId, Grant.Role.PUBLISH, 0, 9));

    @Test
    void bothIdsShareTheCapOfEither() {
        rig.handOut(switched);
        cap(oldId, CAP);
        List<Flow> flows = List.of(
                new Flow.Socket(rig, old).runaway(1, 1000),
                new Flow.Socket(rig, renewed).steady(2, 1000, SECOND / 1000));
        rig.world.runFor(SECOND);

        flows.forEach(Flow::startMeasuring);
        rig.world.runFor(SECOND);

        assertThat(flows.stream().mapToLong(Flow::bytes).sum()).isBetween(CAP * 95L / 100, CAP * 105L / 100);
    }

    @Test
    void everyKeyOfAFullTableOfCapsCanBeRenewedAndKeepsItsCapWhenItsOldIdRetires() {
        List<Long> capped = new ArrayList<>();
        for (long id = 1; cap(id, CAP) == Verdict.DONE; id++) {
            capped.add(id);
        }
        rig.handOut(switched);

        assertThat(capped).allMatch(id -> cap(switched.successorOf(id), CAP) == Verdict.DONE);

        assertThat(cap(oldId, CAP)).isEqualTo(Verdict.TOO_MANY_CAPS);
        assertThat(capped).allMatch(id -> capOf(id) == CAP);
        capped.forEach(id -> cap(id, 0));
        assertThat(capped).allMatch(id -> capOf(switched.successorOf(id)) == CAP);
    }

    @Test
    void fullTableOfCapsGivesUpThatOfARevokedKey() {
        rig.handOut(switched);
        long id = 1;
        while (cap(id, CAP) == Verdict.DONE) {
            id++;
        }

        rig.await("it is committed", operator().revoke(1)::isDone);

        assertThat(cap(id, CAP)).isEqualTo(Verdict.DONE);
        assertThat(cap(id + 1, CAP)).isEqualTo(Verdict.TOO_MANY_CAPS);
    }

    @Test
    void removingARenewalsCapRemovesItsOldIdsToo() {
        rig.handOut(switched);
        cap(oldId, CAP);
        cap(newId, CAP);

        cap(newId, 0);

        assertThat(capOf(oldId)).isZero();
    }

    @Test
    void revokingARetiredIdRevokesItsRenewal() {
        rig.handOut(switched);
        rig.handOut(finished);

        rig.await("it is committed", operator().revoke(oldId)::isDone);

        assertThat(rig.nodes[rig.leader()].isRevoked(newId)).isTrue();
    }

    @Test
    void capOfAnIdFromBeforeTwoChangesHoldsForThePresentOne() {
        Key again = changedAgain();
        cap(oldId, CAP);
        List.of(switched, finished, again).forEach(rig::handOut);

        assertThat(rig.administer(again, AdminChange.nothing(again.successorOf(newId)))
                        .sharedCap())
                .isEqualTo(CAP);
    }

    @Test
    void revokingAnOldIdRevokesTheRenewalThatTheEarlierReleaseGaveIt() {
        rig.handOut(switched);
        rig.await("it is committed", operator().revoke(oldId)::isDone);

        assertThat(rig.nodes[rig.leader()].isRevoked(switched.hashedSuccessorOf(oldId)))
                .isTrue();
    }

    @Test
    void revokingARenewalByTheEarlierReleaseRevokesItsOldId() {
        rig.handOut(switched);
        rig.await("it is committed", operator().revoke(switched.hashedSuccessorOf(oldId))::isDone);

        assertThat(rig.nodes[rig.leader()].isRevoked(oldId)).isTrue();
    }

    @Test
    void relayTakesARenewalsRevocationForItsOldIdsToo() {
        rig.handOut(switched);
        Machine host = rig.fabric.addMachine();
        Program program = host.start("relay");
        Relay relay =
                new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), List.of());
        relay.workers().forEach(program::run);

        rig.await("it is committed", operator().revoke(newId)::isDone);
        rig.await("the relay has it", () -> relay.isRevoked(newId));

        assertThat(relay.isRevoked(oldId)).isTrue();
    }

    @Test
    void revokingAnIdFromBeforeTwoChangesRevokesThePresentOne() {
        Key again = changedAgain();
        List.of(switched, finished, again).forEach(rig::handOut);

        rig.await("it is committed", operator().revoke(oldId)::isDone);

        assertThat(rig.nodes[rig.leader()].isRevoked(again.successorOf(newId))).isTrue();
    }

    @Test
    void revokingARenewalRevokesItsOldId() {
        rig.handOut(switched);

        rig.await("it is committed", operator().revoke(newId)::isDone);

        assertThat(rig.nodes[rig.leader()].isRevoked(oldId)).isTrue();
    }

    @Test
    void changedNodesKeyIsRevokedNeitherByARequestNorByTheOperatorsFile() {
        rig.handOut(switched);
        long nodesId = switched.grant().keyId();

        var _ = UncheckedCommands.revoke(operator(), nodesId);
        rig.nodes[rig.follower()].rememberRevoked(new long[] {nodesId});
        rig.world.runFor(SECOND);

        assertThat(rig.nodes).noneMatch(node -> node.isRevoked(nodesId));
    }

    private Key changedAgain() {
        return finished.with(new Roots(Secret.random(rig.world.random()), null, finished.root()));
    }

    private Verdict cap(long keyId, int bytesPerSecond) {
        return rig.administer(rig.nodeKey, AdminChange.cap(keyId, bytesPerSecond))
                .verdict();
    }

    private int capOf(long keyId) {
        return rig.administer(rig.nodeKey, AdminChange.nothing(keyId)).cap();
    }

    private Connection operator() {
        Program program = rig.outside.start("operator");
        Network network = program.host().networks().get();
        Key admin = switched.issue(new Grant(switched.newKeyId(rig.world.random()), Grant.Role.ADMIN, 0, 0));
        Connection connection =
                new Connection(program.host(), network, rig.cluster, admin, Connection.Options.DEFAULTS);
        Rig.run(program, network, connection::poll);
        return connection;
    }
}
