package io.kestrel.server.tiering;

import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.archive.cold.ColdTier;
import java.util.Map;
import io.kestrel.consensus.Membership;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import java.util.TreeMap;

/** Deals the segments among the fit followers. Any voter takes one that has waited for twice as long as its own uploads take. */
final class Deal {
    private static final long LEAST_PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);

    private final ColdServices parts;
    private final NavigableMap<Long, Long> openEndsByTime = new TreeMap<>();

    private volatile int players;
    private volatile int rank = -1;
    private volatile long overdueEnd;

    Deal(ColdServices parts) {
        this.parts = parts;
    }

    void review(boolean leads) {
        int followers = 0;
        int own = -1;
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            ArchiveStatus peer = parts.peers.live(slot);
            if (slot == parts.node.slot() && !leads && parts.lease.isFit()) {
                own = followers++;
            } else if (peer != null && peer.fitToUpload() && peer.uploadLease() >= 0 && !peer.leads()) {
                followers++;
            }
        }
        rank = followers == 0 ? 0 : own;
        players = Math.max(1, followers);
        long nowNs = parts.node.nowNs();
        long windowEnd = parts.tier.storedEnd() + parts.node.geometry().bytesOf(ColdTier.WINDOW_SEGMENTS);
        openEndsByTime.put(nowNs, Math.min(parts.agreedEnd(), windowEnd));
        long patienceNs = Math.max(15 * LEAST_PATIENCE_NS, 6 * parts.window.cycleNs());
        patienceNs = own < 0 && followers > 0 ? 30 * LEAST_PATIENCE_NS : patienceNs;
        Map.Entry<Long, Long> then = openEndsByTime.floorEntry(nowNs - patienceNs);
        overdueEnd = then == null ? 0 : then.getValue();
        openEndsByTime.headMap(nowNs - 100 * LEAST_PATIENCE_NS).clear();
    }

    boolean isOwn(long segment) {
        return parts.node.isVoter() && segment / parts.node.geometry().segmentBytes() % Math.max(1, players) == rank;
    }

    boolean isOverdue(long segment) {
        return parts.node.isVoter() && segment < overdueEnd;
    }
}
