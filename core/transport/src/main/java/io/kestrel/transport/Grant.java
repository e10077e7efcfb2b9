package io.kestrel.transport;

import io.kestrel.log.Filter;

/**
 * What a key allows. It travels in the clear: the key's secrets are derived from it, so it cannot be altered.
 *
 * @param keyId names the key when it is revoked
 * @param firstClient with {@code lastClient}, the inclusive range of client IDs that it may publish as
 */
public record Grant(
        long keyId, Role role, int firstClient, int lastClient, ReadLimit readLimit, WriteLimit writeLimit) {
    public static final int MAX_NARROW_CLIENTS = 256;

    public Grant(long keyId, Role role, int firstClient, int lastClient) {
        this(keyId, role, firstClient, lastClient, ReadLimit.NONE);
    }

    public Grant(long keyId, Role role, int firstClient, int lastClient, ReadLimit readLimit) {
        this(keyId, role, firstClient, lastClient, readLimit, WriteLimit.ANY_TOPIC);
    }

    /** The order is part of the wire format. */
    public enum Role {
        PUBLISH,
        SUBSCRIBE,
        RELAY,
        ADMIN,
        NODE,
        PUBLISH_SUBSCRIBE,
        /** Carries the pipes of gateways that choose it. It can neither publish nor read. */
        FORWARD
    }

    /** From a datagram's fields; null if the role is unknown. */
    public static Grant decode(
            long keyId, int role, int firstClient, int lastClient, ReadLimit readLimit, WriteLimit writeLimit) {
        Role[] roles = Role.values();
        return role < 0 || role >= roles.length
                ? null
                : new Grant(keyId, roles[role], firstClient, lastClient, readLimit, writeLimit);
    }

    /** For a request that only keys without limits may make. */
    public static Grant decode(long keyId, int role, int firstClient, int lastClient) {
        return decode(keyId, role, firstClient, lastClient, ReadLimit.NONE, WriteLimit.ANY_TOPIC);
    }

    /** The same rights under another ID. */
    public Grant renewedAs(long newKeyId) {
        ReadLimit limit = ReadLimit.of(readLimit.topics(), readLimit.hasOwnClients(), newKeyId);
        return new Grant(newKeyId, role, firstClient, lastClient, limit, writeLimit);
    }

    public boolean mayPublish() {
        return role == Role.PUBLISH || role == Role.PUBLISH_SUBSCRIBE || role == Role.ADMIN;
    }

    public boolean mayPublishAs(int client) {
        return mayPublish() && client >= firstClient && client <= lastClient;
    }

    /** Whether it has too few client IDs to crowd others out of the cluster's table. */
    public boolean isNarrow() {
        return (long) lastClient - firstClient < MAX_NARROW_CLIENTS;
    }

    /** Whether its holder keeps a copy of the stream for others. */
    public boolean keepsCopy() {
        return role == Role.NODE || role == Role.RELAY;
    }

    public boolean mayAdminister() {
        return role == Role.ADMIN || role == Role.NODE;
    }

    public boolean maySubscribe() {
        return role != Role.PUBLISH && role != Role.FORWARD;
    }

    public boolean mayReadEverything() {
        return maySubscribe() && readLimit.equals(ReadLimit.NONE);
    }

    /** The messages that it may read, if it may subscribe at all. A server that has only a digest of the topics leaves them out. */
    public Filter readable() {
        if (readLimit.equals(ReadLimit.NONE)) {
            return Filter.ALL;
        }
        Filter byTopic = Filter.ofTopics(readLimit.topics());
        return readLimit.hasOwnClients() ? byTopic.orClients(firstClient, lastClient) : byTopic;
    }
}
