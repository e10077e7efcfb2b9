package io.kestrel.server.tiering;

import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Failover;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.log.History;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Gives every cold store the committed part of the unfinished segment, whenever the {@link TailSchedule} says so. Each round starts
 * from the store's own listing, so any node can carry on from any other, and two at once only repeat work. It belongs to one thread.
 */
public final class TailUploader {
    /** A piece is read again after this long, as the scrub reads only whole segments. */
    private static final long REREAD_GAP_NS = TimeUnit.HOURS.toNanos(1);

    private static final long SWEEP_GAP_NS = TimeUnit.SECONDS.toNanos(20);

    /** One store, and the names of its pieces that this node has found equal to its own log. */
    private record Target(Store store, StoredTail tail, Set<String> checked) {}

    private final NodeContext node;
    private final TieringContext parts;
    private final TailSchedule schedule;
    private final BooleanSupplier owesComparison;
    private final StreamReader log;
    private final ColdJob job;
    private final UnsafeBuffer ours;
    private final UnsafeBuffer theirs;

    private List<Target> targets = List.of();
    private StoreIdentity identity;
    private long sweepDueNs;
    private long keyId;
    private long rereadDueNs = Long.MIN_VALUE;

    /** @param owesComparison true while the cluster may be running on old copies of its disks */
    public TailUploader(
            NodeContext node,
            Network network,
            TieringContext parts,
            TailSchedule schedule,
            BooleanSupplier owesComparison) {
        this.node = node;
        this.parts = parts;
        this.schedule = schedule;
        this.owesComparison = owesComparison;
        this.log = parts.readers().apply(network);
        this.job = new ColdJob(node, parts.tier(), this::uploadIfDue);
        this.ours = node.host().memory().allocate(node.geometry().strideBytes());
        this.theirs = node.host().memory().allocate(node.geometry().strideBytes());
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        return job.run();
    }

    private boolean uploadIfDue() {
        StoreIdentity earlier = identity;
        identity = parts.guard().identity();
        if (schedule.storedEnd() > 0 && !Objects.equals(earlier, identity)) {
            schedule.forget();
            rereadDueNs = Long.MIN_VALUE;
        }
        long beganNs = node.nowNs();
        History history = parts.guard().history();
        // A node publishes no commit position while it recovers, nor one beyond bytes that it has yet to prove.
        long commit = parts.terms().commit();
        long segment = node.geometry().segmentStart(commit);
        boolean mayWrite = identity != null
                && commit > 0
                && node.isVoter()
                && history.isBegunBy(commit)
                && parts.guard().mayWrite()
                && !owesComparison.getAsBoolean();
        // A tail is of use only behind the segment before it, so a backlog of whole segments goes first.
        boolean mayUpload = mayWrite && parts.tier().storedEnd() == segment;
        if (mayUpload || !mayWrite || !parts.lease().mayUpload()) {
            sweepDueNs = beganNs + SWEEP_GAP_NS;
        } else if (beganNs >= sweepDueNs) {
            sweepDueNs = beganNs + SWEEP_GAP_NS;
            deleteOvertakenPieces(history);
        }
        long end = mayUpload ? commit : parts.tier().storedEnd();
        boolean isRequested = identity != null && schedule.isRequestedWithin(end);
        if (!(mayUpload || isRequested) || !schedule.isDue(parts.lease().mayUpload(), segment)) {
            return false;
        }
        job.backOff();
        parts.guard().confirm();
        if (mayUpload) {
            openTargets(isRequested);
            new Failover<>(targets).each(target -> upload(target, history, commit));
            // A server that has come back with an empty bucket takes uploads too.
            parts.guard().confirm();
            schedule.onStored(history.id(), commit, beganNs);
        }
        if (isRequested && parts.store().copies().stream().allMatch(store -> isFilled(store, end))) {
            schedule.onConfirmed(history.id(), end, beganNs);
        }
        return true;
    }

    /** A busy stream may always have a backlog, and its old pieces must not outlive their segments' expiry. */
    private void deleteOvertakenPieces(History history) {
        long segmentsEnd = parts.tier().storedEnd();
        openTargets(false);
        for (Target target : targets) {
            deleteIfAllowed(() -> target.tail
                    .list(identity.streamId(), history)
                    .deleteReplaced(segmentsEnd, 0, identity.owner() == history.id()));
        }
    }

