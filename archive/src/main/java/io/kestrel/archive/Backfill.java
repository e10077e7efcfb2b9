package io.kestrel.archive;

import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the log backwards, a segment at a time, over what the node should keep but lacks: as when its copy began at the
 * leader's start while the peer that keeps more was down. Only for a node without a cold tier, as with one, whoever has a
 * segment uploads it. It belongs to the housekeeping thread.
 */
public final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);

    private final Segments segments;
    private final Retention retention;
    private final StreamReader reader;
    private final LongPredicate anyPeerHas;
    private final int segmentBytes;

    private long lastTaken = -1;

    /** @param anyPeerHas whether a peer that answers has the segment at that position */
    public Backfill(Segments segments, Retention retention, StreamReader reader, LongPredicate anyPeerHas) {
        this.segments = segments;
        this.retention = retention;
        this.reader = reader;
        this.anyPeerHas = anyPeerHas;
        this.segmentBytes = segments.geometry().segmentBytes();
    }

    /** Takes one more segment into the log if it can, once the scrubber has filled the last. */
    public void advance(long durable) {
        int resets = segments.resets();
        long oldest = segments.oldest();
        long wanted = oldest - segmentBytes;
        // Recovery must never have to start in a segment that is still being filled.
        long mustReach = oldest + (long) (Retention.SEGMENTS_ALWAYS_KEPT - 1) * segmentBytes;
        if (wanted < 0
                || Math.min(durable, reader.commit()) < mustReach
                || segments.firstFile() > oldest
                || segments.damaged().lower(oldest + segmentBytes) != null) {
            return;
        }
        boolean isAvailable =
                segments.aside().has(wanted) || (anyPeerHas.test(wanted) && retention.hasRoomToSpare(durable));
        if (isAvailable && retention.wouldKeepMore()) {
            if (lastTaken != oldest) {
                LOG.info("Taking back the stream before position {}, which has not expired", oldest);
            }
            lastTaken = wanted;
            if (segments.extendBack(resets)) {
                retention.isSound(wanted);
            }
        }
    }
}
