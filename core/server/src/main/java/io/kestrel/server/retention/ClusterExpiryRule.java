package io.kestrel.server.retention;

import io.kestrel.archive.ExpiryRule;
import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentStart;
import io.kestrel.consensus.LogClock;
import io.kestrel.log.StreamId;
import io.kestrel.server.runtime.NodeContext;

/**
 * What a running node may expire. Age goes by the {@link LogClock} as a majority has confirmed it, and by the
 * {@link MajorityRetention}, so neither one wrong clock nor one wrong setting expires anything.
 *
 * @param isForOwnDisk whether an order counts that the node has taken directly, for lack of room
 */
public record ClusterExpiryRule(
        NodeContext node, LogClock clock, MajorityRetention retention, ExpiryOrders orders, boolean isForOwnDisk)
        implements ExpiryRule {
    public ClusterExpiryRule forOwnDisk() {
        return new ClusterExpiryRule(node, clock, retention, orders, true);
    }

    @Override
    public boolean isTooOld(SegmentStart start) {
        return provenAgeNs(start) > retention.majorityNs();
    }

    @Override
    public boolean looksTooOld(long timestampNs) {
        return node.host().wallClock().nanoTime() - node.settings().retentionNs() > timestampNs;
    }

    @Override
    public boolean isOfOtherStream(SegmentStart start) {
        return StreamId.differ(start.streamId(), orders.streamId());
    }

    @Override
    public Hash sealedDigest(long segment) {
        return orders.seals.take(segment);
    }

    @Override
    public long history() {
        return orders.history();
    }

    @Override
    public long orderedEnd() {
        return isForOwnDisk ? orders.ownDiskEnd() : orders.end();
    }

    /** As {@link LogClock#provenAgeNs}. */
    long provenAgeNs(SegmentStart start) {
        return clock.provenAgeNs(start.epoch(), start.readingNs());
    }
}
