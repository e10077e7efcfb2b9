package io.kestrel.server.tiering;

import io.kestrel.archive.Catalog;
import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.log.Batch;
import io.kestrel.log.Memory;
import io.kestrel.server.Context;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The thread for the cold tier's upkeep: finding where it starts and ends, vouching for each segment
 * before its local copy goes, expiry, and repairing the local disk from it.
 */
public final class ColdTierJanitor {
    private static final long MAX_REVIEW_GAP_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int TIMEOUTS_BEFORE_RETRY = 10;
    private static final int NAMES_PER_SWEEP = 128;

    private final Context node;
    private final Tiering parts;
    private final Retention retention;
    private final Store store;
    private final ColdTier tier;
    private final Segments segments;
    private final ColdReader cold;
    private final Catalog catalog;
    private final StreamReader reader;
    private final Hasher hasher;
    private final UnsafeBuffer stride;
    private final int segmentBytes;

    private long dueNs = Long.MIN_VALUE;
    private long reviewDueNs = Long.MIN_VALUE;
    private long repairDueNs = Long.MIN_VALUE;
    private long reviewedExpiry;
    /** All before this is too old to keep, though the store may still have some of it. */
    private long agedEnd;

    private long repaired = -1;

    public ColdTierJanitor(Context node, Network network, Tiering parts) {
        Memory memory = node.host().memory();
        this.node = node;
        this.parts = parts;
        this.retention = parts.retention();
        this.store = parts.store();
        this.tier = parts.tier();
        this.segments = parts.segments();
        this.cold = new ColdReader(store, node.geometry(), memory);
        this.catalog = segments.catalog(memory);
        this.reader = parts.readers().apply(network);
        this.hasher = new Hasher(network::giveWay);
        this.stride = memory.allocate(node.geometry().strideBytes());
        this.segmentBytes = node.geometry().segmentBytes();
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        if (node.nowNs() < dueNs) {
            return false;
        }
        try {
            boolean reviewed = review();
            boolean vouched = reader.commit() > 0 && locateEnd() && vouch();
            return repair() || reviewed || vouched;
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            tier.doubtStart();
            dueNs = retryNs();
            return false;
        }
    }

    /** Returns whether it deleted anything. The disk's start is read first: all before it was in the store by then. */
    private boolean review() {
        long expired = segments.expiry().recordedEnd();
        if (!tier.takeDoubt() && expired == reviewedExpiry && node.nowNs() < reviewDueNs) {
            return false;
        }
        reviewedExpiry = expired;
        long oldest = segments.oldest();
        List<String> names = cold.oldestNames(NAMES_PER_SWEEP);
        long first = ColdReader.firstIn(names);
        passGap(tier.takeMissed(), first, oldest);
        if (segments.expiry().end() < Math.min(first, oldest)) {
            // The record may have been lost with every disk, and the age of what is left then stands in for it.
            passGap(segments.expiry().end(), first, oldest);
        }
        tier.setStart(start(first, oldest));
        long limit = Math.min(oldest, parts.peers().oldest());
        boolean deleted = first < limit && expire(names, limit);
        long gapNs = Math.min(MAX_REVIEW_GAP_NS, node.settings().retentionNs() / 4);
        reviewDueNs = deleted ? Long.MIN_VALUE : node.nowNs() + gapNs;
        return deleted;
    }

    /** That the store lacks something does not show that it has expired, so the start never passes the record of expiry. */
    private long start(long first, long oldest) {
        return Math.min(Math.min(oldest, segments.expiry().end()), Math.max(first, agedEnd));
    }

    /**
     * What grows too old before its upload leaves a gap in the store. A peer can hold up the deletion of what precedes
     * the gap for any time, and a reader in the gap must not wait for that to be told.
     */
    private void passGap(long missed, long first, long oldest) {
        if (missed < start(first, oldest) || missed >= oldest) {
            return;
        }
        long segment = node.geometry().segmentStart(missed);
        if (segment > first && cold.index(segment) != null) {
            // Deletion goes in order, so this is damage, and all before it can still be served.
            return;
        }
        long next = Math.max(segment + segmentBytes, Math.min(first, oldest));
        while (next < oldest && !cold.read(next, stride)) {
            next += segmentBytes;
        }
        if (missed < segments.expiry().end()) {
            agedEnd = Math.min(next, segments.expiry().end());
        } else if (next < oldest || reader.read(next, stride) > 0) {
            long ageNs =
                    parts.peers().majorityTimeNs() - new Batch().wrap(stride, 0).timeNs();
            agedEnd = ageNs > node.settings().retentionNs() ? next : agedEnd;
            segments.expiry().extendTo(agedEnd);
        }
    }

