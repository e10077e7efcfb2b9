package io.kestrel.chost;

import io.kestrel.client.Cluster;
import io.kestrel.client.status.StatusClient;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Shows that a key is genuine and has not been retired: a node answers a status inquiry only then. A subscriber whose key says that it may
 * read everything maps the relay's memory, where nothing checks that key.
 */
final class KeyProof implements AutoCloseable {
    private static final long RENEW_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long VALID_NS = TimeUnit.SECONDS.toNanos(15);

    private final Supplier<StatusClient> inquiries;
    private final boolean isNeeded;
    private StatusClient inquiry;
    private long renewDueNs = Long.MIN_VALUE;
    private long validUntilNs = Long.MIN_VALUE;
    private long polledNs;

    KeyProof(Host host, Network network, Supplier<Cluster> cluster, Key key) {
        this.inquiries = () -> new StatusClient(host, network, cluster.get(), key);
        this.isNeeded = key.grant().mayReadEverything();
    }

    /** Asks when that is due, and returns whether the key may read now. */
    boolean poll(long nowNs) {
        if (isNeeded && nowNs >= renewDueNs) {
            ask(nowNs);
        }
        return !isNeeded || nowNs < validUntilNs;
    }

    private void ask(long nowNs) {
        if (nowNs - polledNs > RENEW_NS) {
            // An answer that has waited through a pause proves nothing about the present.
            close();
        }
        polledNs = nowNs;
        inquiry = inquiry == null ? inquiries.get() : inquiry;
        int datagrams = inquiry.poll();
        if (inquiry.isKeyRevoked()) {
            throw Ending.revoked();
        }
        if (datagrams > 0
                && inquiry.cluster().ids().stream()
                        .anyMatch(node -> inquiry.state(node).isPresent())) {
            close();
            renewDueNs = nowNs + RENEW_NS;
            validUntilNs = nowNs + VALID_NS;
        }
    }

    @Override
    public void close() {
        if (inquiry != null) {
            inquiry.close();
            inquiry = null;
        }
    }
}
