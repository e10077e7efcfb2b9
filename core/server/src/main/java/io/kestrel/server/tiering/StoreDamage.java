package io.kestrel.server.tiering;

import io.kestrel.log.Counter;
import io.kestrel.server.retention.ArchiveStatus.Span;
import io.kestrel.server.runtime.NodeContext;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of which this node knows that some store has no sound copy, and the reports of that. For any thread. */
final class StoreDamage {
    private static final Logger LOG = LoggerFactory.getLogger(StoreDamage.class);
    private static final int MAX_SEGMENTS = 1024;
    private static final long REPORT_GAP_NS = TimeUnit.MINUTES.toNanos(1);

    /** Most damage is mended sooner than this. And an object may seem lost just before a peer's word of its expiry arrives. */
    private static final long REPORT_AFTER_NS = TimeUnit.SECONDS.toNanos(3);

    private final NodeContext node;
    private final NavigableMap<Long, Finding> bySegment = new TreeMap<>();

    /** What the last process knew lies within this. Only its first and last segments are known one by one. */
    private Span inherited;

    private long errorDueNs = Long.MIN_VALUE;
    private long warningDueNs = Long.MIN_VALUE;

    private record Finding(String store, long atNs) {}

    StoreDamage(NodeContext node, Span inherited) {
        this.node = node;
        this.inherited = inherited;
        if (inherited.end() > 0) {
            onFound(inherited.from(), node.settings().cold().store());
            onFound(
                    inherited.end() - node.geometry().segmentBytes(),
                    node.settings().cold().store());
        }
    }

    /** Once there are too many, the middle ones are forgotten until the scrub comes round again. */
    synchronized void onFound(long segment, String store) {
        Finding earlier = bySegment.get(segment);
        bySegment.put(segment, new Finding(store, earlier == null ? node.nowNs() : earlier.atNs));
        if (bySegment.size() > MAX_SEGMENTS) {
            bySegment.remove(bySegment.higherKey(bySegment.firstKey()));
        }
    }

    synchronized void onMended(long segment, String store) {
        node.counters().increment(Counter.COLD_COPIES_MENDED);
        if (node.nowNs() >= warningDueNs) {
            warningDueNs = node.nowNs() + REPORT_GAP_NS;
            LOG.warn(
                    "The cold tier could not supply the segment at position {} from {}, so it has been uploaded again;"
                            + " kestrel_cold_copies_mended_total counts such uploads",
                    segment,
                    store);
        }
    }

    /** Every store has a sound copy. */
    synchronized void onSound(long segment) {
        bySegment.remove(segment);
    }

    synchronized boolean contains(long segment) {
        return bySegment.containsKey(segment);
    }

    /** Whether an earlier process of this node may have found that segment damaged. */
    synchronized boolean mayBeInherited(long segment) {
        return inherited.contains(segment);
    }

    /** The next damaged segment after that one, going round; -1 if there is none. */
    synchronized long after(long segment) {
        Long next = bySegment.higherKey(segment);
        return next != null ? next : bySegment.isEmpty() ? -1 : bySegment.firstKey();
    }

    /**
     * Forgets what has expired, reports the rest, and returns what the next process must inherit.
     *
     * @param oldest where this node's disk starts
     */
    synchronized Span review(long keptFrom, long oldest) {
        bySegment.headMap(keptFrom).clear();
        long nowNs = node.nowNs();
        long count = bySegment.isEmpty()
                ? 0
                : bySegment.values().stream()
                        .filter(finding -> nowNs - finding.atNs >= REPORT_AFTER_NS)
                        .count();
        node.counters().set(Counter.COLD_DAMAGED_SEGMENTS, count);
        if (count > 0 && nowNs >= errorDueNs) {
            errorDueNs = nowNs + REPORT_GAP_NS;
            LOG.error(
                    "The cold store {} has no sound copy of the segment at position {}, and this node has not been able to mend that"
                            + " ({} segments in all); see \"Damage in a cold store\" in docs/runbook.md",
                    bySegment.firstEntry().getValue().store,
                    bySegment.firstKey(),
                    count);
        }
        inherited = inherited.end() > oldest ? inherited : Span.NONE;
        if (bySegment.isEmpty()) {
            return inherited;
        }
        long start = inherited.end() > 0 ? Math.min(inherited.from(), bySegment.firstKey()) : bySegment.firstKey();
        return new Span(
                start,
                Math.max(inherited.end(), bySegment.lastKey() + node.geometry().segmentBytes()));
    }
}
