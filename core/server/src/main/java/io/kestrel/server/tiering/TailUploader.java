package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredEnd;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.log.History;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Gives one cold store the committed part of the unfinished segment, whenever the {@link TailSchedule} says so. Each round starts
 * from the store's own listing, so any node can carry on from any other, and two at once only repeat work. It belongs to one thread.
 */
final class TailUploader extends ColdJob {
    /** A piece is read again after this long, as the scrub reads only whole segments. */
    private static final long REREAD_GAP_NS = TimeUnit.HOURS.toNanos(1);

    private static final long SWEEP_GAP_NS = TimeUnit.SECONDS.toNanos(20);

    private final TailSchedule.OfStore schedule;
    private final Store store;
    private final ColdReader own;
    private final SegmentAges ages;
    private final UnsafeBuffer ours;
    private final UnsafeBuffer theirs;

    /** The names of the pieces that this node has found equal to its own log. */
    private final Set<String> checked = new HashSet<>();

    /** Where this node's disk began at its start. No upload goes back further. */
    private final long oldestAtStart;

    private boolean owesCheckForGap;
    private StoredTail tail;
    private StoreIdentity identity;
    private long sweepDueNs;
    private long keyId;
    private int resets;
    private long rereadDueNs = Long.MIN_VALUE;

    TailUploader(ColdServices parts, Network network, TailSchedule.OfStore schedule) {
        super(parts, network);
        this.schedule = schedule;
        this.store = cold.copies().get(schedule.number).store();
        this.own = parts.access.newReader(store);
        this.ages = newAges(own);
        this.oldestAtStart = segments.oldest();
        this.owesCheckForGap = cold.copies().size() > 1;
        this.ours = newStride();
        this.theirs = newStride();
    }

    @Override
    boolean step() {
        StoreIdentity earlier = identity;
        identity = guard.identity(schedule.number);
        if (!Objects.equals(earlier, identity)) {
            schedule.forget();
            rereadDueNs = Long.MIN_VALUE;
        }
        long beganNs = node.nowNs();
        History history = guard.history();
        // A node publishes no commit position while it recovers, nor one beyond bytes that it has yet to prove.
        long commit = parts.storage.terms.commit();
        long segment = node.geometry().segmentStart(commit);
        boolean mayWrite = identity != null
                && commit > 0
                && node.isVoter()
                && history.isBegunBy(commit)
                && guard.mayWrite()
                && !parts.storage.witness.owesComparison();
        if (mayWrite && owesCheckForGap) {
            markIfBehind();
        }
        // A tail is of use only behind the segment before it, so a backlog of whole segments goes first.
        long segmentsEnd = Math.max(tier.storedEnd(), schedule.aheadEnd());
        boolean mayUpload = mayWrite && segmentsEnd == segment;
        if (mayUpload || !mayWrite || !parts.lease.mayUpload()) {
            sweepDueNs = beganNs + SWEEP_GAP_NS;
        } else if (beganNs >= sweepDueNs) {
            // A busy stream may always have a backlog, and its old pieces must not outlive their segments' expiry.
            sweepDueNs = beganNs + SWEEP_GAP_NS;
            list(history, false);
            deleteReplaced(history, segmentsEnd, 0);
        }
        long end = mayUpload ? commit : tier.storedEnd();
        boolean isRequested = identity != null && schedule.isRequestedWithin(end);
        if (!(mayUpload || isRequested) || !schedule.isDue(parts.lease.mayUpload(), tier.storedEnd())) {
            return false;
        }
        backOff();
        guard.confirm(schedule.number);
        if (mayUpload) {
            upload(history, commit, isRequested);
            // A server that has come back with an empty bucket takes uploads too.
            guard.confirm(schedule.number);
            schedule.onStored(history.id(), commit, beganNs);
        }
        if (isRequested && isFilled(end)) {
            requireRestorable(history, end);
            schedule.onConfirmed(history.id(), end, beganNs);
        }
        return true;
    }

    /** A store that was off the list for a while has missed segments, and may have been put back without a claim. */
    private void markIfBehind() {

        long lastRecycled = oldestAtStart - segmentBytes;
        if (lastRecycled >= Math.max(0, parts.keptFrom())
                && !StoreSurvey.listsAll(store, lastRecycled, oldestAtStart, segmentBytes)) {
            store.putMark(StoreClaims.UNFILLED, node.host().memory());
        }
        owesCheckForGap = false;
    }

    /** A restore goes by the store's listing, which may lack an object that can be read. */
    private void requireRestorable(History history, long end) {
        long lastWhole = Math.max(0, node.geometry().segmentStart(end) - segmentBytes);
        list(history, false);
        long found = new StoredEnd(own, tail, node.geometry(), lastWhole).end();
        if (found < end) {
            throw Store.failure(store.location() + " was given the stream up to position " + end
                    + ", but lists it only up to " + found + ", where a restore would end");
        }
    }

    private void deleteReplaced(History history, long segment, long end) {
        boolean ownsStore = identity.owner() == history.id();
        changeIfAllowed(() -> guard.runPinned(() ->
                tail.deleteReplaced(segment, end, ownsStore, this::needsNoPieces, piece -> mayGo(tail, piece, own))));
    }

    /** How far this node takes the stores to reach is no proof, as a restore may have left a hole before that. */
    private boolean needsNoPieces(long segment) {
        return own.stored(segment) != null
                || (ages.mayExpireBefore(segment + segmentBytes) && segments.resets() == resets);
    }

