package io.kestrel.transport;

import java.util.List;

/** Why a handshake failed. The order is part of the wire format. */
public enum Rejection {
    OTHER_CLUSTER("it belongs to another cluster; check the cluster file"),
    BAD_KEY("it does not accept this key; pass a key of this cluster with the right role"),
    REVOKED("this key has been revoked; ask the operator for a new one"),
    FULL("it has no room for another session; close some, or raise max_sessions"),
    REVOKING("a revocation of this key is waiting for a majority; check `kestrel status`"),
    OUT_OF_TOUCH(
            "it is out of touch with a leader, and cannot tell whether this key has been revoked; check `kestrel status`, as until then only an admin key can read, and only from a node"),
    RELAY_REVOKED("it is a relay whose own key has been revoked; ask the operator to give it a new one");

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

    /**
     * Whether those claims, one or null from each server, show that a key is not the cluster's. One server's is not enough unless there
     * is no other, as its own key may be the wrong one.
     */
    public static boolean agreeOnBadKey(List<Rejection> claims) {
        return claims.stream()
                        .filter(why -> why == BAD_KEY || why == OTHER_CLUSTER)
                        .count()
                >= Math.clamp(claims.size(), 1, 2);
    }

    public String advice() {
        return advice;
    }
}
