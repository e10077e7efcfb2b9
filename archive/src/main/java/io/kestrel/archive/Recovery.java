package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds the end of the log after a start, and loads its tail into the term buffers. The newest checkpoint says how far
 * the log was committed, so only the segments from there on are read. The log ends at the first batch that does not
 * verify; whether that was a torn write or damage to something acknowledged is for the witness to tell.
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
    private final UnsafeBuffer strides;

    public Recovery(Segments segments, Memory memory, long clusterId) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.clusterId = clusterId;
        this.strides = memory.allocate(Math.min(geometry.segmentBytes(), STRIDES_PER_READ * geometry.strideBytes()));
    }

    /** Leaves the chain at the end of the log, all of which is durable. */
    public void run(TermBuffers terms, Chain chain, Listener listener) {
        boolean isConfirmed;
        do {
            isConfirmed = attempt(terms, chain, listener);
        } while (!isConfirmed);
    }

    /**
     * Returns false if the log broke off before the checkpoint that chose its first segment. That segment may then be an
     * older copy, from a tail that was truncated, so what is left of the log must choose again.
     */
    private boolean attempt(TermBuffers terms, Chain chain, Listener listener) {
        long newest = newestIntact(Long.MAX_VALUE);
        long commit = newest < 0 ? -1 : checkpoint(newest).commit();
        // Without its record, the oldest file is not known to be committed.
        boolean usable = newest >= 0 && (segments.startWasRecorded() || commit >= segments.oldest());
        long first = usable ? newestIntact(Math.max(commit, segments.oldest())) : -1;
        if (first < 0) {
            if (newest >= 0 || segments.oldest() > 0) {
                segments.reset(0);
            }
            first = 0;
        }
        if (!segments.startWasRecorded()) {
            segments.recordStart();
        }
        terms.restartAt(first);
        chain.startAt(first);
        listener.onStart(first);
        long segment = first;
        while (load(segment, terms, chain, listener)) {
            segment += geometry.segmentBytes();
        }
        dropBeyond(chain.position(), newest);
        return first == 0 || chain.position() > newest;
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
                int bytes = read(file, start - segment);
                int offset = 0;
                while (chain.extend(strides, offset, bytes - offset) == Chain.Link.JOINED) {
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

    /** A sector that cannot be read may lie beyond the log's end, where it need not keep the node from starting. */
    private int read(Disk.File file, long offset) {
        try {
            return file.read(offset, strides, 0, (int) Math.min(strides.capacity(), geometry.segmentBytes() - offset));
        } catch (UncheckedIOException e) {
            return file.read(offset, strides, 0, geometry.strideBytes());
        }
    }

    /** Segments that lie past a break would otherwise be taken for the tail at the next start. */
    private void dropBeyond(long end, long newest) {
        List<Long> stale = new ArrayList<>();
        for (Long at = segments.atOrBefore(newest); at != null && at >= end; at = segments.atOrBefore(at - 1)) {
            stale.add(at);
        }
        segments.deleteAll(stale);
    }

    private long newestIntact(long atOrBefore) {
        Long segment = segments.atOrBefore(atOrBefore);
        while (segment != null && checkpoint(segment) == null) {
            segment = segments.atOrBefore(segment - 1);
        }
        return segment == null ? -1 : segment;
    }

    private Checkpoint checkpoint(long segment) {
        Chain chain = new Chain(geometry);
        chain.startAt(segment);
        try (Disk.File file = segments.disk().open(Segments.name(segment))) {
            int bytes = file == null ? 0 : file.read(0, strides, 0, geometry.strideBytes());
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
