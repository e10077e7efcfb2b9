package io.kestrel.server.tiering;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.RepairCheck;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.log.Memory;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import org.agrona.concurrent.UnsafeBuffer;

/** Repairs the damaged strides of this node's disk from the cold tier. It belongs to one thread. */
public final class RepairFromCold {
    private final NodeContext node;
    private final TieringContext parts;
    private final Segments segments;
    private final ColdReader cold;
    private final Salvage salvage;
    private final DigestCatalog catalog;
    private final RepairCheck repairCheck;
    private final StreamReader reader;
    private final UnsafeBuffer stride;
    private final ColdJob repairing;

    private long repaired = -1;

    public RepairFromCold(NodeContext node, Network network, TieringContext parts) {
        Memory memory = node.host().memory();
        this.node = node;
        this.parts = parts;
        this.segments = parts.segments();
        this.cold = parts.newColdReader(node);
        this.salvage = new Salvage(node, parts, parts.store());
        this.catalog = segments.catalog(memory);
        this.repairCheck = new RepairCheck(segments, parts.terms(), memory);
        this.reader = parts.readers().apply(network);
        this.stride = memory.allocate(node.geometry().strideBytes());
        this.repairing = new ColdJob(node, parts.tier(), this::repair);
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        return repairing.run();
    }

    /** It races the repair from peers, and whichever comes first will do. */
    private boolean repair() {
        if (segments.damaged().isEmpty()) {
            return false;
        }
        int resets = segments.resets();
        // Files that are missing from the log's start are not worth fetching: a node that has lost the record of its
        // start would fetch the whole cold tier, only to recycle it.
        long firstWanted = Math.min(segments.firstFile(), parts.peers().oldest());
        Long next =
                firstWanted == Long.MAX_VALUE ? null : segments.damaged().ceiling(Math.max(repaired + 1, firstWanted));
        if (next == null || next + stride.capacity() > reader.commit()) {
            repaired = -1;
            repairing.backOff();
            return false;
        }
        long segment = node.geometry().segmentStart(next);
        Index index = cold.index(segment);
        repaired = index == null ? segment + node.geometry().segmentBytes() - 1 : next;
        boolean isInObject = index != null && cold.read(next, stride);
        // An object is held to this node's own seal, if it has one. A signature may as well be a fork's.
        boolean isAsSealed = isInObject && index.imprint().equals(catalog.get(segment));
        if ((isInObject || salvage.readSigned(next, stride))
                && reader.verifies(next, stride, stride.capacity())
                && (isAsSealed || repairCheck.isOfThisLog(next, stride))) {
            repaired = next;
            segments.repair(next, stride, resets);
        }
        return true;
    }
}
