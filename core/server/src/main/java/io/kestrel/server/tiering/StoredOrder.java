package io.kestrel.server.tiering;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Retention;
import io.kestrel.archive.cold.IndexSigner;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.log.History;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.runtime.NodeContext;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps an {@link ExpiryOrder} in the cold tier while it cannot be carried out there. A history that has not been handed the store
 * tells readers that inherited segments have expired, but may not delete them, so another loss would bring them back. The object is
 * signed, as it has the next history delete messages. It belongs to one thread.
 */
final class StoredOrder {
    private static final String NAME = "expiry-order";
    private static final int STREAM = 0;
    private static final int HISTORY = STREAM + Long.BYTES;
    private static final int END = HISTORY + Long.BYTES;
    private static final int MAC = END + Long.BYTES;
    private static final int BYTES = MAC + Hash.BYTES;

    private final NodeContext node;
    private final TieringContext parts;
    private final UnsafeBuffer buffer;
    private long readInHistory;
    private long readInStream;
    private long storedEnd;

    StoredOrder(NodeContext node, TieringContext parts) {
        this.node = node;
        this.parts = parts;
        this.buffer = node.host().memory().allocate(BYTES);
    }

    /** Returns false, as there is never more to do. It throws what the store does. */
    boolean review() {
        History history = parts.guard().history();
        ExpiryOrder order = parts.expiryRule().order();
        StoreIdentity identity = parts.guard().identity();
        if (history.id() == 0 || order.history() != history.id() || identity == null) {
            return false;
        }
        if (readInHistory != history.id() || readInStream != order.streamId()) {
            storedEnd = read(order.streamId(), history);
            readInHistory = history.id();
            readInStream = order.streamId();
            long end = Math.min(storedEnd, Retention.expirableEnd(node.geometry(), history.start()));
            parts.expiryRule().take(new ExpiryOrder(order.streamId(), history.id(), end));
            parts.segments().expiry().extendTo(end);
        }
        if (order.end() > storedEnd
                && identity.owner() != history.id()
                && node.isVoter()
                && parts.guard().mayWrite()) {
            write(order);
        }
        return false;
    }

    /** Where the order of that history or an ancestor ends; 0 if there is none. */
    private long read(long stream, History history) {
        boolean counts = parts.store().get(NAME, 0, buffer, BYTES) == BYTES
                && buffer.getLong(STREAM) == stream
                && history.jumps().stream().anyMatch(jump -> jump.position() == buffer.getLong(HISTORY))
                && ColdAccess.signers(node.key(), () -> stream).stream()
                        .anyMatch(signer -> macBy(signer).equals(Hash.read(buffer, MAC)));
        return counts ? buffer.getLong(END) : 0;
    }

    private void write(ExpiryOrder order) {
        buffer.putLong(STREAM, order.streamId());
        buffer.putLong(HISTORY, order.history());
        buffer.putLong(END, order.end());
        buffer.putBytes(MAC, macBy(parts.access().newSigner()).bytes());
        parts.store().put(NAME, buffer, BYTES);
        storedEnd = order.end();
    }

    private Hash macBy(IndexSigner signer) {
        return signer.signObject(NAME, buffer, MAC);
    }
}
