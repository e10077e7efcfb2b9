package io.kestrel.client.feed;

import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Rejection;
import java.util.Arrays;
import java.util.Optional;

/** Why an {@link Upstream}'s sources do not supply what it needs, as of its last poll. */
public final class SourceDiagnosis {
    private final SourceMonitor monitor;
    private final SourceSelector sourceSelector;
    private final int segmentBytes;

    SourceDiagnosis(SourceMonitor monitor, SourceSelector sourceSelector, int segmentBytes) {
        this.monitor = monitor;
        this.sourceSelector = sourceSelector;
        this.segmentBytes = segmentBytes;
    }

    /** If the position needed has long been gone from every node that got past it: the oldest kept. Otherwise -1. That does not say why. */
    public long goneBefore() {
        return monitor.judge().goneBefore();
    }

    /** Whether the position needed has long been too old for the relays that answer, and no node does. */
    public boolean isOutOfReach() {
        return monitor.judge().isOutOfReach();
    }

    /** If the position needed is gone, and a node has it on record as expired: where what has expired ends. Otherwise -1. */
    public long expiredBefore() {
        return monitor.judge().expiredBefore();
    }

    /** Whether the position needed has not expired, but has long been neither in the cold tier nor on a node that answers. */
    public boolean isMissing() {
        return monitor.judge().isMissing();
    }

    /** Whether a node that is in touch with a leader answers, but no source that answers can supply the position or place needed. */
    public boolean isUnsupplied() {
        return monitor.judge().isUnsupplied();
    }

    /** Whether some sources answer and claim the position needed, and each of them has said that it cannot read it. */
    public boolean isUnreadable() {
        return monitor.judge().isUnreadable();
    }

    /** Whether a node that is in touch with a leader has lately answered with another history than the one that this keeps to. */
    public boolean hearsOfOtherHistory() {
        return Arrays.stream(sourceSelector.sources)
                .anyMatch(source -> source.isOfOtherHistory
                        && source.has(Feeds.CURRENT)
                        && monitor.nowNs - source.heardNs < 2 * SourceSelector.GAP_NS);
    }

    public void requireSameStrides() {
        KestrelException mismatch = strideMismatch();
        if (mismatch != null) {
            throw mismatch;
        }
    }

    /** Null if there is none. Small segments have small strides, and a reader can follow only its own. The source may be the one that is wrong, so only a node with a leader counts. */
    public KestrelException strideMismatch() {
        FeedSource active = sourceSelector.active();
        boolean isNode = active != null && active.hasOffered() && !active.has(Feeds.RELAY) && active.has(Feeds.CURRENT);
        return isNode && Geometry.strideBytesOf(active.segmentBytes) != Geometry.strideBytesOf(segmentBytes)
                ? otherSegments(active.segmentBytes, segmentBytes)
                : null;
    }

    /** For a tool that works on whole segments. Any source that has some of the stream knows their size. */
    public void requireSameSegments() {
        for (FeedSource source : sourceSelector.sources) {
            if (source.hasOffered()
                    && !source.isOfOtherHistory
                    && source.commit > 0
                    && source.segmentBytes != segmentBytes) {
                throw otherSegments(source.segmentBytes, segmentBytes);
            }
        }
    }

    public static KestrelException otherSegments(long nodesBytes, int segmentBytes) {
        return new KestrelException(
                "The nodes have segments of " + nodesBytes + " bytes, and this reader's cluster file says "
                        + segmentBytes + "; give it the nodes' setting of segment.");
    }

    /** What a source has claimed to be wrong with this reader, if any has: a hint for an error message. */
    public Optional<Rejection> rejection() {
        return monitor.judge().rejection();
    }

    /** Whether every source is of a release that cannot look for the place that is sought. */
    public boolean areAllTooOldToSeek() {
        for (FeedSource source : sourceSelector.sources) {
            if (source.session == null
                    || !monitor.seekRequest.isOn()
                    || monitor.seekRequest.isUnderstoodIn(source.session)) {
                return false;
            }
        }
        return true;
    }

    /** A clause for an error message, if no source serves this reader and one speaks another wire version. */
    public Optional<String> versionMismatch() {
        return monitor.isServed() ? Optional.empty() : sourceSelector.versionMismatch();
    }
}
