package io.kestrel.client.subscribe;

import java.util.concurrent.TimeUnit;

/**
 * How long a reader of shared memory sleeps when it has read all there is. Nothing wakes it, since a writer that woke its readers would be slowed by them.
 * A wake-up costs as much as hundreds of messages, so this is interrupt moderation: the nap grows where the delay is small beside one
 * that the messages have anyway. See journal/naps.md.
 */
public final class NapPolicy {
    private static final long MIN_NAP_NS = TimeUnit.MICROSECONDS.toNanos(20);

    /** After a silence, a message waits for at most this part of it. */
    private static final int NAPS_PER_SILENCE = 8;

    private static final long MAX_SILENT_NAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Commits take longer as the stream gets busier. The nap is in proportion to its rate, and reaches this at about the peak. */
    private static final long BUSY_NAP_NS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final double BUSY_BYTES_PER_NS = 0.3;
    private static final long RATE_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(4);

    /** What a timer's slack and a wake-up add on a host with idle cores. A reader that wakes later than this has waited for a core. */
    private static final long USUAL_OVERSLEEP_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private static final int NAP_PER_WAIT = 8;
    private static final long MAX_CROWDED_NAP_NS = TimeUnit.MILLISECONDS.toNanos(4);
    /** One long wait counts for little, as the reader's own pause looks the same. */
    private static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int WAITS_AVERAGED = 32;
    private static final long AWAKE = Long.MAX_VALUE;

    private long wakeDueNs = AWAKE;
    private long meanOversleepNs;
    private long windowStartNs;
    private long windowCommit = Long.MAX_VALUE;
    private long busyNapNs;

    public void onPoll(long nowNs) {
        if (nowNs >= wakeDueNs) {
            meanOversleepNs += (Math.min(MAX_WAIT_NS, nowNs - wakeDueNs) - meanOversleepNs) / WAITS_AVERAGED;
        }
        wakeDueNs = AWAKE;
    }

    /** @param idleNs how long ago the reader last found something */
    public long napNs(long commit, long idleNs, long nowNs) {
        if (nowNs - windowStartNs >= RATE_WINDOW_NS) {
            double bytesPerNs = (double) Math.max(0, commit - windowCommit) / (nowNs - windowStartNs);
            busyNapNs = (long) (BUSY_NAP_NS * Math.min(1, bytesPerNs / BUSY_BYTES_PER_NS));
            windowStartNs = nowNs;
            windowCommit = commit;
        }
        long silentNapNs = Math.clamp(idleNs / NAPS_PER_SILENCE, MIN_NAP_NS, MAX_SILENT_NAP_NS);
        long crowdedNapNs = Math.min(MAX_CROWDED_NAP_NS, NAP_PER_WAIT * (meanOversleepNs - USUAL_OVERSLEEP_NS));
        long napNs = Math.max(silentNapNs, Math.max(busyNapNs, crowdedNapNs));
        wakeDueNs = nowNs + napNs;
        return napNs;
    }
}
