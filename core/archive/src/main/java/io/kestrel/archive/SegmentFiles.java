package io.kestrel.archive;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.LoggerFactory;

/**
 * Supplies the files of a node's {@link Segments}. It recycles an expired file where it can and creates one otherwise, and on a full
 * disk it gives a file up to whatever the log cannot do without.
 *
 * <p>Which files have expired depends on the log's start, so the monitor of the {@link Segments} guards this class too.
 */
final class SegmentFiles {
    /** The first position of each file, expired ones and spares included. */
    final SegmentSet listed;

    private final Segments segments;
    private final Disk disk;
    private final Geometry geometry;
    private final Counters counters;
    private final UnsafeBuffer blankTail;
    /** Only for the names of its files. */
    private final DigestCatalog catalog;

    /** The seals wait for {@link #handOver}. */
    private volatile boolean owesFile;

    SegmentFiles(Segments segments, Memory memory, Counters counters) {
        this.segments = segments;
        this.disk = segments.disk();
        this.geometry = segments.geometry();
        this.listed = new SegmentSet(geometry.segmentBytes());
        this.counters = counters;
        this.blankTail = memory.allocate(TailCopy.SLOTS * disk.blockBytes());
        this.catalog = segments.catalog(memory);
    }

    void eraseTailCopy() {
        TailCopy.erase(disk, blankTail);
    }

    /** Whether the segment has a file, which may just have been recycled for it, or the disk has the space for one. */
    boolean hasRoomFor(long segment) {
        synchronized (segments) {
            return (exists(segment) && isOnDisk(segment))
                    || recycleAs(segment)
                    || disk.canCreate(geometry.segmentBytes());
        }
    }

    /** As {@link #openOrCreate}, but null if the disk is seen to be full. */
    Disk.File openIfRoom(long segment) {
        synchronized (segments) {
            return hasRoomFor(segment) ? openOrCreate(segment) : null;
        }
    }

    /** A writer that has outrun its spares takes an expired file, so that the disk does not hold both that and a new one. */
    Disk.File openOrCreate(long segment) {
        synchronized (segments) {
            if (listed.ceiling(segment) == null) {
                recycleAs(segment);
            }
            Disk.File file = exists(segment) ? disk.open(Segments.name(segment)) : null;
            if (file == null) {
                file = disk.create(Segments.name(segment), geometry.segmentBytes());
                disk.syncFolder();
                listed.add(segment);
            }
            return file;
        }
    }

    /** Gives a file the segment's name, unless another thread has got there first, or the segment has expired since it was chosen. */
    boolean install(String file, long segment) {
        synchronized (segments) {
            if (segment < segments.oldest() || exists(segment)) {
                return false;
            }
            disk.rename(file, Segments.name(segment));
            // If the sync fails, the old name is gone all the same. The new one is not counted on until it has been
            // synced.
            if (Segments.positionOf(file) < segments.oldest()) {
                listed.remove(Segments.positionOf(file));
            }
            disk.syncFolder();
            listed.add(segment);
            return true;
        }
    }

    /** Turns an expired file into that segment's, if there is one. */
    boolean recycleAs(long segment) {
        synchronized (segments) {
            if (!hasExpiredFile()
                    || isKeptForSeals(listed.first())
                    || !install(Segments.name(listed.first()), segment)) {
                return false;
            }
            counters.increment(Counter.SEGMENTS_RECYCLED);
            return true;
        }
    }

    /**
     * If there is no such file and no inode for it, gives that name to an expired file, with those bytes at its start. Nothing can
     * expire that is not sealed, so the log can better spare a file than the seals. The caller syncs the folder.
     */
    void handOver(String name, UnsafeBuffer start) {
        synchronized (segments) {
            owesFile = !disk.canCreate(0) && !disk.has(name);
            if (owesFile && hasExpiredFile()) {
                repurpose(listed.first(), name, start);
                owesFile = false;
            }
        }
    }

