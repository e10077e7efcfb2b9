package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Checksum;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Connection;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReceiptEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key is revoked in a part of the stream that is then lost. One record of that is enough to keep it out. All times are virtual. */
class RevocationAfterLossTest {
    private final List<Long> read = new ArrayList<>();

    private Disaster cluster;
    private Key leaked;
    private Folder oldCopy;

    @Test
    void coldTierKeepsARevocationWhoseSegmentWasNeverUploaded() {
        revoke(true);
        cluster.relay.kill();
        loseAllButTheOldCopy();
        Subscriber thief = subscribe(leaked);

        acceptLoss(cluster.sites);

        cluster.bucket.objects().keySet().removeIf(name -> name.startsWith("revoked"));
        assertThatItIsOutForGood(thief);
    }

    @Test
    void coldTierKeepsARevocationOfAHistoryThatIsHandedTheStoreOnlyAfterItsDisksAreLost() {
        cluster = new Disaster(1, 3, true);
        cluster.relay.kill();
        cluster.writer(2).publish(200).program.kill();
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Site::wipe);
        acceptLoss(cluster.sites);
        revokeAKey();
        cluster.sites.forEach(Site::wipe);

        cluster.handStoreOver();
        acceptLoss(cluster.sites);

        assertThatItIsOutForGood(subscribe(leaked));
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void listInTheStoreThatTheNodesHaveNotSignedRevokesNothing(boolean keepsSignature, boolean acceptsLoss) {
        Key innocent = forgeList(keepsSignature);

        if (acceptsLoss) {
            cluster.sites.subList(1, 3).forEach(Site::wipe);
            acceptLoss(cluster.sites);
        } else {
            cluster.sites.forEach(Site::start);
            cluster.awaitHealthy();
        }

        assertThatItReads(innocent);
    }

    @Test
    @KnownIssue("access-1201")
    void forgedListRevokesNothingWhenEveryDiskIsLost() {
        Key innocent = forgeList(false);
        cluster.sites.forEach(Site::wipe);

        acceptLoss(cluster.sites);

        assertThatItReads(innocent);
    }

    /** Stops the nodes, and returns a key that the first one's list then names. */
    private Key forgeList(boolean keepsSignature) {
        cluster = new Disaster(1, 3, true);
        cluster.writer(2).publish(200).program.kill();
        revokeAKey();
        Key innocent = cluster.key(Grant.Role.SUBSCRIBE, 0);
        cluster.sites.forEach(Site::kill);
        byte[] stored = cluster.bucket.objects().get("revoked-0");
        UnsafeBuffer forged =
                new UnsafeBuffer(Arrays.copyOf(stored, keepsSignature ? stored.length : Long.BYTES + Checksum.BYTES));
        forged.putLong(0, innocent.grant().keyId());
        int _ = new Checksum().append(forged, 0, forged.capacity() - Checksum.BYTES);
        cluster.bucket.objects().put("revoked-0", forged.byteArray());
        return innocent;
    }

    private void assertThatItReads(Key innocent) {
        cluster.world.runFor(2 * World.SECOND);
        Subscriber reader = subscribe(innocent);
        cluster.world.runFor(2 * World.SECOND);

        assertThat(reader.rejection()).isEmpty();
        assertThat(reader.hasSource()).isTrue();
    }

    @Test
    void unsignedListOfAClusterBeforeTheRaiseKeepsItsKeyOutAfterALoss() {
        cluster = Disaster.atEarlierVersion(true);
        revokeAKey();
        assertThat(cluster.bucket.objects().get("revoked-0")).hasSize(Long.BYTES + Checksum.BYTES);
        cluster.relay.kill();
        loseAllButTheOldCopy();

        acceptLoss(cluster.sites);

        assertThatItIsOutForGood(subscribe(leaked));
    }

    @Test
    void relayHandsBackARevocation() {
        revoke(false);
        loseAllButTheOldCopy();
        Subscriber thief = subscribe(leaked);

        acceptLoss(cluster.sites);

        cluster.relay.kill();
        assertThatItIsOutForGood(thief);
    }

