package io.kestrel.server.replica;

import io.kestrel.archive.ReadGate;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdImport;
import io.kestrel.consensus.LogEnd;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's committed messages with the cold tier's, before a history is founded on the cold tier's copy. Old copies
 * that went on by themselves may have uploaded another stream, and this folder may then be the last with the true one. The consensus thread
 * asks and reads the answer; the comparison runs on a thread that may wait for the store.
 */
public final class ForkCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ForkCheck.class);

    private final NodeContext node;
    private final NodeStorage storage;

    private volatile LogEnd wanted = LogEnd.EMPTY;
    private volatile LogEnd passed = LogEnd.EMPTY;
    private LogEnd forked = LogEnd.EMPTY;
    private boolean hasWarned;

    ForkCheck(NodeContext node, NodeStorage storage) {
        this.node = node;
        this.storage = storage;
    }

    /** Whether a log that is committed so far has yet to be compared. */
    public boolean isOwed(LogEnd committed) {
        return storage.store != null && committed.epoch() != 0 && !committed.equals(passed);
    }

    public void request(LogEnd committed) {
        wanted = committed;
    }

    /** Waits for the store. A node that finds a fork keeps running, and keeps owing the check, so that it is not given up as absent. */
    void advance() {
        LogEnd asked = wanted;
        if (!isOwed(asked) || asked.equals(forked)) {
            return;
        }
        try {
            storage.guard.requireKnown();
            ColdImport cold = new ColdAccess(node, storage.segments, storage.replicatedState::streamId)
                    .newImport(storage.store, storage.history(), asked.position());
            if (cold.hasParted(new StreamReader(
                    storage.terms, storage.segments, node.geometry(), ReadGate.OPEN, asked::position))) {
                forked = asked;
                LOG.error(
                        "Node {} and the cold tier hold different streams, so no loss is accepted while it runs on this folder. To keep"
                                + " the folder's stream, move the cold tier's objects aside, and accept the loss with this folder and empty"
                                + " ones; to keep the cold tier's, keep the folder aside, and start this node on an empty one",
                        node.id());
            } else {
                passed = asked;
            }
        } catch (UncheckedIOException e) {
            if (!hasWarned) {
                LOG.warn(
                        "No loss is accepted until node {} has compared its log with the cold tier, or is stopped: {}",
                        node.id(),
                        e.getMessage());
            }
            hasWarned = true;
            throw e;
        }
    }
}