    /** A store that was claimed empty takes new uploads at once, and gets the older segments only through the {@link StoreSurvey}. */
    private boolean isFilled(long end) {
        if (store.get(StoreClaims.UNFILLED, 0, theirs, 1) == Store.MISSING) {
            return true;
        }
        // The mark may come from a claim that was made during this round.
        guard.confirm(schedule.number);
        // The survey ended where this node then thought that the stores did, which is too early if it was behind its
        // peers.
        ColdTier.Survey survey = tier.survey();
        long from = Math.max(survey.end(), parts.keptFrom());
        long to = Math.max(node.geometry().segmentStart(end), peers.storedEnd());
        StoreIdentity surveyed = guard.identity();
        boolean isFilled = surveyed != null
                && survey.claim() == surveyed.claim()
                && StoreSurvey.listsAll(store, from, to, segmentBytes)
                && hasWhatPeersMayKeep();
        if (isFilled && peers.majorityAnswers()) {
            changeIfAllowed(() -> store.delete(StoreClaims.UNFILLED));
        }
        return isFilled;
    }

    /** A voter or standby may keep older segments than this node, and have yet to upload them. */
    private boolean hasWhatPeersMayKeep() {
        long oldest = segments.oldest();
        // A member that returns with a cold tier has no size limit.
        long onPeers = peers.mayBeKeptFrom(oldest, _ -> 0);
        if (onPeers >= oldest) {
            return true;
        }
        long from = Math.clamp(own.first(), onPeers, oldest);
        return (from == onPeers || ages.mayExpireBefore(from))
                && StoreSurvey.listsAll(store, from, oldest, segmentBytes);
    }

    /** A store that deletes or replaces nothing, such as a write-once mount, has the stream all the same. */
    private void changeIfAllowed(Runnable change) {
        try {
            change.run();
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
        }
    }

    /** Lists the pieces. It forgets which were found sound, if that is long ago, the key or the log has changed, or an operator will rely on the result. */
    private void list(History history, boolean isRequested) {
        long presentKey = parts.access.newSigner().keyId();
        if (tail == null || presentKey != keyId || segments.resets() != resets) {
            resets = segments.resets();
            keyId = presentKey;
            tail = parts.access.newTail(store, StoredTail.FOLDER);
            checked.clear();
        }
        if (isRequested || node.nowNs() >= rereadDueNs) {
            rereadDueNs = node.nowNs() + REREAD_GAP_NS;
            checked.clear();
        }
        tail.list(identity.streamId(), history);
    }

    private void upload(History history, long commit, boolean isRequested) {
        // Without its record, no restore would look for this history's pieces.
        new StoredHistories(store, node.geometry(), node.host().memory()).record(history);
        list(history, isRequested);
        long segment = node.geometry().segmentStart(commit);
        if (segment > 0 && segment <= history.start()) {
            vouchIfUnsigned(segment - segmentBytes);
        }
        for (long stride = segment; stride < commit; stride += ours.capacity()) {
            uploadStride(history, stride, Math.min(commit, stride + ours.capacity()));
        }
        deleteReplaced(history, segment, commit);
    }

    /** A restore wants the nodes' signature on the last whole segment, which a store that was made from a backup lacks. */
    private void vouchIfUnsigned(long segment) {
        Index index = own.index(segment);
        if (index != null && !own.isSigned(index)) {
            SegmentDigest seal = ownSeal(segment);
            if (seal == null) {
                throw Store.failure("this node has yet to learn the seal of the segment at position " + segment);
            }
            tail.vouchFor(seal);
        }
    }

    /** An earlier history's piece is not relied on, as hosts that were given up may still delete it. */
    private void uploadStride(History history, long stride, long end) {
        List<StoredTail.Piece> present = tail.piecesOf(stride).stream()
                .filter(piece -> piece.history() == history.id())
                .toList();
        if (present.stream().anyMatch(piece -> piece.end() == end && checked.contains(piece.name()))) {
            return;
        }
        if (disk.read(stride, ours) < end - stride || !history.equals(guard.history())) {
            throw Store.failure("position " + stride + " cannot be read on this node");
        }
        for (StoredTail.Piece piece : present) {
            boolean isEqual =
                    checked.contains(piece.name()) || compare(piece, (int) (Math.min(end, piece.end()) - stride));
            if (isEqual && piece.end() <= end) {
                onChecked(piece);
            }
            if (isEqual && piece.end() >= end) {
                return;
            }
        }
        onChecked(tail.write(end, ours));
    }

    private void onChecked(StoredTail.Piece piece) {
        checked.add(piece.name());
        tail.remember(piece, ours);
    }

    /** Returns whether the piece is sound. One that has other bytes, whichever key signed it, may be all that is left of the true stream, so this throws. */
    private boolean compare(StoredTail.Piece piece, int bytes) {
        boolean isSound = tail.read(piece, theirs);
        if ((isSound || tail.read(piece, theirs, true))
                && !new UnsafeBuffer(ours, 0, bytes).equals(new UnsafeBuffer(theirs, 0, bytes))) {
            throw Store.failure(piece.name()
                    + " holds other messages than this node's log, as when old copies of the disks have gone on;"
                    + " keep that folder of " + store.location() + " aside");
        }
        return isSound;
    }
}
