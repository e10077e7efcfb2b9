package io.kestrel.archive;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and rewrites single strides in the files of a node's {@link Segments}, and judges nothing of their bytes. For any thread. */
public final class StrideIo {
    private static final Logger LOG = LoggerFactory.getLogger(StrideIo.class);

    private final Disk disk;
    private final SegmentFiles files;
    private final Geometry geometry;
    private final Counters counters;

    private volatile long lastUnopened = -1;

    StrideIo(Disk disk, SegmentFiles files, Geometry geometry, Counters counters) {
        this.disk = disk;
        this.files = files;
        this.geometry = geometry;
        this.counters = counters;
    }

    /** False if the file lacks some of the stride, or cannot be read. */
    boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
        long segment = geometry.segmentStart(stride);
        try (Disk.File file = disk.open(Segments.name(segment))) {
            counters.add(Counter.ARCHIVE_BYTES_READ, into.capacity());
            boolean whole = file != null;
            for (int at = 0; whole && at < into.capacity(); at += pieceBytes) {
                int piece = Math.min(pieceBytes, into.capacity() - at);
                whole = file.read(stride - segment + at, into, at, piece) == piece;
            }
            return whole;
        } catch (Disk.CannotOpen e) {
            onUnopened(segment, e);
            throw e;
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot read {}: {}", Segments.name(segment), e.getMessage());
            return false;
        }
    }

    /** Writes and syncs one stride, which the disk's writer must not be using. */
    public void overwrite(long stride, UnsafeBuffer bytes) {
        long segment = geometry.segmentStart(stride);
        try (Disk.File file = files.openOrCreate(segment)) {
            file.write(stride - segment, bytes, 0, geometry.strideBytes());
            file.sync();
        }
    }

    /** Makes durable what a killed process left of a repair, which reads as intact but may not stay so. */
    public void settle(long segment) {
        try {
            disk.settle(Segments.name(segment));
        } catch (Disk.CannotOpen e) {
            onUnopened(segment, e);
            throw e;
        }
    }

    private void onUnopened(long segment, Disk.CannotOpen failure) {
        counters.increment(Counter.FAILED_OPENS);
        if (segment != lastUnopened) {
            lastUnopened = segment;
            LOG.warn("Readers must use other nodes, as this one {}; check the file and its disk", failure.getMessage());
        }
    }
}
