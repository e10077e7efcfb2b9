package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;

/** Finds each segment in the cold tier before this node's copy may be recycled. It belongs to one thread. */
final class RecyclingCheck extends ColdJob {
    /** An uploader counts as held up once it has been reading one object for this long. */
    private static final long HELD_UP_NS = TimeUnit.SECONDS.toNanos(1);

    private final SegmentCopier copier;

    private long locatedEnd;
    private int locatedResets;
    private StoreIdentity checkedIdentity;

    RecyclingCheck(ColdServices parts, Network network) {
        super(parts, network);
        this.copier = new SegmentCopier(this, () -> {});
    }

    @Override
    boolean step() {
        boolean vouched = disk.commit() > 0 && locateEnd() && (findStoredByPeers() || vouch());
        return lookAhead() || vouched;
    }

    /** Bisects once after a start, and steps back for the holes that parallel uploads may have left. */
    private boolean locateEnd() {
        int resets = segments.resets();
        long oldest = segments.oldest();
        if (tier.storedEnd() >= oldest && resets == locatedResets) {
            return true;
        }
        long low = oldest;
        long high = node.geometry().segmentStart(disk.commit());
        while (low < high) {
            long middle = node.geometry().segmentStart(low + (high - low) / 2);
            boolean stored = cold.copies().stream().allMatch(store -> store.index(middle) != null);
            low = stored ? middle + segmentBytes : low;
            high = stored ? high : middle;
        }
        tier.setStoredEnd(Math.max(oldest, low - node.geometry().bytesOf(ColdTier.WINDOW_SEGMENTS)));
        locatedEnd = low;
        locatedResets = resets;
        return true;
    }

    /** The {@link Uploader}s look for what peers have stored. While slow readings hold them all up, this does, as room waits for it. */
    private boolean findStoredByPeers() {
        long next = tier.storedEnd();
        boolean isNeeded = tier.checkedEnd(segments.resets()) >= next
                && parts.scrub.timer().hasUnderWay(node.settings().cold().streams(), node.nowNs() - HELD_UP_NS);
        if (!isNeeded) {
            return false;
        }
        long storedByPeers = Math.min(parts.digester.sealedEnd(), peers.storedEnd());
        if (tier.take(0, storedByPeers, segment -> segment == next) < 0) {
            return false;
        }
        boolean isStored = false;
        try {
            isStored = cold.copies().stream().allMatch(store -> store.stored(next) != null);
        } finally {
            tier.giveBack(next, isStored);
        }
        if (!isStored) {
            backOff();
        }
        return isStored;
    }

    /**
     * Each segment is looked for twice: when it arrives, and just before this node's copy goes. The second look is the {@link
     * ColdScrub}'s, unless the segment is exempt.
     */
    private boolean vouch() {
        int resets = segments.resets();
        long oldest = segments.oldest();
        StoreIdentity identity = guard.identity();
        if (checkedIdentity != null && !checkedIdentity.equals(identity)) {
            // What was found in one store says nothing of the next.
            tier.onChecked(oldest, oldest, resets);
            parts.scrub.forget();
        }
        checkedIdentity = identity;
        long checked = Math.max(tier.checkedEnd(resets), oldest);
        boolean isRoomWanting = parts.isRoomWanting();
        long storedEnd = Math.max(locatedEnd, parts.storedEnd());
        parts.scrub.onStored(storedEnd, isRoomWanting);
        long heldEnd = parts.scrub.soundEnd(Math.max(tier.heldEnd(resets), oldest));
        long rechecked = Math.clamp(Math.min(heldEnd, parts.retention.dueEnd()), oldest, checked);
        parts.scrub.onWaiting(rechecked, Math.min(parts.retention.dueEnd(), checked), isRoomWanting);
        long dueEnd = parts.scrub.isExempt(rechecked, isRoomWanting) ? parts.retention.dueEnd() : rechecked;
        long segment = rechecked < Math.min(checked, dueEnd) ? rechecked : checked;
        if (segment >= tier.storedEnd()) {
            tier.onChecked(checked, rechecked, resets);
            return false;
        }
        boolean sound = isInEveryStore(segment);
        long end = sound ? segment + segmentBytes : segment;
        // First looks free nothing, so a run of them is confirmed at its end.
        if (sound && (segment < dueEnd || end >= tier.storedEnd())) {
            guard.confirm();
            guard.setConfirmedEnd(Math.max(checked, end));
        }
        boolean mayGo = sound && segment < dueEnd && parts.scrub.pass(segment);
        tier.onChecked(sound ? Math.max(checked, end) : end, mayGo ? end : rechecked, resets);
        return sound;
    }

    private boolean lookAhead() {
        long segment = parts.skip.next();
        if (segment < 0) {
            return false;
        }
        boolean sound = segment < segments.oldest() || (segment < tier.storedEnd() && isInEveryStore(segment));
        if (sound) {
            guard.confirm();
        }
        parts.skip.onLooked(segment, sound);
        return sound;
    }

    private boolean isInEveryStore(long segment) {
        return cold.copies().stream().allMatch(store -> isIn(store, segment));
    }

    private boolean isIn(StoreReader store, long segment) {
        Index index = store.stored(segment);
        if (index == null) {
            // Uploaded to a bucket that has come back empty, this segment would pass for proof that it is the real one.
            guard.confirm();
            tier.setStoredEnd(segment);
            return false;
        }
        SegmentDigest ours = catalog.get(segment);
        if (ours == null
                ? !packer.isAsSealed(index.imprint(), disk)
                : !index.imprint().equals(ours)) {
            parts.digester.doubt(segment);
            // Room waits for this, so it cannot be left to the scrub, which gives way while room is wanting.
            if (ours != null && cold.copies().size() > 1 && copier.scrub(segment)) {
                return true;
            }
            if (ours != null) {
                tier.onFailure(otherHash(segment));
            }
            backOff();
            return false;
        }
        return true;
    }

    static String otherHash(long segment) {
        return Index.name(segment) + " has another hash than this node's segment; run `kestrel verify`";
    }
}
