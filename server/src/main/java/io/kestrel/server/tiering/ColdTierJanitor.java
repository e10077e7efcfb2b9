package io.kestrel.server.tiering;

import io.kestrel.archive.AsideCheck;
import io.kestrel.archive.Catalog;
import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentDates;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SetAside;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.log.Batch;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.server.Context;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cold tier's upkeep. One thread calls {@link #advance}, to vouch for each segment before its local copy goes and to
 * repair the local disk. Two others, each with a janitor of its own, call {@link #advanceExpiry} and {@link #advanceSetAside}, so
 * that recycling never waits for a deletion or a download.
 */
public final class ColdTierJanitor {
    private static final Logger LOG = LoggerFactory.getLogger(ColdTierJanitor.class);
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long MAX_REVIEW_GAP_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int TIMEOUTS_BEFORE_RETRY = 10;
    private static final int NAMES_PER_SWEEP = 128;
    private static final String START = "start";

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
    private final SegmentDates dates;
    private final AsideCheck asideCheck;
    private final int segmentBytes;

    private final Packer packer;
    private final Job expiring = new Job(this::review);
    private final Job vouching = new Job(() -> locateEnd() && vouch());
    private final Job lookingAhead = new Job(this::lookAhead);
    private final Job releasing = new Job(this::releaseSetAside);
    private final Job repairing = new Job(this::repair);

    private long reviewDueNs = Long.MIN_VALUE;
    private long warningDueNs = Long.MIN_VALUE;
    private long reviewedExpiry;
    /** All before this is too old to keep, though the store may still have some of it. */
    private long agedEnd;

    /** What the store's object said; negative until it has been read. */
    private long storedStart = -1;

    private boolean hasSharedStart;

    private long repaired = -1;
    private long locatedEnd;
    private int locatedResets;
    private StoreIdentity checkedIdentity;
    private String lastAside = "";
    /** The store has nothing before this, and age or the record of expiry explains that. */
    private long expiredEnd;

    private long expiredDueNs = Long.MIN_VALUE;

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
        this.packer = new Packer(store, node.geometry(), memory, node.id(), network::giveWay);
        this.hasher = new Hasher(network::giveWay);
        this.stride = memory.allocate(node.geometry().strideBytes());
        this.dates = new SegmentDates(
                node.geometry(),
                stride,
                at -> at < segments.oldest() ? cold.read(at, stride) : reader.read(at, stride) > 0,
                reader::commit,
                retention);
        this.asideCheck = new AsideCheck(segments.aside(), cold::read, node.geometry(), memory, stride);
        this.segmentBytes = node.geometry().segmentBytes();
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        boolean vouched = reader.commit() > 0 && vouching.run();
        boolean looked = lookingAhead.run();
        return repairing.run() || vouched || looked;
    }

    /** Takes a step in finding where the store starts and in deleting what is too old. Returns whether there was one. */
    public boolean advanceExpiry() {
        return expiring.run();
    }

    /** Takes a step in letting go of the files that were set aside, and returns whether there was one. */
    public boolean advanceSetAside() {
        return releasing.run();
    }

    /** A job that backs off by itself when it fails, and so holds up no other. */
    private final class Job {
        private final BooleanSupplier step;
        private long dueNs = Long.MIN_VALUE;

        Job(BooleanSupplier step) {
            this.step = step;
        }

        boolean run() {
            try {
                return node.nowNs() >= dueNs && step.getAsBoolean();
            } catch (UncheckedIOException e) {
                tier.onFailure(e.getMessage());
                tier.doubtStart();
                backOff();
                return false;
            }
        }

        void backOff() {
            dueNs = node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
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
        boolean startsLate = first > 0 && first != Long.MAX_VALUE;
        if (startsLate && storedStart < 0) {
            readStart(first);
        }
        passGap(tier.takeMissed(), first, oldest);
        if (segments.expiry().end() < Math.min(first, oldest)) {
            // The record may have been lost with every disk, and the age of what is left then stands in for it.
            passGap(segments.expiry().end(), first, oldest);
        }
        tier.setStart(start(first, oldest));
        long limit = Math.min(oldest, parts.peers().oldest());
        boolean deleted = first < limit && expire(names, limit);
        if (startsLate && !hasSharedStart) {
            shareStart(first);
        }
        long gapNs = Math.min(MAX_REVIEW_GAP_NS, node.settings().retentionNs() / 4);
        reviewDueNs = deleted ? Long.MIN_VALUE : node.nowNs() + gapNs;
        return deleted;
    }

    /**
     * A store that was set up after {@code expire_by_size} had let something go starts later than age explains. So the store keeps
     * that much of the record of expiry, for when every disk is lost.
     */
    private void shareStart(long first) {
        long known = Math.min(segments.expiry().end(), first);
        try {
            if (storedStart < known) {
                stride.putLong(0, known);
                stride.putLong(Long.BYTES, ~known);
                store.put(START, stride, 2 * Long.BYTES);
            }
            hasSharedStart = known > 0;
        } catch (UncheckedIOException e) {
            // A store that is full must still be read and expired.
            LOG.debug("The object {} will be written later: {}", START, e.getMessage());
        }
    }

    private void readStart(long first) {
        boolean isThere = store.get(START, 0, stride, 2 * Long.BYTES) == 2 * Long.BYTES;
        storedStart = isThere && stride.getLong(0) == ~stride.getLong(Long.BYTES) ? stride.getLong(0) : 0;
        segments.expiry().extendTo(Math.min(storedStart, first));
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
        if (missed < segments.expiry().end() && followsOldSegment(segment, first)) {
            agedEnd = Math.min(next, segments.expiry().end());
            return;
        }
        // To pass what the store still has takes the same proof as to delete it.
        long timeNs = segment < first
                ? parts.peers().timeForRecordOfExpiryNs()
                : parts.peers().majorityTimeNs();
        if (dates.beganBefore(next, timeNs - node.settings().retentionNs())) {
            agedEnd = next;
            segments.expiry().extendTo(next);
        }
    }

    /**
     * The record of expiry does not show that, as {@code expire_by_size} extends it too. The clocks may have gone back since the
     * gap was made, but the log's timestamps have not.
     */
    private boolean followsOldSegment(long gap, long first) {
        Index before = null;
        for (long segment = gap; before == null && segment >= first; segment -= segmentBytes) {
            before = cold.index(segment);
        }
        long timeNs = parts.peers().majorityTimeByKnownRetentionsNs();
        int bytes = reader.read(node.geometry().strideStart(Math.max(0, reader.commit() - 1)), stride);
        Batch batch = new Batch();
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            timeNs = Math.max(
                    timeNs,
                    batch.wrap(stride, offset).timeNs()
                            + MajorityClock.TOLERANCE_NS
                            - parts.peers().knownGraceNs());
        }
        return before == null || timeNs - before.endTimeNs() > node.settings().retentionNs();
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
            if (index != null && !isOlder(index, timeNs - node.settings().retentionNs())) {
                break;
            }
            if (index != null) {
                segments.expiry().extendTo(segment + segmentBytes);
            }
            for (; index != null && segment < reviewedExpiry && deleted <= i; deleted++) {
                if (!delete(names.get(deleted))) {
                    return false;
                }
            }
        }
        return deleted > 0;
    }

    /** Its timestamps may have been held back or put ahead, and its date is in the next segment, unless that has expired too. */
    private boolean isOlder(Index index, long timeNs) {
        long next = index.imprint().end();
        boolean looksOld = index.endTimeNs() < timeNs;
        return (looksOld && next < segments.expiry().end())
                || ((looksOld || next <= retention.provenOldEnd()) && dates.beganBefore(next, timeNs));
    }

    /**
     * An object that the store will not delete, as under a legal hold, is no outage. What follows it stays too, as readers
     * and audits take the first object for the start of the stream, and a gap after that for a loss.
     */
    private boolean delete(String name) {
        try {
            store.delete(name);
            return true;
        } catch (UncheckedIOException e) {
            if (node.nowNs() >= warningDueNs) {
                warningDueNs = node.nowNs() + WARNING_GAP_NS;
                LOG.warn(
                        "{} has expired, but stays in the cold tier with all that follows it: {}",
                        name,
                        e.getMessage());
            }
            return false;
        }
    }

    /** Bisects once after a start, and steps back for the holes that parallel uploads may have left. */
    private boolean locateEnd() {
        int resets = segments.resets();
        long oldest = segments.oldest();
        if (tier.storedEnd() >= oldest && resets == locatedResets) {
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
        locatedEnd = low;
        locatedResets = resets;
        return true;
    }

    /**
     * Each segment is looked for twice: when it arrives, and just before this node's copy goes. The second look is the {@link
     * ColdScrub}'s, unless the segment is exempt.
     */
    private boolean vouch() {
        int resets = segments.resets();
        long oldest = segments.oldest();
        StoreIdentity identity = parts.guard().identity();
        if (checkedIdentity != null && !checkedIdentity.equals(identity)) {
            // What was found in one store says nothing of the next.
            tier.onChecked(oldest, oldest, resets);
            parts.scrub().forget();
        }
        checkedIdentity = identity;
        long checked = Math.max(tier.checkedEnd(resets), oldest);
        boolean isRoomWanting = parts.isRoomWanting();
        long storedEnd =
                Math.max(locatedEnd, Math.max(tier.storedEnd(), parts.peers().storedEnd()));
        parts.scrub().onStored(storedEnd, isRoomWanting);
        long heldEnd = parts.scrub().soundEnd(Math.max(tier.heldEnd(resets), oldest));
        long rechecked = Math.clamp(Math.min(heldEnd, retention.dueEnd()), oldest, checked);
        parts.scrub().onWaiting(rechecked, Math.min(retention.dueEnd(), checked), isRoomWanting);
        long dueEnd = parts.scrub().isExempt(rechecked, isRoomWanting) ? retention.dueEnd() : rechecked;
        long segment = rechecked < Math.min(checked, dueEnd) ? rechecked : checked;
        if (segment >= tier.storedEnd()) {
            tier.onChecked(checked, rechecked, resets);
            return false;
        }
        boolean sound = isSoundInStore(segment);
        long end = sound ? segment + segmentBytes : segment;
        // First looks free nothing, so a run of them is confirmed at its end.
        if (sound && (segment < dueEnd || end >= tier.storedEnd())) {
            parts.guard().confirm();
            parts.guard().setConfirmedEnd(Math.max(checked, end));
        }
        boolean mayGo = sound && segment < dueEnd && parts.scrub().pass(segment);
        tier.onChecked(sound ? Math.max(checked, end) : end, mayGo ? end : rechecked, resets);
        return sound;
    }

    private boolean lookAhead() {
        long segment = parts.headStart().next();
        if (segment < 0) {
            return false;
        }
        boolean sound = segment < segments.oldest() || (segment < tier.storedEnd() && isSoundInStore(segment));
        if (sound) {
            parts.guard().confirm();
        }
        parts.headStart().onLooked(segment, sound);
        return sound;
    }

    private boolean isSoundInStore(long segment) {
        Index index = cold.stored(segment);
        if (index == null) {
            // Uploaded to a bucket that has come back empty, this segment would pass for proof that it is the real one.
            parts.guard().confirm();
            tier.setStoredEnd(segment);
            return false;
        }
        Imprint ours = catalog.get(segment);
        if (ours == null
                ? !hasDigest(reader, segment, index.imprint().digest())
                : !index.imprint().equals(ours)) {
            parts.sealer().doubt(segment);
            if (ours != null) {
                tier.onFailure(otherHash(segment));
            }
            vouching.backOff();
            return false;
        }
        return true;
    }

    static String otherHash(long segment) {
        return Index.name(segment) + " has another hash than this node's segment; run `kestrel verify`";
    }

    /** Nodes that were wiped have no imprints from before their copies began, so there may be no peer to ask for one. */
    private boolean hasDigest(StreamReader from, long segment, Hash digest) {
        hasher.reset();
        for (long at = segment; at < segment + segmentBytes; at += stride.capacity()) {
            if (from.read(at, stride) != stride.capacity()) {
                return false;
            }
            hasher.add(stride, stride.capacity());
        }
        return hasher.finish().equals(digest);
    }

    /** A file that was set aside goes once the store has a sound copy of its segment. Otherwise the file is uploaded. */
    private boolean releaseSetAside() {
        String name = segments.aside().after(lastAside);
        if (name == null) {
            return false;
        }
        boolean isNewRound = name.compareTo(lastAside) <= 0;
        lastAside = isNewRound ? "" : name;
        if (isNewRound) {
            releasing.backOff();
            return false;
        }
        if (asideCheck.isOfOtherStream(name)) {
            return true;
        }
        long segment = SetAside.segmentOf(name);
        Imprint ours = catalog.get(segment);
        Index index = cold.index(segment);
        boolean isThere = cold.hasObject(index);
        if (isThere && ours != null && !ours.equals(index.imprint())) {
            parts.sealer().doubt(segment);
        } else if (isThere && packer.isIntact(index)) {
            if (asideCheck.mayGo(name)) {
                parts.guard().confirm();
                segments.aside().release(name);
            }
        } else if (segment < segments.oldest() && segment < parts.agreedEnd().getAsLong()) {
            if (ours == null) {
                parts.sealer().doubt(segment);
            } else if (!mayHaveExpired(segment)) {
                upload(name, ours, index);
            }
        }
        return true;
    }

    /** An old backup, or a node that was down, has what the store has since expired. Such a file stays aside until it goes for its age. */
    private boolean mayHaveExpired(long segment) {
        if (segment >= expiredEnd || node.nowNs() >= expiredDueNs) {
            long timeNs = parts.peers().majorityTimeByKnownRetentionsNs();
            if (timeNs == 0) {
                return true;
            }
            long first = cold.first();
            boolean isOld = first != Long.MAX_VALUE
                    && dates.beganBefore(first, timeNs - node.settings().retentionNs());
            expiredEnd = isOld ? first : Math.min(first, segments.expiry().end());
            expiredDueNs = node.nowNs() + MAX_REVIEW_GAP_NS;
        }
        return segment < expiredEnd;
    }

    /** The file may be short or damaged. A peer may yet upload that segment, and the store is not to blame. */
    private void upload(String aside, Imprint imprint, Index existing) {
        StreamReader file = new StreamReader(
                parts.terms(), segments.aside().shelf(aside), node.geometry(), ReadGate.OPEN, reader::commit);
        if (hasDigest(file, imprint.segment(), imprint.digest())) {
            packer.store(packer.pack(imprint, existing, file), () -> {});
            node.counters().increment(Counter.SEGMENTS_OFFLOADED);
        }
    }

    /** It races the repair from peers, and whichever comes first will do. */
    private boolean repair() {
        if (segments.damaged().isEmpty()) {
            return false;
        }
        int resets = segments.resets();
        // Files that are missing from the log's start are not worth fetching: a node that has lost the record of its
        // start would fetch the whole cold tier, only to recycle it.
        long firstWanted = Math.min(segments.firstFile(), parts.peers().oldest());
        Long next =
                firstWanted == Long.MAX_VALUE ? null : segments.damaged().ceiling(Math.max(repaired + 1, firstWanted));
        if (next == null || next + stride.capacity() > reader.commit()) {
            repaired = -1;
            repairing.backOff();
            return false;
        }
        long segment = node.geometry().segmentStart(next);
        Index index = cold.index(segment);
        repaired = index == null ? segment + segmentBytes - 1 : next;
        // The damage may be why this node has no imprint of its own.
        Imprint ours = catalog.get(segment);
        boolean trusted = index != null && (ours == null || ours.equals(index.imprint()));
        if (trusted && cold.read(next, stride) && reader.verifies(next, stride, stride.capacity())) {
            segments.repair(next, stride, resets);
        }
        return true;
    }

    private long windowBytes() {
        return (long) ColdTier.WINDOW_SEGMENTS * segmentBytes;
    }
}
