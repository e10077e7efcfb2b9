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
 * <p>Even reserving can take as long as the peak takes to fill the file. So a file is made early, under no lock, and belongs to
 * no segment until it is ready. A {@linkplain #helper helper}, or a writer that has run out, makes another meanwhile: see
 * journal/slow-new-files.md.
 */
public final class SegmentPreallocator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentPreallocator.class);
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long BUSY_BYTES_PER_SECOND = 40 << 20;
    private static final long BUSY_LEAD_SECONDS = 1;
    /** A reservation is slow if the log fills this share of a segment meanwhile. */
    private static final double SLOW_SHARE = 0.25;

    private static final long MIN_CHUNK_GAP_NS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long MAX_CHUNK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    /** Null unless this is a helper. */
    private final SegmentPreallocator helped;

    private final String name;
    private final Segments segments;
    private final Disk disk;
    private final int segmentBytes;
    private final Retention.Policy policy;
    private final BooleanSupplier diskHasTime;
    private final UnsafeBuffer zeros;

    private Disk.File filling;
    private boolean mayHaveFile;
    private int filledBytes;
    private long dueNs = Long.MIN_VALUE;
    private long sampledNs;
    private long sampledDurable;
    private long bytesPerSecond;
    /** When the last step began, if it reserved a file; otherwise {@link Long#MAX_VALUE}. */
    private long reservedSinceNs = Long.MAX_VALUE;
    /** How long the last reservation kept this thread away. */
    private volatile long reserveNs;

    /** @param diskHasTime whether the disk can spare the time to fill a file */
    public SegmentPreallocator(
            Segments segments,
            Retention.Policy policy,
            BooleanSupplier diskHasTime,
            Memory memory,
            long durable,
            long nowNs) {
        this(
                null,
                segments,
                policy,
                diskHasTime,
                memory.allocate(Math.min(CHUNK_BYTES, segments.geometry().segmentBytes())),
                durable,
                nowNs);
    }

    private SegmentPreallocator(
            SegmentPreallocator helped,
            Segments segments,
            Retention.Policy policy,
            BooleanSupplier diskHasTime,
            UnsafeBuffer zeros,
            long durable,
            long nowNs) {
        this.helped = helped;
        this.name = helped != null ? "spare.second" : "spare.partial";
        this.segments = segments;
        this.disk = segments.disk();
        this.segmentBytes = segments.geometry().segmentBytes();
        this.policy = policy;
        this.diskHasTime = diskHasTime;
        this.zeros = zeros;
        this.mayHaveFile = disk.has(name);
        this.sampledDurable = durable;
        this.sampledNs = nowNs;
    }

    /** Before this one's thread starts. The result is for another thread, and works only while this one is too slow for a busy log. */
    public SegmentPreallocator helper() {
        return new SegmentPreallocator(this, segments, policy, () -> false, zeros, sampledDurable, sampledNs);
    }

    /** Before a new cluster's writer starts. A node that returns has no time for this: it is missed meanwhile. */
    public void prepareFirst() {
        try {
            while (!segments.files().has(0) && isAffordable()) {
                advance(0, segmentBytes);
            }
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot prepare the first segment: {}", e.getMessage());
            close();
        }
    }

    /** Takes one step if it is due, and returns when to come back at the latest. */
    public long prepare(long durable, long nowNs) {
        if (reservedSinceNs <= nowNs) {
            reserveNs = nowNs - reservedSinceNs;
            reservedSinceNs = Long.MAX_VALUE;
        }
        if (nowNs - sampledNs >= SAMPLE_NS) {
            long sample = (long) ((durable - sampledDurable) * 1e9 / (nowNs - sampledNs));
            // A busy log that stands still for a moment may be waiting for a file.
            bytesPerSecond = isBusy() ? Math.max(sample, bytesPerSecond / 2) : sample;
            sampledDurable = durable;
            sampledNs = nowNs;
        }
        if (nowNs >= dueNs) {
            try {
                boolean hadFile = filling != null;
                dueNs = nowNs + step(durable);
                reservedSinceNs = !hadFile && filling != null ? nowNs : Long.MAX_VALUE;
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

    private boolean isBusy() {
        return bytesPerSecond >= BUSY_BYTES_PER_SECOND;
    }

    private long step(long durable) {
        if (helped != null && !(isBusy() && helped.reserveNs / 1e9 * bytesPerSecond > SLOW_SHARE * segmentBytes)) {
            discard();
            return SAMPLE_NS;
        }
        // The small files grow with the stream, and get their space only from an expired file that is not used again.
        if (filling == null
                && disk.freeBytes() < segmentBytes
                && segments.files().dropExpiredBeyond(0)) {
            return 0;
        }
        long current = segments.geometry().segmentStart(durable);
        long last = current + (long) policy.spareSegments() * segmentBytes;
        long wanted = current;
        while (wanted <= last && segments.files().has(wanted)) {
            wanted += segmentBytes;
        }
        if (wanted > last) {
            return segments.files().dropExpiredBeyond(policy.spareSegments()) ? 0 : 2 * MAX_CHUNK_GAP_NS;
        }
        if (segments.files().recycleAs(wanted)) {
            return 0;
        }
        long leadBytes = Math.max(segmentBytes / 2, isBusy() ? bytesPerSecond * BUSY_LEAD_SECONDS : 0);
        if (!isAffordable()) {
            discard();
        } else if (wanted > current && wanted - durable < leadBytes) {
            advance(wanted, 0);
            return 0;
        } else if (!isBusy() && diskHasTime.getAsBoolean()) {
            advance(wanted, segmentBytes);
            // Half as fast again as the log, in small pieces, so that few of its writes queue behind one.
            return bytesPerSecond <= 0
                    ? MIN_CHUNK_GAP_NS
                    : Math.min(MAX_CHUNK_GAP_NS, (long) (zeros.capacity() * 1e9 / (1.5 * bytesPerSecond)));
        }
        return 2 * MAX_CHUNK_GAP_NS;
    }

    private boolean isAffordable() {
        return segments.files().totalBytes() + segmentBytes <= policy.budgetBytes()
                && (filling != null || disk.canCreate(2L * segmentBytes));
    }

    /** Takes one step towards a file for that segment that starts with so many zeros. */
    private void advance(long segment, int zeroBytes) {
        if (filling == null) {
            mayHaveFile = true;
            filling = disk.create(name, segmentBytes);
            filledBytes = 0;
        } else if (filledBytes < zeroBytes) {
            filling.write(filledBytes, zeros, 0, zeros.capacity());
            filledBytes += zeros.capacity();
        } else {
            filling.sync();
            if (segments.files().install(name, segment)) {
                mayHaveFile = false;
                close();
            }
        }
    }

    private void discard() {
        if (mayHaveFile) {
            close();
            disk.delete(name);
            mayHaveFile = false;
        }
    }
}
