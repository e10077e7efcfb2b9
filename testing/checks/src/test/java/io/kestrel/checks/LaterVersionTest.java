package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.Setting;
import io.kestrel.log.Counter;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.MessageHeaderEncoder;
import io.kestrel.transport.wire.PieceDecoder;
import io.kestrel.transport.wire.SettingDigestDecoder;
import io.kestrel.transport.wire.TakeOverEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * The leader stands in for a build of the next wire version: each of its datagrams is given that version and a longer block on
 * its way, and is encrypted again.
 */
class LaterVersionTest {
    private static final int NEXT = VersionRange.CURRENT.newest() + 1;
    private static final int NEW_FIELD_BYTES = 8;

    private final Rig rig = new Rig();
    private final int leader = rig.leader();
    private final int follower = rig.follower();
    private final Key key = rig.key(Grant.Role.PUBLISH, 1);
    private final Forger forger = new Forger(rig).overhear(key.write());
    private final Wire wire = new Wire(Wire.USUAL_DATAGRAM_BYTES);
    private final List<Secret> sharedSecrets = deriveSharedSecrets();

    @Test
    void followersAndClientsSkipTheNewFieldsOfEveryMessage() {
        upgradeLeader((_, _) -> {});
        rig.world.runFor(5 * SECOND);

        assertThat(publishOne()).isInstanceOf(Outcome.Sequenced.class);
        assertThat(rig.leader()).isEqualTo(leader);
        assertThat(malformedAt(follower)).isZero();
    }

    @Test
    void peersCompareOnlyTheSettingsThatBothKnow() {
        upgradeLeader((type, trailing) -> {
            if (type == GreetingDecoder.TEMPLATE_ID) {
                int dropped = Setting.TERMS.tag() * SettingDigestDecoder.BLOCK_LENGTH;
                trailing.putByte(dropped, (byte) 63);
                trailing.putInt(dropped + 1, -1);
                trailing.putInt(Setting.MTU.tag() * SettingDigestDecoder.BLOCK_LENGTH + 1, -1);
            }
        });
        rig.world.runFor(5 * SECOND);

        assertThat(rig.nodes[follower].state().differences().get(leader)).containsExactly(Setting.MTU);
        assertThat(rig.leader()).isEqualTo(leader);
    }

    @Test
    void peerSkipsAnOptionalMessageThatItDoesNotKnow() {
        forger.overhearPeers();
        long staleSinceFounding = rig.nodes[leader].counters().get(Counter.STALE_DATAGRAMS);
        forger.wire
                .begin(new TakeOverEncoder())
                .sender(follower)
                .epoch(rig.nodes[leader].state().epoch());
        new MessageHeaderEncoder().wrap(forger.wire.out(), 0).templateId(999).version(NEXT);

        forger.sendAsPeer(leader, rig.cluster.peerAddress(leader));
        rig.world.runFor(SECOND);

        assertThat(malformedAt(leader)).isZero();
        assertThat(rig.nodes[leader].counters().get(Counter.STALE_DATAGRAMS)).isEqualTo(staleSinceFounding);
        assertThat(rig.leader()).isEqualTo(leader);
    }

    @Test
    void clientSkipsAnOptionalAnswerThatItDoesNotKnow() {
        List<Answer> replaced = replaceAnswer(Answer.CREDIT, Answer.FIRST_OPTIONAL_CODE + 100);
        PlainClient.Caller gateway = gateway();

        rig.await("an unknown answer is sent", () -> {
            if (gateway.outcomes.isEmpty() || gateway.outcomes.getLast().isDone()) {
                gateway.publish(new byte[1]);
            }
            return !replaced.isEmpty();
        });
        gateway.publish(new byte[1]);
        rig.await("the next message has an outcome", gateway.outcomes.getLast()::isDone);

        assertThat(gateway.count(Outcome.Sequenced.class)).isEqualTo(gateway.outcomes.size());
    }

