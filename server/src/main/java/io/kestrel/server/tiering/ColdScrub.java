package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.server.Account;
import io.kestrel.server.Context;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Has the store's copy of a segment read in full before this node's copy goes, which may be the last chance to mend it. The
 * {@link Uploader}s read, so the reading has as many streams as the uploads have. For any thread.
 *
 * <p>The reading must not hold publishers back for long, so some segments are <i>exempt</i>, and go on the janitor's look. While room is
 * wanting, those are the ones that are fresh from their upload, which has read them back, or all if this node's reading is too slow.
 * Such a node also passes over what a peer has recycled, and so has read.
 */
public final class ColdScrub {
    private static final int TIMEOUTS_BEFORE_RETRY = 10;

    /** A segment stays fresh for once or twice this time after its arrival in the store. */
    private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(3);

    /** Likewise while room is wanting, as all takes longer on a slow store. */
    private static final long SLOW_FRESH_NS = TimeUnit.SECONDS.toNanos(30);

    /** The reading lags once a segment has been due for this long, and then counts as too slow for {@link #SLOW_SPELL_NS}. */
    private static final long LAG_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long SLOW_SPELL_NS = TimeUnit.MINUTES.toNanos(1);

    private final Context node;
    private final PeerArchives peers;
    private final int segmentBytes;
    private final NavigableSet<Long> taken = new TreeSet<>();
    private final NavigableSet<Long> sound = new TreeSet<>();

    /** Negative until the store's end is known. */
    private long freshFrom = -1;

    private long nextFreshFrom;
    private long markedNs;
    /** All before this was due at {@link #timedFromNs}. */
    private long timedEnd;

    private long timedFromNs;
    private boolean lags;
    private long slowUntilNs = Long.MIN_VALUE;
    private long retryDueNs = Long.MIN_VALUE;

    public ColdScrub(Context node, PeerArchives peers) {
        this.node = node;
        this.peers = peers;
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

    /** The segments in that range are due and in the store, and wait for their second look. */
    synchronized void onWaiting(long from, long end) {
        if (from >= Math.min(timedEnd, end)) {
            timedEnd = end;
            timedFromNs = node.nowNs();
        }
        lags = node.nowNs() - timedFromNs >= LAG_NS;
        slowUntilNs = lags ? node.nowNs() + SLOW_SPELL_NS : slowUntilNs;
    }

    synchronized boolean isExempt(long segment, boolean isRoomWanting) {
        return isTooSlow()
                ? isRoomWanting || segment < peers.furthest(Account::oldest)
                : isRoomWanting && segment >= freshFrom;
    }

    /** Hands one thread a segment in that range to read, or -1. What was found outside the range no longer counts. */
    synchronized long take(long from, long end, boolean isRoomWanting) {
        sound.removeIf(segment -> segment < from || segment >= end);
        // A node that keeps up only through its peers' reading must leave its path free for the janitor.
        if (node.nowNs() < retryDueNs || (isTooSlow() && !lags && !taken.isEmpty())) {
            return -1;
        }
        long first = soundEnd(from);
        long limit = Math.min(end, first + (long) ColdTier.WINDOW_SEGMENTS * segmentBytes);
        for (long segment = first; segment < limit && !isExempt(segment, isRoomWanting); segment += segmentBytes) {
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
            // A store that fails is not slow, and may come back with damage.
            timedFromNs = node.nowNs();
            retryDueNs = node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
        }
    }

    /** What was read in one store says nothing of the next. */
    synchronized void forget() {
        sound.clear();
    }

    private boolean isTooSlow() {
        return node.nowNs() < slowUntilNs;
    }
}
