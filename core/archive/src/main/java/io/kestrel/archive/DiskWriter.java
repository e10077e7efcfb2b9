package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Invariant;
import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.log.concurrent.PaddedLong;
import io.kestrel.log.trace.StageTrace;
import io.kestrel.log.trace.TraceStage;
import java.io.UncheckedIOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.BitUtil;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the term buffers durable, as fast as the disk allows: each write takes all that has come since the last. One
 * thread drives {@link #doWork}; the log's thread calls the rest. A failed write or sync, of the log or of its {@link TailCopy},
 * is thrown, and stops the node.
 * A full disk is no failure: the writer waits for the next segment's file, or takes a refused step again from its beginning,
 * and nothing more becomes durable meanwhile.
 *
 * <p>A torn write must not damage acknowledged bytes, and there are two ways to see to that. A long write stops at a block's
 * end, so that the next one covers nothing again; the batch that it cuts becomes durable with the next write. Any other write
 * takes all that there is, and the next one waits until the {@link TailCopy} has its last block.
 */
public final class DiskWriter implements AutoCloseable {
    /** For what is not yet committed. It bounds the rate on a disk whose syncs are slow: at peak, to 30 ms for each. */
    public static final int MAX_STRIDES_PER_WRITE = 8;

    private static final Logger LOG = LoggerFactory.getLogger(DiskWriter.class);
    private static final long NOTHING = -1;
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long QUIET_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    /** After a write of this many blocks more is likely to follow, so the batch that it cuts costs no write of its own. */
    private static final int LONG_WRITE_BLOCKS = 4;
    /** A copy slows all of a write by about a third, so at most one byte in three is left for the next write to avoid it. */
    private static final int BYTES_PER_BYTE_LEFT = 3;

    /** About what it takes to wake a thread. If a synced write takes less, a copy on the writer's own thread is done sooner. */
    private static final long QUICK_WRITE_NS = TimeUnit.MICROSECONDS.toNanos(40);

    /** Whoever shares out the rest of the disk. It is called on the writer's thread, and must not block. */
    public interface Listener {
        Listener NONE = new Listener() {};

        /** Returns how many strides that are not yet committed the write may take. */
        default int onWrite(long nowNs) {
            return MAX_STRIDES_PER_WRITE;
        }

        /** @param backlogStrides how many whole strides waited before the write, or wait after it; with any, the disk is the limit */
        default void onSync(long latencyNs, long backlogStrides, long nowNs) {}
    }

    private final Segments segments;
    private final Geometry geometry;
    private final Ring ring;
    private final TailCopy tail;
    private final NanoClock clock;
    private final Counters counters;
    private final StageTrace.Sampler sampler;
    private final StageTrace.Stamper waitStage;
    private final StageTrace.Stamper writeStage;
    private final StageTrace.Stamper syncStage;
    private final Listener listener;
    private final Runnable onProgress;
    private final int blockBytes;
    /** Writing from a copy keeps the block's unused end zero, and its bytes still while the device reads them. */
    private final UnsafeBuffer staging;

    private final Batch batch = new Batch();
    private final Queue<Runnable> orders = new ConcurrentLinkedQueue<>();
    private final AtomicInteger ordersLeft = new AtomicInteger();
    private final PaddedLong target;
    private final PaddedLong committed = new PaddedLong(0);
    private final PaddedLong durable;

    private volatile boolean tailIsDamaged;
    private boolean awaitsRoom;
    private boolean wasRefused;
    private long refusedNs;
    private long warningDueNs = Long.MIN_VALUE;
    private Disk.File file;
    private long fileSegment = NOTHING;
    private long written = NOTHING;
    /** Where the log ended when its last block was last given to {@link #tail}. */
    private long copied = NOTHING;
    /** Where the write under way stops, if it has only whole blocks. That may be inside the batch after {@link #written}. */
    private long writtenBlocksEnd = NOTHING;
    /** The same for the last write that was synced. The next write starts there. */
    private long syncedBlocksEnd = NOTHING;

    private boolean hasJustSynced;
    private boolean wasLastWriteQuick;
    /** Whether this thread has yet to finish the copy of the last write's final block. */
    private boolean owesCopy;

    private long startedNs;
    private long lookedNs = Long.MIN_VALUE;

    public DiskWriter(
            Segments segments,
            Ring ring,
            TailCopy tail,
            long end,
            Memory memory,
            NanoClock clock,
            Counters counters,
            Listener listener,
            Runnable onProgress) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.ring = ring;
        this.tail = tail;
        this.clock = clock;
        this.counters = counters;
        StageTrace trace = counters.traces().disk();
        this.sampler = trace.sampler();
        this.waitStage = trace.stamper(TraceStage.WRITE_WAIT, clock);
        this.writeStage = trace.stamper(TraceStage.WRITE, clock);
        this.syncStage = trace.stamper(TraceStage.SYNC, clock);
        this.listener = listener;
        this.onProgress = onProgress;
        this.blockBytes = segments.disk().blockBytes();
        this.staging = memory.allocate(MAX_STRIDES_PER_WRITE * geometry.strideBytes());
        this.target = new PaddedLong(end);
        this.durable = new PaddedLong(end);
    }

    /** The log now ends at this batch's end. How far it is committed decides only the size of writes. */
    public void extendTo(long end, long commit) {
        long start = target.get();
        sampler.onAppended(start == NOTHING ? end : start, end, 0, clock.nanoTime());
        Invariant.requireAtLeast(end, start, "only a truncation shortens what is to be written");
        committed.setRelease(commit);
        target.setRelease(end);
    }

    /** Always the end of a batch. After {@link #cutTo} or {@link #resetTo} it means nothing until {@link #isSettled}. */
    public long durable() {
        return durable.get();
    }

    /** Whether every order has been carried out. Until then the log must not grow, as a write may be in flight. */
    public boolean isSettled() {
        return ordersLeft.get() == 0;
    }

    public void cutTo(long end) {
        sampler.abandon();
        target.set(end);
        order(() -> {
            syncedBlocksEnd = NOTHING;
            durable.set(Math.min(durable.get(), end));
        });
    }

    public void resetTo(long segment, long tailStart) {
        sampler.abandon();
        target.set(NOTHING);
        order(() -> {
            close();
            syncedBlocksEnd = NOTHING;
            segments.reset(segment, tailStart);
            durable.set(segment);
        });
    }

    /** For any thread: has the last stride, which only this writer may touch, written again from memory. */
    public void rewriteTail() {
        tailIsDamaged = true;
    }

    /** Runs a small write of the caller's on the disk's thread, after the orders before it. It is run again if it finds no room. */
    public void order(Runnable order) {
        ordersLeft.incrementAndGet();
        orders.add(order);
    }

    public int doWork() {
        wasRefused = wasRefused && clock.nanoTime() - refusedNs < RETRY_NS;
        try {
            return wasRefused ? 0 : step();
        } catch (Disk.NoRoom e) {
            wasRefused = true;
            refusedNs = clock.nanoTime();
            if (refusedNs >= warningDueNs) {
                warningDueNs = refusedNs + WARNING_GAP_NS;
                LOG.warn("The disk is full, so this node stores nothing until it has space: {}", e.getMessage());
            }
            return 0;
        }
    }

    private int step() {
        if (written != NOTHING) {
            sync();
            return 1;
        }
        if (hasJustSynced) {
            hasJustSynced = false;
            wasLastWriteQuick = clock.nanoTime() - startedNs < QUICK_WRITE_NS;
        }
        if (owesCopy) {
            owesCopy = tail.step();
            return 1;
        }
        if (tail.isBusy()) {
            return 0;
        }
        UncheckedIOException copyFailure = tail.takeFailure();
        if (copyFailure != null) {
            copied = NOTHING;
            throw copyFailure;
        }
        Runnable order = orders.peek();
        if (order != null) {
            order.run();
            orders.remove();
            ordersLeft.decrementAndGet();
            onProgress.run();
            return 1;
        }
        long from = durable.get();
        long to = target.get();
        boolean rewritesTail = tailIsDamaged;
        if (rewritesTail) {
            syncedBlocksEnd = NOTHING;
            to = Math.max(to, from);
            from = geometry.strideStart(from);
        }
        if (to <= from) {
            lookForCopyWhileQuiet(from);
            return 0;
        }
        if (!open(geometry.segmentStart(from))) {
            return 0;
        }
        if (syncedBlocksEnd == NOTHING && from % blockBytes != 0 && (copied != from || tail.closeIfRemoved())) {
            // After a start or a truncation, or if the copy's file has been deleted.
            copyTail(from);
        } else {
            write(from, to);
            if (rewritesTail) {
                tailIsDamaged = false;
            }
        }
        return 1;
    }

    /** A deleted copy is made again soon, as the disk may have no room for it by the next write. */
    private void lookForCopyWhileQuiet(long end) {
        long nowNs = clock.nanoTime();
        if (nowNs - Math.max(startedNs, lookedNs) >= QUIET_NS) {
            lookedNs = nowNs;
            if (copied == end && end % blockBytes != 0 && tail.closeIfRemoved()) {
                copyTail(end);
            }
        }
    }

    private void copyTail(long end) {
        copied = end;
        tail.begin(ring, end);
    }

    /** For the writer's thread: it has work, and should look again soon, as nobody tells it of new space. */
    public boolean awaitsRoom() {
        return awaitsRoom || wasRefused;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
        file = null;
        fileSegment = NOTHING;
    }

    private boolean open(long segment) {
        if (segment != fileSegment) {
            close();
            file = segments.files().openIfRoom(segment);
            fileSegment = file == null ? NOTHING : segment;
            if (file == null && !awaitsRoom) {
                LOG.warn(
                        "The disk is full, so this node stores nothing from position {} on until it has space",
                        segment);
            }
            awaitsRoom = file == null;
        }
        return file != null;
    }

    private void write(long from, long available) {
        long segment = geometry.segmentStart(from);
        startedNs = clock.nanoTime();
        long start = Math.max(from & -blockBytes, syncedBlocksEnd);
        long end = Math.min(available, segment + geometry.segmentBytes());
        long maxBytes = (long) listener.onWrite(startedNs) * geometry.strideBytes();
        long to = Math.min(end, geometry.strideStart(from) + maxBytes);
        if (to - from >= geometry.strideBytes()) {
            // The disk is the limit, and a write that ends with a stride spares it a copy and a block written twice.
            to = geometry.strideStart(to);
        }
        // A node that is behind must outrun its peers, even on a disk that they keep busy.
        to = Math.max(to, geometry.strideStart(Math.min(end, committed.get())));
        long blocksEnd = to & -blockBytes;
        long wholeBatchesEnd = blocksEnd == to ? to : isLong(blocksEnd - start) ? batchHolding(blocksEnd, from) : from;
        if ((to - wholeBatchesEnd) * BYTES_PER_BYTE_LEFT <= to - durable.get()) {
            writeWholeBlocks(start, blocksEnd, wholeBatchesEnd);
        } else {
            writeWithTailCopy(start, to);
        }
    }

    private void writeWholeBlocks(long start, long blocksEnd, long wholeBatchesEnd) {
        waitStage.reach(wholeBatchesEnd);
        copied = NOTHING;
        writeFile(start, ring.buffer(), ring.offset(start), (int) (blocksEnd - start));
        written = wholeBatchesEnd;
        writtenBlocksEnd = blocksEnd;
    }

    private void writeWithTailCopy(long start, long to) {
        waitStage.reach(to);
        if (wasLastWriteQuick) {
            copied = to;
            owesCopy = tail.take(ring, to);
        } else {
            copyTail(to);
            startedNs = clock.nanoTime(); // waking the copy's thread says nothing about the disk
        }
        int bytes = (int) (to - start);
        int padded = BitUtil.align(bytes, blockBytes);
        ring.get(start, staging, 0, bytes);
        staging.setMemory(bytes, padded - bytes, (byte) 0);
        writeFile(start, staging, 0, padded);
        written = to;
        writtenBlocksEnd = NOTHING;
    }

    /** A log of short writes is light work, which is not worth a core that polls. */
    private void writeFile(long start, UnsafeBuffer from, int at, int bytes) {
        if (isLong(bytes)) {
            file.writeUrgently(start - fileSegment, from, at, bytes);
        } else {
            file.write(start - fileSegment, from, at, bytes);
        }
    }

    private boolean isLong(long writeBytes) {
        return writeBytes >= (long) LONG_WRITE_BLOCKS * blockBytes;
    }

    /**
     * The start of the batch that holds that position, found by walking from an earlier batch. If a header has been damaged in
     * memory, this returns that earlier batch, so that the durable position is never put inside one.
     */
    private long batchHolding(long position, long earlierBatch) {
        long at = earlierBatch;
        while (geometry.strideEnd(at) - at >= Batch.HEADER_BYTES
                && batch.wrap(ring.buffer(), ring.offset(at)).position() == at
                && batch.length() > 0) {
            if (batch.end() > position) {
                return at;
            }
            at = batch.end();
        }
        return earlierBatch;
    }

    /**
     * Somebody has deleted, moved or replaced the file, so no start would find what was just synced. The term buffers
     * hold the whole of the segment that is being written, and it goes under its name again before more is durable.
     */
    private void rewriteSegment() {
        long segment = fileSegment;
        Disk.File named = segments.files().openOrCreate(segment);
        try {
            long wholeStrides = geometry.strideStart(durable.get()) - segment;
            named.write(0, ring.buffer(), ring.offset(segment), (int) wholeStrides);
            named.sync();
        } catch (UncheckedIOException e) {
            // The nameless file stays in use, so that the next step comes here again.
            named.close();
            throw e;
        }
        LOG.warn("The file {} has been removed or replaced; it will be written again", Segments.name(segment));
        counters.increment(Counter.DAMAGED_STRIDES);
        file.close();
        file = named;
        written = NOTHING;
        tailIsDamaged = true;
    }

    private void sync() {
        writeStage.reach(written);
        file.sync();
        if (!file.hasItsName()) {
            rewriteSegment();
            return;
        }
        long backlogStrides = Math.max(written - durable.get(), target.get() - written) / geometry.strideBytes();
        boolean isLimit = target.get() - durable.get() >= geometry.strideBytes();
        syncStage.reach(written);
        Invariant.requireAtLeast(written, durable.get(), "a sync never takes the durable position back");
        Invariant.requireAtMost(written, fileSegment + geometry.segmentBytes(), "a sync covers only its own file");
        durable.set(written);
        written = NOTHING;
        syncedBlocksEnd = writtenBlocksEnd;
        onProgress.run();
        counters.increment(Counter.SYNCS);
        long latencyNs = clock.nanoTime() - startedNs;
        hasJustSynced = true;
        counters.add(Counter.SYNC_NS, latencyNs);
        if (isLimit) {
            counters.add(Counter.DISK_LIMITED_NS, latencyNs);
        }
        listener.onSync(latencyNs, backlogStrides, startedNs + latencyNs);
    }
}
