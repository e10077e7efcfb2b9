package io.kestrel.server.backup;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.server.audit.Head;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;

/**
 * The operator's side of {@code kestrel seal}. It writes nothing to the log: the hash is computed here, from the last full segment's
 * seal and the bytes after it, so no publisher waits for it.
 */
public final class Sealing {
    /** @param isStored false only if the cluster has no cold tier */
    public record Result(Head head, boolean isStored) {}

    private Sealing() {}

    /** Returns a head that covers every message which was acknowledged before the call, once the cold tier has them all. */
    public static Result seal(Host host, Cluster cluster, Key key, long timeoutNs) {
        if (!key.grant().mayAdminister()) {
            throw new KestrelException("Only an admin key may seal the stream; pass one with --key.");
        }
        try (ClusterReader reader = new ClusterReader(host, cluster, key, timeoutNs)) {
            Cut cut = reader.cut();
            Head head = new Head(cut.position(), reader.hashAt(cut.end(), reader.hashOfFullSegments()));
            boolean hasColdTier = reader.hasColdTier();
            if (hasColdTier && !reader.awaitColdTier()) {
                throw new KestrelException(
                        "The cold tier does not yet have the stream up to position " + cut.position()
                                + "; mend it if the nodes' logs say that it is failing, or wait if a new store is still being filled, which may take every member, and run this again.");
            }
            return new Result(head, hasColdTier);
        }
    }
}
