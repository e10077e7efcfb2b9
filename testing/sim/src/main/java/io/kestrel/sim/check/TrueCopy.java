package io.kestrel.sim.check;

import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Violation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The committed batches that one folder holds before its node meets a fork. Nothing that the fork says may destroy one
 * of them.
 */
public final class TrueCopy {
    private final Folder folder;
    private final int segmentBytes;
    private final List<StoredBatch> batches = new ArrayList<>();

    /** Takes the batches between those positions, the first of which must be a segment's start. */
    public TrueCopy(Folder folder, int segmentBytes, long from, long to) {
        this.folder = folder;
        this.segmentBytes = segmentBytes;
        for (long at = from; at < to; at = batches.getLast().end()) {
            StoredBatch batch = StoredBatch.read(folder, segmentBytes, at);
            if (batch == null) {
                throw new Violation("a node says that it has the batch at %d, but its disk lacks it", at);
            }
            batches.add(batch);
        }
    }

    /** Flips a bit at that position. The batch that held it is no longer the node's to keep. */
    public void rot(long position, int bit) {
        int offset = (int) (position % segmentBytes);
        folder.flipBit(Holder.segmentName(position - offset), offset, bit);
        batches.removeIf(batch -> batch.position() <= position && position < batch.end());
    }

    /**
     * Forgets the batches that the node has already let go, and that the cold tier holds now. The node was right to
     * rely on the store, and cannot keep a majority from expiring it.
     */
    public void forgetHandedOver(Vault vault, long orderedEnd) {
        batches.removeIf(
                batch -> batch.end() <= orderedEnd && !batch.isIn(folder) && !isAside(batch) && vault.holds(batch));
    }

    /** Each batch must be in the log, in a file that was set aside, or in the cold tier. */
    public void requireKept(Vault vault, Object who) {
        for (StoredBatch batch : batches) {
            if (!batch.isIn(folder) && !isAside(batch) && !vault.holds(batch)) {
                throw new Violation(
                        "%s has met a fork, and has destroyed its committed batch at %d", who, batch.position());
            }
        }
    }

    private boolean isAside(StoredBatch batch) {
        String stem = HexFormat.of().toHexDigits(batch.position() - batch.offset());
        return folder.names().stream()
                .filter(name -> name.startsWith(stem) && name.endsWith(".aside"))
                .anyMatch(name -> folder.holds(name, batch.offset(), batch.bytes()));
    }
}
