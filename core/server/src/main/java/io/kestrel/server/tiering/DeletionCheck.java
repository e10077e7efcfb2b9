package io.kestrel.server.tiering;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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

    private final ColdJob job;

    /** The heads of this log's chain, by the position that each reaches. */
    private final NavigableMap<Long, Hash> heads = new TreeMap<>();

    private int linksLeft;

    DeletionCheck(ColdJob job) {
        this.job = job;
    }

    /** Whether the last check was cut short, and can go on at once. */
    boolean takeIsUnfinished() {
        boolean isUnfinished = linksLeft < 0;
        linksLeft = 0;
        return isUnfinished;
    }

    /** Whether what every store now has under those sorted names is of this log. If not, it warns. */
    boolean passes(List<String> due) {
        List<Long> segments = due.stream().map(Index::segmentOf).distinct().toList();
        long first = segments.getFirst();
        heads.headMap(first).clear();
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
                job.parts.digester.doubt(at - job.segmentBytes);
                job.warnOfHold(
                        Index.stem(end - job.segmentBytes),
                        "no seal ties it to this log, as " + Index.name(at - job.segmentBytes) + " is missing or a"
                                + " fork's; put that back, or move aside the objects before it once they have expired");
                return null;
            }
            heads.put(link.segment(), link.previous());
            if (at > end + job.node.geometry().bytesOf(MILESTONE_LINKS)
                    && at / job.segmentBytes % MILESTONE_LINKS != 0) {
                heads.remove(at);
            }
        }
        return heads.get(end);
    }

    private SegmentDigest linkTo(long segment, Hash head) {
        SegmentDigest link = job.catalog.get(segment);
        for (var stores = job.cold.copies().iterator();
                link == null || !link.head().equals(head); ) {
            if (!stores.hasNext()) {
                return null;
            }
            linksLeft -= 100;
            link = sealIn(stores.next(), segment);
        }
        return link;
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
