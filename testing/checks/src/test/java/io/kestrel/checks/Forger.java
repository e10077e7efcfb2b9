package io.kestrel.checks;

import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AnnouncementDecoder;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.WelcomeDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Holds a client's secret and overhears its handshakes, so that it can send datagrams as either end. */
final class Forger {
    /** A session as it was overheard; or a tool's exchange with a node, which has none. */
    record Overheard(long id, Secret secret, boolean isSession, long client, long server) {}

    /** One direction of a session. */
    private record Flow(long session, long to) {}

    /** So far ahead that the real sender does not use them meanwhile, and so near that its own stay in the window. */
    private static final int NUMBERS_AHEAD = 20_000;

    private static final int NUMBERS_AHEAD_IN_SESSION = 1000;

    final Wire wire;
    final List<Overheard> sessions = new ArrayList<>();

    private final Rig rig;
    private final Wire overheard;
    private final long[] challenges = new long[Rig.NODES];
    /** By a node's socket, its last datagram to a peer. */
    private final Map<Long, byte[]> lastToPeer = new HashMap<>();

    private final Map<Flow, Long> highestNumbers = new HashMap<>();

    private int forged;

    Forger(Rig rig) {
        this.rig = rig;
        this.wire = new Wire(rig.cluster.settings().datagramBytes());
        this.overheard = new Wire(wire.datagramBytes());
    }

    Forger overhear(Secret proof) {
        SharedKey key = new SharedKey(proof);
        rig.tap(datagram -> {
            if (overheard.open(new UnsafeBuffer(datagram.onWire()), 0, datagram.onWire().length) != Wire.MALFORMED) {
                long ahead = Counterfeit.numberOf(datagram.onWire()) + NUMBERS_AHEAD_IN_SESSION;
                highestNumbers.merge(new Flow(overheard.session(), datagram.to()), ahead, Math::max);
            }
        });
        WelcomeDecoder welcome = new WelcomeDecoder();
        onEach(welcome, datagram -> {
            if (overheard.authenticate(key)) {
                Secret secret = Session.secretOf(proof, welcome.session(), welcome.attempt(), welcome.nonce());
                sessions.add(new Overheard(welcome.session(), secret, true, datagram.to(), datagram.from()));
            }
        });
        return this;
    }

    /** Calls the listener for each datagram of the decoder's kind that is sent, with the decoder pointing at it. */
    void onEach(MessageDecoderFlyweight decoder, Consumer<Datagram> listener) {
        rig.tap(datagram -> {
            int type = overheard.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length);
            if (type == decoder.sbeTemplateId() && overheard.read(decoder)) {
                listener.accept(datagram);
            }
        });
    }

    /** Overhears the challenges and numbers with which {@link #sendAsPeer} makes a datagram fresh. */
    Forger overhearPeers() {
        GreetingDecoder greeting = new GreetingDecoder();
        onEach(greeting, _ -> challenges[greeting.sender()] = greeting.challenge());
        rig.tap(datagram -> {
            UnsafeBuffer bytes = new UnsafeBuffer(datagram.bytes());
            int type = overheard.open(bytes, 0, bytes.capacity());
            if (type >= GreetingDecoder.TEMPLATE_ID && type <= AnnouncementDecoder.TEMPLATE_ID) {
                lastToPeer.put(datagram.from(), datagram.onWire());
            }
        });
        rig.await("every node has greeted", () -> Arrays.stream(challenges).allMatch(challenge -> challenge != 0));
        return this;
    }

    /** Delivers the datagram that has been begun to that port of a node, as a fresh one from the sender that it names. */
    void sendAsPeer(int node, long port) {
        int sender = Math.floorMod(wire.out().getInt(Wire.HEADER_BYTES), Rig.NODES);
        boolean isData = new MessageHeaderDecoder().wrap(wire.out(), 0).templateId() == ReplicateDecoder.TEMPLATE_ID;
        long from = isData ? rig.cluster.replicatorAddress(sender, node) : rig.cluster.peerAddress(sender);
        byte[] last = lastToPeer.getOrDefault(from, new byte[Wire.HEADER_BYTES]);
        long number = Counterfeit.numberOf(last) + NUMBERS_AHEAD + forged++;
        wire.out().putLong(wire.extend(Long.BYTES), challenges[node]);
        long members = rig.cluster.membersChecksum();
        int segmentBytes = rig.cluster.settings().segmentBytes();
        Secret secret = rig.nodeKey.root().derive("peers", rig.cluster.id(), members, segmentBytes, 0);
        deliver(
                from,
                port,
                Counterfeit.underSharedKey(Counterfeit.draftIn(wire), secret, Counterfeit.saltOf(last), number));
    }

    /** Protects the datagram that has been begun, and delivers it whatever is cut. */
    void send(long from, long to, Overheard session) {
        if (session.isSession) {
            long number = highestNumbers.merge(new Flow(session.id, to), 1L, Long::sum);
            deliver(
                    from,
                    to,
                    Counterfeit.inSession(Counterfeit.draftIn(wire), session.secret, to == session.client, number));
        } else {
            send(from, to, session.secret);
        }
    }

    /** Likewise, outside any session. */
    void send(long from, long to, Secret secret) {
        deliver(from, to, Counterfeit.underSharedKey(Counterfeit.draftIn(wire), secret));
    }

    private void deliver(long from, long to, byte[] bytes) {
        rig.fabric.deliver(new Datagram(from, to, bytes), 0);
    }
}