    /** A store that was claimed empty takes new uploads at once, and gets the older segments only through the {@link StoreSurvey}. */
    private boolean isFilled(Store store, long end) {
        if (store.get(StoreClaims.UNFILLED, 0, theirs, 1) == Store.MISSING) {
            return true;
        }
        // The mark may come from a claim that was made during this round.
        parts.guard().confirm();
        // The survey ended where this node then thought that the stores did, which is too early if it was behind its
        // peers.
        ColdTier.Survey survey = parts.tier().survey();
        long from = Math.max(survey.end(), parts.keptFrom());
        long to = Math.max(node.geometry().segmentStart(end), parts.peers().storedEnd());
        boolean isFilled = survey.claim() == parts.guard().identity().claim()
                && StoreSurvey.listsAll(store, from, to, node.geometry().segmentBytes());
        if (isFilled && parts.peers().majorityAnswers()) {
            deleteIfAllowed(() -> store.delete(StoreClaims.UNFILLED));
        }
        return isFilled;
    }

    /** A store that deletes nothing, such as a write-once mount, has the stream all the same. */
    private void deleteIfAllowed(Runnable deletion) {
        try {
            deletion.run();
        } catch (UncheckedIOException e) {
            parts.tier().onFailure(e.getMessage());
        }
    }

    /** Forgets which pieces were found sound, if that is long ago, the key has changed, or an operator will rely on the result. */
    private void openTargets(boolean isRequested) {
        long presentKey = parts.access().newSigner().keyId();
        if (targets.isEmpty() || presentKey != keyId) {
            keyId = presentKey;
            targets = parts.store().copies().stream()
                    .map(store -> new Target(store, parts.access().newTail(store), new HashSet<>()))
                    .toList();
        }
        if (isRequested || node.nowNs() >= rereadDueNs) {
            rereadDueNs = node.nowNs() + REREAD_GAP_NS;
            targets.forEach(target -> target.checked.clear());
        }
    }

    private void upload(Target target, History history, long commit) {
        // Without its record, no restore would look for this history's pieces.
        new StoredHistories(target.store, node.geometry(), node.host().memory()).record(history);
        target.tail.list(identity.streamId(), history);
        long segment = node.geometry().segmentStart(commit);
        for (long stride = segment; stride < commit; stride += ours.capacity()) {
            uploadStride(target, history, stride, Math.min(commit, stride + ours.capacity()));
        }
        deleteIfAllowed(() -> target.tail.deleteReplaced(segment, commit, identity.owner() == history.id()));
    }

    /** An earlier history's piece is not relied on, as hosts that were given up may still delete it. */
    private void uploadStride(Target target, History history, long stride, long end) {
        List<StoredTail.Piece> present = target.tail.piecesOf(stride).stream()
                .filter(piece -> piece.history() == history.id())
                .toList();
        if (present.stream().anyMatch(piece -> piece.end() == end && target.checked.contains(piece.name()))) {
            return;
        }
        if (log.read(stride, ours) < end - stride
                || !history.equals(parts.guard().history())) {
            throw failure("position " + stride + " cannot be read on this node");
        }
        for (StoredTail.Piece piece : present) {
            boolean isEqual = target.checked.contains(piece.name())
                    || compare(target, piece, (int) (Math.min(end, piece.end()) - stride));
            if (isEqual && piece.end() <= end) {
                target.checked.add(piece.name());
            }
            if (isEqual && piece.end() >= end) {
                return;
            }
        }
        target.checked.add(target.tail.write(end, ours).name());
    }

    /** Returns whether the piece is sound. One that is sound and has other bytes may be all that is left of the true stream, so this throws. */
    private boolean compare(Target target, StoredTail.Piece piece, int bytes) {
        boolean isSound = target.tail.read(piece, theirs);
        if (isSound && !new UnsafeBuffer(ours, 0, bytes).equals(new UnsafeBuffer(theirs, 0, bytes))) {
            throw failure(piece.name()
                    + " holds other messages than this node's log, as when old copies of the disks have gone on;"
                    + " keep that folder of " + target.store.location() + " aside");
        }
        return isSound;
    }

    private static UncheckedIOException failure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
