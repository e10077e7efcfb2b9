package io.kestrel.client;

import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.publish.NodePlaces;
import io.kestrel.client.publish.NodeSession;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;

/**
 * Keeps one session for a {@link Connection} with each member of the cluster, as members come and go. The session with a standby tells of the
 * members, should the standbys take over.
 */
final class MemberSessions {
    private final Wire wire;
    private final MemberDirectory directory;
    private final IntFunction<NodeSession> opener;
    private final NodePlaces places = new NodePlaces();
    private NodeSession[] sessions = {};
    private boolean isRelayRenounced;
    private boolean hasMetOtherStream;

    MemberSessions(Host host, Cluster cluster, Key key, Via via, Wire wire, Socket socket) {
        this.wire = wire;
        this.directory = MemberDirectory.ofProgram(host, cluster);
        this.opener = node -> new NodeSession(host, directory.cluster(), node, key, via, wire, socket);
    }

    /** Takes a word of that node's list of members, and returns whether they have changed. */
    boolean onMembersWord(NodeSession from, long word, int wordsLeft) {
        return directory.learn(from.onMembersWord(word, wordsLeft));
    }

    /** Returns whether another part of the program has learned of later members. */
    boolean learnFromProgram() {
        return directory.learnFromProgram();
    }

    /** Keeps the program's next connection from starting with an earlier stream's members. */
    void onOtherStream() {
        if (!hasMetOtherStream) {
            hasMetOtherStream = true;
            directory.forget();
        }
    }

    /** Opens a session with each new member, and closes that with each one that has left. Returns all that are now open. */
    NodeSession[] update() {
        Map<Integer, NodeSession> old = new TreeMap<>();
        Arrays.stream(sessions).forEach(open -> old.put(open.node, open));
        sessions = directory.cluster().ids().stream()
                .map(id -> old.containsKey(id) ? old.remove(id) : opener.apply(id))
                .toArray(NodeSession[]::new);
        old.values().forEach(NodeSession::close);
        places.setSessions(sessions);
        if (isRelayRenounced) {
            renounceRelay();
        }
        return sessions;
    }

    /** From now on, no session uses this host's relay, not even one that is opened later. */
    void renounceRelay() {
        isRelayRenounced = true;
        Arrays.stream(sessions).forEach(NodeSession::renounceRelay);
    }

    /** Passes the datagram to the session that it names. */
    void onDatagram(DirectBuffer buffer, int offset, int length, int knownEpoch, long nowNs) {
        int type = wire.open(buffer, offset, length);
        for (NodeSession session : sessions) {
            if (type == Wire.MALFORMED) {
                session.handshake.versionProbe().onRefused(buffer, offset, length);
            } else if (session.handshake.id() == wire.session()) {
                places.onDatagram(session, type, knownEpoch, nowNs);
            }
        }
    }

    /** Whether the leader has just said that it has no room for this connection. */
    boolean isRefusedAPlace(long nowNs) {
        return places.isRefused(nowNs);
    }

    /** What a node has claimed to be wrong, if any has. A revocation comes first. */
    Optional<Rejection> rejection() {
        return Arrays.stream(sessions)
                .map(session -> session.handshake.rejection())
                .filter(Objects::nonNull)
                .min(Comparator.comparing(why -> why != Rejection.REVOKED));
    }

    /** A clause for an error message, if some node speaks another wire version. */
    Optional<String> versionMismatch() {
        return Arrays.stream(sessions)
                .flatMap(session -> session.handshake.versionProbe().otherVersions().stream()
                        .map(theirs -> theirs.describeMismatch("node " + session.node)))
                .findFirst();
    }
}
