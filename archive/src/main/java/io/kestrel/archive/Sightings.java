package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * How long this node has known the log to be committed, by the monotonic clock. The record outlasts a restart, but the time for
 * which the node was down does not count, so no age is ever too high. An accepted loss may put other messages at the same
 * offsets, so the count starts again in each history. It belongs to the housekeeping thread.
 */
final class Sightings {
    private static final int PER_RETENTION = 16;

    /** Room for a retention's worth, with one at either end. A longer list loses its newest. */
    private static final int RECORDED = PER_RETENTION + 2;

    /** The word after the sightings. */
    private static final int HISTORY = 2 * RECORDED;

    /** The log was committed up to there at that time. */
    private record Sighting(long end, long atNs) {}

    private final Bookmark<long[]> record;
    private final long retentionNs;
    private final Deque<Sighting> recent = new ArrayDeque<>();

    private Sighting outlasted;
    private long history;
    private long recordDueNs;

    Sightings(Segments segments, Memory memory, long retentionNs) {
        this.retentionNs = retentionNs;
        this.record = segments.bookmark(new RecordType<long[]>(
                "sightings", in -> Arrays.copyOf(in.nextLongs(), HISTORY + 1), (words, out) -> out.putLongs(words)));
    }

    /** Returns how far the log has been known to be committed for longer than the retention. */
    long review(long newHistory, long commit, long nowNs) {
        if (outlasted == null || newHistory != history) {
            history = newHistory;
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
        recent.clear();
        for (int i = 0; i < RECORDED && record.get()[HISTORY] == history; i++) {
            if (record.get()[2 * i] > 0) {
                recent.add(new Sighting(record.get()[2 * i], nowNs - record.get()[2 * i + 1]));
            }
        }
    }

    private void save(long nowNs) {
        recordDueNs = nowNs + Retention.recordIntervalNs(retentionNs);
        long[] words = new long[HISTORY + 1];
        words[HISTORY] = history;
        words[0] = outlasted.end();
        words[1] = nowNs - outlasted.atNs();
        int at = 2;
        for (Sighting sighting : recent) {
            if (at < HISTORY) {
                words[at++] = sighting.end();
                words[at++] = nowNs - sighting.atNs();
            }
        }
        record.save(words);
    }
}
