package io.kestrel.transport;

import io.kestrel.log.Ring;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * The receiving end of a stream of byte ranges: how far it is whole, which gaps lie beyond, and when to ask for each.
 * It is handed the time and touches no socket.
 */
public final class ReceiveWindow {
    /** A gap on the wire: its start and its end. */
    public static final int GAP_BYTES = 2 * Long.BYTES;

    private static final int MAX_GAPS = 64;
    private static final int MAX_GAPS_PER_NAK = 16;
    private static final long MIN_RETRY_NS = 500_000;
    private static final long MAX_RETRY_NS = 200_000_000;
    private static final int PROMPT_DOUBLINGS = 2;
    private static final int ASKS_PER_LATER_DOUBLING = 3;
    private static final int MAX_DOUBLINGS = 8;
    private static final long NEVER = Long.MAX_VALUE;

    private final ReorderWait reorderWait = new ReorderWait();

    /** The first {@link #gapCount}, in order of position. The rest are spares, or null: most sessions never see a gap. */
    private Gap[] gaps = new Gap[MAX_GAPS];

    private int gapCount;
    private long highest;
    private long nakDueNs = NEVER;
    private long nakDelayNs;
    private long leastRetryNs;
    private long repairTimeNs = MIN_RETRY_NS;

    /** On a long path repairs are paced, and come lowest first. While they keep coming, later gaps are not asked for again. */
    private long repairedEnd;

    private long repairsFlowUntilNs = Long.MIN_VALUE;

    private static final class Gap {
        long from;
        long to;
        long dueNs;
        long firstAskedNs;
        int asks;
    }

    public void restartAt(long position) {
        reorderWait.onRestart();
        gapCount = 0;
        highest = position;
        nakDueNs = NEVER;
    }

    /** How long to keep quiet about a new gap, so that many receivers with the same loss do not all speak at once. */
    public void delayNaks(long delayNs) {
        nakDelayNs = delayNs;
    }

    /** On a long path, asking again before an answer can have come would have each gap sent several times, which the sender takes for heavy loss. */
    public void setRoundTrip(long roundTripNs) {
        leastRetryNs = roundTripNs + roundTripNs / 4;
        if (LongPath.isLong(roundTripNs) && gaps.length < LongPath.MAX_GAPS) {
            gaps = Arrays.copyOf(gaps, LongPath.MAX_GAPS);
        }
    }

    public boolean hasGaps() {
        return gapCount > 0;
    }

    /** About how long the path has lately held up a datagram that others overtook; 0 if it keeps their order. */
    public long reorderNs(long nowNs) {
        return reorderWait.ns(nowNs);
    }

    /** Everything before this has arrived. */
    public long received() {
        return gapCount == 0 ? highest : gaps[0].from;
    }

    /**
     * Stores what is new of a range. The caller vouches that the ring is free up to {@code limit}. Returns whether the
     * range was taken.
     */
    public boolean accept(
            long position, DirectBuffer buffer, int offset, int length, Ring ring, long limit, long nowNs) {
        long received = received();
        if (position < 0 || position > limit) {
            return false;
        }
        long from = Math.max(position, received);
        long to = Math.min(position + length, limit);
        reorderWait.onArrival(position, position + length, leastRetryNs, nowNs);
        if (!take(from, to, nowNs)) {
            return false;
        }
        ring.put(from, buffer, offset + (int) (from - position), (int) (to - from));
        return true;
    }

    /** For a caller that stores the bytes itself: notes that a range has come. Returns whether its part beyond {@link #received} was taken. */
    public boolean accept(long from, long to, long nowNs) {
        reorderWait.onArrival(from, to, leastRetryNs, nowNs);
        return take(Math.max(from, received()), to, nowNs);
    }

    private boolean take(long from, long to, long nowNs) {
        if (to <= from || !onSent(from, nowNs)) {
            return false;
        }
        if (from < highest) {
            fill(from, to, nowNs);
        }
        highest = Math.max(highest, to);
        return true;
    }

    /** The sender says how far it has sent, which reveals a loss with nothing behind it. */
    public boolean onSent(long position, long nowNs) {
        if (position > highest) {
            if (gapCount == gaps.length) {
                return false;
            }
            Gap gap = spareGap();
            gapCount++;
            gap.from = highest;
            gap.to = position;
            gap.dueNs = nowNs + nakDelayNs + reorderWait.ns(nowNs);
            gap.asks = 0;
            nakDueNs = Math.min(nakDueNs, gap.dueNs);
            highest = position;
        }
        return true;
    }

