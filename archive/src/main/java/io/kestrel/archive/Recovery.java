package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds the end of the log after a start, and loads its tail into the term buffers. The newest checkpoint says how far
 * the log was committed, so only the segments from there on are read. The log ends at the first batch that does not
 * verify. No segment that follows is deleted, as it may be the only copy; the writer overwrites it as the log grows again.
 */
public final class Recovery {
    /** The files are intact, but not this cluster's. */
    public static final class ForeignData extends RuntimeException {
        private static final long serialVersionUID = 1;

        ForeignData(String message) {
            super(message);
        }
    }

    /** Told what is found. */
    public interface Listener {
        /** The log will be read from this segment, which is committed up to its start. It may be read again. */
        void onStart(long segment);

        void onBatch(Batch batch);
    }

    /** Each read may wait long on a busy disk, and the node falls behind meanwhile. */
    private static final int STRIDES_PER_READ = 16;

    private final Segments segments;
    private final Geometry geometry;
    private final long clusterId;
    private final Memory memory;
    private final UnsafeBuffer strides;

    private long end;
    private int lastEpoch;

    public Recovery(Segments segments, Memory memory, long clusterId) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.clusterId = clusterId;
        this.memory = memory;
        this.strides = memory.allocate(Math.min(geometry.segmentBytes(), STRIDES_PER_READ * geometry.strideBytes()));
    }

    /** Leaves the chain at the end of the log, all of which is durable. It changes no file; {@link #finish} must follow. */
    public void run(TermBuffers terms, Chain chain, Listener listener) {
        long newest = newestIntact(Long.MAX_VALUE);
        while (!attempt(newest, terms, chain, listener)) {
            newest = newestIntact(chain.position() - 1);
        }
        end = chain.position();
    }

    /**
     * Holds the log against what the disk says of it elsewhere. The writer syncs a segment before it starts the next, a seal
     * and the {@link CommitRecord} are made only of what is synced, and no truncation goes below a commit position. So
     * each of these shows damage: a record beyond the log's end, a seal of the segment that breaks off, and a later checkpoint
     * that states a commit beyond the break. Nothing else beyond the break is believed, as a message may be made to look like a batch.
     */
    public Cut findCut(long history) {
        long from = Math.max(end, segments.oldest());
        long broken = geometry.segmentStart(from);
        CommitRecord record = segments.commitRecord();
        long statedCommit = record.position(history) > end ? record.position(history) : 0;
        boolean isDamage = statedCommit > 0
                || record.epoch(history) > lastEpoch
                || segments.catalog(memory).get(broken) != null;
        boolean hasRemains = false;
        Long segment = segments.atOrBefore(Long.MAX_VALUE);
        while (segment != null && segment >= from) {
            long stated = statedCommit(segment);
            Long earlier = segments.atOrBefore(segment - 1);
            statedCommit = stated > end ? Math.max(statedCommit, stated) : statedCommit;
            isDamage |= stated > end && segment > broken && earlier != null;
            hasRemains |= stated >= 0;
            segment = earlier;
        }
        return statedCommit > 0 || isDamage
                ? new Cut(from, statedCommit, isDamage, hasRemains || segmentGoesOnAfter(from))
                : Cut.NONE;
    }

    /** Once whatever counts against the disk has been saved: makes the record of the log's start agree with the log. */
    public void finish(Cut cut) {
        boolean lacksItsStart = end == 0 && segments.oldest() > 0;
        if (lacksItsStart && cut.statedCommit() == 0 && newestIntact(Long.MAX_VALUE) < 0) {
            segments.reset(0);
        }
        if (!segments.startWasRecorded() || segments.oldest() > end) {
            segments.recordStart();
        }
    }

    /**
     * Returns false if the log broke off before the checkpoint that chose its first segment. That segment may then be an
     * older copy, from a tail that was truncated, so what is left of the log must choose again.
     */
    private boolean attempt(long newest, TermBuffers terms, Chain chain, Listener listener) {
        long commit = newest < 0 ? -1 : checkpoint(newest).commit();
        // Without its record, the oldest file is not known to be committed.
        boolean usable = newest >= 0 && (segments.startWasRecorded() || commit >= segments.oldest());
        long first = usable ? newestIntact(Math.max(commit, segments.oldest())) : -1;
        long segment = Math.max(first, 0);
        terms.restartAt(segment);
        chain.startAt(segment);
        lastEpoch = 0;
        listener.onStart(segment);
        while (first >= 0 && load(segment, terms, chain, listener)) {
            segment += geometry.segmentBytes();
        }
        return first <= 0 || chain.position() > newest;
    }

    /** Returns whether the log goes on past this segment. */
    private boolean load(long segment, TermBuffers terms, Chain chain, Listener listener) {
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            if (file == null) {
                return false;
            }
            // A killed process may have left writes that can be read but would not survive a power loss.
            file.sync();
            for (long start = segment; start < segment + geometry.segmentBytes(); start = chain.position()) {
                int bytes = read(file, start - segment, (int)
                        Math.min(strides.capacity(), segment + geometry.segmentBytes() - start));
                int offset = 0;
                while (chain.extend(strides, offset, bytes - offset) == Chain.Link.JOINED) {
                    lastEpoch = chain.batch().epoch();
                    listener.onBatch(chain.batch());
                    offset = (int) (chain.position() - start);
                }
                terms.reserve(chain.position());
                terms.ring().put(start, strides, 0, offset);
                if (offset == 0 || offset < bytes || offset % geometry.strideBytes() != 0) {
                    return false;
                }
            }
            return true;
        }
    }

    private int read(Disk.File file, long offset, int bytes) {
        return BadSectors.read(file, offset, strides, bytes, segments.disk().blockBytes());
    }

    /** Negative if the segment has no checkpoint, or one of an earlier epoch than the log's last, from a tail that was given up. */
    private long statedCommit(long segment) {
        Checkpoint checkpoint = checkpoint(segment);
        return checkpoint == null || new Batch().wrap(strides, 0).epoch() < lastEpoch ? -1 : checkpoint.commit();
    }

    /** Whether the broken segment has a later header that names its own position. A false one only makes an operator look twice. */
    private boolean segmentGoesOnAfter(long position) {
        long segment = geometry.segmentStart(position);
        Batch header = new Batch();
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            for (long at = position;
                    file != null && at < segment + geometry.segmentBytes();
                    at = geometry.strideEnd(at)) {
                long stride = geometry.strideStart(at);
                int bytes = read(file, stride - segment, geometry.strideBytes());
                for (int offset = (int) (at - stride);
                        offset + Batch.HEADER_BYTES <= bytes;
                        offset += Frame.ALIGNMENT) {
                    header.wrap(strides, offset);
                    if (header.position() == stride + offset
                            && header.position() > position
                            && header.epoch() >= lastEpoch) {
                        return true;
                    }
                }
            }
            return false;
        } catch (UncheckedIOException e) {
            return true;
        }
    }

    private long newestIntact(long atOrBefore) {
        Long segment = segments.atOrBefore(atOrBefore);
        while (segment != null && checkpoint(segment) == null) {
            segment = segments.atOrBefore(segment - 1);
        }
        return segment == null ? -1 : segment;
    }

    /** Leaves the segment's first stride in the buffer. */
    private Checkpoint checkpoint(long segment) {
        Chain chain = new Chain(geometry);
        chain.startAt(segment);
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            int bytes = file == null ? 0 : read(file, 0, geometry.strideBytes());
            if (chain.extend(strides, 0, bytes) != Chain.Link.JOINED) {
                return null;
            }
        }
        Checkpoint checkpoint = Checkpoint.of(chain.batch());
        if (checkpoint == null) {
            return null;
        }
        if (checkpoint.clusterId() != clusterId) {
            throw new ForeignData("holds another cluster's log");
        }
        if (checkpoint.version() != Checkpoint.VERSION || checkpoint.segmentBytes() != geometry.segmentBytes()) {
            throw new ForeignData("holds a log of format " + checkpoint.version() + " with segments of "
                    + checkpoint.segmentBytes() + " bytes");
        }
        return checkpoint;
    }
}
