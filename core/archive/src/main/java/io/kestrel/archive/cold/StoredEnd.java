package io.kestrel.archive.cold;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds where the stream ends in a store, and reads up to there: whole segments, and then the {@link StoredTail}. It belongs to one thread. */
public final class StoredEnd {
    private final ColdReader cold;
    private final StoredTail tail;
    private final Geometry geometry;
    /** Nothing before this segment is looked for. */
    private final long committed;

    /** Where the last segment with an index ends, even if its object is missing. */
    final long furthestEnd;
    /** No segment before this is both wanted and stored. */
    final long lowest;
    /** Where the last whole segment ends; 0 if there is none that was looked for. */
    final long segmentsEnd;

    private final long end;

    /**
     * Waits for the store, and throws if its end is damaged.
     *
     * @param tail has been listed already, so that it cannot have run ahead of the segments that are found here
     * @param committed the caller has all before this segment
     */
    public StoredEnd(ColdReader cold, StoredTail tail, Geometry geometry, long committed) {
        this.cold = cold;
        this.tail = tail;
        this.geometry = geometry;
        this.committed = committed;
        this.furthestEnd = findFurthestEnd();
        this.lowest = Math.max(committed, Math.min(cold.first(), furthestEnd));
        this.segmentsEnd = findEnd();
        long unfinished = Math.max(segmentsEnd, committed);
        this.end = tail.end() > unfinished ? tail.end() : segmentsEnd;
        if (geometry.segmentStart(end) > unfinished) {
            throw Store.failure(
                    "the cold tier lacks " + Index.name(geometry.segmentStart(end) - geometry.segmentBytes())
                            + " or its object; put that back, or" + " move the store's folder " + StoredTail.FOLDER
                            + " aside to give up the messages that follow it");
        }
    }

    /** Where the stream ends in the store; 0 if the store has nothing that was looked for. */
    public long end() {
        return end;
    }

    /**
     * Throws if the store has only the start of a segment, in pieces, and whole segments after it. A site that is lost while uploads
     * finish out of order leaves that. A seal may cover those pieces, and no log can hold both them and what follows the gap, so the
     * operator must choose.
     */
    public void requireNoStrandedPieces() {
        tail.endsBySegment().tailMap(Math.max(committed, cold.recordedExpiry())).forEach((segment, piecesEnd) -> {
            if (segment < segmentsEnd && cold.stored(segment) == null) {
                throw Store.failure(
                        ("the cold tier lacks %1$s or its object, and has that segment only up to offset %2$d, in"
                                        + " the folder %3$s. To go on from its later segments would give up those messages, which a seal may cover."
                                        + " Put the segment back if any copy is left. Otherwise, to end the stream at that offset with no hole,"
                                        + " move aside the objects of all later segments, from %4$s on, and any in %3$s whose last number is above"
                                        + " %2$016x. Or, to keep the later segments behind a hole, move aside the other objects in %3$s")
                                .formatted(
                                        Index.name(segment),
                                        piecesEnd,
                                        StoredTail.FOLDER,
                                        Index.stem(segment + geometry.segmentBytes())));
            }
        });
    }

    /**
     * Throws unless one of those has signed or vouched for the last whole segment, and each piece after it. The hash chain ties earlier segments
     * to that one. Later reads are held to the same signatures, in case the store is changed meanwhile.
     */
    public void requireSignatures(List<IndexSigner> signers, Memory memory) {
        long last = segmentsEnd - geometry.segmentBytes();
        if (segmentsEnd > 0
                && !cold.proveSeal(last, signers)
                && !cold.proveSeal(last, index -> tail.isVouchedFor(index.imprint(), signers))) {
            throw new UnsignedException("The cold tier's " + Index.name(last));
        }
        UnsafeBuffer buffer = memory.allocate(geometry.strideBytes());
        long unfinished = geometry.segmentStart(end);
        // Damage has another remedy, so it is looked for first.
        for (long stride = unfinished; stride < end; stride += geometry.strideBytes()) {
            int _ = read(stride, buffer);
        }
        tail.requireSignatures(signers, cold);
        for (long stride = unfinished; stride < end; stride += geometry.strideBytes()) {
            if (!tryRead(stride, buffer)) {
                throw new UnsignedException("The cold tier's " + firstPieceFrom(stride));
            }
        }
    }

    /** Fills the buffer with that stride, and with zeros beyond {@link #end}. False if it is missing or damaged. */
    boolean tryRead(long stride, UnsafeBuffer into) {
        return stride < geometry.segmentStart(end) ? cold.read(stride, into) : tail.read(stride, end, into, cold);
    }

    /** As {@link #tryRead}, but it throws. Returns how many of the stride's bytes are part of the stream. */
    int read(long stride, UnsafeBuffer into) {
        if (!tryRead(stride, into)) {
            throw stride < geometry.segmentStart(end) ? damageAt(stride) : damageInTail(stride);
        }
        return (int) Math.min(into.capacity(), end - stride);
    }

    /**
     * A hole near the end may be an upload that never finished, as they finish out of order. What follows it was committed
     * all the same, so no hole is a reason to give that up.
     */
    private long findEnd() {
        long reached = furthestEnd;
        while (reached > lowest && cold.stored(reached - geometry.segmentBytes()) == null) {
            reached -= geometry.segmentBytes();
        }
        return reached > lowest ? reached : 0;
    }

    /** A galloping search, begun again from whatever lies beyond a hole. */
    private long findFurthestEnd() {
        long found = 0;
        for (Index next; (next = cold.nextFrom(Math.max(found, committed))) != null; ) {
            long last = next.imprint().segment();
            for (long step = geometry.segmentBytes(); cold.index(last + step) != null; step *= 2) {
                last += step;
            }
            found = last + geometry.segmentBytes();
        }
        long unreadable = cold.nextListed(Math.max(found, committed));
        // One that is sound has been uploaded meanwhile, by a cluster that has lost nothing.
        if (unreadable >= 0 && cold.index(unreadable) == null) {
            throw damageAt(unreadable);
        }
        return found;
    }

    private String firstPieceFrom(long stride) {
        return tail.pieces().reversed().stream()
                .filter(piece -> piece.isFinished() && piece.end() >= Math.min(end, geometry.strideEnd(stride)))
                .map(StoredTail.Piece::name)
                .findFirst()
                .orElse(StoredTail.FOLDER);
    }

    private UncheckedIOException damageInTail(long stride) {
        return Store.failure("position " + stride + " is missing or damaged in the cold tier; put it"
                + " back, or give up what follows by moving aside " + firstPieceFrom(stride)
                + " and the objects after it");
    }

    private UncheckedIOException damageAt(long position) {
        return Store.failure("position " + position + " is damaged in the cold tier; put back or remove "
                + Index.name(geometry.segmentStart(position)) + ", and try again");
    }
}
