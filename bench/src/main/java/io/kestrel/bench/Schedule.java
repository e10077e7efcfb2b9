package io.kestrel.bench;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Traffic from a CSV file. The warm-up is made up of rows too, with each gateway's share and mean size, so that it warms
 * the code that is then measured.
 */
public final class Schedule extends Traffic {
    private static final long WARMUP_ROW_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ScheduleRows rows;
    private final long durationNs;
    private final double warmupRate;

    /**
     * Reads and checks the whole file.
     *
     * @param limitNs where to cut it short
     * @param warmupRate messages a second during the warm-up; if 0, the file's mean, within what the machine can take
     */
    public Schedule(Path file, long limitNs, long warmupNs, double warmupRate) {
        super(warmupNs);
        this.rows = ScheduleRows.read(file);
        this.durationNs = Math.min(limitNs, rows.endNs());
        this.warmupRate = warmupRate > 0 ? warmupRate : Math.min(meanRate(), (double) comfortableRate());
    }

    @Override
    public int gateways() {
        return rows.senders().size();
    }

    @Override
    long durationNs() {
        return durationNs;
    }

    @Override
    double rate(int gateway) {
        return Math.max(meanRate(), warmupRate) * rows.senders().get(gateway).messages / rows.messages();
    }

    private double meanRate() {
        return rows.messages() * 1e9 / rows.endNs();
    }

    @Override
    int meanBytes() {
        return (int) (rows.senders().stream().mapToLong(sender -> sender.bytes).sum() / rows.messages());
    }

    @Override
    Arrivals arrivals(int gateway) {
        ScheduleRows.Sender sender = rows.senders().get(gateway);
        Cursor cursor = new Cursor(sender.firstRow);
        double perNs = warmupRate / 1e9 * sender.messages / rows.messages();
        SplittableRandom random = new SplittableRandom();
        for (long endNs = 0; endNs > -warmupNs(); endNs -= WARMUP_ROW_NS) {
            long overNs = Math.min(WARMUP_ROW_NS, warmupNs() + endNs);
            int count = (int) (perNs * overNs + random.nextDouble());
            if (count > 0) {
                long atNs = endNs - overNs + (long) (random.nextDouble() * overNs / count);
                cursor.begin(atNs, overNs, count, (int) (sender.bytes / sender.messages));
            }
        }
        cursor.admitRows();
        return cursor;
    }

    /** A row that has begun. */
    private static final class Burst implements Comparable<Burst> {
        long atNs;
        long overNs;
        int count;
        int bytes;
        int taken;
        long dueNs;

        @Override
        public int compareTo(Burst other) {
            return Long.compare(dueNs, other.dueNs);
        }
    }

    /** Merges those of one gateway's rows that overlap. */
    private final class Cursor implements Arrivals {
        private final PriorityQueue<Burst> begun = new PriorityQueue<>();
        private final ArrayDeque<Burst> spare = new ArrayDeque<>();
        private long nextRow;

        Cursor(long firstRow) {
            nextRow = firstRow;
        }

        @Override
        public long dueNs() {
            return begun.isEmpty() || begun.peek().dueNs >= durationNs ? NEVER : begun.peek().dueNs;
        }

        @Override
        public int bytes() {
            return begun.element().bytes;
        }

        @Override
        public void advance() {
            Burst burst = begun.remove();
            if (++burst.taken < burst.count) {
                burst.dueNs = burst.atNs + (long) ((double) burst.taken * burst.overNs / burst.count);
                begun.add(burst);
            } else {
                spare.push(burst);
            }
            admitRows();
        }

        void admitRows() {
            while (nextRow != ScheduleRows.NONE && (begun.isEmpty() || rows.atNs(nextRow) < begun.peek().dueNs)) {
                begin(rows.atNs(nextRow), rows.overNs(nextRow), rows.count(nextRow), rows.bytes(nextRow));
                nextRow = rows.next(nextRow);
            }
        }

        void begin(long atNs, long overNs, int count, int bytes) {
            Burst burst = spare.isEmpty() ? new Burst() : spare.pop();
            burst.atNs = atNs;
            burst.overNs = overNs;
            burst.count = count;
            burst.bytes = bytes;
            burst.taken = 0;
            burst.dueNs = atNs;
            begun.add(burst);
        }
    }
}
