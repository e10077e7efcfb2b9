package io.kestrel.server;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether one peer's catch-up should have most of this node's disk. On a disk that cannot carry both, a copy with an
 * equal share never ends: the cluster has no node to spare, and the stream stays slow. So a peer that this disk keeps
 * from gaining is hurried until it is level. Publishers pay for that, so a long copy is never hurried.
 */
final class Haste {
    static final int SHORT_COPY_SEGMENTS = 32;

    private static final Logger LOG = LoggerFactory.getLogger(Haste.class);
    private static final long NONE = -1;

    private final Geometry geometry;
    private final Counters counters;
    private boolean isLong;
    private boolean wasHeldBack;
    private long sampleStart = NONE;
    private long sampleCommit;
    private long waitCommit = NONE;
    private long growthWhileWaiting;

    Haste(Geometry geometry, Counters counters) {
        this.geometry = geometry;
        this.counters = counters;
    }

    boolean isOn() {
        return wasHeldBack && !isLong;
    }

    /** The peer could take more, but the disk has yet to deliver it. */
    void onWait(long commit) {
        waitCommit = waitCommit == NONE ? commit : waitCommit;
    }

    /** The peer gets to a new stride. It is judged after each segment's worth. */
    void onStride(long stride, long commit) {
        isLong |= commit - stride > (long) SHORT_COPY_SEGMENTS * geometry.segmentBytes();
        growthWhileWaiting += waitCommit == NONE ? 0 : commit - waitCommit;
        waitCommit = NONE;
        if (sampleStart != NONE && stride >= sampleStart) {
            if (stride - sampleStart < geometry.segmentBytes()) {
                return;
            }
            judge(stride - sampleStart, commit - sampleCommit);
        }
        sampleStart = stride;
        sampleCommit = commit;
        growthWhileWaiting = 0;
    }

    /** A peer that is slow for reasons of its own seldom waits, and more reads would not help it. */
    private void judge(long copiedBytes, long growthBytes) {
        boolean gainsLittle = 5 * growthBytes > 3 * copiedBytes;
        if (gainsLittle && 3 * growthWhileWaiting > growthBytes && !wasHeldBack && !isLong) {
            wasHeldBack = true;
            counters.increment(Counter.CATCH_UPS_HURRIED);
            LOG.info(
                    "This disk is too busy for a peer to catch up, so its copy goes first; publishing may slow until then");
        }
    }
}
