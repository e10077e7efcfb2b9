package io.kestrel.server.tiering;

import io.kestrel.archive.HintFile;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.SmallFiles;
import io.kestrel.server.retention.ArchiveStatus.Span;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Says which segment of the cold tier this node scrubs next, and when. For any thread.
 *
 * <p>Segments that a reader or the {@link StoreSurvey} has missed come first, and are not paced. Known damage is retried now and
 * then. All else is read in rounds, at the configured pace. With N nodes a round takes every Nth segment, starting from another
 * one each time: together the nodes cover the store in about one round, and each alone in N. A round runs from the newest segment
 * to the oldest, so that one which is slower than the stream is not overtaken by expiry.
 */
final class ScrubSchedule {
    static final int MAX_WANTED = 4096;

    /** A smaller object counts as this much, which bounds the rate of requests. */
    private static final int LEAST_CHARGE_BYTES = 1 << 20;

    /** The rest after a round is twice as long as the round was, so that a small store is not read over and over. */
    private static final int REST_PER_ROUND = 2;

    /** The shortest rest is the time to read this much, which is 10 s at the default pace. */
    private static final long LEAST_REST_BYTES = 160 << 20;

    private static final long MAX_REST_NS = TimeUnit.DAYS.toNanos(1);
    private static final long RETRY_GAP_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long PAUSE_AFTER_FAILURE_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long VOTERS_PATIENCE_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long SAVE_GAP_NS = TimeUnit.MINUTES.toNanos(1);

    /** What outlasts a restart: where the round has come to, and the range of the known damage. */
    private record Saved(long roundEnd, Span damaged) {
        static final RecordType<Saved> TYPE = new RecordType<>(
                "cold-scrub",
                in -> new Saved(in.nextLong(), new Span(in.nextLong(), in.nextLong())),
                (saved, out) -> out.putLong(saved.roundEnd)
                        .putLong(saved.damaged.from())
                        .putLong(saved.damaged.end()));
    }

    final StoreDamage damage;

    private final NodeContext node;
    private final int segmentBytes;
    private final int nodes;
    private final long bytesPerSecond;
    private final HintFile<Saved> file;

    private final NavigableSet<Long> wanted = new TreeSet<>();
    private final Set<Long> taken = new HashSet<>();

    /** The round goes on with the segment that ends here. Its remainder by the nodes' count is this round's share. */
    private long roundEnd;

    private boolean isResting;
    private long roundStartNs;
    private long roundDueNs;
    private long retried = -1;
    private long retryDueNs = Long.MIN_VALUE;
    private long pausedUntilNs = Long.MIN_VALUE;
    private long saveDueNs;
    private final Map<Long, Long> referredSinceNs = new HashMap<>();
    private long referredEnd;
    private long referredUntilNs = Long.MIN_VALUE;
    private long uploadsItselfUntilNs = Long.MIN_VALUE;
    private int chargeBytes = LEAST_CHARGE_BYTES;

    ScrubSchedule(NodeContext node, SmallFiles files) {
        this.node = node;
        this.segmentBytes = node.geometry().segmentBytes();
        this.nodes = node.members().voterCount();
        this.bytesPerSecond = node.settings().cold().scrubBytesPerSecond();
        this.file = files.hintFile(Saved.TYPE);
        this.damage = new StoreDamage(node, file.get().damaged);
        this.isResting = file.get().roundEnd == 0;
        this.roundEnd =
                isResting ? (long) (node.members().rankOf(node.slot()) - nodes) * segmentBytes : file.get().roundEnd;
        this.roundStartNs = node.nowNs();
        this.roundDueNs = roundStartNs + timeForNs(LEAST_REST_BYTES);
        this.saveDueNs = roundStartNs + SAVE_GAP_NS;
    }

    /** Some store seems to lack a sound copy of that segment. */
    synchronized void want(long segment) {
        if (wanted.size() < MAX_WANTED && !taken.contains(segment) && !damage.contains(segment)) {
            wanted.add(segment);
        }
    }

