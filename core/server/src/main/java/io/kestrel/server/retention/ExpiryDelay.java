package io.kestrel.server.retention;

import io.kestrel.archive.Forecast;
import io.kestrel.archive.SegmentStart;
import io.kestrel.log.Counter;
import io.kestrel.server.runtime.NodeContext;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator when messages will be kept for longer than {@code retention}, so that no disk fills unannounced. The log's clock
 * does not count the time before an upgrade from file format 1, nor the time for which a majority of hosts were off. The delay is how
 * much older the oldest segment is by its timestamp than by that clock. It belongs to the housekeeping thread.
 */
public final class ExpiryDelay {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryDelay.class);

    /** A delay counts once it is this fraction of the retention, within the two limits below. */
    private static final int RETENTION_DIVISOR = 100;

    private static final long MIN_NOTABLE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_NOTABLE_NS = TimeUnit.HOURS.toNanos(1);
    private static final long REVIEW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long REMINDER_NS = TimeUnit.HOURS.toNanos(24);

    /** After an election or a sleep, the confirmed reading takes a few heartbeats to catch up. */
    private static final int SETTLING_REVIEWS = 1;

    private final NodeContext node;
    private final ClusterExpiryRule rule;
    private final long notableNs;

    private long lastProvenAgeNs;
    private long lateReviews;
    private long reviewDueNs;
    private long delayWarningDueNs = Long.MIN_VALUE;
    private long overdueWarningDueNs = Long.MIN_VALUE;

    public ExpiryDelay(NodeContext node, ClusterExpiryRule rule) {
        this.node = node;
        this.rule = rule;
        this.reviewDueNs = node.nowNs() + REVIEW_NS;
        this.notableNs = Math.clamp(node.settings().retentionNs() / RETENTION_DIVISOR, MIN_NOTABLE_NS, MAX_NOTABLE_NS);
    }

    /** What the log and {@code kestrel status} say. It names no time unless the nodes' retention is known. */
    public static String advice(Duration delay, Duration overdue, Instant now, OptionalLong retentionNs) {
        String command = retentionNs.isPresent()
                ? "`kestrel expire --before "
                        + now.minusNanos(retentionNs.getAsLong()).truncatedTo(ChronoUnit.SECONDS) + "`"
                : "the `kestrel expire` command that the leader's log gives";
        return "Expiry is " + Forecast.roughly(delay)
                + " late, because time before an upgrade, or while the hosts were off, does not count"
                + " toward retention. "
                + (overdue.isPositive()
                        ? "The oldest messages are " + Forecast.roughly(overdue)
                                + " past it by their timestamps, and still take room. If the"
                                + " clocks are right, run " + command + "."
                        : "Nothing is overdue yet. Leave room for that much more of the stream, or run `kestrel expire --before"
                                + " TIME` once messages are past the retention.");
    }

    /** @param second gives the start of the segment after the oldest one in any tier; or null if there is none, or it is not known */
    public void review(Supplier<SegmentStart> second) {
        long nowNs = node.nowNs();
        if (nowNs < reviewDueNs) {
            return;
        }
        reviewDueNs = nowNs + REVIEW_NS;
        SegmentStart oldest = second.get();
        long provenAgeNs = oldest == null ? 0 : rule.provenAgeNs(oldest);
        // The confirmed reading stands still while there is no leader, but that time is not lost.
        boolean isClockRunning = provenAgeNs != lastProvenAgeNs;
        lastProvenAgeNs = provenAgeNs;
        if (provenAgeNs < 0 || (oldest != null && !isClockRunning)) {
            return;
        }
        long wallNs = node.host().wallClock().nanoTime();
        long retentionNs = node.counters().get(Counter.RETENTION_NS);
        long labelledAgeNs = oldest == null ? 0 : wallNs - oldest.timestampNs();
        lateReviews = labelledAgeNs - provenAgeNs >= notableNs ? lateReviews + 1 : 0;
        boolean isDelayed = lateReviews > SETTLING_REVIEWS;
        long delaySeconds = isDelayed ? TimeUnit.NANOSECONDS.toSeconds(labelledAgeNs - provenAgeNs) : 0;
        long overdueSeconds = isDelayed ? TimeUnit.NANOSECONDS.toSeconds(Math.max(0, labelledAgeNs - retentionNs)) : 0;
        node.counters().set(Counter.EXPIRY_DELAY_SECONDS, delaySeconds);
        node.counters().set(Counter.EXPIRY_OVERDUE_SECONDS, overdueSeconds);
        if (isDelayed && nowNs >= (overdueSeconds > 0 ? overdueWarningDueNs : delayWarningDueNs)) {
            delayWarningDueNs = nowNs + REMINDER_NS;
            overdueWarningDueNs = overdueSeconds > 0 ? delayWarningDueNs : overdueWarningDueNs;
            LOG.warn(
                    "{}",
                    advice(
                            Duration.ofSeconds(delaySeconds),
                            Duration.ofSeconds(overdueSeconds),
                            Instant.EPOCH.plusNanos(wallNs),
                            OptionalLong.of(retentionNs)));
        }
    }
}
