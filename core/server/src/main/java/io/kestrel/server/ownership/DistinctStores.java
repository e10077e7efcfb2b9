package io.kestrel.server.ownership;

import io.kestrel.archive.cold.Store;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Shows that the stores of a list are still different places, as a mount can change at any time. Each store has a <i>mark</i>, a random number
 * of its own, so that takes one read of each. A true copy of a store has the same mark, so {@link StoreAliases} decides where marks are equal
 * or missing. For any thread that may wait for the stores.
 */
final class DistinctStores {
    private static final String NAME = "place";
    private static final long NO_MARK = 0;

    private final NodeContext node;
    private final List<GuardedStore> stores;
    private volatile List<Long> distinctMarks = List.of();

    DistinctStores(NodeContext node, List<GuardedStore> stores) {
        this.node = node;
        this.stores = stores;
    }

    /** Throws if two stores may be one place. A node that may write settles that: it refuses the later store for good, or marks it anew. */
    void require(boolean mayWrite) {
        if (stores.size() == 1) {
            return;
        }
        List<Long> marks = readMarks();
        if (marks.equals(distinctMarks)) {
            return;
        }
        if (mayWrite && (marks.contains(NO_MARK) || firstRepeated(marks) >= 0)) {
            settle(marks);
        }
        // Read again, as another node may have written a mark between two reads of one place.
        marks = readMarks();
        int repeated = firstRepeated(marks);
        if (repeated >= 0) {
            throw Store.failure(
                    "the cold store " + stores.get(repeated).location() + " has the same object named " + NAME
                            + " as an earlier one, so the two may be one place; check their mounts, and that the voters can write to both");
        }
        if (!marks.contains(NO_MARK)) {
            distinctMarks = marks;
        }
    }

    private void settle(List<Long> marks) {
        try {
            StoreAliases.find(stores.stream().map(guarded -> guarded.store).toList(), node.host())
                    .forEach((index, objection) -> stores.get(index).refuseForGood(objection));
            UnsafeBuffer buffer = node.host().memory().allocate(Long.BYTES);
            for (int i = 0; i < marks.size(); i++) {
                if (marks.get(i) == NO_MARK || marks.indexOf(marks.get(i)) < i) {
                    buffer.putLong(0, node.host().random().nextLong() | 1);
                    stores.get(i).put(NAME, buffer, Long.BYTES);
                }
            }
        } catch (UncheckedIOException _) {
            // The next call tries again. What a full store already has may be recycled meanwhile, unless its mark says
            // otherwise.
        }
    }

    /** Throws if a store has been refused. */
    private List<Long> readMarks() {
        UnsafeBuffer buffer = node.host().memory().allocate(Long.BYTES);
        return stores.stream()
                .map(store -> store.get(NAME, 0, buffer, Long.BYTES) == Long.BYTES ? buffer.getLong(0) : NO_MARK)
                .toList();
    }

    private static int firstRepeated(List<Long> marks) {
        for (int i = 1; i < marks.size(); i++) {
            if (marks.get(i) != NO_MARK && marks.indexOf(marks.get(i)) < i) {
                return i;
            }
        }
        return -1;
    }
}
