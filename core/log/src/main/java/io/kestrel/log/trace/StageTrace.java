package io.kestrel.log.trace;

import io.kestrel.log.concurrent.PaddedLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/**
 * A ring of the samples that are under way along one {@link Route}. The log's thread begins them through a {@link Sampler}, each
 * stage's thread stamps them through a {@link Stamper}, and one background thread collects them. Nobody allocates or waits: if the ring
 * is full, no sample is taken.
 *
 * <p>A range of the log is sampled if it reaches a multiple of {@link #SPACING_BYTES}. Every node and client thus picks the same messages
 * without being told, and a stall is sampled in proportion to the bytes that it delays.
 */
public final class StageTrace {
    public static final int SPACING_BYTES = 32 << 10;
    /** Half a second of the peak, and four times what a leader with the default segments may leave uncommitted. */
    static final int CAPACITY = 4096;
    /** A stream too thin to reach the next multiple is still sampled this often. */
    private static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long UNSTAMPED = Long.MIN_VALUE;
    // The columns of a sample's row. The end of each stage follows BEGAN_NS.
    private static final int START = 0;
    private static final int END = 1;
    private static final int LANE = 2;
    private static final int BEGAN_NS = 3;
    private static final int ANY_LANE = -1;

    private final Route route;
    private final int columns;
    private final AtomicLongArray rows;
    private final Sample sample;
    // Each of these counts samples from the first.
    private final PaddedLong begun = new PaddedLong(0);
    private volatile long abandoned;
    private volatile long collected;

    public StageTrace(Route route) {
        this.route = route;
        this.sample = new Sample(route);
        this.columns = BEGAN_NS + sample.timesNs.length;
        this.rows = new AtomicLongArray(CAPACITY * columns);
    }

    /** Only one sampler may be in use at a time. */
    public Sampler sampler() {
        return new Sampler();
    }

    public Stamper stamper(TraceStage stage, NanoClock clock) {
        return stamper(stage, clock, ANY_LANE);
    }

    /** A stamper for just those samples that came through that lane. */
    public Stamper stamper(TraceStage stage, NanoClock clock, int lane) {
        if (stage.route() != route) {
            throw new IllegalArgumentException(stage + " is no stage of " + route);
        }
        return new Stamper(BEGAN_NS + 1 + route.stages().indexOf(stage), clock, lane);
    }

    /** For the collector's thread: hands over the samples that have passed every stage, oldest first. */
    public void collect(Consumer<Sample> consumer) {
        long next = collected;
        for (long limit = begun.get(); next < limit; next++) {
            if (read(row(next))) {
                consumer.accept(sample);
            } else if (next >= abandoned) {
                break;
            }
        }
        collected = next;
    }

    /** Returns whether the row is complete. A thread may stamp just after it has passed the work on, so a later stage's time caps it. */
    private boolean read(int row) {
        long timeNs = Long.MAX_VALUE;
        for (int i = sample.timesNs.length - 1; i >= 0; i--) {
            timeNs = Math.min(timeNs, rows.get(row + BEGAN_NS + i));
            sample.timesNs[i] = timeNs;
        }
        sample.start = rows.get(row + START);
        sample.end = rows.get(row + END);
        return timeNs != UNSTAMPED;
    }

    private int row(long index) {
        return (int) (index & (CAPACITY - 1)) * columns;
    }

    /** Begins samples, on the log's thread. */
    public final class Sampler {
        private long dueNs = Long.MIN_VALUE;

        private Sampler() {}

        /** That range has been appended, and began the route at {@code beganNs}. Call this before other threads can see the range. */
        public void onAppended(long start, long end, int lane, long beganNs) {
            if (end > start && (Sample.marks(start, end) > 0 || beganNs >= dueNs)) {
                begin(start, end, lane, beganNs);
            }
        }

        /** Gives up the samples under way, because their positions may come to hold other bytes. */
        public void abandon() {
            abandoned = begun.get();
        }

        private void begin(long start, long end, int lane, long beganNs) {
            dueNs = Math.max(dueNs, beganNs + MAX_GAP_NS);
            long index = begun.get();
            if (index - collected < CAPACITY) {
                int row = row(index);
                rows.setPlain(row + START, start);
                rows.setPlain(row + END, end);
                rows.setPlain(row + LANE, lane);
                rows.setPlain(row + BEGAN_NS, beganNs);
                for (int column = BEGAN_NS + 1; column < columns; column++) {
                    rows.setPlain(row + column, UNSTAMPED);
                }
                begun.setRelease(index + 1);
            }
        }
    }

    /** Marks the end of one stage, on one thread. It reads the clock only when it passes a sample. */
    public final class Stamper {
        private final int column;
        private final NanoClock clock;
        private final int lane;
        private long next;
        /** The end of that sample, once it has been read. Other threads write to its row, so reading it again would miss the cache. */
        private long nextEnd = Long.MIN_VALUE;

        private Stamper(int column, NanoClock clock, int lane) {
            this.column = column;
            this.clock = clock;
            this.lane = lane;
        }

        /** Everything before that position has finished this stage. */
        public void reach(long position) {
            if (position < nextEnd && next >= abandoned) {
                return;
            }
            nextEnd = Long.MIN_VALUE;
            long limit = begun.get();
            for (long index = Math.max(next, Math.max(abandoned, collected)); index < limit; index++) {
                int row = row(index);
                if (rows.get(row + END) > position) {
                    next = index;
                    nextEnd = rows.get(row + END);
                    return;
                }
                if (lane == ANY_LANE || rows.get(row + LANE) == lane) {
                    rows.setRelease(row + column, clock.nanoTime());
                }
                next = index + 1;
            }
        }
    }
}
