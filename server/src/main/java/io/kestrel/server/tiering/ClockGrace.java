package io.kestrel.server.tiering;

import io.kestrel.archive.Bookmark;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.server.Context;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One bad time server can step every node's clock ahead at once, so expiry does not follow such a step: it goes on by the
 * monotonic clock. That ends when the clock is set back, when the operator confirms it, or after a whole retention, by when
 * all that was dated before the step is too old in any case. A step back is followed, so the step that undoes it is doubted like
 * any other: dates stood still meanwhile. It belongs to the housekeeping thread.
 */
public final class ClockGrace {
    /** The operator puts a file of this name in the data folder. It is deleted within a second, needed or not. */
    public static final String CONFIRMATION = "clock.confirmed";

    private static final Logger LOG = LoggerFactory.getLogger(ClockGrace.class);

    /** A smaller step is followed. */
    private static final long TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long LOOK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The words of the record: {@link #stepNs} and {@link #sinceNs}. */
    private static final int STEP = 0;

    private static final int SINCE = 1;

    private final Context node;
    private final PeerArchives peers;
    private final Disk disk;
    private final Bookmark record;

    /** The wall clock less the monotonic one, as of the last step either way. */
    private long offsetNs;

    /** How far the wall clock is ahead of the time that is believed. */
    private long stepNs;

    /** The time that was believed at the last step ahead. */
    private long sinceNs;

    private long nextLookNs;

    public ClockGrace(Context node, PeerArchives peers, Segments segments, Disk disk) {
        this.node = node;
        this.peers = peers;
        this.disk = disk;
        this.record = segments.bookmark("clock", 2, node.host().memory());
        this.nextLookNs = node.nowNs();
        long wallNs = wallNs();
        this.offsetNs = wallNs - nextLookNs;
        this.sinceNs = record.get(SINCE);
        // The clock may have been set back meanwhile, but no less time can have passed than none.
        doubt(Math.min(record.get(STEP), wallNs - sinceNs));
        review();
    }

    public void review() {
        // The monotonic clock is read between two readings of the wall clock, so that a pause cannot pass for a step.
        long beforeNs = wallNs();
        long nowNs = node.nowNs();
        long aheadNs = beforeNs - nowNs - offsetNs;
        long backNs = nowNs + offsetNs - wallNs();
        if (aheadNs > TOLERANCE_NS) {
            sinceNs = nowNs + offsetNs - stepNs;
            offsetNs += aheadNs;
            doubt(stepNs + aheadNs);
            nextLookNs = nowNs;
        } else if (backNs > TOLERANCE_NS) {
            offsetNs -= backNs;
            doubt(stepNs - backNs);
        }
        if (nowNs >= nextLookNs) {
            nextLookNs = nowNs + LOOK_INTERVAL_NS;
            long doubtedForNs = nowNs + offsetNs - stepNs - sinceNs;
            if (takeConfirmation() || doubtedForNs >= peers.retentionInForceNs()) {
                doubt(0);
            }
        }
        peers.setLatestClockOffset(offsetNs - stepNs + TOLERANCE_NS);
        if (stepNs != record.get(STEP)) {
            record.save(stepNs, sinceNs);
        }
    }

    private void doubt(long byNs) {
        if (byNs > TOLERANCE_NS) {
            stepNs = byNs;
            LOG.warn(
                    "The wall clock has stepped {} s ahead; in case that is a mistake, this node keeps messages that much longer."
                            + " If it has put a slow clock right, do nothing, as what that clock dated is younger than it looks."
                            + " If the time has really passed, as in a suspension, touch {} in the data folder",
                    TimeUnit.NANOSECONDS.toSeconds(byNs),
                    CONFIRMATION);
        } else if (stepNs > 0) {
            stepNs = 0;
            LOG.info("Expiry goes by the wall clock again");
        }
    }

    private boolean takeConfirmation() {
        try {
            if (!disk.has(CONFIRMATION)) {
                return false;
            }
            disk.delete(CONFIRMATION);
        } catch (UncheckedIOException e) {
            LOG.debug("The file {} will be looked for again: {}", CONFIRMATION, e.getMessage());
            return false;
        }
        disk.syncFolder();
        return true;
    }

    private long wallNs() {
        return node.host().wallClock().nanoTime();
    }
}
