package io.kestrel.server.replica;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.server.retention.ExpiryOrder;
import java.util.function.Supplier;

/**
 * Hands an order of expiry on to a new history, as the lost one may not have carried it out in the cold tier. The founder alone decides that,
 * and only at the founding. Nothing is saved before then, so a restart can only make the order lapse. This belongs to the core's thread.
 */
public final class InheritedOrder {
    private ExpiryOrder inTheStore = ExpiryOrder.NONE;
    private Supplier<ExpiryOrder> inForce = () -> ExpiryOrder.NONE;
    private volatile ExpiryOrder settled = ExpiryOrder.NONE;

    /** A backup is the only way to undo a mistaken order, so no order is inherited on or beside such a folder. */
    public static boolean mayBeBackup(DiskState disk, LogEnd log) {
        return disk == DiskState.RESTORED || (disk != DiskState.INTACT && !log.equals(LogEnd.EMPTY));
    }

    /** Before the node's threads start. */
    public void follow(Supplier<ExpiryOrder> orderInForce) {
        inForce = orderInForce;
    }

    /** For a node whose own folder was no backup at its start. */
    void onFound(ExpiryOrder stored) {
        inTheStore = stored;
    }

    /** For a founder that hears of no backup. */
    public void onFounding(DiskState disk, History lost, History next, Geometry geometry) {
        ExpiryOrder own = disk == DiskState.INTACT ? inForce.get() : ExpiryOrder.NONE;
        ExpiryOrder order = own.end() > inTheStore.end() ? own : inTheStore;
        if (order.end() > 0 && order.history() == lost.id()) {
            long end = Math.min(order.end(), Retention.expirableEnd(geometry, next.start()));
            settled = new ExpiryOrder(order.streamId(), next.id(), end);
        }
    }

    /** For any thread: the order under the new history's ID. */
    public ExpiryOrder settled() {
        return settled;
    }
}
