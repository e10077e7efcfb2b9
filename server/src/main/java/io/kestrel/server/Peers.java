package io.kestrel.server;

import io.kestrel.client.Cluster;
import io.kestrel.transport.Network;
import io.kestrel.transport.Seal;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;

/** The core's socket, and the sealed datagrams that it exchanges with the other nodes. */
final class Peers {
    final Socket socket;
    final Wire wire;
    final Seal seal;

    private final long[] addresses;

    Peers(Context node, Network network) {
        Cluster cluster = node.cluster();
        this.addresses = cluster.nodes().stream().mapToLong(Long::longValue).toArray();
        this.socket = network.open(cluster.peerAddress(node.id()));
        this.wire = new Wire(node.settings().datagramBytes());
        this.seal = seal(node);
    }

    static Seal seal(Context node) {
        return new Seal(node.key().root().derive("peers", node.cluster().id()));
    }

    /** Sends the datagram that has been begun. */
    void send(int to) {
        wire.send(socket, addresses[to], seal);
    }
}
