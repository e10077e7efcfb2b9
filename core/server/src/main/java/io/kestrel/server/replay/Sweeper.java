package io.kestrel.server.replay;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread of a node or relay that lets late readers share {@link Sweep}s, as a database shares a table scan. A sweep starts at the oldest
 * reader, and each of the others joins as it passes. While a sweep takes all that the disk or link gives, the readers ahead of it have none of
 * their own, unless they are far less late or were there long before it.
 *
 * <p>A sweep only saves work. A reader without a seat replays by itself, and that is how it learns of expiry, damage or an accepted loss.
 * See journal/one-sweep.md.
 */
public final class Sweeper extends AbstractWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);

    /** One for a crowd, one for those that it laps, and one for a reader that is far from both. */
    private static final int SWEEPS = 3;

    /** A reader gives way only to a sweep that is at most so many times as late as itself. */
    private static final int LATENESS_RATIO = 8;

    /** Readers that come within this time count as having come together. Later ones cannot hold up the earlier, however many come. */
    private static final long BOARDING_NS = TimeUnit.SECONDS.toNanos(5);

    /** So many times the stream's rate. */
    private static final int WANTED_SPEED = 3;

    /** A sweep that yields gets one byte for so many of the others'. */
    private static final int YIELDING_RATIO = 8;

    private static final long PLAN_GAP_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long FEED_TURN_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SILENT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LEAST_RUN_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long BARRED_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(10);
    private static final Comparator<Rider> OLDEST_FIRST = Comparator.comparingLong(rider -> rider.position);

    volatile long plannedNs;

    private final NanoClock clock;
    private final TermBuffers terms;
    private final Counters counters;
    private final BiFunction<TermBuffers, Long, Sweep.Supply> supplies;
    private final Sweep[] sweeps = new Sweep[SWEEPS];
    private final Queue<Rider> arrivals = new ConcurrentLinkedQueue<>();
    private final List<Rider> riders = new ArrayList<>();

    /** Those for whom no sweep runs or will come, oldest first. */
    private final List<Rider> stranded = new ArrayList<>();

    /** A reader leaves its sweep a segment after it could have gone back to the term buffers, so that it has time to. */
    private final long levelBytes;

    private long history;
    private long streamId;
    private long commit;
    private long nowNs;
    private long startDueNs = Long.MIN_VALUE;

    /** @param supplies makes what fills a ring from a position, and wakes the network when it has more */
    public Sweeper(
            Host host,
            Network network,
            Geometry geometry,
            long feedAddress,
            TermBuffers terms,
            Counters counters,
            BiFunction<TermBuffers, Long, Sweep.Supply> supplies) {
        super("sweeper", network);
        this.clock = host.clock();
        this.terms = terms;
        this.counters = counters;
        this.supplies = supplies;
        this.levelBytes = terms.ring().capacity() - geometry.bytesOf(3);
        Arrays.setAll(sweeps, number -> new Sweep(host.memory(), geometry, feedAddress, number));
    }

    /** For any thread. */
    Rider newRider(boolean isRelay) {
        return new Rider(this, isRelay);
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }

    @Override
    public long patienceNs() {
        return riders.isEmpty() ? SILENT_NS : PLAN_GAP_NS;
    }

    @Override
    public int doWork() {
        nowNs = clock.nanoTime();
        if (nowNs - plannedNs >= PLAN_GAP_NS || riders.isEmpty()) {
            plan();
            plannedNs = nowNs;
        }
        long bytes = 0;
        for (Sweep sweep : sweeps) {
            bytes += sweep.isRunning() ? advance(sweep) : 0;
        }
        counters.add(Counter.SWEPT_BYTES, bytes);
        return bytes > 0 ? 1 : 0;
    }

    @Override
    public void close() {
        Arrays.stream(sweeps).forEach(Sweep::close);
    }

    /** For a feed's thread. */
    void onReport(Rider rider) {
        if (rider.reportedPosition < terms.floor() && rider.isListed.compareAndSet(false, true)) {
            arrivals.add(rider);
            network.wake();
        }
    }

    /**
     * Sweeps that shared the disk or link evenly might all be too slow to gain on the stream. So one that is ahead, and has not given way, goes
     * first. But a relay never waits for subscribers, who may be too many to gain until that relay takes them back.
     */
    private long advance(Sweep sweep) {
        sweep.yields = false;
        for (Sweep other : sweeps) {
            sweep.yields |= other.end() > sweep.end()
                    && (other.carriesRelay || !sweep.carriesRelay)
                    && other.isHungry(nowNs)
                    && !isAwaited(sweep, other.end(), other.seniorNs);
        }
        long before = sweep.end();
        if (!sweep.advance(nowNs)) {
            giveUp(sweep);
        }
        for (Sweep other : sweeps) {
            other.allow((sweep.end() - before) / YIELDING_RATIO);
        }
        return sweep.end() - before;
    }

    private void plan() {
        if (history != terms.historyId() || streamId != terms.streamId()) {
            Arrays.stream(sweeps).forEach(Sweep::stop);
            history = terms.historyId();
            streamId = terms.streamId();
        }
        commit = terms.commit();
        for (Rider rider; (rider = arrivals.poll()) != null; riders.add(rider)) {
            rider.sinceNs = nowNs;
            rider.firstPosition = rider.reportedPosition;
            rider.firstCommit = commit;
        }
        riders.removeIf(this::hasLeft);
        riders.sort(OLDEST_FIRST);
        seatAll();
        if (!stranded.isEmpty() && nowNs >= startDueNs && startSweep()) {
            seatAll();
        }
        stranded.forEach(rider -> rider.seat = null);
    }

    private boolean hasLeft(Rider rider) {
        rider.position = rider.reportedPosition;
        boolean isLate =
                rider.position < commit && (rider.position < terms.floor() || commit - rider.position > levelBytes);
        if (isLate && rider.history == history && nowNs - rider.reportedNs < SILENT_NS) {
            return false;
        }
        rider.seat = null;
        rider.givesWay = false;
        rider.isListed.set(false);
        return true;
    }

    private void seatAll() {
        stranded.clear();
        for (Sweep sweep : sweeps) {
            sweep.riders = 0;
            sweep.carriesRelay = false;
        }
        for (int i = 0; i < riders.size(); i++) {
            Rider rider = riders.get(i);
            boolean isBarred = nowNs < rider.barredUntilNs || rider.position == rider.barredAt;
            Sweep sweep = isBarred ? null : sweepFor(rider);
            // All who queue behind a sweep that goes first leave together, whenever they came.
            rider.sinceNs = sweep != null && sweep.yields ? nowNs : rider.sinceNs;
            rider.givesWay = sweep != null && !sweep.covers(rider.position);
            if (sweep == null && !isBarred) {
                stranded.add(rider);
            } else if (sweep != null && !rider.givesWay) {
                if (rider.waitsForFeed && nowNs - rider.reportedNs < FEED_TURN_NS) {
                    sweep.markHungry(nowNs);
                }
                sweep.seniorNs = sweep.riders++ == 0 ? rider.sinceNs : Math.min(sweep.seniorNs, rider.sinceNs);
                sweep.foremost = rider.position;
                sweep.carriesRelay |= rider.isRelay;
                rider.isSlow = !sweep.isHungry(nowNs);
                rider.seat = sweep;
            } else {
                rider.seat = sweep != null && sweep.reachesSoon(rider.position, nowNs) ? sweep : null;
            }
        }
        for (Sweep sweep : sweeps) {
            if (sweep.riders == 0) {
                sweep.stop();
            }
        }
    }

    /** The rearmost sweep that the rider is in or must give way to, or null. The riders before this one have their seats. */
    private Sweep sweepFor(Rider rider) {
        Sweep rearmost = null;
        for (Sweep sweep : sweeps) {
            boolean comesFirst =
                    sweep.riders > 0 && sweep.isHungry(nowNs) && isAwaited(sweep, rider.position, rider.sinceNs);
            if ((comesFirst || sweep.covers(rider.position)) && (rearmost == null || sweep.end() < rearmost.end())) {
                rearmost = sweep;
            }
        }
        return rearmost;
    }

    /** Whether a reader at that position, which came at that time, gives way to the sweep. */
    private boolean isAwaited(Sweep sweep, long position, long sinceNs) {
        return position >= sweep.end()
                && position <= lastAboutAsLate(sweep.end())
                && sweep.seniorNs - sinceNs < BOARDING_NS;
    }

    private long lastAboutAsLate(long position) {
        return commit - (commit - position) / LATENESS_RATIO;
    }

    /** Starts a sweep for the largest crowd of the stranded, at its oldest. If no ring is free, a sweep with under half as many riders ends. */
    private boolean startSweep() {
        Rider first = null;
        int most = 0;
        for (int from = 0; from < stranded.size() - most; from++) {
            int crowd = crowdFrom(from);
            if (crowd > most
                    && (stranded.get(from).isLocal(nowNs)
                            || (riders.size() > 1 && gainsTooSlowly(stranded.get(from))))) {
                first = stranded.get(from);
                most = crowd;
            }
        }
        if (first == null) {
            return false;
        }
        Sweep least = sweeps[0];
        for (Sweep sweep : sweeps) {
            if (sweep.isFree()) {
                return start(sweep, first);
            }
            least = sweep.riders < least.riders ? sweep : least;
        }
        if (2 * least.riders < most && nowNs - least.startedNs > LEAST_RUN_NS) {
            least.stop();
        }
        return false;
    }

    /** Readers that are sent their bytes get a ring only if they need one, as it reads again what they have read ahead. */
    private boolean gainsTooSlowly(Rider rider) {
        return rider.position - rider.firstPosition < WANTED_SPEED * (commit - rider.firstCommit);
    }

    /** How many of the stranded a sweep would serve that started with that one. */
    private int crowdFrom(int index) {
        Rider first = stranded.get(index);
        long lastPosition = first.isSlow ? first.position + sweeps[0].leadBytes() : lastAboutAsLate(first.position);
        int end = index;
        while (end < stranded.size() && stranded.get(end).position <= lastPosition) {
            end++;
        }
        return end - index;
    }

    private boolean start(Sweep sweep, Rider first) {
        History present = terms.history();
        try {
            sweep.prepare();
            nowNs = clock.nanoTime();
            if (present != null && present.id() == history) {
                sweep.start(first, streamId, present, supplies, nowNs);
            }
        } catch (UncheckedIOException e) {
            LOG.warn("Late readers cannot share a replay: {}", e.getMessage());
            startDueNs = nowNs + RETRY_NS;
        }
        return sweep.isRunning();
    }

    /** Its riders get no seat until they have moved on by themselves, since it may take a reader many seconds to learn that it cannot. */
    private void giveUp(Sweep sweep) {
        for (Rider rider : riders) {
            if (rider.seat == sweep && sweep.covers(rider.position)) {
                rider.barredUntilNs = nowNs + BARRED_NS;
                rider.barredAt = rider.position;
                rider.seat = null;
            }
        }
        sweep.stop();
    }
}