    @Test
    void diskThatComesBackTooLateStillPassesOnItsRevocations() {
        revoke(false);
        cluster.relay.kill();
        Site late = cluster.sites.get(1);
        Folder current = late.backUp();
        loseAllButTheOldCopy();
        acceptLoss(List.of(cluster.sites.get(0), cluster.sites.get(2)));

        late.comeBackWith(current);
        late.start();
        cluster.await("it has stopped", () -> !late.runs());

        assertThat(late.lastWords).contains("gone on without this disk");
        late.wipe();
        assertThatItIsOutForGood(subscribe(leaked));
    }

    @Test
    void relayCannotRevokeAKeyOnItsOwnWord() {
        revoke(false);
        Key relay = cluster.key(Grant.Role.RELAY, 0);
        Key honest = cluster.key(Grant.Role.SUBSCRIBE, 0);
        Wire wire = new Wire(1472);
        for (long proof : new long[] {0, 1, -1}) {
            wire.begin(new ReceiptEncoder())
                    .revokedKeyId(honest.grant().keyId())
                    .proof(proof)
                    .relayKeyId(relay.grant().keyId());
            byte[] bytes = Counterfeit.underSharedKey(Counterfeit.draftIn(wire), relay.read());
            for (Site site : cluster.sites) {
                cluster.fabric.deliver(
                        new Datagram(cluster.outside.address(9), cluster.cluster.feedAddress(site.id), bytes), 0);
            }
        }
        cluster.world.runFor(World.SECOND);

        subscribe(honest);

        cluster.await("it reads", () -> !read.isEmpty());
    }

    @Test
    void answerToAReceiptIsNoRequest() {
        revoke(false);
        Key ofNodes = cluster.key(new Grant(0, Grant.Role.RELAY, 0, 0));
        List<Datagram> answers = new ArrayList<>();
        Wire wire = new Wire(1472);
        cluster.fabric.tap(datagram -> {
            if (wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length)
                    == ReceiptEncoder.TEMPLATE_ID) {
                answers.add(datagram);
            }
        });
        wire.begin(new ReceiptEncoder()).revokedKeyId(leaked.grant().keyId());
        byte[] request = Counterfeit.underSharedKey(Counterfeit.draftIn(wire), ofNodes.read());

        cluster.fabric.deliver(
                new Datagram(cluster.cluster.feedAddress(1), cluster.cluster.feedAddress(0), request), 0);
        cluster.world.runFor(100 * World.MS);

        assertThat(answers).hasSize(1);
    }

    private void revoke(boolean hasColdTier) {
        cluster = new Disaster(1, 3, hasColdTier);
        revokeAKey();
    }

    private void revokeAKey() {
        cluster.writer(1).publish(5);
        cluster.world.runFor(World.SECOND);
        oldCopy = cluster.sites.get(2).backUp();
        leaked = cluster.key(Grant.Role.SUBSCRIBE, 0);
        Program program = cluster.outside.start("operator");
        Network network = program.host().networks().get();
        Connection operator = new Connection(
                program.host(),
                network,
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                Connection.Options.DEFAULTS);
        Rig.run(program, network, operator::poll);
        cluster.await("the operator knows the leader", () -> operator.via() != Via.AUTO);
        cluster.await("it has returned", operator.revoke(leaked.grant().keyId())::isDone);
        program.kill();
        cluster.world.runFor(World.SECOND);
    }

    private void loseAllButTheOldCopy() {
        cluster.sites.forEach(Site::wipe);
        cluster.sites.get(2).comeBackWith(oldCopy);
        cluster.world.runFor(5 * World.SECOND);
    }

    private void acceptLoss(List<Site> present) {
        present.forEach(site -> site.start(cluster.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        cluster.awaitHealthy();
        cluster.world.runFor(World.SECOND);
    }

    /** After a restart only the new log can know. */
    private void assertThatItIsOutForGood(Subscriber thief) {
        cluster.await("it has been turned away", () -> thief.rejection().orElse(null) == Rejection.REVOKED);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        Subscriber again = subscribe(leaked);
        cluster.await("it has been turned away again", () -> again.rejection().orElse(null) == Rejection.REVOKED);
        assertThat(read).isEmpty();
    }

    private Subscriber subscribe(Key key) {
        List<Long> nodes = cluster.sites.stream()
                .map(site -> cluster.cluster.feedAddress(site.id))
                .toList();
        return Rig.subscribe(
                cluster.outside.start("subscriber"),
                cluster.cluster,
                key,
                From.START,
                new Subscriber.Options(Via.UDP, nodes),
                message -> read.add(message.position()));
    }
}
