package io.kestrel.archive;

import io.kestrel.archive.Retention.Custody;
import io.kestrel.log.Geometry;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the log's first segment out of the way of {@link Retention} when it has damage that nobody can repair. */
final class DamagedStart {
    /** Ample for a store that has a damaged stride to supply it. */
    private static final long HOPELESS_NS = TimeUnit.SECONDS.toNanos(10);

    /** Faults that strike reads at random pass each such test at most one time in four. */
    private static final int READS_TO_CONVICT = 16;

    private static final Logger LOG = LoggerFactory.getLogger(DamagedStart.class);

    private final Segments segments;
    private final Geometry geometry;
    private final StreamReader reader;
    private final Custody custody;
    private final UnsafeBuffer stride;
    private final StallTimer blocking = new StallTimer();

    DamagedStart(Segments segments, Custody custody, StreamReader reader, UnsafeBuffer stride) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.reader = reader;
        this.custody = custody;
        this.stride = stride;
    }

    /**
     * Whether the first segment is due for the cold tier, and can never be uploaded, as it has long had damage that nobody can mend.
     * A silent peer may have just the stride that is needed, but files that have been set aside mend each other through the store.
     */
    boolean blocksUploads(long next, long dueEnd, long nowNs) {
        Long damaged = custody.heldEnd() < 0 ? null : segments.damaged().ceiling(segments.oldest());
        boolean isHopeless = damaged != null
                && custody.hearsMajority()
                && (segments.isMissing(damaged) || damaged < custody.peersOldest());
        long hopelessNs = blocking.stalledNs(isHopeless ? damaged : -1, nowNs);
        return isHopeless && hopelessNs >= HOPELESS_NS && damaged < next && next <= dueEnd;
    }

    /**
     * This node's first segment is damaged, and no peer has a sound copy. As long as the node claimed that segment, the stream would start
     * where nobody can read it, or nothing later could go to the cold tier. The peers' word is no proof, so the file is kept.
     */
    void setAside(long next, long settled, boolean hasExpired, int resets) {
        long segment = next - geometry.segmentBytes();
        Long damaged = segments.damaged().ceiling(segment);
        if (damaged == null || damaged >= next) {
            return;
        }
        if (isRotten(damaged, settled - stride.capacity(), hasExpired)) {
            LOG.warn("Setting the segment at position {} aside: it is damaged, and no peer has a sound copy", segment);
            if (hasExpired) {
                segments.expiry().extendTo(next);
                segments.expiry().record();
            }
            segments.setFirstAside(segment, resets);
        } else if (isSoundOnDisk(damaged) && reader.read(damaged, stride) > 0) {
            segments.damaged().remove(damaged);
        }
    }

    /**
     * A read may fail or come back garbled though the file is sound. Such a fault does not keep to one stride, time after time.
     * A file that gives errors, or is cut short, is set aside, but does not expire for it.
     */
    private boolean isRotten(long suspect, long control, boolean wouldExpire) {
        for (int i = 0; i < READS_TO_CONVICT; i++) {
            boolean mayBeSound = read(suspect) ? reader.verifies(suspect, stride, stride.capacity()) : wouldExpire;
            if (mayBeSound || !isSoundOnDisk(control)) {
                return false;
            }
        }
        return true;
    }

    private boolean read(long position) {
        try {
            return segments.read(position, stride, stride.capacity());
        } catch (Disk.CannotOpen _) {
            return false;
        }
    }

    private boolean isSoundOnDisk(long position) {
        return read(position) && reader.verifies(position, stride, stride.capacity());
    }
}
