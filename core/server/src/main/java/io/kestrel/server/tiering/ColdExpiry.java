package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes from the cold tier what is too old, or what an operator has ordered to expire. It has a thread of its own, so that recycling never waits for a deletion. */
final class ColdExpiry extends ColdJob {
    static final long MAX_REVIEW_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(ColdExpiry.class);
    private static final int NAMES_PER_SWEEP = 512;
    private static final int NAMES_PER_BATCH = 128;

    private final SegmentAges ages;
    private final List<StoredExpiry> stored;

    private final ColdStart start;
    private DeletionCheck check = new DeletionCheck(this);

    private long reviewDueNs = Long.MIN_VALUE;
    private long reviewedExpiry;
    private long reviewedOrder;
    private long reviewedHistory;
    private int reviewedResets;
    private long reviewedOnPeers;
    private boolean hasDeleted;

    /** Up to this name, no object before a gap was locked when the store was asked. */
    private String lastUnlocked = "";

    private String lastLocked = "";

    ColdExpiry(ColdServices parts, Network network) {
        super(parts, network);
        this.ages = newAges(cold);
        this.start = new ColdStart(parts, network);
        this.stored = StoredExpiry.ofEachStore(this, ages);
    }

    /** The disk's start is read first: all before it was in the store by then. */
    @Override
    boolean step() {
        long expired = segments.expiry().recordedEnd();
        long ordered = parts.expiryRule.orderedEnd();
        long history = parts.expiryRule.history();
        int resets = segments.resets();
        long onPeers = peers.keptFrom(tier.start());
        if (!tier.takeDoubt()
                && Math.min(onPeers, tier.start()) == Math.min(reviewedOnPeers, tier.start())
                && expired == reviewedExpiry
                && ordered == reviewedOrder
                && history == reviewedHistory
                && resets == reviewedResets
                && node.nowNs() < reviewDueNs) {
            return false;
        }
        reviewedExpiry = expired;
        reviewedOrder = ordered;
        if (history != reviewedHistory) {
            start.onNewHistory();
        }
        if (history != reviewedHistory || resets != reviewedResets) {
            check = new DeletionCheck(this);
            lastUnlocked = "";
        }
        reviewedHistory = history;
        reviewedResets = resets;
        long oldest = segments.oldest();
        reviewedOnPeers = onPeers;
        List<String> names = oldestNames();
        long first = ColdReader.firstIn(names);

        for (StoredExpiry copy : stored) {
            copy.explainStart(first);
            start.passInherited(first, copy.end());
        }
        start.review(first, oldest);
        parts.start.onStoreListed(onPeers);
        tier.setStillOwedFrom(stillOwedFrom(names, first));
        long limit = Math.min(oldest, peers.oldestOnVoters());
        check.beginRound();
        String unlockedBefore = lastUnlocked;
        guard.runPinned(
                () -> hasDeleted = first < limit && (expire(names, limit, oldest) || expireAfterGap(limit, oldest)));
        // A lock may be set at any time, so the answers about locks are good for one sweep only.
        lastUnlocked = hasDeleted ? "" : lastUnlocked;
        if (first != Long.MAX_VALUE && node.isVoter()) {
            // The store may have been full at the deletion, or been set up after something had expired.
            stored.forEach(copy -> copy.extendTo(Math.min(segments.expiry().end(), first)));
        }
        if (!hasDeleted) {
            long keptFrom = Math.min(first, oldest);
            long servedFrom = Math.max(keptFrom, tier.start());
            // Whoever deleted may have had a majority for the retention, which this node now lacks.
            boolean isAged = ages.mayExpireBefore(servedFrom)
                    || cold.copies().stream().anyMatch(copy -> copy.recordedAgedEnd() >= servedFrom);
            parts.start.setColdAgedEnd(isAged ? servedFrom : 0);
            tier.setSecondSegmentStart(ages.startOf(keptFrom + segmentBytes));
        }
        long gapNs = Math.min(MAX_REVIEW_GAP_NS, node.settings().retentionNs() / 4);
        boolean goesOn = check.isUnfinished() || hasDeleted || !lastUnlocked.equals(unlockedBefore);
        reviewDueNs =
                goesOn ? Long.MIN_VALUE : node.nowNs() + (check.awaitsPeers() ? Math.min(gapNs, retryNs(node)) : gapNs);
        return goesOn;
    }

    /** See {@link io.kestrel.archive.cold.ColdTier#stillOwedFrom}. */
    private long stillOwedFrom(List<String> names, long first) {
        long recorded = segments.expiry().end();
        if (first >= recorded || ages.mayExpireBefore(recorded)) {
            return Long.MAX_VALUE;
        }
        List<Long> indexed = indexedBefore(recorded, names);
        int old = countTooOld(indexed);
        long young = old < indexed.size() ? indexed.get(old) : cold.nextListed(indexed.getLast() + 1);
        return young < 0 ? Long.MAX_VALUE : Math.max(young, tier.start());
    }

    private static List<Long> indexedBefore(long limit, List<String> names) {
        return names.stream()
                .filter(Index::isName)
                .map(Index::segmentOf)
                .filter(segment -> segment < limit)
                .toList();
    }

