package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.transport.Address;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReceiveWindow;
import io.kestrel.transport.Session;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.DemandEncoder;
import io.kestrel.transport.wire.OfferDecoder;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** A receiver with a good key that never gets anywhere: it asks one feed for the same bytes again, without end. */
final class Nagger implements Socket.Listener, AutoCloseable {
    private static final long NAK_GAP_NS = TimeUnit.MICROSECONDS.toNanos(50);
    private static final int WINDOW_BYTES = 4 << 20;

    private final Rig rig;
    private final Network network;
    private final Socket socket;
    private final Wire wire;
    private final Handshake handshake;
    private final DemandEncoder demand = new DemandEncoder();
    private final OfferDecoder offer = new OfferDecoder();
    private final SupplyDecoder supply = new SupplyDecoder();
    private Session session;
    private long position = -1;
    private long naks;
    private long receivedBytes;

    Nagger(Rig rig, long feed) {
        this.rig = rig;
        this.network = rig.host().networks().get();
        this.socket = network.open(0);
        this.wire = new Wire(rig.host(), rig.cluster().settings().datagramBytes());
        this.handshake = new Handshake(
                rig.host().random().nextLong(), rig.key(), rig.key().read(), feed, wire, socket);
    }

    /** Returns at that time of the run. */
    void nagUntil(long endNs) {
        handshake.start(System.nanoTime());
        while (rig.clock().nowNs() < endNs && !Thread.currentThread().isInterrupted()) {
            socket.receive(this);
            handshake.poll(false, System.nanoTime());
            if (session != null) {
                nag();
            }
            network.await(NAK_GAP_NS);
        }
    }

    void writeTo(ObjectNode json) {
        json.put("port", Address.port(socket.address())).put("naks_sent", naks).put("bytes_received", receivedBytes);
    }

    @Override
    public void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (session == null && Handshake.handles(type)) {
            session = handshake.onDatagram(type, System.nanoTime());
        } else if (type == Wire.MALFORMED || session == null || !wire.authenticate(session.key())) {
            return;
        } else if (type == OfferDecoder.TEMPLATE_ID && position < 0 && wire.read(offer)) {
            position = offer.commit();
        } else if (type == SupplyDecoder.TEMPLATE_ID && wire.read(supply)) {
            receivedBytes += wire.restBytes();
        }
    }

    @Override
    public void close() {
        network.close();
    }

    private void nag() {
        wire.begin(demand)
                .session(session.id())
                .received(position)
                .window(WINDOW_BYTES)
                .flow(1)
                .history(0)
                .wantsOffer(Wire.flag(position < 0));
        if (position >= 0) {
            int at = wire.extend(ReceiveWindow.GAP_BYTES);
            wire.out().putLong(at, position);
            wire.out().putLong(at + Long.BYTES, position + WINDOW_BYTES);
            naks++;
        }
        session.send(wire, socket);
    }
}
