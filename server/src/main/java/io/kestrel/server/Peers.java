package io.kestrel.server;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.Canvass;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Vote;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.transport.Network;
import io.kestrel.transport.Seal;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.CanvassDecoder;
import io.kestrel.transport.wire.CanvassEncoder;
import io.kestrel.transport.wire.VoteDecoder;
import io.kestrel.transport.wire.VoteEncoder;

/** The core's socket, and the tagged datagrams that it exchanges with the other nodes. */
final class Peers {
    final Socket socket;
    final Wire wire;
    /** Changes with the history. */
    Seal seal;

    private final Context node;

    private final int id;
    private final long[] addresses;

    Peers(Context node, Network network) {
        Cluster cluster = node.cluster();
        this.node = node;
        this.id = node.id();
        this.addresses = cluster.nodes().stream().mapToLong(Long::longValue).toArray();
        this.socket = node.open(network, cluster.peerAddress(node.id()));
        this.wire = new Wire(node.settings().datagramBytes());
    }

    /** Nodes that differ in their lists of members or their histories have different keys, so they can never elect together. */
    static Seal seal(Context node, History history) {
        Cluster cluster = node.cluster();
        return new Seal(node.key().root().derive("peers", cluster.id(), cluster.membersChecksum(), history.id()));
    }

    void enter(History history) {
        seal = seal(node, history);
    }

    /** Sends the datagram that has been begun. */
    void send(int to) {
        wire.send(socket, addresses[to], seal);
    }

    void send(int to, Canvass canvass) {
        wire.begin(new CanvassEncoder())
                .sender(id)
                .epoch(canvass.epoch())
                .incarnation(canvass.incarnation())
                .logEnd(canvass.log().position())
                .lastEpoch(canvass.log().epoch())
                .round((byte) canvass.round().ordinal());
        send(to);
    }

    void send(int to, Vote vote) {
        VoteEncoder out = wire.begin(new VoteEncoder())
                .sender(id)
                .epoch(vote.epoch())
                .incarnation(vote.incarnation())
                .candidateIncarnation(vote.candidateIncarnation())
                .askedEpoch(vote.askedEpoch())
                .round((byte) vote.round().ordinal())
                .granted(Wire.flag(vote.granted()))
                .standing(Wire.flag(vote.standing()))
                .disk((byte) vote.disk().ordinal())
                .wallTimeNs(node.host().wallClock().nanoTime());
        for (int peer = 0; peer < Admissions.MAX_NODES; peer++) {
            out.admissions(peer, vote.admissions().of(peer));
        }
        send(to);
    }

    /** From the open datagram; null if that is too short. */
    Canvass readCanvass() {
        CanvassDecoder in = new CanvassDecoder();
        if (!wire.read(in)) {
            return null;
        }
        LogEnd log = new LogEnd(in.lastEpoch(), in.logEnd());
        return new Canvass(in.sender(), in.incarnation(), in.epoch(), log, Canvass.Round.of(in.round()));
    }

    static Vote voteOf(VoteDecoder in) {
        return new Vote(
                in.sender(),
                in.incarnation(),
                in.epoch(),
                in.standing() != 0,
                in.candidateIncarnation(),
                in.askedEpoch(),
                Canvass.Round.of(in.round()),
                in.granted() != 0,
                Admissions.from(in::admissions),
                DiskState.of(in.disk()));
    }
}
