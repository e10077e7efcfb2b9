package io.kestrel.server.tiering;

import io.kestrel.archive.Bookmark;
import io.kestrel.archive.Segments;
import io.kestrel.server.Context;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much longer than its {@code retention} this node would keep the stream, as expiry cannot be undone.
 * It belongs to the housekeeping thread.
 *
 * <p>A retention that has been shortened takes effect only once the node has run with it for an hour, in case it is a mistake.
 *
 * <p>While a node is down, one slow clock can hold the timestamps back, and messages then look older than they are. The node
 * notes the most by which new messages' stamps have trailed its own clock, and every node allows for that until those messages have gone.
 * That lag is never more than the time for which a peer has been silent or the stamps have stood still,
 * so a clock that is far ahead cannot stop expiry.
 */
public final class ExpiryDelay {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryDelay.class);
    private static final long GRACE_NS = TimeUnit.HOURS.toNanos(1);
    /** A smaller lag may only be the time between two looks. The record is also kept this closely. */
    private static final long TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int RETENTION = 0;
    private static final int LAG = 1;
    private static final int LAGGED_AT = 2;

    private final Context node;
    private final PeerArchives peers;
    private final Bookmark record;
    private final long graceEndNs;

    private long retentionNs;
    private long lagNs;
    /** By the wall clock: when a lag was last seen. */
    private long laggedAtNs;

    private long allAnsweredNs;
    private long lastStampNs = -1;
    private long stampMovedNs;
    private long lastFrozenNs;
    private long lastCommit = Long.MAX_VALUE;

    public ExpiryDelay(Context node, PeerArchives peers, Segments segments) {
        this.node = node;
        this.peers = peers;
        this.record = segments.bookmark("retention", 3, node.host().memory());
        long wantedNs = node.settings().retentionNs();
        this.retentionNs = Math.max(wantedNs, record.get(RETENTION));
        this.lagNs = record.get(LAG);
        this.laggedAtNs = record.get(LAGGED_AT);
        this.allAnsweredNs = node.nowNs() - lagNs;
        long graceNs = Math.min(GRACE_NS, retentionNs - wantedNs);
        this.graceEndNs = node.nowNs() + graceNs;
        if (graceNs > 0) {
            LOG.warn(
                    "retention has been shortened from {} s to {} s; this node keeps to the old one for {} s, in case that is a mistake",
                    TimeUnit.NANOSECONDS.toSeconds(retentionNs),
                    TimeUnit.NANOSECONDS.toSeconds(wantedNs),
                    TimeUnit.NANOSECONDS.toSeconds(graceNs));
        }
        review(false, 0, 0);
    }

    /**
     * To be called several times a second.
     *
     * @param isCurrent whether the node is level with a leader, so that what it has just committed is new
     * @param stampNs the timestamp of the log's last batch
     */
    public void review(boolean isCurrent, long commit, long stampNs) {
        long nowNs = node.nowNs();
        long wallNs = node.host().wallClock().nanoTime();
        retentionNs = nowNs >= graceEndNs ? node.settings().retentionNs() : retentionNs;
        allAnsweredNs = peers.allAnswer() ? nowNs : allAnsweredNs;
        stampMovedNs = stampNs != lastStampNs ? nowNs : stampMovedNs;
        lastStampNs = stampNs;
        long seenNs = 0;
        if (isCurrent && commit > lastCommit) {
            // Seen twice, as the stamp may be read a moment before that of the first batch after a quiet time.
            long frozenNs = Math.min(lastFrozenNs, nowNs - stampMovedNs);
            lastFrozenNs = nowNs - stampMovedNs;
            seenNs = Math.min(wallNs - stampNs, Math.max(Math.max(nowNs - allAnsweredNs, frozenNs), lagNs));
        }
        lastCommit = isCurrent ? commit : Long.MAX_VALUE;
        if (seenNs > TOLERANCE_NS) {
            lagNs = Math.max(lagNs, seenNs);
            laggedAtNs = wallNs;
        } else if (wallNs - laggedAtNs - TOLERANCE_NS > retentionNs) {
            lagNs = 0;
        }
        peers.onDelays(retentionNs - node.settings().retentionNs(), lagNs == 0 ? 0 : lagNs + TOLERANCE_NS);
        if (retentionNs != record.get(RETENTION)
                || Math.abs(lagNs - record.get(LAG)) > TOLERANCE_NS
                || laggedAtNs - record.get(LAGGED_AT) > TOLERANCE_NS) {
            record.save(retentionNs, lagNs, laggedAtNs);
        }
    }
}
