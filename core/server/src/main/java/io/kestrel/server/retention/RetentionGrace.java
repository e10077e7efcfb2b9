package io.kestrel.server.retention;

import io.kestrel.archive.Disk;
import io.kestrel.archive.HintFile;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Segments;
import io.kestrel.log.Counter;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expiry cannot be undone, so a node keeps to its earlier {@code retention} until it has run with a shorter one for an hour.
 * A node with no record of the earlier one takes it for infinite. The grace ends sooner if a majority expires by the shorter
 * retention anyway, or if the operator confirms it. It belongs to the housekeeping thread.
 */
public final class RetentionGrace {
    /** The operator puts a file of this name in the data folder. It counts for one start. */
    public static final String CONFIRMATION = "retention.confirmed";

    private static final Logger LOG = LoggerFactory.getLogger(RetentionGrace.class);
    private static final long GRACE_NS = TimeUnit.HOURS.toNanos(1);

    /** The retention that is in force, in nanoseconds. */
    private static final RecordType<Long> RETENTION = RecordType.ofLong("retention");

    private final NodeContext node;
    private final MajorityRetention majority;
    private final HintFile<Long> record;
    private final long wantedNs;
    private final long endNs;

    private long retentionNs;

    /** @param isFounding the node starts a new stream, and so has no earlier retention */
    public RetentionGrace(NodeContext node, MajorityRetention majority, Segments segments, boolean isFounding) {
        Disk disk = segments.smallFiles().disk();
        this.node = node;
        this.majority = majority;
        this.record = segments.hintFile(RETENTION);
        this.wantedNs = node.settings().retentionNs();
        boolean isConfirmed = disk.has(CONFIRMATION);
        if (isConfirmed) {
            disk.delete(CONFIRMATION);
            disk.syncFolder();
        }
        long earlierNs = record.get() > 0 ? record.get() : Long.MAX_VALUE;
        this.retentionNs = isFounding || isConfirmed ? wantedNs : Math.max(wantedNs, earlierNs);
        long graceNs = Math.min(GRACE_NS, retentionNs - wantedNs);
        this.endNs = node.nowNs() + graceNs;
        if (graceNs > 0) {
            LOG.warn(
                    "retention is {} s, and {}; in case that is a mistake, this node does not act on it for {} s,"
                            + " unless a majority does",
                    TimeUnit.NANOSECONDS.toSeconds(wantedNs),
                    record.get() > 0
                            ? "has been shortened from " + TimeUnit.NANOSECONDS.toSeconds(earlierNs) + " s"
                            : "this folder has no record of what it was",
                    TimeUnit.NANOSECONDS.toSeconds(graceNs));
        }
        review();
    }

    public void review() {
        if (retentionNs > wantedNs && (node.nowNs() >= endNs || majority.majorityNs() <= wantedNs)) {
            retentionNs = wantedNs;
        }
        majority.setOwn(retentionNs);
        node.counters().set(Counter.RETENTION_NS, record.get() > 0 ? retentionNs : wantedNs);
        if (retentionNs == wantedNs && wantedNs != record.get()) {
            record.save(wantedNs);
        }
    }
}
