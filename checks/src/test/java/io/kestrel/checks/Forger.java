package io.kestrel.checks;

import io.kestrel.sim.world.Datagram;
import io.kestrel.transport.Seal;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.WelcomeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Holds a client's secret and overhears its handshakes, so that it can seal datagrams as either end. */
final class Forger {
    /** A session as it was overheard. */
    record Overheard(long id, Seal seal, long client, long server) {}

    final Wire wire;
    final List<Overheard> sessions = new ArrayList<>();

    private final Rig rig;
    private final Wire overheard;

    Forger(Rig rig) {
        this.rig = rig;
        this.wire = new Wire(rig.cluster.settings().datagramBytes());
        this.overheard = new Wire(wire.datagramBytes());
    }

    Forger overhear(Secret proof) {
        Seal seal = new Seal(proof);
        WelcomeDecoder welcome = new WelcomeDecoder();
        onEach(welcome, datagram -> {
            if (overheard.bears(seal)) {
                Secret secret = proof.derive("session", welcome.session(), welcome.attempt(), welcome.nonce());
                sessions.add(new Overheard(welcome.session(), new Seal(secret), datagram.to(), datagram.from()));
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

    Seal peerSeal() {
        return new Seal(rig.nodeKey.root().derive("peers", rig.cluster.id(), rig.cluster.membersChecksum(), 0));
    }

    /** Seals the datagram that has been begun, and delivers it whatever is cut. */
    void send(long from, long to, Seal seal) {
        byte[] bytes = new byte[wire.finish(seal)];
        wire.out().getBytes(0, bytes);
        rig.fabric.deliver(new Datagram(from, to, bytes), 0);
    }
}
