package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long this node has known the log to be committed, by the monotonic clock. The record outlasts a restart, but the time for
 * which the node was down does not count, so no age is ever too high. It belongs to the housekeeping thread.
 */
final class Sightings {
    private static final int PER_RETENTION = 16;

    /** Room for a retention's worth, with one at either end. A longer list loses its newest. */
    private static final int RECORDED = PER_RETENTION + 2;

    /** The log was committed up to there at that time. */
    private record Sighting(long end, long atNs) {}

    private final Bookmark record;
    private final long retentionNs;
    private final Deque<Sighting> recent = new ArrayDeque<>();

    private Sighting outlasted;
    private long recordDueNs;

    Sightings(Segments segments, Memory memory, long retentionNs) {
        this.retentionNs = retentionNs;
        this.record = segments.bookmark("sightings", 2 * RECORDED, memory);
    }

    /** Returns how far the log has been known to be committed for longer than the retention. */
    long review(long commit, long nowNs) {
        if (outlasted == null) {
            resume(nowNs);
        }
        if (recent.isEmpty() || nowNs - recent.getLast().atNs() > retentionNs / PER_RETENTION) {
            recent.add(new Sighting(commit, nowNs));
        }
        while (!recent.isEmpty() && nowNs - recent.getFirst().atNs() > retentionNs) {
            Sighting next = recent.remove();
            // A node that has just started knows of no commit.
            outlasted = next.end() > 0 ? next : outlasted;
        }
        if (nowNs >= recordDueNs) {
            save(nowNs);
        }
        return outlasted.end();
    }

    private void resume(long nowNs) {
        outlasted = new Sighting(0, nowNs);
        recordDueNs = nowNs + Retention.recordIntervalNs(retentionNs);
        for (int i = 0; i < RECORDED; i++) {
            if (record.get(2 * i) > 0) {
                recent.add(new Sighting(record.get(2 * i), nowNs - record.get(2 * i + 1)));
            }
        }
    }

    private void save(long nowNs) {
        recordDueNs = nowNs + Retention.recordIntervalNs(retentionNs);
        long[] words = new long[2 * RECORDED];
        words[0] = outlasted.end();
        words[1] = nowNs - outlasted.atNs();
        int at = 2;
        for (Sighting sighting : recent) {
            if (at < words.length) {
                words[at++] = sighting.end();
                words[at++] = nowNs - sighting.atNs();
            }
        }
        record.save(words);
    }
}
