package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.server.Context;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Has the store's copy of a segment read in full before this node's copy goes, which may be the last chance to mend it. The
 * {@link Uploader}s read, so the reading has as many streams as the uploads have. For any thread.
 *
 * <p>While room is wanting, a segment may go just after its upload, which has read it back. To read it again would only slow
 * a store that publishers already wait for. Such a segment is <i>fresh</i>, and the janitor's look for it is enough.
 */
public final class ColdScrub {
    private static final int TIMEOUTS_BEFORE_RETRY = 10;

    /** A segment stays fresh for once or twice this time after its arrival in the store. */
    private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(3);

    /** Likewise while room is wanting, as all takes longer on a slow store. */
    private static final long SLOW_FRESH_NS = TimeUnit.SECONDS.toNanos(30);

    private final Context node;
    private final int segmentBytes;
    private final NavigableSet<Long> taken = new TreeSet<>();
    private final NavigableSet<Long> sound = new TreeSet<>();

    /** Negative until the store's end is known. */
    private long freshFrom = -1;

    private long nextFreshFrom;
    private long markedNs;
    private long retryDueNs = Long.MIN_VALUE;

    public ColdScrub(Context node) {
        this.node = node;
        this.segmentBytes = node.geometry().segmentBytes();
    }

    /** The first segment, from that one on, that has not just been found sound. */
    public synchronized long soundEnd(long from) {
        long end = from;
        while (sound.contains(end)) {
            end += segmentBytes;
        }
        return end;
    }

    synchronized void onStored(long storedEnd, boolean isRoomWanting) {
        if (freshFrom < 0 || node.nowNs() - markedNs >= (isRoomWanting ? SLOW_FRESH_NS : FRESH_NS)) {
            freshFrom = freshFrom < 0 ? storedEnd : nextFreshFrom;
            nextFreshFrom = storedEnd;
            markedNs = node.nowNs();
        }
    }

    synchronized boolean isFresh(long segment, boolean isRoomWanting) {
        return isRoomWanting && segment >= freshFrom;
    }

    /** Hands one thread a segment in that range to read, or -1. What was found outside the range no longer counts. */
    synchronized long take(long from, long end, boolean isRoomWanting) {
        sound.removeIf(segment -> segment < from || segment >= end);
        long first = soundEnd(from);
        long limit = node.nowNs() < retryDueNs ? first : first + (long) ColdTier.WINDOW_SEGMENTS * segmentBytes;
        for (long segment = first;
                segment < Math.min(end, limit) && !isFresh(segment, isRoomWanting);
                segment += segmentBytes) {
            if (!sound.contains(segment) && taken.add(segment)) {
                return segment;
            }
        }
        return -1;
    }

    synchronized void giveBack(long segment, boolean isSound) {
        taken.remove(segment);
        if (isSound) {
            sound.add(segment);
        } else {
            retryDueNs = node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
        }
    }

    /** What was read in one store says nothing of the next. */
    synchronized void forget() {
        sound.clear();
    }
}
