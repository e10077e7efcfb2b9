package io.kestrel.server.audit;

import io.kestrel.archive.Imprint;
import io.kestrel.client.Upstream;
import io.kestrel.log.Ring;
import io.kestrel.server.Account;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** A running node's segments, read through its feed as any subscriber would. */
final class NodeCopy implements Copy {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ClusterAudit cluster;
    private final Account first;
    private final Host host;
    private final Network network;
    private final Upstream upstream;
    private final Ring ring;

    private long next = -1;

    NodeCopy(ClusterAudit cluster, Account first, Host host, Network network, Upstream upstream, int strideBytes) {
        this.cluster = cluster;
        this.first = first;
        this.host = host;
        this.network = network;
        this.upstream = upstream;
        this.ring = new Ring(host.memory().allocate(strideBytes));
    }

    @Override
    public String name() {
        return "node " + first.node();
    }

    @Override
    public long start() {
        return first.oldest();
    }

    @Override
    public long end() {
        return first.commit();
    }

    @Override
    public Imprint imprint(long segment) {
        Imprint imprint = cluster.accounts(segment).get(first.node()).imprint();
        return imprint != null && imprint.segment() == segment ? imprint : null;
    }

    /** A node serves nothing that fails its checksums, so damage shows as a stride that does not come. */
    @Override
    public int read(long stride, UnsafeBuffer into) {
        long nowNs = host.clock().nanoTime();
        long wanted = Math.min(stride + into.capacity(), first.commit());
        if (stride != next) {
            upstream.follow(ring, stride, nowNs);
        }
        long deadlineNs = nowNs + PATIENCE_NS;
        for (;
                upstream.received() < wanted && nowNs < deadlineNs;
                nowNs = host.clock().nanoTime()) {
            if (upstream.poll(wanted, nowNs) > 0) {
                deadlineNs = nowNs + PATIENCE_NS;
            } else {
                network.await(NAP_NS);
            }
        }
        next = upstream.received();
        ring.get(stride, into, 0, (int) (next - stride));
        return (int) (next - stride);
    }

    @Override
    public void requireUnmended(long segment) {
        Account now = cluster.freshAccounts(segment).get(first.node());
        if (now.damageCount() > first.damageCount() && now.lastDamaged() >= first.oldest()) {
            throw new Finding(now.lastDamaged(), name() + " found the stride damaged, and is repairing it");
        }
    }

    @Override
    public boolean hasLetGo(long segment) {
        return cluster.freshAccounts(segment).get(first.node()).oldest() > segment;
    }
}
