package io.kestrel.server.tiering;

import io.kestrel.archive.Bookmark;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.server.Context;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One bad time server can step every node's clock ahead at once, so expiry does not follow such a step: it goes on by the
 * monotonic clock. That ends when the clock is set back, when the operator confirms it, or after a whole retention, by when
 * all that was dated before the step is too old in any case. It belongs to the housekeeping thread.
 */
public final class ClockGrace {
    /** The operator puts a file of this name in the data folder. It counts once. */
    public static final String CONFIRMATION = "clock.confirmed";

    private static final Logger LOG = LoggerFactory.getLogger(ClockGrace.class);

    /** A smaller step is followed. */
    private static final long TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long LOOK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The words of the record: how far the clock has stepped ahead, and what it showed then. */
    private static final int STEP = 0;

    private static final int STEPPED_TO = 1;

    private final Context node;
    private final PeerArchives peers;
    private final Disk disk;
    private final Bookmark record;

    /** The wall clock that is believed, less the monotonic one. */
    private long offsetNs;

    private long stepNs;
    private long steppedToNs;
    private long nextLookNs;

    public ClockGrace(Context node, PeerArchives peers, Segments segments, Disk disk) {
        this.node = node;
        this.peers = peers;
        this.disk = disk;
        this.record = segments.bookmark("clock", 2, node.host().memory());
        boolean isInDoubt = !takeConfirmation() && wallNs() >= record.get(STEPPED_TO);
        // In this order, a pause between the two readings cannot look like a step later.
        this.nextLookNs = node.nowNs();
        this.offsetNs = wallNs() - nextLookNs;
        if (isInDoubt && record.get(STEP) > 0) {
            offsetNs -= record.get(STEP);
            doubt(record.get(STEP), record.get(STEPPED_TO));
        }
        review();
    }

    public void review() {
        long wallNs = wallNs();
        long nowNs = node.nowNs();
        long aheadNs = wallNs - nowNs - offsetNs;
        if (aheadNs > stepNs + TOLERANCE_NS) {
            doubt(aheadNs, wallNs);
            nextLookNs = nowNs;
        }
        if (stepNs > 0 && nowNs >= nextLookNs) {
            nextLookNs = nowNs + LOOK_INTERVAL_NS;
            if (takeConfirmation() || wallNs - steppedToNs >= node.settings().retentionNs()) {
                offsetNs += Math.max(0, aheadNs);
                aheadNs = 0;
            }
            // A pause between the readings looks like a clock that was set back.
            if (aheadNs <= TOLERANCE_NS && wallNs() - nowNs - offsetNs <= TOLERANCE_NS) {
                LOG.info("Expiry goes by the wall clock again");
                stepNs = 0;
                steppedToNs = 0;
            }
        }
        peers.setLatestClockOffset(offsetNs + TOLERANCE_NS);
        if (stepNs != record.get(STEP)) {
            record.save(stepNs, steppedToNs);
        }
    }

    private void doubt(long byNs, long toNs) {
        stepNs = byNs;
        steppedToNs = toNs;
        LOG.warn(
                "The wall clock has stepped {} s ahead; in case that is a mistake, this node keeps messages that much longer."
                        + " If the clock is right, touch {} in the data folder",
                TimeUnit.NANOSECONDS.toSeconds(byNs),
                CONFIRMATION);
    }

    private boolean takeConfirmation() {
        boolean isConfirmed = disk.list().contains(CONFIRMATION);
        if (isConfirmed) {
            disk.delete(CONFIRMATION);
            disk.syncFolder();
        }
        return isConfirmed;
    }

    private long wallNs() {
        return node.host().wallClock().nanoTime();
    }
}
