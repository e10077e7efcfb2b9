package io.kestrel.server.tiering;

import io.kestrel.archive.Strides;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.log.History;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Lets damaged files that were set aside mend each other, through one cold store. Each node puts the sound strides of its file there,
 * as pieces, and whichever node then finds all that it lacks uploads the segment. So the nodes need never run at the same time, and a
 * damaged segment can make way for the uploads while a member is down. It belongs to one thread, and throws what the store does.
 */
final class Salvage {
    private static final String FOLDER = "salvage/";
    private static final long SWEEP_GAP_NS = TimeUnit.MINUTES.toNanos(10);

    private final ColdJob job;
    private final StoredTail pieces;
    private long sweepDueNs;

    Salvage(ColdJob job, Store store) {
        this.job = job;
        this.pieces = job.parts.access.newTail(store, FOLDER);
        this.sweepDueNs = job.node.nowNs() + SWEEP_GAP_NS;
    }

    /**
     * Returns the file's strides, with the store's pieces for those that it lacks. The caller must hold them against the seal. If some
     * stride is in neither, this adds the file's to the store, and returns null.
     *
     * @param committedEnd the file's bytes from here on may be a tail that was given up
     */
    Strides complete(long segment, long committedEnd, Strides file, UnsafeBuffer buffer) {
        int strideBytes = buffer.capacity();
        List<Long> all = job.node.geometry().stridesOf(segment).boxed().toList();
        List<Long> readable =
                all.stream().filter(at -> file.read(at, buffer) == strideBytes).toList();
        if (readable.equals(all)) {
            return file;
        }
        List<Long> sound =
                readable.stream().filter(at -> at + strideBytes <= committedEnd).toList();
        pieces.list(job.guard.history());
        if (all.stream().allMatch(at -> readable.contains(at) || readPiece(at, buffer))) {
            return (at, into) -> !sound.contains(at) && readPiece(at, into) ? strideBytes : file.read(at, into);
        }
        for (long at : sound) {
            if (pieces.piecesOf(at).isEmpty() && file.read(at, buffer) == strideBytes) {
                pieces.write(at + strideBytes, buffer);
            }
        }
        return null;
    }

    /** The store has been found to have a segment that was set aside. */
    void onStored() {
        if (!pieces.pieces().isEmpty()) {
            sweepDueNs = job.node.nowNs();
        }
    }

    /** Now and then, and after {@link #onStored}, deletes the pieces of segments that need none. */
    void sweepIfDue(LongPredicate needsNoPieces) {
        StoreIdentity identity = job.guard.identity();
        if (job.node.nowNs() >= sweepDueNs && identity != null && job.node.isVoter() && job.guard.mayWrite()) {
            sweepDueNs = job.node.nowNs() + SWEEP_GAP_NS;
            History history = job.guard.history();
            boolean owns = identity.owner() == history.id();
            job.guard.runPinned(() -> pieces.list(history)
                    .deleteReplaced(Long.MAX_VALUE, 0, owns, needsNoPieces, one -> job.mayGo(pieces, one, job.cold)));
        }
    }

    /** Fills the buffer with that stride, if the store has a piece of it that this node's key has signed. No seal will be held against it. */
    boolean readSigned(long stride, UnsafeBuffer into) {
        return pieces.list(job.guard.history()).piecesOf(stride).stream().anyMatch(piece -> pieces.read(piece, into));
    }

    private boolean readPiece(long stride, UnsafeBuffer into) {
        return pieces.readListed(stride, into.capacity(), into);
    }
}
