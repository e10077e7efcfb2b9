import java.util.ArrayList;
import java.util.List;

/** Sums the outcomes up by tenths of a second, so that the rules about time can hold them against the faults. */
final class Timeline {
    private static final int INTERVAL_MS = 100;

    private final List<Interval> intervals = new ArrayList<>();
    private final int[] firstUnservedInterval = new int[Rows.CLIENTS];
    private final long[] totals = new long[Rows.Kind.values().length];

    private static final class Interval {
        // Of the messages that were due in the interval:
        long sequenced;
        long failed;
        int longestWaitMs;
        // Of those that were accepted in it:
        int slowestOutcomeMs;
        int firstSequencedMs = Integer.MAX_VALUE;
        // Of those that were answered in it:
        long highestPosition = -1;
        // When the last gateway had its first acknowledgment since the interval began:
        int allServedMs;
    }

    static void print(List<Rows> files) {
        Timeline timeline = new Timeline();
        for (Rows outcomes : files) {
            for (int row = 0; row < outcomes.size(); row++) {
                timeline.add(outcomes, row);
            }
        }
        for (int i = 0; i < timeline.intervals.size(); i++) {
            Interval one = timeline.intervals.get(i);
            Console.print(
                    "{'from_ms':%d,'to_ms':%d,'sequenced':%d,'failed':%d,'longest_wait_ms':%d,"
                            + "'slowest_outcome_ms':%d,'first_sequenced_ms':%d,'highest_position':%d,"
                            + "'all_served_ms':%d}",
                    i * INTERVAL_MS,
                    (i + 1) * INTERVAL_MS,
                    one.sequenced,
                    one.failed,
                    one.longestWaitMs,
                    one.slowestOutcomeMs,
                    one.firstSequencedMs,
                    one.highestPosition,
                    one.allServedMs);
        }
        for (Rows.Kind kind : Rows.Kind.values()) {
            Console.print("{'outcome':'%s','count':%d}", kind, timeline.totals[kind.ordinal()]);
        }
    }

    private void add(Rows outcomes, int row) {
        Rows.Kind kind = outcomes.kind(row);
        totals[kind.ordinal()]++;
        int answeredMs = outcomes.answeredMs(row);
        Interval due = at(outcomes.dueMs(row));
        Interval accepted = at(outcomes.acceptedMs(row));
        Interval answered = at(answeredMs);
        due.longestWaitMs = Math.max(due.longestWaitMs, answeredMs - outcomes.dueMs(row));
        accepted.slowestOutcomeMs = Math.max(accepted.slowestOutcomeMs, answeredMs - outcomes.acceptedMs(row));
        answered.highestPosition = Math.max(answered.highestPosition, outcomes.position(row));
        switch (kind) {
            case SEQUENCED -> {
                due.sequenced++;
                onServed(outcomes.client(row), answeredMs);
                accepted.firstSequencedMs = Math.min(accepted.firstSequencedMs, answeredMs);
            }
            case OPENED, DUPLICATE, CONFLICT, CRASHED -> {}
            default -> due.failed++;
        }
    }

    private void onServed(int client, int timeMs) {
        while (firstUnservedInterval[client] <= timeMs / INTERVAL_MS) {
            Interval interval = intervals.get(firstUnservedInterval[client]++);
            interval.allServedMs = Math.max(interval.allServedMs, timeMs);
        }
    }

    private Interval at(int timeMs) {
        while (intervals.size() <= timeMs / INTERVAL_MS) {
            intervals.add(new Interval());
        }
        return intervals.get(timeMs / INTERVAL_MS);
    }
}
