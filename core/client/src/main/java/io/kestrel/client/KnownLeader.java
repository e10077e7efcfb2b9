package io.kestrel.client;

import io.kestrel.client.publish.NodeSession;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Pipe;
import io.kestrel.transport.VersionRange;
import java.util.Arrays;
import java.util.Optional;

/** Which node a {@link Connection} takes for the leader, by the nodes' announcements. */
final class KnownLeader {
    enum Change {
        NONE,
        /** The same leader has announced itself in a new session. */
        NEW_PIPE,
        NEW_LEADER,
        /** A leader of an earlier epoch, which has been replaced unless the nodes were rolled back. */
        EARLIER_LEADER
    }

    /** Null if none is known. */
    NodeSession line;
    /** The pipe on which the leader announced itself; it is worthless once its line has another. */
    Pipe pipe;

    long history;
    int epoch;
    boolean hasMetOtherStream;

    /**
     * That of the first leader that has answered a request. Numbers and positions mean nothing in another stream. Until that answer, the
     * stream's founding may be uncommitted, and the next leader may draw another ID.
     */
    long streamId = StreamId.UNKNOWN;

    private long leadersStreamId = StreamId.UNKNOWN;
    /** A node that has said since that it leads, but with which this client has no pipe; or null. */
    private NodeSession withoutPipe;

    /** Never back to an earlier history or epoch: that leader may not know of this connection's fences. */
    Change onLeading(NodeSession from, int leaderEpoch) {
        int order = from.history != history ? Long.compare(from.history, history) : Integer.compare(leaderEpoch, epoch);
        // A leader's stream has no ID only after the loss of every byte, and is then none that has one.
        boolean isOtherThanLeaders = from.streamId != leadersStreamId && from.streamId != StreamId.UNKNOWN;
        // Only a successor may replace a founding that was never committed.
        if (StreamId.differ(from.streamId, streamId) || (order < 0 && isOtherThanLeaders)) {
            hasMetOtherStream = hasMetOtherStream || from.confirmStream();
            return Change.NONE;
        }
        if (from.pipe() == null) {
            withoutPipe = order >= 0 ? from : withoutPipe;
            return Change.NONE;
        }
        if (order < 0 || (order == 0 && from.pipe() == pipe)) {
            return order < 0 && from.history == history ? Change.EARLIER_LEADER : Change.NONE;
        }
        withoutPipe = null;
        history = from.history;
        epoch = leaderEpoch;
        leadersStreamId = from.streamId;
        line = from;
        pipe = from.pipe();
        return order > 0 ? Change.NEW_LEADER : Change.NEW_PIPE;
    }

    /** Forgets the epoch, and has every node announce itself in a new session. The history and the stream stay. */
    void startOver(NodeSession[] members) {
        epoch = 0;
        line = null;
        pipe = null;
        Arrays.stream(members).forEach(NodeSession::close);
    }

    /** Whether another node than {@link #line} may lead: that one has stopped answering, or one without a pipe has spoken since. */
    boolean isInDoubt() {
        return line == null || line.handshake.isRunning() || line.pipe() != pipe || withoutPipe != null;
    }

    /** The leader has answered a request, so its stream is the connection's for good. */
    void keepToStream() {
        streamId = line.streamId;
    }

    /** An unknown answer may have settled any number of requests, so nothing more of its session is believed. */
    void refuseAnswer(NodeSession from, int code) {
        from.refusedAnswer = "node " + from.node + " sent an answer of kind " + code + ", which this client ("
                + VersionRange.CURRENT + ") does not know; upgrade the client, then retry";
        if (from == line) {
            pipe = null;
        }
    }

    void forgetUnlessAmong(NodeSession[] members) {
        if (!Arrays.asList(members).contains(line)) {
            line = null;
            pipe = null;
        }
    }

    /** Empty unless this client cannot understand a node, or insists on shared memory and has none with the last node that said it leads. */
    Optional<String> whyOutOfReach(NodeSession[] members, long nowNs) {
        for (NodeSession member : members) {
            if (member.refusedAnswer != null && (line == null || member == line)) {
                return Optional.of(member.refusedAnswer);
            }
        }
        return Optional.ofNullable(withoutPipe == null ? null : withoutPipe.whyNoPipe(nowNs))
                .map(why -> "this client insists on shared memory, and has none with the leader, node "
                        + withoutPipe.node + " (" + why + "); allow UDP, or mend that, then retry");
    }
}