    /**
     * Opens the {@link TailCopy}'s file, or makes it. The log cannot grow without it, so on a full disk it takes an expired file,
     * or else a spare that lies wholly beyond that end of the log. The caller syncs the folder.
     */
    Disk.File openTail(long logEnd) {
        synchronized (segments) {
            boolean needsFile = !disk.canCreate(blankTail.capacity()) && !disk.has(TailCopy.FILE);
            if (needsFile && hasExpiredFile() && !isKeptForSeals(listed.first())) {
                repurpose(listed.first(), TailCopy.FILE, blankTail);
            } else if (needsFile && !listed.isEmpty() && listed.last() > logEnd && isOnDisk(listed.last())) {
                repurpose(listed.last(), TailCopy.FILE, blankTail);
            }
            Disk.File file = disk.open(TailCopy.FILE);
            return file != null ? file : disk.create(TailCopy.FILE, blankTail.capacity());
        }
    }

    /** How long the log can be in the files that it has, if the disk can make no other; otherwise {@link Long#MAX_VALUE}. */
    long limitByInodes() {
        if (disk.canCreate(0)) {
            owesFile = false;
            return Long.MAX_VALUE;
        }
        return totalBytes() - (owesFile ? geometry.segmentBytes() : 0);
    }

    /** Deletes an expired file if more than that many are waiting. */
    boolean dropExpiredBeyond(int kept) {
        synchronized (segments) {
            boolean surplus = listed.stream()
                            .takeWhile(segment -> segment < segments.oldest())
                            .skip(kept)
                            .findAny()
                            .isPresent()
                    && !isKeptForSeals(listed.first());
            if (surplus) {
                disk.delete(Segments.name(listed.removeFirst()));
            }
            return surplus;
        }
    }

    boolean has(long segment) {
        synchronized (segments) {
            return listed.contains(segment);
        }
    }

    long totalBytes() {
        synchronized (segments) {
            return listed.size() * geometry.segmentBytes();
        }
    }

    /** The newest file at or before that position, or null. */
    Long atOrBefore(long position) {
        synchronized (segments) {
            Long segment = listed.floor(position);
            return segment == null || segment < segments.oldest() ? null : segment;
        }
    }

    boolean isOnDisk(long segment) {
        try (Disk.File file = disk.open(Segments.name(segment))) {
            return file != null;
        }
    }

    /** Asks the disk about a name that is not listed here, so that nothing is ever created or renamed over a segment. */
    private boolean exists(long segment) {
        if (!listed.contains(segment)) {
            try (Disk.File unlisted = disk.open(Segments.name(segment))) {
                if (unlisted == null) {
                    return false;
                }
            }
            disk.syncFolder();
            listed.add(segment);
        }
        return true;
    }

    private void repurpose(long segment, String name, UnsafeBuffer start) {
        try (Disk.File file = disk.open(Segments.name(segment))) {
            file.write(0, start, 0, start.capacity());
            file.sync();
        }
        disk.rename(Segments.name(segment), name);
        listed.remove(segment);
    }

    /** Whether that is the last file that can be {@linkplain #handOver handed over}, as the seals need a new one before any other can expire. */
    private boolean isKeptForSeals(long expired) {
        return expired + geometry.segmentBytes() == segments.oldest()
                && !disk.canCreate(0)
                && !disk.has(catalog.name(segments.oldest()));
    }

    private boolean hasExpiredFile() {
        while (!listed.isEmpty() && listed.first() < segments.oldest() && !isReusable(listed.first())) {
            listed.removeFirst();
        }
        return !listed.isEmpty() && listed.first() < segments.oldest();
    }

    /** Nothing is needed from an expired file, so one that cannot be opened is deleted, or else passed over. */
    private boolean isReusable(long expired) {
        try {
            return isOnDisk(expired);
        } catch (Disk.CannotOpen _) {
            try {
                disk.delete(Segments.name(expired));
            } catch (UncheckedIOException e) {
                LoggerFactory.getLogger(SegmentFiles.class)
                        .warn(
                                "The expired file {} can be neither reused nor deleted, so remove it: {}",
                                Segments.name(expired),
                                e.getMessage());
            }
            return false;
        }
    }
}
