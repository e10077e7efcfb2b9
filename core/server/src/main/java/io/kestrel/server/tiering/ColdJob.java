package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;

/** A step of the cold tier's upkeep. It backs off by itself when the store fails, and so holds up no other job on its thread. */
final class ColdJob {
    private static final int TICKS_BEFORE_RETRY = 10;

    private final NodeContext node;
    private final ColdTier tier;
    private final BooleanSupplier step;
    private long dueNs = Long.MIN_VALUE;

    ColdJob(NodeContext node, ColdTier tier, BooleanSupplier step) {
        this.node = node;
        this.tier = tier;
        this.step = step;
    }

    /** Takes a step, and returns whether there was one. */
    boolean run() {
        try {
            return node.nowNs() >= dueNs && step.getAsBoolean();
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            tier.doubtStart();
            backOff();
            return false;
        }
    }

    void backOff() {
        dueNs = node.nowNs() + TICKS_BEFORE_RETRY * TieringContext.tickNs(node);
    }
}
