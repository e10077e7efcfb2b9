package io.kestrel.server.tiering;

import io.kestrel.archive.Hash;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an {@link ExpiryOrder} in the cold tier for as long as it cannot be carried out there. A history that has not been handed the
 * store tells readers that inherited segments have expired, but may not delete them, so another loss would bring them back. The object
 * is signed, as it has the next history delete messages. This belongs to one thread.
 */
public final class StoredOrder {
    private static final Logger LOG = LoggerFactory.getLogger(StoredOrder.class);
    private static final String NAME = "expiry-order";
    private static final int STREAM = 0;
    private static final int HISTORY = STREAM + Long.BYTES;
    private static final int END = HISTORY + Long.BYTES;
    private static final int MAC = END + Long.BYTES;
    private static final int BYTES = MAC + Hash.BYTES;

    private final NodeContext node;
    private final TieringContext parts;
    private final UnsafeBuffer buffer;
    private ExpiryOrder reviewed = ExpiryOrder.NONE;
    private long reviewedOwner;

    StoredOrder(NodeContext node, TieringContext parts) {
        this.node = node;
        this.parts = parts;
        this.buffer = node.host().memory().allocate(BYTES);
    }

    /** The order that this very history has left undone. An earlier history's may have been given after the two had parted. */
    public static ExpiryOrder readFrom(Store store, long history, NodeContext node) {
        UnsafeBuffer found = node.host().memory().allocate(BYTES);
        try {
            if (history == 0 || store.get(NAME, 0, found, BYTES) != BYTES || found.getLong(HISTORY) != history) {
                return ExpiryOrder.NONE;
            }
        } catch (UncheckedIOException e) {
            LOG.warn("If `kestrel expire` was run since the last loss, run it again: {}", e.getMessage());
            return ExpiryOrder.NONE;
        }
        ExpiryOrder order = new ExpiryOrder(found.getLong(STREAM), history, found.getLong(END));
        boolean isSigned = ColdAccess.signers(node.key(), order::streamId).stream()
                .anyMatch(signer -> signer.signObject(NAME, found, MAC).equals(Hash.read(found, MAC)));
        return isSigned ? order : ExpiryOrder.NONE;
    }

    /** Writes the object, or deletes it after the hand-over. A store that refuses either must still expire. */
    void review() {
        ExpiryOrder order = parts.expiryRule().order();
        StoreIdentity identity = parts.guard().identity();
        if (order.history() == 0
                || order.end() == 0
                || identity == null
                || (order.equals(reviewed) && identity.owner() == reviewedOwner)
                || !node.isVoter()
                || !parts.guard().mayWrite()) {
            return;
        }
        try {
            if (identity.owner() == order.history()) {
                parts.store().delete(HistoryStore.nameIn(order.history(), NAME));
            } else {
                write(order);
            }
            reviewed = order;
            reviewedOwner = identity.owner();
        } catch (UncheckedIOException e) {
            LOG.debug("The object {} will be changed later: {}", NAME, e.getMessage());
        }
    }

    private void write(ExpiryOrder order) {
        buffer.putLong(STREAM, order.streamId());
        buffer.putLong(HISTORY, order.history());
        buffer.putLong(END, order.end());
        buffer.putBytes(
                MAC, parts.access().newSigner().signObject(NAME, buffer, MAC).bytes());
        parts.store().put(NAME, buffer, BYTES);
    }
}
