package io.kestrel.client;

import io.kestrel.log.Geometry;
import io.kestrel.transport.Rejection;

/** Why a message was not reported as sequenced. */
public enum Failure {
    CONFLICT(
            true,
            "this sequence number is in the stream with other bytes; use the next free number, unless this is a twin"),
    FULL(true, "the cluster has no room; ask the operator to free space, then send it again"),
    AFTER_GAP(true, "the message before it was refused; send that one again first"),
    LOST(
            true,
            "the cluster has lost part of the stream, perhaps with messages of this client that it had acknowledged; reconcile them, then open the client ID again, unless this publisher had been replaced, and go on from its last number"),
    /** Ends every publisher of a connection, and any that is opened on it later. */
    OTHER_STREAM(
            false,
            "the cluster has been formatted again, and its new stream has none of this client's messages; reconcile them, then connect again"),
    TIMED_OUT(
            false,
            "no majority confirmed it in time, or an overload or this key's cap held it back; check `kestrel status`, then retry with the same number"),
    FENCED(false, "a newer publisher has taken this client ID; stop this one"),
    UNSETTLED(false, "the cluster has no room, but an earlier copy may have got in; retry with the same number"),
    CLOSED(false, "the connection was closed first; retry with the same number"),
    EXPIRED(
            false,
            "this sequence number is taken, but its message has expired, so the bytes cannot be compared; a new message needs the next free number"),
    MISSING(
            false,
            "this sequence number is taken, but the leader does not have its message, and no peer has supplied it yet, so the bytes cannot be compared; check `kestrel status`, then retry with the same number"),
    SKIPS_AHEAD(false, "this number skips ahead"),
    /** As {@link #LOST}, for a message that may be in the part of the stream that survived. */
    INTERRUPTED(false, LOST.reason),
    /** A twin's message that follows a {@link #CONFLICT}. Another twin may send the same bytes. */
    SHUT_OUT(
            false,
            "this twin is shut out, as it sent other bytes than the stream has under one of its numbers; the first copy stands, so to rejoin, restart this twin from a state that agrees with the stream"),
    HELD_BACK(
            false,
            "an earlier message of this twin has yet to be compared with the stream; retry with the same number"),
    /** Only after {@link Publisher#confirmThrough}. */
    NOT_COMPARED(
            false, "its publisher has seen this number in the stream, so the leader was not asked for its position"),
    /** Only ever the end of a publisher. A message that was on its way has {@link #TIMED_OUT}. */
    REVOKED(false, "a node turned this client away, as " + Rejection.REVOKED.advice()),
    /** An opening that cannot be ordered against the holder's, or an old twin of a client that has had hundreds shut out. */
    OPEN_AGAIN(
            false,
            "the cluster cannot tell whether this publisher should have the client ID; unless it has been replaced, open a new one"),
    TOO_LONG(true, "a new message has at most " + Geometry.MAX_NEW_BYTES + " bytes; shorten it, or split it");

    private final boolean refused;
    private final String reason;

    Failure(boolean refused, String reason) {
        this.refused = refused;
        this.reason = reason;
    }

    /** True: it is not in the stream and never will be, unless sent again. False: it may be, or may yet get in. */
    public boolean isRefusal() {
        return refused;
    }

    public String reason() {
        return reason;
    }
}
