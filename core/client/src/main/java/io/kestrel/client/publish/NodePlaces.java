package io.kestrel.client.publish;

import io.kestrel.transport.Handshake;

/**
 * Makes a connection that the leader has no room for give up its places at the other nodes. Each node admits whoever
 * comes first, so otherwise the surplus would hold places that served gateways need after a fail-over.
 */
public final class NodePlaces {
    /** A refusal stands for so long unless it is repeated, as the leader may have died. One repetition may be lost. */
    private static final long REFUSAL_NS = Handshake.FULL_RETRY_NS * 5 / 2;

    private NodeSession[] sessions = {};

    private NodeSession refuser;
    private long refusedUntilNs = Long.MIN_VALUE;

    /** The connection has these sessions from now on, one for each member. */
    public void setSessions(NodeSession[] present) {
        sessions = present;
    }

    /** Passes on the open datagram. A leader of an epoch before {@code knownEpoch} is not believed. */
    public void onDatagram(NodeSession from, int type, int knownEpoch, long nowNs) {
        int attempt = from.handshake.attempt();
        from.onDatagram(type, nowNs);
        int fullEpoch = from.handshake.fullEpoch();
        // A refusal ends its attempt, which tells it from a copy of an earlier one.
        if (fullEpoch != 0 && fullEpoch >= knownEpoch && from.handshake.attempt() != attempt) {
            setRefusal(from, nowNs + REFUSAL_NS);
        } else if (from == refuser && fullEpoch == 0) {
            setRefusal(null, Long.MIN_VALUE);
        }
    }

    /** Whether the leader has lately said that it has no room for this connection. */
    public boolean isRefused(long nowNs) {
        return nowNs < refusedUntilNs && refuser.handshake.fullEpoch() != 0;
    }

    private void setRefusal(NodeSession leader, long untilNs) {
        refuser = leader;
        refusedUntilNs = untilNs;
        for (NodeSession session : sessions) {
            session.stayAwayUntil(session == leader ? Long.MIN_VALUE : untilNs);
        }
    }
}
