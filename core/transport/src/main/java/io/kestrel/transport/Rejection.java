package io.kestrel.transport;

/** Why a handshake failed. The order is part of the wire format. */
public enum Rejection {
    OTHER_CLUSTER("it belongs to another cluster; check the cluster file"),
    BAD_KEY("it does not accept this key; pass a key of this cluster with the right role"),
    REVOKED("this key has been revoked; ask the operator for a new one"),
    FULL("it has no room for another session; close some, or raise max_sessions"),
    REVOKING("a revocation of this key is waiting for a majority; check `kestrel status`"),
    OUT_OF_TOUCH(
            "it is out of touch with a leader, and cannot tell whether this key has been revoked; check `kestrel status`, as until then only an admin key can read, and only from a node"),
    RELAY_REVOKED("it is a relay whose own key has been revoked; ask the operator to give it a new one"),
    /** Never sent in a handshake: a feed says it in its offers. */
    NO_ROOM_FOR_FILTER(
            "the large filters of this key, or of many keys, have taken its room for them; close some of those subscribers, or spread them over more relays");

    private final String advice;

    Rejection(String advice) {
        this.advice = advice;
    }

    /** Null for a code that this version does not know. */
    static Rejection of(int code) {
        return code >= 0 && code < values().length ? values()[code] : null;
    }

    /** {@link #REVOKED} ends a subscription, so it is not said of a revocation that may yet be cut from the log. */
    public static Rejection ofRevokedKey(boolean isCommitted) {
        return isCommitted ? REVOKED : REVOKING;
    }

    public String advice() {
        return advice;
    }
}
