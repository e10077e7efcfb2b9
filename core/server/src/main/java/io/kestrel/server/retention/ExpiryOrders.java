package io.kestrel.server.retention;

import io.kestrel.archive.HintFile;
import io.kestrel.archive.Segments;
import io.kestrel.consensus.LoggedExpiry;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.server.runtime.NodeContext;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The orders to expire that bind this node. An order binds once it is a committed record of the node's own log, in the
 * present history. A peer's word does not, because old copies that have gone on by themselves look like peers.
 *
 * <p>There are two exceptions. A node without room can commit nothing, so it takes an order directly, for its own disk
 * alone. And the order that a release before 0.3.0 left in this folder stays in force. For any thread.
 */
public final class ExpiryOrders {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryOrders.class);

    private record Founded(long history, ExpiryChoice choice, int absent) {}

    /** An order takes a file that was set aside only if that has the right seal. */
    public final AskedSeals seals = new AskedSeals();

    public final FirstComparisons comparisons;

    private final ReplicatedState state;
    private final Supplier<History> history;

    private final ExpiryOrder released;
    private final HintFile<ExpiryOrder> heardFile;
    private volatile ExpiryOrder heard;
    private volatile ExpiryOrder direct = ExpiryOrder.NONE;
    private volatile Founded founded = new Founded(0, ExpiryChoice.NONE, 0);

    /** Stands in for this node's own while it copies the log afresh, and may need room for the first byte. */
    private volatile long leadersStreamId = StreamId.UNKNOWN;

    public ExpiryOrders(NodeContext node, ReplicatedState state, Segments segments, Supplier<History> history) {
        this.comparisons = new FirstComparisons(node);
        this.state = state;
        this.history = history;

        this.released = segments.hintFile(ExpiryOrder.TYPE).get();
        this.heardFile = segments.hintFile(ExpiryOrder.HEARD);
        this.heard = heardFile.get();
    }

    /** The committed state if it is in force, and otherwise {@link LoggedExpiry.State#NONE}. */
    public LoggedExpiry.State logged() {
        LoggedExpiry.State logged = state.expiry().inForce();
        return logged.history() == history() ? logged : LoggedExpiry.State.NONE;
    }

    /** All before this offset is to go from every tier. */
    public long end() {
        return Math.max(logged().orderedEnd(), releasedEnd());
    }

    /** All before this offset is to go from this node's disk. */
    public long ownDiskEnd() {
        return Math.max(end(), endOf(direct));
    }

    /** As far as an earlier release has recorded an order in this folder. */
    public long releasedEnd() {
        return endOf(released);
    }

    /**
     * How far an earlier release may have expired the stream. That release's orders are in no log, so a peer's may be a fork's.
     * Withholding is safe either way: it deletes nothing, and calls nothing expired.
     */
    public long withheldEnd() {
        return Math.max(releasedEnd(), endOf(heard));
    }

    /** Nothing before this offset is served from the archive. Once the log has the order, what a lock keeps is served as under any other. */
    public long unservedEnd() {
        if (state.version().inForce() < ExpiryProposer.ORDERS_VERSION && comparisons.areAwaited()) {
            return Long.MAX_VALUE;
        }
        return withheldEnd() > logged().orderedEnd() ? withheldEnd() : 0;
    }

    /** For the digest worker's thread. */
    public void withhold(ExpiryOrder named, int peer) {
        if (endOf(named) > withheldEnd()) {
            LOG.warn(
                    "Node {} says that an earlier release has expired all before position {}, so this node serves none of that."
                            + " If no leader logs that order, give it again with `kestrel expire` after the upgrade",
                    peer,
                    history.get().positionOf(named.end()));
            heard = named;
            heardFile.save(named);
        }
    }

    /** For the digest worker's thread, and only on a node without room. */
    public void takeDirectly(ExpiryOrder given) {
        if (endOf(given) > ownDiskEnd()) {
            LOG.warn(
                    "There is no room to log an operator's order, so all before position {} expires here at once",
                    history.get().positionOf(given.end()));
            direct = given;
        }
    }

    public void onLeadersStream(long streamId) {
        leadersStreamId = streamId;
    }

    /** @param absent the set of members that were given up at the start of that history */
    public void onFounding(long historyId, ExpiryChoice choice, int absent) {
        founded = new Founded(historyId, choice, absent);
    }

    /** Whether that member can return only with an empty disk, and the log has yet to say that it keeps nothing. */
    boolean wasGivenUp(int slot) {
        Founded latest = founded;
        return latest.history == history()
                && state.expiry().inForce().history() != latest.history
                && Membership.contains(latest.absent, slot);
    }

    /** The one with which the present history began. */
    public ExpiryChoice choice() {
        Founded latest = founded;
        return latest.history == history() ? latest.choice : ExpiryChoice.NONE;
    }

    /** Whether the present history has yet to log its {@link #choice}. */
    boolean isChoiceDue() {
        LoggedExpiry.State logged = state.expiry().inForce();
        return logged.history() != history()
                && !(logged.equals(LoggedExpiry.State.NONE) && choice().equals(ExpiryChoice.NONE));
    }

    /** The stream's start by the log, less what the operator has chosen to keep. */
    long loggedStart() {
        long start = state.expiry().inForce().start();
        return choice().keeps() && isChoiceDue() ? Math.min(start, choice().position()) : start;
    }

    /** 0 for an order of another stream or history. */
    long endOf(ExpiryOrder order) {
        return order.streamId() == streamId() && order.history() == history() ? order.end() : 0;
    }

    public long history() {
        return history.get().id();
    }

    public long streamId() {
        long own = state.streamId();
        return own == StreamId.UNKNOWN ? leadersStreamId : own;
    }
}