    /** A standby asks the voters to store that segment. Returns false once they have failed to for too long, or have just failed so with another. */
    synchronized boolean refer(long segment) {
        long nowNs = node.nowNs();
        referredSinceNs.values().removeIf(sinceNs -> nowNs - sinceNs > MAX_REST_NS);
        referredEnd = segment + segmentBytes;
        referredUntilNs = nowNs + 2 * PeerArchives.MAX_QUERY_GAP_NS;
        if (nowNs - referredSinceNs.computeIfAbsent(segment, _ -> nowNs) >= VOTERS_PATIENCE_NS) {
            uploadsItselfUntilNs = nowNs + VOTERS_PATIENCE_NS;
        }
        return nowNs >= uploadsItselfUntilNs;
    }

    /** As in this node's accounts: for long enough that every voter asks meanwhile. */
    synchronized long referredEnd() {
        return node.nowNs() < referredUntilNs ? referredEnd : 0;
    }

    synchronized boolean hasWanted() {
        return !wanted.isEmpty();
    }

    /** Hands one thread a segment of that range, or -1. */
    synchronized long take(long from, long end) {
        long segment = node.nowNs() < pausedUntilNs ? -1 : next(from, end);
        return segment >= from && segment < end && taken.add(segment) ? segment : -1;
    }

    synchronized void giveBack(long segment, boolean isSound, int objectBytes, long pauseNs) {
        taken.remove(segment);
        if (isSound) {
            referredSinceNs.remove(segment);
        }
        chargeBytes = Math.max(objectBytes, LEAST_CHARGE_BYTES);
        if (segment == retried) {
            // The gap follows the pause, or a segment that keeps failing would take every turn.
            retryDueNs = isSound ? Long.MIN_VALUE : node.nowNs() + pauseNs + RETRY_GAP_NS;
        }
        pausedUntilNs = Math.max(pausedUntilNs, node.nowNs() + Math.max(pauseNs, isSound ? 0 : PAUSE_AFTER_FAILURE_NS));
    }

    /** For one thread, which may wait for the disk: reports the damage, and saves it at once if its range has changed. */
    void review(long keptFrom, long oldest) {
        Span damaged = damage.review(keptFrom, oldest);
        if (!damaged.equals(file.get().damaged) || node.nowNs() >= saveDueNs) {
            saveDueNs = node.nowNs() + SAVE_GAP_NS;
            Saved present = new Saved(roundEnd(), damaged);
            if (!present.equals(file.get())) {
                file.save(present);
            }
        }
    }

    private synchronized long roundEnd() {
        return roundEnd;
    }

    private long next(long from, long end) {
        while (!wanted.isEmpty()) {
            long segment = wanted.removeFirst();
            if (segment >= from && segment < end) {
                return segment;
            }
        }
        long damaged = node.nowNs() < retryDueNs ? -1 : damage.after(retried);
        if (damaged >= 0) {
            retryDueNs = node.nowNs() + RETRY_GAP_NS;
            retried = damaged;
            return damaged;
        }
        return bytesPerSecond == 0 || node.nowNs() < roundDueNs || end <= from ? -1 : nextOfRound(from, end);
    }

    private long nextOfRound(long from, long end) {
        long nowNs = node.nowNs();
        long stepBytes = (long) nodes * segmentBytes;
        if (isResting) {
            roundEnd = end - Math.floorMod(end - roundEnd - segmentBytes, stepBytes);
            roundStartNs = nowNs;
        }
        long segment = roundEnd - segmentBytes;
        roundEnd -= stepBytes;
        isResting = segment < from;
        long restNs = Math.max(REST_PER_ROUND * (nowNs - roundStartNs), timeForNs(LEAST_REST_BYTES));
        // Threads look for work once in a background tick, so that much lateness is made up.
        long pacedNs = Math.max(roundDueNs, nowNs - node.settings().backgroundTickNs())
                + timeForNs((long) nodes * chargeBytes);
        roundDueNs = isResting ? nowNs + Math.min(restNs, MAX_REST_NS) : pacedNs;
        return segment;
    }

    private long timeForNs(long bytes) {
        return (long) (bytes * 1e9 / Math.max(1, bytesPerSecond));
    }
}
