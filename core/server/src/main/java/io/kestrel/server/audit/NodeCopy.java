package io.kestrel.server.audit;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.client.Cluster;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Ring;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** A running node's segments, read through its feed as any subscriber would. */
final class NodeCopy implements Copy {
    private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ClusterAudit audit;
    /** What it said when the audit began. */
    private final ArchiveStatus atStart;

    private final Host host;
    private final Network network;
    private final Upstream upstream;
    private final Ring ring;

    private long next = -1;
    /** The lowest stride that the node has said it found damaged since the audit began. */
    private long damaged = Long.MAX_VALUE;

    NodeCopy(ClusterAudit audit, ArchiveStatus atStart, Host host, Cluster cluster, Key key) {
        this.audit = audit;
        this.atStart = atStart;
        this.host = host;
        this.network = host.networks().get();
        this.upstream = new Upstream(
                host, network, cluster.settings(), key, List.of(cluster.feedAddress(atStart.node())), false);
        upstream.keepTo(atStart.history());
        this.ring =
                new Ring(host.memory().allocate(cluster.settings().geometry().strideBytes()));
    }

    void close() {
        upstream.close();
        network.close();
    }

    @Override
    public String name() {
        return "node " + atStart.node();
    }

    @Override
    public long start() {
        return atStart.oldest();
    }

    @Override
    public long end() {
        return atStart.commit();
    }

    @Override
    public SegmentDigest imprint(long segment) {
        SegmentDigest imprint = audit.account(atStart.node(), segment).imprint();
        return imprint != null && imprint.segment() == segment ? imprint : null;
    }

    /** A node serves nothing that fails its checksums, so damage shows as a stride that does not come. */
    @Override
    public int read(long stride, UnsafeBuffer into) {
        if (audit.isExcused(atStart.node(), stride)) {
            return 0;
        }
        long wanted = Math.min(stride + into.capacity(), atStart.commit());
        if (stride != next) {
            upstream.follow(ring, stride, host.clock().nanoTime());
        }
        // It, or this process, may only have been paused. So it is given a second wait once it has answered.
        if (!receive(wanted)) {
            audit.freshAccount(atStart.node(), audit.segmentOf(stride));
            if (!audit.isExcused(atStart.node(), stride)) {
                receive(wanted);
            }
        }
        next = upstream.received();
        ring.get(stride, into, 0, (int) (next - stride));
        return (int) (next - stride);
    }

    @Override
    public void requireUnmended(long segment) {
        ArchiveStatus now = audit.freshAccount(atStart.node(), segment);
        if (now.damageCount() > atStart.damageCount() && now.lastDamaged() >= atStart.oldest()) {
            damaged = Math.min(damaged, now.lastDamaged());
        }
        // The node reads ahead. What it finds there waits for its turn, as something earlier may be wrong in another
        // copy.
        if (damaged != Long.MAX_VALUE && audit.segmentOf(Math.min(damaged, end() - 1)) <= segment) {
            // A node names a forged segment by its first stride.
            String orForged = damaged == audit.segmentOf(damaged) ? " or the segment not the one that was sealed," : "";
            throw new Finding(damaged, name() + " found the stride damaged," + orForged + " and is repairing it");
        }
    }

    @Override
    public boolean hasLetGo(long segment) {
        return audit.freshAccount(atStart.node(), segment).oldest() > segment;
    }

    private boolean receive(long wanted) {
        long nowNs = host.clock().nanoTime();
        long deadlineNs = nowNs + PATIENCE_NS;
        while (upstream.received() < wanted && nowNs < deadlineNs) {
            if (upstream.poll(wanted, nowNs) > 0) {
                deadlineNs = nowNs + PATIENCE_NS;
            } else {
                network.await(NAP_NS);
            }
            nowNs = host.clock().nanoTime();
        }
        upstream.diagnosis().requireSameSegments();
        return upstream.received() >= wanted;
    }
}
