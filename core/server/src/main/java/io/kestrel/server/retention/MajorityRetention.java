package io.kestrel.server.retention;

import io.kestrel.consensus.Membership;
import io.kestrel.server.runtime.NodeContext;
import java.util.Arrays;

/**
 * The {@code retention} that a majority has in force. Any peer may make this node keep messages for longer than its own
 * setting says. Only one that has shown this very log may make it keep them for less, as old copies that have gone on
 * by themselves may have any setting. For any thread.
 */
public final class MajorityRetention {
    private final NodeContext node;
    private final PeerArchives peers;

    /** By slot, this node's setting, or a shorter one that was heard together with a proof of this log. */
    private final long[] provenNs = new long[Membership.SLOTS];

    private final long[] countedNs = new long[Membership.SLOTS];
    private volatile long ownNs = Long.MAX_VALUE;

    public MajorityRetention(NodeContext node, PeerArchives peers) {
        this.node = node;
        this.peers = peers;
        Arrays.fill(provenNs, node.settings().retentionNs());
    }

    /** Whether that peer's word would shorten the retention, if it had this log. */
    public synchronized boolean wantsProofOf(ArchiveStatus status) {
        return status.retentionNs() < provenNs[status.slot()];
    }

    public synchronized void onProven(ArchiveStatus status) {
        provenNs[status.slot()] = Math.min(status.retentionNs(), node.settings().retentionNs());
    }

    /** This node's {@code retention}, or its earlier one: see {@link RetentionGrace}. */
    public long ownNs() {
        return ownNs;
    }

    void setOwn(long retentionNs) {
        ownNs = retentionNs;
    }

    /** The shortest retention that a majority would act on. A silent peer counts as keeping everything. */
    synchronized long majorityNs() {
        for (int slot = 0; slot < countedNs.length; slot++) {
            ArchiveStatus peer = peers.live(slot);
            countedNs[slot] = peer == null ? Long.MAX_VALUE : Math.max(provenNs[slot], peer.retentionNs());
        }
        countedNs[node.slot()] = ownNs;
        return node.members().majorityAtMost(countedNs);
    }
}
