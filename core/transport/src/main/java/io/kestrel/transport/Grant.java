package io.kestrel.transport;

/**
 * What a key allows. It travels in the clear: the key's secrets are derived from it, so it cannot be altered.
 *
 * @param keyId names the key when it is revoked
 * @param firstClient with {@code lastClient}, the inclusive range of client IDs that it may publish as
 */
public record Grant(long keyId, Role role, int firstClient, int lastClient) {
    public static final int MAX_NARROW_CLIENTS = 256;

    /** The order is part of the wire format. */
    public enum Role {
        PUBLISH,
        SUBSCRIBE,
        RELAY,
        ADMIN,
        NODE
    }

    /** From a datagram's fields; null if the role is unknown. */
    public static Grant decode(long keyId, int role, int firstClient, int lastClient) {
        Role[] roles = Role.values();
        return role < 0 || role >= roles.length ? null : new Grant(keyId, roles[role], firstClient, lastClient);
    }

    public boolean mayPublishAs(int client) {
        return (role == Role.PUBLISH || role == Role.ADMIN) && client >= firstClient && client <= lastClient;
    }

    /** Whether it has too few client IDs to crowd others out of the cluster's table. */
    public boolean isNarrow() {
        return (long) lastClient - firstClient < MAX_NARROW_CLIENTS;
    }

    /** Whether its holder keeps a copy of the stream for others. */
    public boolean keepsCopy() {
        return role == Role.NODE || role == Role.RELAY;
    }

    public boolean mayExpire() {
        return role == Role.ADMIN || role == Role.NODE;
    }

    public boolean maySubscribe() {
        return role != Role.PUBLISH;
    }
}
