package io.kestrel.server.tiering;

import io.kestrel.archive.RepairCheck;
import io.kestrel.archive.cold.Index;
import io.kestrel.transport.Network;
import org.agrona.concurrent.UnsafeBuffer;

/** Repairs the damaged strides of this node's disk from the cold tier. It belongs to one thread. */
final class RepairFromCold extends ColdJob {
    private final Salvage salvage;
    private final RepairCheck repairCheck;
    private final UnsafeBuffer stride;

    private long repaired = -1;

    RepairFromCold(ColdServices parts, Network network) {
        super(parts, network);
        this.salvage = new Salvage(this, cold.store());
        this.repairCheck =
                new RepairCheck(segments, parts.storage.terms, node.host().memory());
        this.stride = newStride();
    }

    /** It races the repair from peers, and whichever comes first will do. */
    @Override
    boolean step() {
        if (segments.damaged().isEmpty()) {
            return false;
        }
        int resets = segments.resets();
        // Files that are missing from the log's start are not worth fetching: a node that has lost the record of its
        // start would fetch the whole cold tier, only to recycle it.
        long firstWanted = Math.min(segments.firstFile(), peers.oldestOnVoters());
        Long next =
                firstWanted == Long.MAX_VALUE ? null : segments.damaged().ceiling(Math.max(repaired + 1, firstWanted));
        if (next == null || next + stride.capacity() > disk.commit()) {
            repaired = -1;
            backOff();
            return false;
        }
        long segment = node.geometry().segmentStart(next);
        Index index = cold.index(segment);
        repaired = index == null ? segment + segmentBytes - 1 : next;
        boolean isInObject = index != null && cold.read(next, stride);
        // An object is held to this node's own seal, if it has one. A signature may as well be a fork's.
        boolean isAsSealed = isInObject && index.imprint().equals(catalog.get(segment));
        if ((isInObject || salvage.readSigned(next, stride))
                && disk.verifies(next, stride, stride.capacity())
                && (isAsSealed || repairCheck.isOfThisLog(next, stride))) {
            repaired = next;
            segments.repair(next, stride, resets);
        }
        return true;
    }
}
