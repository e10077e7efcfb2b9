package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdReader;
import io.kestrel.server.runtime.NodeContext;

/**
 * Nothing expires while a store of a list is down, but readers of the others must still learn what has expired before. An instance
 * belongs to one thread.
 */
public final class StartWithinReach {
    private final NodeContext node;
    private final TieringContext parts;
    private final ColdReader cold;
    private long dueNs = Long.MIN_VALUE;

    public StartWithinReach(NodeContext node, TieringContext parts) {
        this.node = node;
        this.parts = parts;
        this.cold = parts.newColdReader(node);
    }

    /** Stands in for {@link ColdExpiry} while that waits for a store that hangs. Returns false, as there is never more to do. */
    public boolean advance() {
        if (node.nowNs() >= dueNs && parts.guard().stalledStores() > 0) {
            dueNs = node.nowNs() + ColdExpiry.MAX_REVIEW_GAP_NS;
            review();
        }
        return false;
    }

    void review() {
        long oldest = parts.segments().oldest();
        long onPeers = parts.peers().keptFrom(parts.tier().start());
        long first = cold.copies().size() > 1 ? cold.firstWithinReach(parts.guard()::isStalled) : Long.MAX_VALUE;
        if (first != Long.MAX_VALUE) {
            long expiredEnd = Math.min(Math.min(first, oldest), parts.keptFrom());

            parts.tier().setStart(Math.max(parts.tier().start(), expiredEnd));
            parts.start().onStoreListed(Math.min(first, onPeers));
        }
    }
}
