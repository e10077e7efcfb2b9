package io.kestrel.soupbintcp;

import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Subscriber;
import io.kestrel.client.SubscriptionGroup;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The one reader that all live sessions share: a group on this relay's own memory, under this relay's key.
 *
 * <p>No node sees a user's key here, so its {@link LiveSession} applies the key's limit and revocation. The nodes supply only
 * what is too old for the relay.
 */
final class Broadcast implements AutoCloseable {
    private final Supplier<Cluster> latestCluster;
    private final Key relayKey;
    private final Revocations revocations;

    private Kestrel kestrel;
    private SubscriptionGroup group;
    private boolean isClosed;

    Broadcast(Supplier<Cluster> latestCluster, Key relayKey, Revocations revocations) {
        this.latestCluster = latestCluster;
        this.relayKey = relayKey;
        this.revocations = revocations;
    }

    /** A key from another root than the relay's may be retired by a change of the nodes' key, and the relay learns that only while the key reads. */
    boolean mayServe(Grant user) {
        long ownId = relayKey.root() == null ? relayKey.grant().keyId() : Roots.label(relayKey.root());
        return Roots.haveSameLabel(user.keyId(), ownId);
    }

    boolean isLevel(Duration lag) {
        return lag.toNanos() < latestCluster.get().settings().behindAfterNs() / 2;
    }

    /** For a user that has been let in with its own key. */
    synchronized LiveSession join(Grant user, boolean isTimed, long streamId, long nextNumber) {
        Cluster cluster = latestCluster.get();
        if (group == null && !isClosed) {
            kestrel = Kestrel.connect(cluster, relayKey, Kestrel.Options.DEFAULTS);
            cluster.relays().forEach(kestrel::trustOwnRelay);
            group = kestrel.group(new Subscriber.Options(Via.AUTO, cluster.relays(), true));
        }
        LiveSession session =
                new LiveSession(user, revocations, isTimed, cluster.settings().behindAfterNs(), streamId, nextNumber);
        if (!isClosed) {
            session.start(handler -> group.join(From.number(nextNumber), Filter.ALL, handler));
        }
        return session;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (kestrel != null) {
            kestrel.close();
        }
    }
}