    /** Version 6 took kinds modulo 19, and so read kind 97 as SEQUENCED. */
    @Test
    void clientNamesAMandatoryAnswerThatItDoesNotKnowAndReportsTheMessageAsUnknown() {
        replaceAnswer(Answer.SEQUENCED, 97);

        assertThat(publishOne())
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.reason()).contains("node " + leader, "answer of kind 97"));
    }

    private long malformedAt(int node) {
        return rig.nodes[node].counters().get(Counter.MALFORMED_DATAGRAMS);
    }

    private PlainClient.Caller gateway() {
        return new PlainClient(rig.outside.start("gateway"), rig.cluster, key, 2 * SECOND).gateway(1);
    }

    private Outcome publishOne() {
        PlainClient.Caller gateway = gateway();
        gateway.publish(new byte[1]);
        rig.await("the message has an outcome", gateway.outcomes.getFirst()::isDone);
        return gateway.outcomes.getFirst().join();
    }

    /** Returns a list that gains an element for each answer that is replaced. */
    private List<Answer> replaceAnswer(Answer kind, int newCode) {
        List<Answer> replaced = new ArrayList<>();
        upgradeLeader((type, trailing) -> {
            for (int at = 0; type == PieceDecoder.TEMPLATE_ID && at < trailing.capacity(); at += Answer.BYTES) {
                if (trailing.getInt(at) == kind.code()) {
                    trailing.putInt(at, newCode);
                    replaced.add(kind);
                }
            }
        });
        return replaced;
    }

    /** {@code edit} is given each datagram's type and trailing bytes, and may change those. */
    private void upgradeLeader(BiConsumer<Integer, UnsafeBuffer> edit) {
        Machine host = rig.hosts.get(leader);
        rig.fabric.machines().forEach(other -> rig.fabric.cut(host, other));
        rig.tap(datagram -> {
            if (Address.ip(datagram.from()) == Address.ip(host.address(0))) {
                byte[] bytes = upgraded(datagram, edit);
                rig.fabric.deliver(new Datagram(datagram.from(), datagram.to(), bytes), 50 * World.US);
            }
        });
    }

    private byte[] upgraded(Datagram sent, BiConsumer<Integer, UnsafeBuffer> edit) {
        byte[] datagram = sent.bytes();
        UnsafeBuffer old = new UnsafeBuffer(datagram);
        int type = wire.open(old, 0, datagram.length);
        Protection protection = protectionsFor(sent.onWire()).stream()
                .filter(it -> Arrays.equals(
                        it.protect.apply(Arrays.copyOf(datagram, datagram.length - it.addedBytes)), sent.onWire()))
                .findFirst()
                .orElseThrow();
        int blockBytes = new MessageHeaderDecoder().wrap(old, 0).blockLength();
        int blockEnd = Wire.HEADER_BYTES + blockBytes;
        int trailingBytes = datagram.length - protection.addedBytes - blockEnd;

        wire.begin(new TakeOverEncoder());
        wire.extend(blockBytes - TakeOverEncoder.BLOCK_LENGTH);
        wire.out().putBytes(0, datagram, 0, blockEnd);
        new MessageHeaderEncoder().wrap(wire.out(), 0).version(NEXT).blockLength(blockBytes + NEW_FIELD_BYTES);
        wire.out().putLong(wire.extend(NEW_FIELD_BYTES), -1);
        UnsafeBuffer trailing = new UnsafeBuffer(wire.out(), wire.extend(trailingBytes), trailingBytes);
        trailing.putBytes(0, datagram, blockEnd, trailingBytes);
        edit.accept(type, trailing);

        return protection.protect.apply(Counterfeit.draftIn(wire));
    }

    private record Protection(int addedBytes, UnaryOperator<byte[]> protect) {}

    /** Each way in which the leader may have made that datagram. */
    private List<Protection> protectionsFor(byte[] onWire) {
        long number = Counterfeit.numberOf(onWire);
        int addedBytes = Wire.TAG_BYTES + (Counterfeit.isReadable(onWire) ? 0 : Wire.SALT_BYTES);
        List<Protection> ways = new ArrayList<>();
        sharedSecrets.forEach(secret -> ways.add(new Protection(
                addedBytes, draft -> Counterfeit.underSharedKey(draft, secret, Counterfeit.saltOf(onWire), number))));
        forger.sessions.forEach(session -> ways.add(
                new Protection(Wire.TAG_BYTES, draft -> Counterfeit.inSession(draft, session.secret(), true, number))));
        return ways;
    }

    private List<Secret> deriveSharedSecrets() {
        long id = rig.cluster.id();
        long members = rig.cluster.membersChecksum();
        return List.of(
                key.write(),
                rig.nodeKey.root().derive("greetings", id),
                rig.nodeKey.root().derive("peers", id, members, Rig.SEGMENT_BYTES, 0),
                rig.nodeKey.root().derive("announcements", id, members, Rig.SEGMENT_BYTES, 0),
                rig.nodeKey.root().derive("accounts", Rig.SEGMENT_BYTES));
    }
}
