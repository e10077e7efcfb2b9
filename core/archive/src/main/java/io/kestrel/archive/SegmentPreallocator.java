package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the next segments' files ready before the writer needs them. A sync into blocks that were written before costs
 * about half of one into fresh blocks, so an expired file is best, and one filled with zeros next. But filling doubles
 * the disk's work, so a busy log gets files that are only reserved.
 *
 * <p>Each file that a busy log has had to take unfilled adds one to the {@link SparePool}, which is filled in quiet times. So the next burst of that
 * length finds written files throughout. journal/the-disks-tail.md has the measurements.
 */
public final class SegmentPreallocator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPreallocator.class);
    private static final String FILLING = "spare.partial";
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long BUSY_BYTES_PER_SECOND = 40 << 20;
    private static final long MIN_CHUNK_GAP_NS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long MAX_CHUNK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long IDLE_NS = 2 * MAX_CHUNK_GAP_NS;
    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    /** A busy log's file is reserved this long before it is needed, so that the writer does not have to make it. */
    private static final double RESERVE_AHEAD_SECONDS = 0.25;

    /** With segments of the usual size, a minute at the peak. */
    private static final int MAX_POOL_FILES = 256;

    /** The pool takes at most one part in this many of the budget, and of the disk's free space. */
    private static final int POOL_DIVISOR = 4;

    private final Segments segments;
    private final Disk disk;
    private final int segmentBytes;
    private final Retention.Policy policy;
    private final BooleanSupplier diskHasTime;
    private final UnsafeBuffer zeros;

    private Disk.File filling;
    private int filledBytes;
    private long dueNs = Long.MIN_VALUE;
    private long sampledNs;
    private long sampledDurable;
    private long bytesPerSecond;
    private int wantedPoolFiles;

    /** @param diskHasTime whether the disk can spare the time to fill a file */
    public SegmentPreallocator(
            Segments segments,
            Retention.Policy policy,
            BooleanSupplier diskHasTime,
            Memory memory,
            long durable,
            long nowNs) {
        this.segments = segments;
        this.disk = segments.disk();
        this.segmentBytes = segments.geometry().segmentBytes();
        this.policy = policy;
        this.diskHasTime = diskHasTime;
        this.zeros = memory.allocate(Math.min(CHUNK_BYTES, segmentBytes));
        this.sampledDurable = durable;
        this.sampledNs = nowNs;
        this.wantedPoolFiles = segments.files().pooledFiles();
    }

    /** Before a new cluster's writer starts. A node that returns has no time for this: it is missed meanwhile. */
    public void prepareFirst() {
        try {
            while (!segments.files().has(0) && isAffordable()) {
                fill(() -> install(0));
            }
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot prepare the first segment: {}", e.getMessage());
            close();
        }
    }

    /** Takes one step if it is due, and returns when to come back at the latest. */
    public long prepare(long durable, long nowNs) {
        if (nowNs - sampledNs >= SAMPLE_NS) {
            bytesPerSecond = (long) ((durable - sampledDurable) * 1e9 / (nowNs - sampledNs));
            sampledDurable = durable;
            sampledNs = nowNs;
        }
        if (nowNs >= dueNs) {
            try {
                dueNs = nowNs + step(durable);
            } catch (UncheckedIOException e) {
                LOG.warn("Cannot prepare the next segment: {}", e.getMessage());
                close();
                dueNs = nowNs + RETRY_NS;
            }
        }
        return dueNs;
    }

    @Override
    public void close() {
        if (filling != null) {
            filling.close();
            filling = null;
        }
    }

    private long step(long durable) {
        // The small files grow with the stream, and get their space only from an expired file that is not used again.
        if (filling == null
                && disk.freeBytes() < segmentBytes
                && segments.files().dropExpiredBeyond(0)) {
            return 0;
        }
        if (shrinkPool()) {
            return 0;
        }
        long current = segments.geometry().segmentStart(durable);
        long last = current + (long) policy.spareSegments() * segmentBytes;
        long wanted = current;
        while (wanted <= last && segments.files().has(wanted)) {
            wanted += segmentBytes;
        }
        if (wanted > last) {
            return segments.files().dropExpiredBeyond(policy.spareSegments()) ? 0 : growPool();
        }
        if (segments.files().recycleAs(wanted)) {
            return 0;
        }
        return isAffordable() ? makeFile(wanted, wanted - durable) : IDLE_NS;
    }

    /** Takes a step towards a new file for a segment that lies so far ahead of the log. Returns how long to wait before the next. */
    private long makeFile(long segment, long aheadBytes) {
        long urgentBytes = segmentBytes / 2 + (isBusy() ? (long) (bytesPerSecond * RESERVE_AHEAD_SECONDS) : 0);
        if (aheadBytes <= 0 || aheadBytes >= urgentBytes) {
            return fillIfQuiet(() -> install(segment));
        }
        if (isBusy()) {
            reserve(segment);
            return 0;
        }
        segments.files().openOrCreate(segment).close();
        return IDLE_NS;
    }

    private long growPool() {
        int files = segments.files().pooledFiles() + 1;
        long neededBytes = (long) POOL_DIVISOR * files * segmentBytes;
        boolean isWanted = files <= wantedPoolFiles
                && neededBytes <= policy.budgetBytes()
                && usedBytes() + segmentBytes <= policy.budgetBytes()
                && disk.canCreate(neededBytes);
        return isWanted ? fillIfQuiet(this::addToPool) : IDLE_NS;
    }

    /** The pool gives way to everything else that needs the disk or the budget. */
    private boolean shrinkPool() {
        return segments.files().pooledFiles() > 0
                && (usedBytes() > policy.budgetBytes() || !disk.canCreate(2L * segmentBytes))
                && segments.files().dropFromPool();
    }

    private long usedBytes() {
        return segments.files().totalBytes() + segments.aside().bytesBefore(Long.MAX_VALUE);
    }

    private boolean isBusy() {
        return bytesPerSecond >= BUSY_BYTES_PER_SECOND;
    }

    private long fillIfQuiet(Runnable onFull) {
        if (isBusy() || !diskHasTime.getAsBoolean()) {
            return IDLE_NS;
        }
        fill(onFull);
        // Half as fast again as the log, in small pieces, so that few of its writes queue behind one.
        return bytesPerSecond <= 0
                ? MIN_CHUNK_GAP_NS
                : Math.min(MAX_CHUNK_GAP_NS, (long) (zeros.capacity() * 1e9 / (1.5 * bytesPerSecond)));
    }

    /** The file is made under another name, so that the writer does not wait for the lock on the files meanwhile. */
    private void reserve(long segment) {
        wantedPoolFiles = Math.min(MAX_POOL_FILES, wantedPoolFiles + 1);
        beginFile();
        install(segment);
    }

    private boolean isAffordable() {
        return segments.files().totalBytes() + segmentBytes <= policy.budgetBytes()
                && (filling != null || disk.canCreate(2L * segmentBytes));
    }

    private void fill(Runnable onFull) {
        beginFile();
        if (filledBytes < segmentBytes) {
            filling.write(filledBytes, zeros, 0, zeros.capacity());
            filledBytes += zeros.capacity();
        } else {
            onFull.run();
        }
    }

    private void beginFile() {
        if (filling == null) {
            filling = disk.create(FILLING, segmentBytes);
            filledBytes = 0;
        }
    }

    private void addToPool() {
        filling.sync();
        segments.files().addToPool(FILLING);
        close();
    }

    private void install(long segment) {
        filling.sync();
        if (segments.files().install(FILLING, segment)) {
            close();
        }
    }
}