    /** The node that uploads also deletes: oldest first, and only once the expiry is on record. What has no index goes when a later index is too old. */
    private boolean expire(List<String> names, long limit) {
        long timeNs = parts.peers().majorityTimeNs();
        if (timeNs == 0 || !parts.lease().mayUpload()) {
            return false;
        }

        int deleted = 0;
        for (int i = 0; i < names.size() && Index.segmentOf(names.get(i)) < limit; i++) {
            long segment = Index.segmentOf(names.get(i));
            Index index = Index.isName(names.get(i)) ? cold.index(segment) : null;
            if (index != null && timeNs - index.endTimeNs() <= node.settings().retentionNs()) {
                break;
            }
            if (index != null) {
                segments.expiry().extendTo(segment + segmentBytes);
            }
            for (; index != null && segment < reviewedExpiry && deleted <= i; deleted++) {
                store.delete(names.get(deleted));
            }
        }
        return deleted > 0;
    }

    /** Bisects once after a start, and steps back for the holes that parallel uploads may have left. */
    private boolean locateEnd() {
        long oldest = segments.oldest();
        if (tier.storedEnd() >= oldest) {
            return true;
        }
        long low = oldest;
        long high = node.geometry().segmentStart(reader.commit());
        while (low < high) {
            long middle = node.geometry().segmentStart(low + (high - low) / 2);
            boolean stored = cold.index(middle) != null;
            low = stored ? middle + segmentBytes : low;
            high = stored ? high : middle;
        }
        tier.setStoredEnd(Math.max(oldest, low - windowBytes()));
        return true;
    }

    /** Each segment is looked for twice: when it arrives, and a window's worth of the stream before its room is needed. */
    private boolean vouch() {
        long oldest = segments.oldest();
        long checked = Math.max(tier.checkedEnd(), oldest);
        long dueEnd = Math.min(oldest, retention.fullFrom()) + windowBytes();
        long rechecked = Math.clamp(Math.min(tier.recheckedEnd(), dueEnd), oldest, checked);
        long segment = rechecked < Math.min(checked, dueEnd) ? rechecked : checked;
        if (segment >= tier.storedEnd()) {
            tier.onChecked(checked, rechecked);
            return false;
        }
        boolean sound = isSoundInStore(segment);
        long end = sound ? segment + segmentBytes : segment;
        tier.onChecked(sound ? Math.max(checked, end) : end, segment < dueEnd ? end : rechecked);
        return sound;
    }

    private boolean isSoundInStore(long segment) {
        Index index = cold.stored(segment);
        if (index == null) {
            tier.setStoredEnd(segment);
            return false;
        }
        Imprint ours = catalog.get(segment);
        if (ours == null
                ? !hasDigest(segment, index.imprint().digest())
                : !index.imprint().equals(ours)) {
            parts.sealer().doubt(segment);
            if (ours != null) {
                tier.onFailure(
                        Index.name(segment) + " has another hash than this node's segment; run `kestrel verify`");
            }
            dueNs = retryNs();
            return false;
        }
        return true;
    }

    /** Nodes that were wiped have no imprints from before their copies began, so there may be no peer to ask for one. */
    private boolean hasDigest(long segment, Hash digest) {
        hasher.reset();
        for (long at = segment; at < segment + segmentBytes; at += stride.capacity()) {
            if (reader.read(at, stride) != stride.capacity()) {
                return false;
            }
            hasher.add(stride, stride.capacity());
        }
        return hasher.finish().equals(digest);
    }

    /** It races the repair from peers, and whichever comes first will do. */
    private boolean repair() {
        if (segments.damaged().isEmpty() || node.nowNs() < repairDueNs) {
            return false;
        }
        int resets = segments.resets();
        Long next = segments.damaged().higher(repaired);
        if (next == null || next + stride.capacity() > reader.commit()) {
            repaired = -1;
            repairDueNs = retryNs();
            return false;
        }
        if (giveUpWhatHasGoneCold(next, resets)) {
            return true;
        }
        repaired = next;
        long segment = node.geometry().segmentStart(next);
        Index index = cold.index(segment);
        boolean trusted = index != null && index.imprint().equals(catalog.get(segment));
        if (trusted && cold.read(next, stride) && reader.verifies(next, stride, stride.capacity())) {
            segments.repair(next, stride, resets);
        }
        return true;
    }

    /** A node that has lost the record of its start would otherwise fetch the whole cold tier, only to recycle it. */
    private boolean giveUpWhatHasGoneCold(long damaged, int resets) {
        long onPeers = parts.peers().oldest();
        long kept = node.geometry().segmentStart(Math.min(onPeers, parts.terms().floor()));
        boolean gone = onPeers != Long.MAX_VALUE && damaged < kept && cold.stored(kept - segmentBytes) != null;
        if (gone) {
            segments.expireBefore(kept, resets);
        }
        return gone;
    }

    private long windowBytes() {
        return (long) ColdTier.WINDOW_SEGMENTS * segmentBytes;
    }

    private long retryNs() {
        return node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
    }
}
