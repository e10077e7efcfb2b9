package io.kestrel.archive.cold;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds where the cold tier ends, and copies its last segments to a disk that is behind it, before the node runs. */
public final class ColdImport {
    /** Recovery starts a segment or two before the end. */
    private static final int SEGMENTS_COPIED_AFRESH = 4;

    private static final int SEGMENTS_SEARCHED_FOR_HOLES = 256;

    public final StoredEnd stored;

    private final Segments segments;
    private final Geometry geometry;
    private final int segmentBytes;
    private final Memory memory;
    private final UnsafeBuffer stride;
    private final DigestCatalog catalog;
    private final ColdReader cold;
    /** The disk has all before this. */
    private final long committed;

    /** A segment that only the disk has, or -1. */
    private final long onlyOnDisk;

    /** The whole segments from here to {@link #end} are copied, and then the tail. */
    private final long start;

    private final long end;

    /** Waits for the store. The disk's log is committed up to {@code commit}, and the tail has been listed. */
    public ColdImport(ColdReader cold, StoredTail tail, Segments segments, Memory memory, long commit) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.segmentBytes = geometry.segmentBytes();
        this.memory = memory;
        this.stride = memory.allocate(geometry.strideBytes());
        this.catalog = segments.catalog(memory);
        this.cold = cold;
        this.committed = geometry.segmentStart(commit);
        this.stored = new StoredEnd(cold, tail, geometry, committed);
        long lowest = stored.lowest;
        this.end = stored.segmentsEnd;
        boolean isFarBehind = end - committed > geometry.bytesOf(ColdTier.WINDOW_SEGMENTS + SEGMENTS_COPIED_AFRESH);
        this.onlyOnDisk = end > committed ? firstMissing(Math.max(segments.oldest(), cold.first()), commit) : -1;
        long first = Math.max(end, committed);
        while (first > (isFarBehind ? Math.max(lowest, end - geometry.bytesOf(SEGMENTS_COPIED_AFRESH)) : lowest)
                && isStored(first - segmentBytes)) {
            first -= segmentBytes;
        }
        this.start = first;
    }

    /** Where the stream ends in the store; 0 if that is before the segment of the disk's commit. */
    public long end() {
        return stored.end();
    }

    /** How far the store shows the stream to have reached, even if objects are missing. */
    public long furthestEnd() {
        return Math.max(stored.furthestEnd, end());
    }

    /** Whether all that the store has beyond the disk's whole segments was written by a backup, as far as its indexes say. */
    public boolean goesOnOnlyAsABackup() {
        return end() == end
                && end > committed
                && LongStream.iterate(end - segmentBytes, at -> at >= stored.lowest, at -> at - segmentBytes)
                        .allMatch(at -> cold.copies().stream()
                                .map(copy -> copy.index(at))
                                .allMatch(index -> index == null || Packer.isOfBackup(index)));
    }

    /** The epoch of the batch that ends at that offset, which is {@link #end} or the end of a segment, and not 0. */
    public int epochBefore(long batchEnd) {
        long last = geometry.strideStart(batchEnd - 1);
        int bytes = stored.read(last, stride);
        return new Batch().wrapHolding(stride, last + bytes - 1).epoch();
    }

    /** A segment, or the start of one, that only this disk has, and that {@link #copy} would drop; or -1. */
    public long firstOnlyOnDisk() {
        return start == committed ? -1 : onlyOnDisk;
    }

    /** The segments not long before the disk's oldest that the store lacks. Only a full check finds older holes. */
    public Set<Long> holesBeforeTheLog() {
        long from = Math.max(cold.first(), segments.oldest() - geometry.bytesOf(SEGMENTS_SEARCHED_FOR_HOLES));
        return geometry.segments(from, segments.oldest())
                .filter(segment -> !isStored(segment))
                .boxed()
                .collect(Collectors.toSet());
    }

    /**
     * The stores of a list that have missed segments which a restored disk may not hold, as in an outage. A store is filled nearly in
     * order, so a window just before the last few segments shows that.
     */
    public List<Store> storesThatAreBehind() {
        if (cold.copies().size() == 1) {
            return List.of();
        }
        long to = Math.max(Math.max(segments.oldest(), start), end - geometry.bytesOf(SEGMENTS_COPIED_AFRESH));
        long from = Math.max(0, to - geometry.bytesOf(ColdTier.WINDOW_SEGMENTS));
        return cold.copies().stream()
                .filter(copy -> geometry.segments(from, to).anyMatch(at -> copy.stored(at) == null && isStored(at)))
                .map(StoreReader::store)
                .toList();
    }

    /** Whether the store has other bytes in the disk's last whole segment, or up to its last committed message. */
    public boolean hasParted(StreamReader disk) {
        long last = committed - segmentBytes;
        Index index = last < 0 ? null : cold.index(last);
        SegmentDigest seal = catalog.read(last);
        boolean differs = index != null && seal != null && !seal.equals(index.imprint());
        UnsafeBuffer ours = memory.allocate(geometry.strideBytes());
        UnsafeBuffer theirs = memory.allocate(geometry.strideBytes());
        for (long at = committed; !differs && at < Math.min(disk.commit(), end()); at += ours.capacity()) {
            long onDisk = Math.min(disk.read(at, ours), disk.commit() - at);
            // Messages may follow in strides that the store lacks, so then the markers must match too.
            boolean goesOn = end() <= at + ours.capacity() && end() > end && disk.commit() > at + ours.capacity();
            int bytes = (int) Math.min(goesOn ? onDisk : endOfMessages(ours, onDisk), end() - at);
            differs = bytes > 0
                    && stored.tryRead(at, theirs)
                    && !new UnsafeBuffer(ours, 0, bytes).equals(new UnsafeBuffer(theirs, 0, bytes));
        }
        return differs;
    }

    /** Old copies commit markers of their own before the store shows them up, and those may go. */
    private static int endOfMessages(UnsafeBuffer stride, long bytes) {
        Batch batch = new Batch();
        int end = 0;
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            for (batch.wrap(stride, offset); batch.nextFrame(); ) {
                end = batch.isMessage() ? offset + batch.length() : end;
            }
        }
        return end;
    }

    /**
     * Puts back what the store has lost of the disk's sealed segments, so that copying may drop them. Returns whether there was
     * any, in which case this plan is out of date.
     */
    public boolean uploadWhatOnlyTheDiskHas(Packer packer, StreamReader disk) {
        boolean uploaded = false;
        for (long segment = onlyOnDisk; segment >= 0; segment = firstMissing(segment + segmentBytes, committed)) {
            SegmentDigest imprint = segment < committed ? catalog.get(segment) : null;
            if (imprint != null
                    && geometry.stridesOf(segment).allMatch(at -> disk.read(at, stride) == stride.capacity())) {
                packer.pack(imprint, disk);
                cold.copies().forEach(copy -> packer.store(copy.store(), copy.index(imprint.segment()), () -> {}));
                uploaded = true;
            }
        }
        return uploaded;
    }

    /** Extends the disk's log to {@link #end}. A log that is far behind is dropped, as the store has all of it. */
    public void copy() {
        makeRoom();
        if (start != committed) {
            segments.reset(start);
        }
        for (long segment = start; segment < end(); segment += segmentBytes) {
            segments.forgetHashesOf(segment);
            for (long at = segment; at < segment + segmentBytes; at += stride.capacity()) {
                if (at < end()) {
                    stored.read(at, stride);
                } else {
                    stride.setMemory(0, stride.capacity(), (byte) 0);
                }
                segments.io().overwrite(at, stride);
            }
            if (segment < end) {
                catalog.put(cold.seal(segment));
            }
        }
    }

    /** With a cold tier a disk is normally full. So as many of its oldest segments go as will come, if the store has them as sealed. */
    private void makeRoom() {
        long limit = Math.min(segments.oldest() + end - start, committed - geometry.bytesOf(SEGMENTS_COPIED_AFRESH));
        long kept = segments.oldest();
        for (; kept < limit; kept += segmentBytes) {
            Index index = cold.stored(kept);
            if (index == null
                    || !index.imprint().equals(catalog.get(kept))
                    || !geometry.stridesOf(kept).allMatch(at -> cold.read(at, stride))) {
                break;
            }
        }
        segments.expireBefore(kept, segments.resets());
    }

    private long firstMissing(long from, long to) {
        return geometry.segments(from, to)
                .filter(segment -> !isStored(segment))
                .findFirst()
                .orElse(-1);
    }

    private boolean isStored(long segment) {
        return cold.stored(segment) != null;
    }
}
