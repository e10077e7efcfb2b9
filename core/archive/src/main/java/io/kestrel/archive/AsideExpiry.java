package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for {@link Retention} when a file that was {@linkplain SetAside set aside} may go.
 *
 * <p>The files may be the last true copy, set aside to follow a fork whose order to expire is now in the log. So an
 * order takes them only once they have left the node no room, only if the present log has sealed the last of them
 * alike, and then only those that it has sealed alike.
 */
final class AsideExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(AsideExpiry.class);

    private final Segments segments;
    private final Geometry geometry;
    private final StreamReader reader;
    private final UnsafeBuffer stride;
    private final AsideAges asideAges;
    private final AsideCheck asideCheck;
    private boolean hasBeenFull;
    private boolean hasWarned;

    AsideExpiry(Segments segments, StreamReader reader, Memory memory, UnsafeBuffer stride, AsideAges asideAges) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.reader = reader;
        this.stride = stride;
        this.asideAges = asideAges;
        this.asideCheck = new AsideCheck(
                segments.aside(), (at, into) -> reader.read(at, into) == into.capacity(), geometry, memory, stride);
    }

    /** Age and size take the oldest file first, and the newest files are spares. The janitor has the proof by the store. */
    boolean releaseOne(boolean isOverBudget, boolean isFull, long settled, int resets) {
        SetAside aside = segments.aside();
        hasBeenFull = !aside.isEmpty() && (hasBeenFull || isFull);
        hasWarned &= !aside.isEmpty();
        if (aside.isEmpty()) {
            asideAges.forget();
            return false;
        }
        for (String name : new String[] {
            aside.firstFrom(0), aside.firstFrom(segments.oldest()), aside.last(), asideAges.afterUnproven()
        }) {
            if (name != null
                    && (isOverBudget
                            || asideAges.isOldOrEmpty(name, segments.oldest())
                            || (hasBeenFull
                                    && asideAges.isOrdered(name)
                                    && asideAges.endsInThisLog()
                                    && asideAges.isOfThisLog(name))
                            || isInLogAgain(name, settled, resets))) {
                aside.release(name);
                asideAges.forget();
                return true;
            }
        }
        String first = aside.firstFrom(0);
        if (!hasWarned && first != null && asideAges.isOrdered(first)) {
            hasWarned = true;
            LOG.warn(
                    "Files *.aside hold messages that an operator has ordered to expire. They are not served, but nothing shows that they are of this stream, so some may stay until their age; delete them if the other nodes' folders are current");
        }
        return false;
    }

    private boolean isInLogAgain(String name, long settled, int resets) {
        long segment = SetAside.segmentOf(name);
        return segment >= segments.oldest()
                && segment < settled
                && !segments.damaged().hasAnyIn(segment, segment + geometry.bytesOf(1))
                && asideCheck.mayGoByItself(name)
                && isSound(segment)
                && segments.resets() == resets;
    }

    /** Reads a whole segment of the log, which also has any damage in it repaired. */
    private boolean isSound(long segment) {
        boolean isSound = true;
        for (long at = segment; at < segment + geometry.segmentBytes(); at += stride.capacity()) {
            isSound &= reader.read(at, stride) == stride.capacity();
        }
        return isSound;
    }
}
