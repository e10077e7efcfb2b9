package io.kestrel.transport;

import java.util.random.RandomGenerator;

/**
 * A grant and the secrets that prove it. All keys descend from the cluster's root, so nodes keep no list of them, and
 * holding one reveals no other. Reading has a root of its own, so that a relay can admit subscribers and nothing more.
 *
 * @param write proves the grant to a node's lanes and its status port
 * @param read proves it to a feed
 * @param root only in a node's key (the cluster's root) and a relay's (the root of reading); otherwise null
 */
public record Key(long clusterId, Grant grant, Secret write, Secret read, Secret root) {
    /** The key that the nodes of a new cluster share. */
    public static Key found(long clusterId, RandomGenerator random) {
        return issue(clusterId, Secret.random(random), new Grant(0, Grant.Role.NODE, 0, 0));
    }

    /** Makes another key. Only the nodes' key can. */
    public Key issue(Grant newGrant) {
        if (grant.role() != Grant.Role.NODE) {
            throw new IllegalStateException("only the nodes' key can issue keys");
        }
        return issue(clusterId, root, newGrant);
    }

    /**
     * What proves that grant to a feed that holds this key; null if this key cannot tell. Nodes prove themselves to
     * each other from the cluster's root, so that whoever holds a relay's key cannot feed a node a false history.
     */
    public Secret readProof(Grant other) {
        if (grant.role() == Grant.Role.NODE) {
            return issue(other).read;
        }
        return other.role() == Grant.Role.NODE ? null : proof(root, other);
    }

    /** The secret that proves a grant to whoever holds that root. */
    public static Secret proof(Secret root, Grant grant) {
        return root.derive("grant", grant.keyId(), grant.role().ordinal(), grant.firstClient(), grant.lastClient());
    }

    private static Key issue(long clusterId, Secret root, Grant grant) {
        Secret readRoot = root.derive("read", clusterId);
        Secret kept = switch (grant.role()) {
            case NODE -> root;
            case RELAY -> readRoot;
            case PUBLISH, SUBSCRIBE, ADMIN -> null;
        };
        return new Key(
                clusterId,
                grant,
                proof(root, grant),
                proof(grant.role() == Grant.Role.NODE ? root : readRoot, grant),
                kept);
    }
}
