package io.kestrel.server.tiering;

import io.kestrel.archive.AsideAges;
import io.kestrel.archive.AsideCheck;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SetAside;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.Strides;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.log.Counter;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Lets go of the files that were set aside, once the cold tier has their segments or they have expired. It has a thread of its own, so that recycling
 * never waits for its downloads.
 */
final class SetAsideRelease extends ColdJob {
    private final SegmentAges ages;
    private final AsideAges asideAges;
    private final List<StoredExpiry> stored;
    private final AsideCheck asideCheck;
    private final UnsafeBuffer stride;
    private final Map<StoreReader, Salvage> salvages = new LinkedHashMap<>();

    private String lastAside = "";
    /** The store has nothing before this, and age or the record of expiry explains that. */
    private long expiredEnd;

    private long expiredDueNs = Long.MIN_VALUE;

    SetAsideRelease(ColdServices parts, Network network) {
        super(parts, network);
        this.ages = newAges(cold);
        this.asideAges = new AsideAges(segments, newStride(), newAges(cold), parts.expiryRule);
        this.stored = StoredExpiry.ofEachStore(this, ages);
        cold.copies().forEach(store -> salvages.put(store, new Salvage(this, store.store())));
        this.stride = newStride();
        this.asideCheck = new AsideCheck(
                segments.aside(), cold::read, node.geometry(), node.host().memory(), stride);
    }

    /** A file that was set aside goes once every store has a sound copy of its segment. Otherwise the file is uploaded. */
    @Override
    boolean step() {
        salvages.forEach((store, salvage) -> salvage.sweepIfDue(segment -> needsNoPieces(store, segment)));
        String name = segments.aside().after(lastAside);
        if (name == null) {
            asideAges.forget();
            return false;
        }
        boolean isNewRound = name.compareTo(lastAside) <= 0;
        lastAside = isNewRound ? "" : name;
        if (isNewRound) {
            backOff();
            return false;
        }
        if (name.equals(segments.aside().firstFrom(0)) && asideAges.isOldOrEmpty(name, tier.start())) {
            segments.aside().release(name);
            asideAges.forget();
            return true;
        }
        if (asideCheck.isOfOtherStream(name)) {
            return true;
        }
        long sound = cold.copies().stream()
                .filter(store -> hasSoundCopy(store, name))
                .count();
        if (sound == cold.copies().size() && asideCheck.mayGo(name)) {
            guard.confirm();
            segments.aside().release(name);
        }
        return true;
    }

    /** A store that lacks the file's segment is given it, and is looked at again in the next round. */
    private boolean hasSoundCopy(StoreReader store, String name) {
        long segment = SetAside.segmentOf(name);
        Index index = store.index(segment);
        boolean isThere = store.hasObject(index);
        if (isThere && !index.imprint().equals(cold.seal(segment))) {
            parts.digester.doubt(segment);
        } else if (isThere && isIntact(store, index)) {
            salvages.get(store).onStored();
            return true;
        } else if (segment < segments.oldest() && segment < parts.agreedEnd()) {
            SegmentDigest ours = ownSeal(segment);
            if (ours != null && !mayHaveExpired(segment)) {
                upload(name, ours, store, index);
            }
        }
        return false;
    }

    private boolean needsNoPieces(StoreReader store, long segment) {
        Index index = store.stored(segment);
        return (index != null && isIntact(store, index)) || ages.mayExpireBefore(segment + segmentBytes);
    }

    /** An object that cannot be read is not intact, as it may lie on a bad sector. */
    private boolean isIntact(StoreReader store, Index index) {
        try {
            return packer.fetch(store, index);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    /** An old backup, or a node that was down, has what the store has since expired. Such a file stays aside until it goes for its age. */
    private boolean mayHaveExpired(long segment) {
        if (segment >= expiredEnd || node.nowNs() >= expiredDueNs) {
            if (!peers.majorityAnswers()) {
                return true;
            }
            long first = cold.first();
            stored.forEach(copy -> copy.explainStart(first));
            boolean isOld = first != Long.MAX_VALUE && ages.mayExpireBefore(first);
            expiredEnd = isOld ? first : Math.min(first, segments.expiry().end());
            expiredDueNs = node.nowNs() + ColdExpiry.MAX_REVIEW_GAP_NS;
        }
        return segment < expiredEnd;
    }

    /** The file may be short or damaged. A peer may yet upload that segment, and the store is not to blame. */
    private void upload(String aside, SegmentDigest imprint, StoreReader store, Index existing) {
        StreamReader file = new StreamReader(
                parts.storage.terms,
                segments.aside().strideSource(aside),
                node.geometry(),
                ReadGate.OPEN,
                disk::commit);
        Strides whole =
                salvages.get(store).complete(imprint.segment(), segments.aside().tailStart(aside), file, stride);
        if (whole != null && packer.isAsSealed(imprint, whole)) {
            packer.pack(imprint, whole);
            packer.store(store.store(), existing, () -> {});
            node.counters().increment(Counter.SEGMENTS_OFFLOADED);
        }
    }
}