    /** The node that uploads also deletes: oldest first, and only once the expiry is on record. What has no index goes when a later index is too old. */
    private boolean expire(List<String> names, long limit, long oldest) {
        if (!parts.lease.mayUpload()) {
            return false;
        }
        List<Long> indexed = indexedBefore(limit, names);
        List<Long> old = indexed.subList(0, countTooOld(indexed));
        if (!old.isEmpty()) {
            segments.expiry().extendTo(old.getLast() + segmentBytes);
        }
        List<Long> recorded =
                old.stream().filter(segment -> segment < reviewedExpiry).toList();
        int count = recorded.isEmpty() ? 0 : names.indexOf(Index.name(recorded.getLast())) + 1;
        for (int from = 0, to; from < count; from = to) {
            to = Math.min(count, from + NAMES_PER_BATCH);
            // A batch ends with an index, so that the store sees all of a segment's objects together.
            while (!Index.isName(names.get(to - 1))) {
                to++;
            }
            if (!check.passes(names.subList(from, to))) {
                return false;
            }
            stored.forEach(copy -> copy.extendTo(reviewedExpiry));
            if (!parts.lease.mayUpload() || !delete(names.subList(from, to))) {
                return false;
            }
            if (to < count) {
                start.review(ColdReader.firstIn(names.subList(to, count)), oldest);
            }
        }
        return count > 0;
    }

    /** What precedes a gap in the chain of seals must stay, but holds up what follows the gap only if it is locked. */
    private boolean expireAfterGap(long limit, long oldest) {
        long from = check.provableFrom();
        if (from < 0 || from >= limit) {
            return false;
        }
        List<String> names = cold.store().list(Index.stem(from), NAMES_PER_SWEEP).stream()
                .filter(name -> Index.segmentOf(name) >= from)
                .toList();
        return parts.lease.mayUpload()
                && countTooOld(indexedBefore(limit, names)) > 0
                && isUnlockedBefore(from)
                && expire(names, limit, oldest);
    }

    /** No deletion meets the locks before a gap, so they are asked for, a batch in each step. Returns whether all have been, and none was found. */
    private boolean isUnlockedBefore(long gapEnd) {
        List<String> names = cold.store().list(lastUnlocked, NAMES_PER_BATCH).stream()
                .takeWhile(name -> name.compareTo(Index.stem(gapEnd)) < 0)
                .toList();
        for (String name : names) {
            try {
                cold.store().requireUnlocked(name);
            } catch (UncheckedIOException e) {
                // The warning of the gap would always crowd out one by warnOfHold.
                if (!name.equals(lastLocked)) {
                    LOG.warn("{} stays in the cold tier, with all that follows it: {}", name, e.getMessage());
                }
                lastLocked = name;
                return false;
            }
            lastUnlocked = name;
        }
        return names.size() < NAMES_PER_BATCH;
    }

    /**
     * How many of those segments may expire; the last of them has an intact index. Age falls along the stream, so this is a binary
     * search. It tries both ends first: usually nothing is due, and with a backlog everything is.
     */
    private int countTooOld(List<Long> indexed) {
        int old = 0;
        int young = indexed.size();
        for (int probe = 0; old < young; probe = probe == 0 ? young - 1 : (old + young) / 2) {
            if (ages.mayExpireBefore(indexed.get(probe) + segmentBytes)) {
                old = probe + 1;
            } else {
                young = probe;
            }
        }
        while (old > 0 && cold.index(indexed.get(old - 1)) == null) {
            old--;
        }
        return old;
    }

    /**
     * Returns whether all have gone. After a failure it goes segment by segment, to find the one that is refused and to bring
     * every store of a list up to it. So it does while a store is too full for its record of expiry, which follows as soon as it fits.
     */
    private boolean delete(List<String> batch) {
        try {
            if (stored.stream().allMatch(copy -> copy.end() >= reviewedExpiry)) {
                cold.store().deleteInOrder(batch);
                return true;
            }
        } catch (UncheckedIOException e) {
            LOG.debug("A batch of deletions has failed: {}", e.getMessage());
        }
        return batch.stream()
                .collect(Collectors.groupingBy(Index::segmentOf, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .allMatch(this::deleteSegment);
    }

    /**
     * An object that the store will not delete, as under a legal hold, is no outage. What follows it stays too, as readers
     * and audits take the first object for the start of the stream, and a gap after that for a loss.
     */
    private boolean deleteSegment(List<String> names) {
        stored.forEach(copy -> copy.extendTo(reviewedExpiry));
        try {
            cold.store().deleteInOrder(names);
            stored.forEach(copy -> copy.extendTo(reviewedExpiry));
            return true;
        } catch (UncheckedIOException e) {
            warnOfHold(names.getFirst(), e.getMessage());
            return false;
        }
    }

    private List<String> oldestNames() {
        try {
            List<String> names = cold.oldestNames(NAMES_PER_SWEEP);
            parts.lease.onListing(true);
            return names;
        } catch (UncheckedIOException e) {
            parts.lease.onListing(false);
            start.reviewWithinReach();
            throw e;
        }
    }
}
