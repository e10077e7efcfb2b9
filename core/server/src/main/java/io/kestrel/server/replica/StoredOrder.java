package io.kestrel.server.replica;

import io.kestrel.archive.Hash;
import io.kestrel.archive.cold.Store;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The object in which releases before 0.3.0 kept an {@link ExpiryOrder} until their history was handed the store. It is
 * only read, so that a restore can ask about that order.
 */
final class StoredOrder {
    private static final Logger LOG = LoggerFactory.getLogger(StoredOrder.class);
    private static final String NAME = "expiry-order";
    private static final int STREAM = 0;
    private static final int HISTORY = STREAM + Long.BYTES;
    private static final int END = HISTORY + Long.BYTES;
    private static final int MAC = END + Long.BYTES;
    private static final int BYTES = MAC + Hash.BYTES;

    private StoredOrder() {}

    /** The order that this very history has left undone. An earlier history's may have been given after the two had parted. */
    static ExpiryOrder readFrom(Store store, long history, NodeContext node) {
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
}
