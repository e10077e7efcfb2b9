package io.kestrel.server.retention;

import io.kestrel.archive.ExpiryRule;
import io.kestrel.archive.HintFile;
import io.kestrel.archive.SegmentStart;
import io.kestrel.archive.Segments;
import io.kestrel.consensus.LogClock;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.server.runtime.NodeContext;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a running node may expire. Age goes by the {@link LogClock} as a majority has confirmed it, and by a {@code retention} that a
 * majority has in force, so neither one wrong clock nor one wrong setting expires anything. An {@link ExpiryOrder} passes from node to
 * node outside the log, because it must also reach a node that has no room for another record.
 */
public final class ClusterExpiryRule implements ExpiryRule {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterExpiryRule.class);

    private final NodeContext node;
    private final LogClock clock;
    private final PeerArchives peers;
    private final LongSupplier streamId;
    private final Supplier<History> history;
    private final HintFile<ExpiryOrder> file;

    private volatile ExpiryOrder order;

    /** Stands in for this node's own while it copies the log afresh, and may need room before it can take the first byte. */
    private volatile long leadersStreamId = StreamId.UNKNOWN;

    public ClusterExpiryRule(
            NodeContext node,
            LogClock clock,
            PeerArchives peers,
            Segments segments,
            LongSupplier streamId,
            Supplier<History> history) {
        this.node = node;
        this.clock = clock;
        this.peers = peers;
        this.streamId = streamId;
        this.history = history;
        this.file = segments.hintFile(ExpiryOrder.TYPE);
        this.order = file.get();
    }

    @Override
    public boolean isTooOld(SegmentStart start) {
        return provenAgeNs(start) > peers.majorityRetentionNs();
    }

    @Override
    public boolean looksTooOld(long timestampNs) {
        return node.host().wallClock().nanoTime() - node.settings().retentionNs() > timestampNs;
    }

    @Override
    public boolean isOfOtherStream(SegmentStart start) {
        return StreamId.differ(start.streamId(), streamId());
    }

    @Override
    public long history() {
        return history.get().id();
    }

    @Override
    public long orderedEnd() {
        ExpiryOrder latest = order;
        return applies(latest) ? latest.end() : 0;
    }

    /** The order in force. If there is none, its end is 0, and it still names the stream and the history. */
    public ExpiryOrder order() {
        ExpiryOrder latest = order;
        return applies(latest) ? latest : new ExpiryOrder(streamId(), history(), 0);
    }

    /** For the digest worker's thread, as is {@link #take}. */
    public void onPeersOrder(ExpiryOrder peers, boolean peerLeads) {
        if (peerLeads) {
            leadersStreamId = peers.streamId();
        }
        take(peers);
    }

    public void take(ExpiryOrder given) {
        if (applies(given) && given.end() > orderedEnd()) {
            LOG.warn(
                    "An operator has ordered that all before position {} expires",
                    history.get().positionOf(given.end()));
            order = given;
        }
    }

    /** For the housekeeping thread. On a disk with no space for the file, this succeeds once a segment has gone. */
    public void saveOrder() {
        ExpiryOrder latest = order;
        if (!latest.equals(file.get())) {
            file.save(latest);
        }
    }

    /** As {@link LogClock#provenAgeNs}. */
    long provenAgeNs(SegmentStart start) {
        return clock.provenAgeNs(start.epoch(), start.readingNs());
    }

    private boolean applies(ExpiryOrder given) {
        return given.streamId() == streamId() && given.history() == history();
    }

    private long streamId() {
        long own = streamId.getAsLong();
        return own == StreamId.UNKNOWN ? leadersStreamId : own;
    }
}
