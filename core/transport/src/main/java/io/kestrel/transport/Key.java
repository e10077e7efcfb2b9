package io.kestrel.transport;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A grant and the secret that proves it. All keys descend from the cluster's root, so nodes keep no list of them, and
 * holding one reveals no other. That holds for a relay's too, which learns a secret for each reader from a ticket.
 *
 * @param write proves the grant to a node's lanes and its status port; the key's other secrets are derived from it
 * @param roots the cluster's, only in a node's key; otherwise null
 */
public record Key(long clusterId, Grant grant, Secret write, Roots roots) {
    private static final int TERMS_WITHOUT_LIMIT = 4;
    private static final int TERMS_WITHOUT_WRITE_LIMIT = 7;

    /** The key that the nodes of a new cluster share. */
    public static Key found(long clusterId, RandomGenerator random) {
        return issue(clusterId, new Roots(Secret.random(random)), new Grant(0, Grant.Role.NODE, 0, 0));
    }

    /** Whether that is the ID of the nodes' key, under any root. */
    public static boolean isNodesId(long keyId) {
        return serialOf(keyId) == 0;
    }

    /** The part of an ID that renewals keep. IDs with the same serial number are one key, which anybody can tell without a secret or a record. */
    public static long serialOf(long keyId) {
        return keyId & Roots.SERIAL_MASK;
    }

    /** False for every ID from {@link #newKeyId}, and its renewals. See {@link #hashedSuccessorOf}. */
    public static boolean mayBeHashedSuccessor(long keyId) {
        return (keyId & 1) != 0;
    }

    /** The current root; null unless this is the nodes' key. */
    public Secret root() {
        return roots == null ? null : roots.current();
    }

    /** For the nodes' key: the same with other roots. Its ID changes with the current root. */
    public Key with(Roots other) {
        long label = Roots.label(other.current());
        long keyId = label == Roots.label(root()) ? grant.keyId() : label;
        return issue(clusterId, other, new Grant(keyId, Grant.Role.NODE, 0, 0));
    }

    /** For the nodes' key: an ID for a new key that descends from the current root. It is even, unlike a {@link #hashedSuccessorOf}. */
    public long newKeyId(RandomGenerator random) {
        return Roots.label(root()) | (random.nextLong(2, Roots.SERIAL_MASK + 1) & ~1L);
    }

    /** For the nodes' key: the ID that replaces an older root's, however many changes ago that root was current. */
    public long successorOf(long keyId) {
        return Roots.label(roots.newest()) | serialOf(keyId);
    }

    /** For the nodes' key: the ID that {@code key renew} of 0.2.0 gives instead. It has another serial number, and so leads nowhere once this root is gone. */
    public long hashedSuccessorOf(long keyId) {
        Secret newest = roots.newest();
        return Roots.label(newest) | serialOf(newest.derive("successor", keyId).firstWord()) | 1;
    }

    /** For the nodes' key: every ID that a renewal may have given that one under the newest root. */
    public List<Long> possibleSuccessorsOf(long keyId) {
        return givesSuccessorTo(keyId) ? List.of(hashedSuccessorOf(keyId), successorOf(keyId)) : List.of();
    }

    /** For the nodes' key: whether that ID is from before its latest change, finished or not. */
    public boolean givesSuccessorTo(long keyId) {
        boolean hasChanged = grant.keyId() != 0 || roots.next() != null;
        return hasChanged && !Roots.haveSameLabel(keyId, Roots.label(roots.newest()));
    }

    /** For the nodes' key: the ID that a key and its renewal have in common, which is the renewal's. */
    public long newestIdOf(long keyId) {
        return givesSuccessorTo(keyId) ? successorOf(keyId) : keyId;
    }

    /** Makes another key. Only the nodes' key can. */
    public Key issue(Grant newGrant) {
        if (grant.role() != Grant.Role.NODE) {
            throw new IllegalStateException("only the nodes' key can issue keys");
        }
        return issue(clusterId, roots, newGrant);
    }

    /** The key with which to act as a client. Nodes take the holder of their own for a peer, so that gives an admin key with its ID. */
    public Key asClient() {
        return grant.role() == Grant.Role.NODE ? issue(new Grant(grant.keyId(), Grant.Role.ADMIN, 0, 0)) : this;
    }

    /** Proves the grant to a node's feed. */
    public Secret read() {
        return write.derive("read");
    }

    /** Proves the grant to the relay that has the other, and to nobody else. */
    public Secret readAt(Grant relay) {
        return derive(write, "relay", relay);
    }

    /** A ticket, as in Kerberos: {@link #readAt} that relay, encrypted so that only the relay's key can open it. */
    public byte[] ticketFor(Key relay) {
        return derive(relay.write, "ticket", grant).wrap(readAt(relay.grant));
    }

    /** For a relay's key: the secret in that reader's ticket, or null if the ticket was not made for the two of them. */
    public Secret openTicket(Grant reader, byte[] ticket) {
        return derive(write, "ticket", reader).unwrap(ticket);
    }

    /** For a relay's key: a multicast group's key, encrypted so that only this key can open it. */
    public byte[] wrapGroupKey(Secret groupKey) {
        return write.derive("group").wrap(groupKey);
    }

    /** Null unless those bytes came from this key's {@link #wrapGroupKey}. */
    public Secret unwrapGroupKey(byte[] wrapped) {
        return write.derive("group").unwrap(wrapped);
    }

    /** The secret that proves a grant to whoever holds that root. */
    public static Secret proof(Secret root, Grant grant) {
        return derive(root, "grant", grant);
    }

    private static Secret derive(Secret parent, String purpose, Grant grant) {
        ReadLimit limit = grant.readLimit();
        long[] terms = {
            grant.keyId(),
            grant.role().ordinal(),
            grant.firstClient(),
            grant.lastClient(),
            limit.firstTopic(),
            limit.endTopic(),
            limit.flags(),
            grant.writeLimit().firstTopic(),
            grant.writeLimit().lastTopic()
        };
        if (grant.writeLimit().isLimited()) {
            return parent.derive(purpose, terms);
        }
        // A key without a limit keeps the secret that earlier releases gave it.
        int count = limit.equals(ReadLimit.NONE) ? TERMS_WITHOUT_LIMIT : TERMS_WITHOUT_WRITE_LIMIT;
        return parent.derive(purpose, Arrays.copyOf(terms, count));
    }

    private static Key issue(long clusterId, Roots roots, Grant grant) {
        Secret write = proof(roots.of(grant.keyId()), grant);
        return new Key(clusterId, grant, write, grant.role() == Grant.Role.NODE ? roots : null);
    }
}