    /** When {@link #writeGaps} next has something to say. */
    public long nakDueNs() {
        return gapCount == 0 ? NEVER : nakDueNs;
    }

    /** Adds the gaps that are due to the datagram, and returns how many. */
    public int writeGaps(Wire wire, long nowNs) {
        if (nowNs < nakDueNs()) {
            return 0;
        }
        int written = 0;
        nakDueNs = NEVER;
        for (int i = 0; i < gapCount; i++) {
            Gap gap = gaps[i];
            if (gap.asks > 0 && gap.to > repairedEnd) {
                gap.dueNs = Math.max(gap.dueNs, repairsFlowUntilNs);
            }
            if (gap.dueNs <= nowNs && written < MAX_GAPS_PER_NAK) {
                int at = wire.extend(GAP_BYTES);
                wire.out().putLong(at, gap.from);
                wire.out().putLong(at + Long.BYTES, gap.to);
                written++;
                reorderWait.onAsked(gap.from, gap.to, gap.asks == 0, nowNs);
                gap.firstAskedNs = gap.asks == 0 ? nowNs : gap.firstAskedNs;
                gap.dueNs = nowNs + nakDelayNs + retryNs(gap.asks++);
            }
            nakDueNs = Math.min(nakDueNs, gap.dueNs);
        }
        return written;
    }

    /**
     * How long to wait for a repair that has been asked for so often before. On a long path the round trip is known, and
     * is nearly all of a repair's time, so the first waits allow for no more.
     */
    private long retryNs(int asks) {
        if (LongPath.isLong(leastRetryNs) && asks < PROMPT_DOUBLINGS) {
            return leastRetryNs;
        }
        long waitNs = Math.max(MIN_RETRY_NS, 2 * repairTimeNs) << doublingsAfter(asks);
        return Math.max(leastRetryNs, Math.min(MAX_RETRY_NS, waitNs));
    }

    /**
     * Exponential backoff. The first doublings allow for a repair that is merely late. If they went on at that pace, then on a path that
     * loses every other datagram the wait would grow as fast as the odds of needing it fall, and one gap would often stop the stream.
     */
    private static int doublingsAfter(int asks) {
        int later = Math.max(0, asks - PROMPT_DOUBLINGS) / ASKS_PER_LATER_DOUBLING;
        return Math.min(MAX_DOUBLINGS, Math.min(asks, PROMPT_DOUBLINGS) + later);
    }

    private void fill(long from, long to, long nowNs) {
        if (LongPath.isLong(leastRetryNs)) {
            repairedEnd = to;
            repairsFlowUntilNs = nowNs + leastRetryNs / 4;
        }
        for (int i = gapCount - 1; i >= 0; i--) {
            Gap gap = gaps[i];
            if (to <= gap.from || from >= gap.to) {
                continue;
            }
            if (gap.asks == 1) {
                // Only a gap that was asked for once says which request was answered.
                repairTimeNs += (Math.min(nowNs - gap.firstAskedNs, MAX_RETRY_NS) - repairTimeNs) / 8;
            } else if (gap.asks > 1) {
                repairTimeNs = Math.min(MAX_RETRY_NS / 8, repairTimeNs + repairTimeNs / 16);
                gap.dueNs = Math.min(gap.dueNs, nowNs + nakDelayNs + Math.max(leastRetryNs, 2 * repairTimeNs));
                nakDueNs = Math.min(nakDueNs, gap.dueNs);
            }
            if (from <= gap.from && to >= gap.to) {
                System.arraycopy(gaps, i + 1, gaps, i, --gapCount - i);
                gaps[gapCount] = gap;
            } else if (from <= gap.from) {
                gap.from = to;
            } else if (to >= gap.to) {
                gap.to = from;
            } else if (gapCount < gaps.length) {
                split(i, from, to);
            }
        }
    }

    private void split(int index, long from, long to) {
        Gap lower = gaps[index];
        Gap upper = spareGap();
        System.arraycopy(gaps, index + 1, gaps, index + 2, gapCount++ - index - 1);
        gaps[index + 1] = upper;
        upper.from = to;
        upper.to = lower.to;
        upper.dueNs = lower.dueNs;
        upper.firstAskedNs = lower.firstAskedNs;
        upper.asks = lower.asks;
        lower.to = from;
    }

    private Gap spareGap() {
        if (gaps[gapCount] == null) {
            gaps[gapCount] = new Gap();
        }
        return gaps[gapCount];
    }
}
