package io.kestrel.server;

import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import java.util.List;

/**
 * What a node tells its peers of itself, whether or not there is a leader.
 *
 * @param knownEnd how far it has evidence that the stream once reached
 * @param acceptsLoss it was started with {@code --accept-loss}, and that is not settled yet
 * @param founding how its history began, if it saw that happen in this life
 */
record Announcement(
        int node,
        long incarnation,
        LogEnd log,
        long knownEnd,
        DiskState disk,
        boolean standing,
        boolean hasLeader,
        boolean acceptsLoss,
        History history,
        Founding founding) {

    /**
     * @param founders by node, the incarnation that was present when the loss was accepted, or 0
     * @param fromStore the history starts from the cold tier's copy, of which the founders' logs may be no prefix
     */
    record Founding(List<Long> founders, boolean fromStore) {
        static final Founding UNSEEN = new Founding(List.of(), false);

        long founder(int node) {
            return node < founders.size() ? founders.get(node) : 0;
        }
    }
}
