package io.kestrel.server.replay;

import io.kestrel.client.Cluster;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Invariant;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.freshness.CommitTimeCache;
import io.kestrel.server.runtime.SharedTerms;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * One replay that many readers share, through a ring in shared memory. It keeps a quarter of the ring ahead of its foremost rider, and
 * waits for no other: the rest of the ring is their slack. Only verified, committed bytes are published.
 */
public final class Sweep implements AutoCloseable {
    /** A tenth of a second of a replay at full speed, which outlasts a reader's wait for a core. */
    private static final int MAX_RING_BYTES = 128 << 20;

    private static final int RING_SEGMENTS = 4;
    private static final long HUNGER_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** About when a reader gives up a source of its own that supplies nothing. */
    private static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** A node lets a new flow take more of its link only step by step. */
    private static final long GATHERS_SPEED_NS = TimeUnit.SECONDS.toNanos(3);

    /** The longest that a reader is asked to wait for a sweep. */
    private static final long WAIT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Fills a ring from one position on. It never blocks. */
    public interface Supply {
        /** Writes nothing at or beyond the limit, which never goes back. Returns where the verified bytes end, or -1 if no more will come. */
        long fill(long limit, long nowNs);

        CommitTimes commitTimes();

        /** Is called until it returns true, which says that nothing more will be written to the ring. */
        boolean stop();
    }

    final int number;

    // Of the present round of the sweeper's plan.
    int riders;
    long foremost;
    boolean carriesRelay;

    /** When the rider came that has been late for longest. */
    long seniorNs;

    long startedNs;

    /** It gets only a small part of the disk or link, as one that is ahead goes first. */
    boolean yields;

    private final Memory memory;
    private final String name;
    private final Geometry geometry;
    private final int ringBytes;

    private SharedTerms shared;
    private Supply supply;
    private CommitTimeCache commitTimes;
    private boolean isRunning;
    private long start;
    private long end;
    private long limit;
    private long allowance;
    private long hungryUntilNs;
    private long movedNs;

    Sweep(Memory memory, Geometry geometry, long feedAddress, int number) {
        this.memory = memory;
        this.name = Cluster.sweepName(feedAddress, number);
        this.geometry = geometry;
        this.number = number;
        this.ringBytes = (int) Math.min(MAX_RING_BYTES, geometry.bytesOf(RING_SEGMENTS));
        SharedTerms.removeLeftover(memory, name);
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Whether it has stopped, and its last reads have ended. */
    boolean isFree() {
        supply = isRunning || (supply != null && !supply.stop()) ? supply : null;
        return supply == null;
    }

    /** The ring is made at the first start, as on most hosts no reader is ever late. That takes a while, and fails if the host has no room. */
    void prepare() {
        if (shared == null) {
            shared = new SharedTerms(memory, name, geometry.strideBytes(), ringBytes / geometry.strideBytes());
            ring().restartAt(Long.MAX_VALUE);
        }
    }

    void start(
            Rider first, long streamId, History history, BiFunction<TermBuffers, Long, Supply> supplies, long nowNs) {
        Invariant.requireEqual(isFree() ? 0 : 1, 0, "a ring is used again only after its last writer has stopped");
        start = geometry.strideStart(first.position);
        TermBuffers ring = shared.terms;
        ring.setStreamId(streamId);
        ring.setHistory(history);
        supply = supplies.apply(ring, start);
        ring.restartAt(start);
        commitTimes = new CommitTimeCache(supply.commitTimes());
        isRunning = true;
        yields = false;
        end = start;
        limit = start;
        seniorNs = first.sinceNs;
        startedNs = nowNs;
        movedNs = nowNs;
        hungryUntilNs = first.isSlow ? nowNs : nowNs + HUNGER_NS;
    }

    /** Something that all readers share sets its pace, though it is neither the disk nor the link. */
    void markHungry(long nowNs) {
        hungryUntilNs = nowNs + HUNGER_NS;
    }

    /** Lets it ask for up to so many more bytes, if it must yield to another. */
    void allow(long bytes) {
        allowance = Math.min(leadBytes(), allowance + bytes);
    }

    /** Returns false if it cannot go on. */
    boolean advance(long nowNs) {
        long wanted = Math.max(0, geometry.strideStart(foremost) + leadBytes() - limit);
        long more = yields ? Math.min(wanted, geometry.strideStart(allowance)) : wanted;
        allowance = yields ? allowance - more : 0;
        limit += more;
        long filled = supply.fill(limit, nowNs);
        if (filled > end) {
            // Each sample that the new bytes fall under, so that old ones do not pass for newer.
            for (CommitTimes.Sample sample; end < filled; end = Math.min(filled, sample.end)) {
                sample = commitTimes.covering(end);
                shared.terms.commitTimes().record(sample.end, sample.timeNs);
            }
            shared.terms.publish(end);
            movedNs = nowNs;
        }
        boolean isShort = end - foremost < leadBytes() / 2;
        // A new ring is empty, however slow its riders are.
        hungryUntilNs =
                isShort && (isHungry(nowNs) || foremost - start >= leadBytes()) ? nowNs + HUNGER_NS : hungryUntilNs;
        movedNs = isShort && end < limit ? movedNs : nowNs;
        return filled >= 0 && nowNs - movedNs < STALL_NS;
    }

    void stop() {
        if (isRunning) {
            isRunning = false;
            shared.terms.restartAt(Long.MAX_VALUE);
            boolean _ = isFree();
        }
    }

    long end() {
        return end;
    }

    /** For any thread, once it has started. */
    TermBuffers ring() {
        return shared.terms;
    }

    /** For any thread: whether the ring has that position, or is about to. */
    boolean covers(long position) {
        long floor = shared == null ? Long.MAX_VALUE : ring().floor();
        return position >= floor && position < Math.max(floor, ring().commit()) + leadBytes();
    }

    /** Whether the disk or the link has lately set its pace, and not its riders. */
    boolean isHungry(long nowNs) {
        return isRunning && nowNs < hungryUntilNs;
    }

    /** Whether it will soon come to that position, at its speed so far. One that has only just started has no speed to go by. */
    boolean reachesSoon(long position, long nowNs) {
        long ranNs = nowNs - startedNs;
        return ranNs < GATHERS_SPEED_NS || (double) (position - end) * ranNs <= (double) (end - start) * WAIT_NS;
    }

    /** After the threads that fill the ring have stopped. */
    @Override
    public void close() {
        stop();
        if (shared != null) {
            shared.close();
        }
    }

    int leadBytes() {
        return ringBytes / 4;
    }
}
