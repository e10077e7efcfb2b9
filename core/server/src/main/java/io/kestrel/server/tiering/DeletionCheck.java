package io.kestrel.server.tiering;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Shows that the objects which are due to expire are of the present log. An order and an age each name only a position, and a
 * fork has other messages there, of which the store may hold the last copy.
 *
 * <p>The proof is the hash chain, followed back from the latest seal that a majority shares with this node. So a link may come from
 * anywhere, and nobody's word for an old seal counts: a node keeps those of a log that it has set aside. It is for one log, and one thread.
 */
final class DeletionCheck {
    /** A walk remembers every such link, and as many before its goal. */
    private static final int MILESTONE_LINKS = 256;

    /** A walk pauses after so many links, for the thread's other work. A call to a store counts as a hundred. */
    private static final int LINKS_PER_STEP = 50_000;

    /** At a gap, so many seals are asked of the peers at once. */
    private static final int SEALS_ASKED_AHEAD = 128;

    /** The peers answer for that many within half this time. */
    private static final long PEERS_PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

    /** The longest run of segments without an index whose seals are made again from their objects. */
    private static final int MAX_REMADE_LINKS = 256;

    private static final int NAMES_OF_A_SEGMENT = 8;
    private static final long NO_GAP = -1;

    private final ColdJob job;

    /** The heads of this log's chain, by the position that each reaches. */
    private final NavigableMap<Long, Hash> heads = new TreeMap<>();

    /** By name, the digests of objects that have no index. */
    private final Map<String, Hash> digests = new HashMap<>();

    private int linksLeft;

    /** The chain reaches back to here, and has got no further since that time. */
    private long gapEnd = NO_GAP;

    private long gapSinceNs;
    private boolean hasMetGap;

    DeletionCheck(ColdJob job) {
        this.job = job;
    }

    /** Forgets how the last check ended. */
    void beginRound() {
        linksLeft = 0;
        hasMetGap = false;
    }

    /** Whether this round's check ended at a gap whose seals the peers may be about to supply. */
    boolean awaitsPeers() {
        return hasMetGap && job.node.nowNs() - gapSinceNs < PEERS_PATIENCE_NS;
    }

    /** If this round's check ended at a gap that nobody can close, where what can still be proved begins; or else a negative. */
    long provableFrom() {
        return hasMetGap && !awaitsPeers() ? gapEnd : NO_GAP;
    }

    /** Whether the last check was cut short, and can go on at once. */
    boolean isUnfinished() {
        return linksLeft < 0;
    }

