package io.kestrel.transport;

/**
 * What a key allows. It travels in the clear: the key's secrets are derived from it, so it cannot be altered.
 *
 * @param keyId names the key when it is revoked
 * @param firstClient with {@code lastClient}, the inclusive range of client IDs that it may publish as
 */
public record Grant(long keyId, Role role, int firstClient, int lastClient) {
    /** The order is part of the wire format. */
    public enum Role {
        PUBLISH,
        SUBSCRIBE,
        RELAY,
        ADMIN,
        NODE
    }

    public boolean mayPublishAs(int client) {
        return (role == Role.PUBLISH || role == Role.ADMIN) && client >= firstClient && client <= lastClient;
    }

    public boolean maySubscribe() {
        return role != Role.PUBLISH;
    }
}
