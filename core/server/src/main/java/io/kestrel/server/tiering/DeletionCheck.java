package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreReader;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Shows that the objects which are due to expire are of the present log. An order and an age each name only a position, and a
 * fork has other messages there, of which the store may hold the last copy.
 *
 * <p>Each seal covers the one before, so one {@link SealPoll} decides for a whole run of chained indexes. It belongs to one thread.
 */
final class DeletionCheck {
    /** Several rounds of accounts. */
    private static final long POLL_NS = TimeUnit.SECONDS.toNanos(3);

    /** A mount may come to show another store, so the indexes are then read again. */
    private static final long PROOF_LASTS_NS = TimeUnit.MINUTES.toNanos(1);

    private final ColdJob job;
    private final SealPoll poll;

    /** Empty unless a poll is open. */
    private Set<SegmentDigest> polled = Set.of();

    private long runEnd;
    private long pollEndsNs;
    private long proofEndsNs = Long.MIN_VALUE;
    private long nextPollNs = Long.MIN_VALUE;
    private boolean isOpposed;

    DeletionCheck(ColdJob job) {
        this.job = job;
        this.poll = job.parts.sealPoll;
    }

    /** The first few of those segments, as far as they have been shown to be of this log. If none has, the voters are asked. */
    List<Long> proven(List<Long> due) {
        if (!due.isEmpty() && !isProven(due.getFirst()) && polled.isEmpty() && job.node.nowNs() >= nextPollNs) {
            open(due);
            boolean _ = advance();
        }
        return due.stream().filter(this::isProven).toList();
    }

    /** Returns whether a poll has just ended. It does not call the store. */
    boolean advance() {
        long nowNs = job.node.nowNs();
        if (polled.isEmpty()) {
            return false;
        }
        boolean hasPassed = poll.hasPassed(nowNs >= pollEndsNs);
        if (!hasPassed && nowNs < pollEndsNs) {
            polled.forEach(seal -> job.parts.digester.doubt(seal.segment()));
            return false;
        }
        polled = Set.of();
        isOpposed = !hasPassed && poll.isOpposed();
        proofEndsNs = hasPassed ? nowNs + PROOF_LASTS_NS : Long.MIN_VALUE;
        nextPollNs = isOpposed ? nowNs + ColdExpiry.MAX_REVIEW_GAP_NS : nowNs;
        return true;
    }

    /** Whether the last poll failed, and some voter had another seal. */
    boolean isOpposed() {
        return isOpposed;
    }

    private boolean isProven(long segment) {
        return segment < runEnd && job.node.nowNs() < proofEndsNs;
    }

    private void open(List<Long> due) {
        proofEndsNs = Long.MIN_VALUE;
        runEnd = Long.MAX_VALUE;
        Set<SegmentDigest> seals = new LinkedHashSet<>();
        // Age takes a steady flow of segments, whose indexes this process may have read already. An order is rare, and
        // relies on nothing.
        boolean isKnownChain = !isOpposed
                && due.getFirst() >= job.parts.expiryRule.orderedEnd()
                && job.parts.found.covers(due.getFirst(), due.getLast(), job.segments.resets());
        List<Long> unread = isKnownChain ? List.of(due.getLast()) : due;
        job.cold.copies().forEach(store -> endOfChain(store, unread).ifPresent(seals::add));
        runEnd = Math.min(
                runEnd, seals.stream().mapToLong(SegmentDigest::end).max().orElse(0));
        poll.open(seals);
        seals.forEach(seal -> poll.onAnswer(job.node.slot(), seal.segment(), job.catalog.get(seal.segment())));
        polled = seals;
        pollEndsNs = job.node.nowNs() + POLL_NS;
    }

    /** The run ends where that store's chain breaks. A segment without an intact index is of no use, and goes with the next one. */
    private Optional<SegmentDigest> endOfChain(StoreReader store, List<Long> due) {
        SegmentDigest last = null;
        for (int i = 0; i < due.size() && due.get(i) < runEnd; i++) {
            Index index = readTwice(store, due.get(i));
            if (index != null && last != null && !index.imprint().previous().equals(last.head())) {
                runEnd = last.end();
            } else if (index != null) {
                last = index.imprint();
            }
        }
        return Optional.ofNullable(last);
    }

    /** As in the scrub, an index counts as damaged if it twice cannot be read, though its store answers a listing each time. */
    private static Index readTwice(StoreReader store, long segment) {
        for (int attempt = 0; attempt < 2; attempt++) {
            try {
                return store.index(segment);
            } catch (UncheckedIOException _) {
                store.store().list(1);
            }
        }
        return null;
    }
}
