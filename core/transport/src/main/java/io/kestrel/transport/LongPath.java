package io.kestrel.transport;

import java.util.concurrent.TimeUnit;

/**
 * The pace at which a {@link SendWindow} may send beyond its congestion window, to a receiver at another site.
 *
 * <p>Such a path holds many times what any queue on it does, so a window that filled it would let out bursts that are mostly lost.
 * After a loss the pace falls to just under what got through. Otherwise it grows once a round trip, by ever larger steps as in
 * CUBIC, for as long as it holds the sender back. See journal/long-paths.md.
 */
public final class LongPath {
    /** The most that may be on its way, counted from the first gap: two round trips of 80 ms at the highest pace. */
    public static final int WINDOW_BYTES = 128 << 20;

    /** Each end keeps track of so many gaps: two for each burst in a full window. */
    static final int MAX_GAPS = 2048;

    /** Below this, the usual window of 4 MiB allows as much as one thread can send. */
    private static final long MIN_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final double FIRST_BYTES_PER_SECOND = 100e6;
    private static final double MAX_BYTES_PER_SECOND = 800e6;
    private static final int BURST_BYTES = 1 << 20;

    /** A byte takes one round trip to be acknowledged, two if it is lost, and three if its repair is lost too. */
    private static final int ROUND_TRIPS_IN_FLIGHT = 3;

    private static final int SAMPLE_BYTES = 1 << 20;

    /** Fewer gaps may lie close together by chance. */
    private static final int SAMPLE_GAPS = 16;

    private static final double TOLERATED_LOSS = 1.0 / 32;
    private static final double SHARE_AFTER_LOSS = 0.9;

    private static final double DEEPEST_CUT = 0.5;

    private static final double MIN_STEP = 1.0 / 64;
    private static final double MAX_STEP = 0.5;
    private static final double STEP_GROWTH = 1.25;

    private final TokenBucket tokens;
    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private double step = MAX_STEP;
    private long roundTripNs;
    private long roundStartNs;
    private long nowNs;
    private boolean wasLimited;

    /** A gap before this position has been counted, or was sent before the last cut, so it is no news. */
    private long judgedEnd;

    /** The end of the last burst that went beyond the congestion window. The loss of later ones is no fault of the pace. */
    private long pacedEnd;

    private long sampleStart;
    private long sampleLostBytes;
    private int sampleGaps;

    /** A sample leaves its longest gap out. Too high a pace makes many gaps, whereas one long gap is a stall of the receiver. */
    private long longestGapBytes;

    LongPath(long nowNs) {
        this.tokens = new TokenBucket((long) bytesPerSecond, BURST_BYTES, nowNs);
        this.roundStartNs = nowNs;
    }

    public static boolean isLong(long roundTripNs) {
        return roundTripNs >= MIN_ROUND_TRIP_NS;
    }

    /** The room that a receiver offers. It keeps two of its terms for what it has already. */
    public static int receiveWindowBytes(int terms, int segmentBytes) {
        return (int) Math.min(WINDOW_BYTES, Math.max(1L, terms - 2) * segmentBytes);
    }

    void update(long newRoundTripNs, long atNs) {
        roundTripNs = newRoundTripNs;
        nowNs = atNs;
        if (nowNs - roundStartNs >= roundTripNs) {
            double factor = wasLimited ? 1 + step : 1;
            step = wasLimited ? Math.min(MAX_STEP, step * STEP_GROWTH) : step;
            beginRound(factor);
        }
    }

    /** How far beyond the first gap the sender may be. */
    int windowBytes() {
        return (int) Math.min(WINDOW_BYTES, ROUND_TRIPS_IN_FLIGHT * bytesPerSecond * roundTripNs / 1e9);
    }

    /** Whether a burst of that size, which ends at that position, may leave now. */
    boolean allows(int bytes, long end) {
        boolean isAllowed = tokens.available(nowNs) >= Math.min(bytes, BURST_BYTES);
        wasLimited |= !isAllowed;
        pacedEnd = isAllowed ? Math.max(pacedEnd, end) : pacedEnd;
        return isAllowed;
    }

    /** What the congestion window lets out by itself leaves no debt. */
    void onSent(int bytes) {
        tokens.spend(Math.min(bytes, tokens.available(nowNs)));
    }

    void restartAt(long position) {
        judgedEnd = position;
        pacedEnd = position;
        sampleGaps = 0;
    }

    /** The cut comes at once, and not at the round's end, so that the repairs are not lost too. */
    void onGap(long gapFrom, long gapTo, long sent) {
        long from = Math.max(gapFrom, judgedEnd);
        long to = Math.min(gapTo, pacedEnd);
        if (from >= to) {
            return;
        }
        if (sampleGaps++ == 0) {
            sampleStart = from;
            sampleLostBytes = 0;
            longestGapBytes = 0;
        }
        sampleLostBytes += to - from;
        longestGapBytes = Math.max(longestGapBytes, to - from);
        judgedEnd = to;
        long sampleBytes = to - sampleStart - longestGapBytes;
        if (sampleGaps >= SAMPLE_GAPS && sampleBytes >= SAMPLE_BYTES) {
            double loss = (double) (sampleLostBytes - longestGapBytes) / sampleBytes;
            sampleGaps = 0;
            if (loss > TOLERATED_LOSS) {
                beginRound(SHARE_AFTER_LOSS * Math.max(DEEPEST_CUT, 1 - loss));
                step = MIN_STEP;
                judgedEnd = sent;
            }
        }
    }

    private void beginRound(double factor) {
        bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * factor);
        tokens.setRate((long) bytesPerSecond, nowNs);
        roundStartNs = nowNs;
        wasLimited = false;
    }
}