    /** Whether what every store now has under those sorted names is of this log. If not, it warns. */
    boolean passes(List<String> due) {
        List<Long> segments = due.stream().map(Index::segmentOf).distinct().toList();
        long first = segments.getFirst();
        heads.headMap(first).keySet().removeIf(at -> at != gapEnd);
        linksLeft = LINKS_PER_STEP;
        for (StoreReader store : job.cold.copies()) {
            Map<Long, List<String>> listed = store.store().list(Index.stem(first), 2 * due.size()).stream()
                    .filter(name -> name.endsWith(Index.OBJECT_SUFFIX))
                    .collect(Collectors.groupingBy(Index::segmentOf));
            for (long segment : segments) {
                if (!isOfLog(store, segment, listed.getOrDefault(segment, List.of()))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** An object's name has a tag of its seal. An earlier release's has none, so its index is read; without one, nothing can read it. */
    private boolean isOfLog(StoreReader store, long segment, List<String> objects) {
        int[] tags = objects.stream().mapToInt(Index::tagIn).filter(t -> t > 0).toArray();
        SegmentDigest seal = tags.length > 0 && tags.length == objects.size() ? null : sealIn(store, segment);
        if (tags.length == 0 && seal == null) {
            return true;
        }
        Hash head = headAt(segment + job.segmentBytes);
        if (head == null) {
            return false;
        }
        boolean isOurs = Arrays.stream(tags).allMatch(tag -> tag == Index.tagOf(head))
                && (seal == null || seal.head().equals(head));
        if (!isOurs) {
            job.warnOfHold(
                    Index.stem(segment),
                    "the nodes have another hash for it, so the store may hold the true stream and the nodes a fork;"
                            + " run `kestrel verify`, and if the nodes are right, move its objects aside");
        }
        return isOurs;
    }

    /** Null if the walk has yet to get there, or cannot. */
    private Hash headAt(long end) {
        long agreed = job.parts.agreedEnd();
        if (heads.ceilingKey(end) == null && agreed >= Math.max(end, job.segments.oldest())) {
            SegmentDigest latest = job.ownSeal(agreed - job.segmentBytes);
            heads.compute(agreed, (_, _) -> latest == null ? null : latest.head());
        }
        for (Long at; (at = heads.ceilingKey(end)) != null && at > end && --linksLeft >= 0; ) {
            SegmentDigest link = linkTo(at - job.segmentBytes, heads.get(at));
            if (link == null) {
                onGap(at, end);
                return null;
            }
            gapEnd = at == gapEnd ? NO_GAP : gapEnd;
            heads.put(link.segment(), link.previous());
            if (at > end + job.node.geometry().bytesOf(MILESTONE_LINKS)
                    && at / job.segmentBytes % MILESTONE_LINKS != 0) {
                heads.remove(at);
            }
        }
        return heads.get(end);
    }

    private void onGap(long at, long goal) {
        hasMetGap = true;
        linksLeft = 0;
        if (at > gapEnd) {
            gapEnd = at;
            gapSinceNs = job.node.nowNs();
        }
        long missing = at - job.segmentBytes;
        job.parts.digester.doubt(missing);
        job.node
                .geometry()
                .segments(Math.max(goal, at - job.node.geometry().bytesOf(SEALS_ASKED_AHEAD)), missing)
                .filter(segment -> job.catalog.get(segment) == null)
                .forEach(job.parts.digester::doubt);
        if (!awaitsPeers()) {
            job.warnOfHold(
                    Index.stem(goal - job.segmentBytes),
                    "no seal ties it to this log, as " + Index.name(missing) + " is missing or a"
                            + " fork's; put that back, or move aside the objects before it once they have expired");
        }
    }

    private SegmentDigest linkTo(long segment, Hash head) {
        SegmentDigest link = job.catalog.get(segment);
        for (var stores = job.cold.copies().iterator();
                link == null || !link.head().equals(head); ) {
            if (!stores.hasNext()) {
                link = remakeSeal(segment, MAX_REMADE_LINKS);
                return link != null && link.head().equals(head) ? link : null;
            }
            linksLeft -= 100;
            link = sealIn(stores.next(), segment);
        }
        return link;
    }

    /**
     * The seal that the segment's object and the seal before it make; null if either cannot be had. No link is skipped by this, as the
     * result counts only if it has the head that the chain demands.
     */
    private SegmentDigest remakeSeal(long segment, int linksAllowed) {
        Hash digest = linksAllowed == 0 ? null : digestOfObject(segment);
        if (digest == null) {
            return null;
        }
        long end = segment + job.segmentBytes;
        if (segment == 0) {
            return new SegmentDigest(segment, end, Hash.ORIGIN, digest);
        }
        SegmentDigest before = job.cold.copies().stream()
                .map(store -> sealIn(store, segment - job.segmentBytes))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> remakeSeal(segment - job.segmentBytes, linksAllowed - 1));
        return before == null ? null : new SegmentDigest(segment, end, before.head(), digest);
    }

    private Hash digestOfObject(long segment) {
        if (digests.size() > 2 * MAX_REMADE_LINKS) {
            digests.clear();
        }
        for (StoreReader store : job.cold.copies()) {
            linksLeft -= 100;
            for (String name : store.store().list(Index.stem(segment), NAMES_OF_A_SEGMENT)) {
                boolean isObject = Index.segmentOf(name) == segment && name.endsWith(Index.OBJECT_SUFFIX);
                if (isObject && digests.computeIfAbsent(name, store::digestOf) != null) {
                    return digests.get(name);
                }
            }
        }
        return null;
    }

    /** As in the scrub, an index counts as damaged if it twice cannot be read, though its store answers a listing each time. */
    private static SegmentDigest sealIn(StoreReader store, long segment) {
        for (int attempt = 0; attempt < 2; attempt++) {
            try {
                Index index = store.index(segment);
                return index == null ? null : index.imprint();
            } catch (UncheckedIOException _) {
                store.store().list(1);
            }
        }
        return null;
    }
}
