package io.kestrel.server.tiering;

import io.kestrel.archive.cold.ColdTier;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Has the store's copy of a segment read in full before this node's copy goes, which may be the last chance to mend it. The
 * {@link Uploader}s read, so the reading has as many streams as the uploads have. For any thread.
 *
 * <p>No segment goes unless some node has lately read its object in full, however slow the store is. So that publishers wait no longer than
 * that takes, a segment is <i>exempt</i> from a second reading, and goes on the {@link RecyclingCheck}'s look, in two cases. While room is wanting, it may be
 * fresh from its upload, which has read it back. And if this node's reading is too slow, a peer may say that it has just been read.
 * Neither counts against this node's own failure to read it, even in an earlier process.
 */
final class ColdScrub {

    /** A segment stays fresh for once or twice this time after its arrival in the store. */
    private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(3);

    /** Likewise while room is wanting, as all takes longer on a slow store. */
    private static final long SLOW_FRESH_NS = TimeUnit.SECONDS.toNanos(30);

    /** Likewise for a reading on which peers may rely, long enough for one whose calls have hung until the store counts as down. */
    private static final long LATELY_NS = TimeUnit.MINUTES.toNanos(1);

    /** The reading lags once a segment has been due for this long, and then counts as too slow for {@link #SLOW_SPELL_NS}. So it does if it trails a peer's while room is wanting. */
    static final long LAG_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long SLOW_SPELL_NS = TimeUnit.MINUTES.toNanos(1);

    private final NodeContext node;
    private final PeerArchives peers;
    private final StoreDamage damage;
    private final int segmentBytes;
    private final NavigableSet<Long> taken = new TreeSet<>();
    private final NavigableSet<Long> sound = new TreeSet<>();
    /** This node's last reading of these failed. */
    private final NavigableSet<Long> suspect = new TreeSet<>();

    private final ObjectReadTimer timer = new ObjectReadTimer();
    private final DelayedPosition fresh = new DelayedPosition();
    private final DelayedPosition read = new DelayedPosition();

    /** Of an unbroken run of segments that were found sound, or were exempt. */
    private long readEnd;

    private long storedEnd = -1;
    private long storedNs;
    /** What is before this may have waited long in the store, behind an upload that was stuck. */
    private long staleEnd;

    /** All before this was due at {@link #timedFromNs}. */
    private long timedEnd;

    private long timedFromNs;
    private boolean lags;
    private long slowUntilNs = Long.MIN_VALUE;
    private long retryDueNs = Long.MIN_VALUE;

    ColdScrub(NodeContext node, PeerArchives peers, StoreDamage damage) {
        this.damage = damage;
        this.node = node;
        this.peers = peers;
        this.segmentBytes = node.geometry().segmentBytes();
    }

    /** The first segment, from that one on, that has not just been found sound. */
    synchronized long soundEnd(long from) {
        long end = from;
        while (sound.contains(end)) {
            end += segmentBytes;
        }
        return end;
    }

    /** For the peers. The start of this node's log would not do, as a fresh copy skips segments unread. */
    synchronized ArchiveStatus.Span latelyRead() {
        read.follow(readEnd, LATELY_NS, node.nowNs());
        return new ArchiveStatus.Span(read.position(), readEnd);
    }

    /** How long this node takes to read a whole object; 0 if it has read none. */
    long objectReadNs() {
        return timer.durationNs(node.nowNs());
    }

    ObjectReadTimer timer() {
        return timer;
    }

    synchronized void onStored(long newEnd, boolean isRoomWanting) {
        if (newEnd > storedEnd) {
            boolean wasStuck = storedEnd >= 0 && node.nowNs() - storedNs >= 2 * SLOW_FRESH_NS;
            staleEnd = wasStuck ? storedEnd + (long) ColdTier.WINDOW_SEGMENTS * segmentBytes : staleEnd;
            storedNs = node.nowNs();
        }
        storedEnd = newEnd;
        fresh.follow(newEnd, isRoomWanting ? SLOW_FRESH_NS : FRESH_NS, node.nowNs());
    }

    /** The segments in that range are due and in the store, and wait for their second look. */
    synchronized void onWaiting(long from, long end, boolean isRoomWanting) {
        if (from >= Math.min(timedEnd, end)) {
            timedEnd = end;
            timedFromNs = node.nowNs();
        }
        lags = node.nowNs() - timedFromNs >= LAG_NS;
        boolean holdsUpRoom = isRoomWanting && peers.anyHasLatelyRead(from);
        slowUntilNs = lags || holdsUpRoom ? node.nowNs() + SLOW_SPELL_NS : slowUntilNs;
    }

    synchronized boolean isExempt(long segment, boolean isRoomWanting) {
        boolean isFresh = isRoomWanting && segment >= Math.max(fresh.position(), staleEnd);
        return !suspect.contains(segment)
                && !damage.mayBeInherited(segment)
                && (isFresh || (isTooSlow() && peers.anyHasLatelyRead(segment)));
    }

    /** Hands one thread a segment in that range to read, or -1. What was found outside the range no longer counts. */
    synchronized long take(long from, long end, boolean isRoomWanting) {
        sound.removeIf(segment -> segment < from || segment >= end);
        suspect.removeIf(segment -> segment < from);
        if (from > readEnd) {
            read.restart(from);
            readEnd = soundEnd(from);
        }
        // A node that keeps up only through its peers' reading must leave its path free for the recycling check.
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
            suspect.remove(segment);
            pass(segment);
        } else {
            onSuspect(segment);
            // A store that fails is not slow, and may come back with damage.
            timedFromNs = node.nowNs();
            retryDueNs = node.nowNs() + ColdJob.retryNs(node);
        }
    }

    /** The segment stays until a reading or an upload succeeds, however long the attempt under way may hang. */
    synchronized void onSuspect(long segment) {
        suspect.add(segment);
        sound.remove(segment);
    }

    synchronized void onSound(long segment) {
        suspect.remove(segment);
    }

    /** Lets a segment go that has been read or is exempt. Returns false if it has become suspect meanwhile. */
    synchronized boolean pass(long segment) {
        if (suspect.contains(segment)) {
            return false;
        }
        sound.add(segment);
        readEnd = soundEnd(readEnd);
        return true;
    }

    /** What was read in one store says nothing of the next. */
    synchronized void forget() {
        sound.clear();
        read.restart(readEnd);
    }

    private boolean isTooSlow() {
        return node.nowNs() < slowUntilNs;
    }
}
