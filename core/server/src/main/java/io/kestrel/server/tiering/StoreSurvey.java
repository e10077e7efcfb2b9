package io.kestrel.server.tiering;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Pages through the stores' listings, and has the scrub look at each segment that one of them lacks. That finds a lost object long
 * before the scrub's round would, and fills a store that has been added to the list. Only the holder of the upload lease surveys,
 * so that each segment is copied once. It belongs to one thread.
 */
final class StoreSurvey extends ColdJob {
    /** With two names for each segment, 10 million segments take 14 hours. */
    private static final int NAMES_PER_PAGE = ScrubSchedule.MAX_WANTED;

    private static final long PAGE_GAP_NS = TimeUnit.SECONDS.toNanos(10);

    private long position;
    private long pageDueNs = Long.MIN_VALUE;

    /** The claim under which this pass began, and whether the pass has found a segment to copy. */
    private long claim;

    private boolean hasFoundLack;

    StoreSurvey(ColdServices parts, Network network) {
        super(parts, network);
    }

    /**  Failures are left to the rest of the cold tier's upkeep to report. */
    @Override
    boolean step() {
        StoreIdentity identity = guard.identity();
        if (identity != null && identity.claim() != claim) {
            claim = identity.claim();
            position = 0;
            pageDueNs = node.nowNs();
        }
        if (node.nowNs() < pageDueNs
                || !parts.lease.mayUpload()
                || tier.stillOwedFrom() < 0
                || parts.schedule.hasWanted()) {
            return false;
        }
        long end = tier.storedEnd();
        position = position < end ? position : 0;
        hasFoundLack &= position > 0;
        long from = Math.max(position, parts.keptFrom());
        if (from >= end) {
            if (end >= 0) {
                tier.onSurveyed(claim, end);
            }
            return false;
        }
        pageDueNs = node.nowNs() + PAGE_GAP_NS;
        try {
            long reached = surveyPage(from, Math.min(end, from + (long) NAMES_PER_PAGE * segmentBytes));
            position = reached < end ? reached : 0;
            if (position == 0 && !hasFoundLack) {
                tier.onSurveyed(claim, end);
            }
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    /** Whether the store lists every segment of that range. For any thread. */
    static boolean listsAll(Store store, long from, long end, int segmentBytes) {
        Set<Long> page = Set.of();
        for (long segment = from; segment < end; segment += segmentBytes) {
            page = page.contains(segment) ? page : wholeSegments(store.list(Index.stem(segment), NAMES_PER_PAGE));
            if (!page.contains(segment)) {
                return false;
            }
        }
        return true;
    }

    /** Returns how far it got. */
    private long surveyPage(long from, long limit) {
        long end = limit;
        List<Set<Long>> listed = new ArrayList<>();
        for (Store store : cold.store().copies()) {
            List<String> names = store.list(Index.stem(from), NAMES_PER_PAGE);
            long last = names.size() < NAMES_PER_PAGE ? -1 : Index.segmentOf(names.getLast());
            end = last < 0 ? end : Math.clamp(last, from + segmentBytes, end);
            listed.add(wholeSegments(names));
        }
        boolean isInHole = false;
        for (long at = from; at < end; at += segmentBytes) {
            long segment = at;
            long copies = listed.stream()
                    .filter(segments -> segments.contains(segment))
                    .count();
            // Nothing can mend what no store and no disk has, so one segment of such a hole is enough to report it.
            boolean canBeCopied = copies > 0 || segment >= segments.oldest() || peers.anyHas(segment);
            if (copies < listed.size() && (canBeCopied || !isInHole)) {
                parts.schedule.want(segment);
                hasFoundLack |= canBeCopied;
            }
            isInHole = copies == 0;
        }
        return end;
    }

    private static Set<Long> wholeSegments(List<String> names) {
        Set<Long> indexes = new HashSet<>();
        Set<Long> objects = new HashSet<>();
        for (String name : names) {
            if (name.endsWith(Index.OBJECT_SUFFIX)) {
                objects.add(Index.segmentOf(name));
            } else if (Index.isName(name)) {
                indexes.add(Index.segmentOf(name));
            }
        }
        indexes.retainAll(objects);
        return indexes;
    }
}
