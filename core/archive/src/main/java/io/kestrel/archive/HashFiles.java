package io.kestrel.archive;

import io.kestrel.log.Geometry;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The files that keep {@link SegmentHashes} across restarts. Each segment has whole blocks of its own at a fixed place, so a torn write
 * costs only that record. All of them can be computed again from the segments. Any thread may use this.
 */
final class HashFiles {
    private static final String SUFFIX = ".hashes";

    /** A new file must leave room for the seals' two, without which nothing can expire. */
    private static final int FILES_OF_ROOM = 3;

    final int recordBytes;

    private final Disk disk;
    private final int segmentBytes;
    private final int recordsPerFile;
    /** The first segment of each file. */
    private final NavigableSet<Long> files = new ConcurrentSkipListSet<>();

    HashFiles(Disk disk, Geometry geometry) {
        this.disk = disk;
        this.segmentBytes = geometry.segmentBytes();
        this.recordBytes = BitUtil.align(SegmentHashes.bytes(segmentBytes / geometry.strideBytes()), disk.blockBytes());
        this.recordsPerFile = Math.max(1, geometry.strideBytes() / recordBytes);
    }

    /** At the start, for each file of the folder. */
    void onListed(String name) {
        long first = Segments.positionOf(name, SUFFIX);
        if (first >= 0) {
            files.add(first);
        }
    }

    /** False if there is no record. */
    boolean read(long segment, UnsafeBuffer into) {
        try (Disk.File file = open(segment)) {
            return file != null && file.read(offset(segment), into, 0, recordBytes) == recordBytes;
        }
    }

    /** Returns when the record is durable. It does nothing if the segment has no file here. */
    synchronized void write(long segment, UnsafeBuffer record) {
        try (Disk.File file = open(segment)) {
            if (file != null) {
                file.write(offset(segment), record, 0, recordBytes);
                file.sync();
            }
        }
    }

    /** Makes the segment's file if there is room, after deleting those that hold only segments before {@code oldest}. */
    synchronized void prepare(long segment, long oldest) {
        deleteBefore(firstInFile(oldest));
        long first = firstInFile(segment);
        long fileBytes = (long) recordsPerFile * recordBytes;
        if (!(files.contains(first) && disk.has(name(first))) && disk.canCreate(FILES_OF_ROOM * fileBytes)) {
            disk.create(name(first), fileBytes).close();
            files.add(first);
            disk.syncFolder();
        }
    }

    /** The caller syncs the folder. */
    synchronized void deleteBefore(long end) {
        for (long first : files.headSet(end)) {
            disk.delete(name(first));
            files.remove(first);
        }
    }

    private Disk.File open(long segment) {
        return files.contains(firstInFile(segment)) ? disk.open(name(firstInFile(segment))) : null;
    }

    private long firstInFile(long segment) {
        return segment - segment % ((long) recordsPerFile * segmentBytes);
    }

    private long offset(long segment) {
        return (segment - firstInFile(segment)) / segmentBytes * recordBytes;
    }

    private static String name(long first) {
        return HexFormat.of().toHexDigits(first) + SUFFIX;
    }
}
